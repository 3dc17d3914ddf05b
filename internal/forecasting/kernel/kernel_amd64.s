//go:build !purego

#include "textflag.h"

// A row is 96 bytes: three registers.
#define LOAD_ROW(offset, base, a, b, c) \
	VMOVUPS (offset+0)(base), a;  \
	VMOVUPS (offset+32)(base), b; \
	VMOVUPS (offset+64)(base), c

#define STORE_ROW(a, b, c, offset, base) \
	VMOVUPS a, (offset+0)(base);  \
	VMOVUPS b, (offset+32)(base); \
	VMOVUPS c, (offset+64)(base)

// (a, b, c) += factor * (Y12, Y13, Y14)
#define ACCUMULATE_ROW(factor, a, b, c) \
	VBROADCASTSS factor, Y15; \
	VFMADD231PS  Y12, Y15, a; \
	VFMADD231PS  Y13, Y15, b; \
	VFMADD231PS  Y14, Y15, c

// func addProductAVX2(output, left, right *float32, rowCount, innerCount int)
// Four output rows at a time stay in Y0 to Y11, so 7 loads feed 12 multiply-adds.
TEXT ·addProductAVX2(SB), NOSPLIT, $0-40
	MOVQ output+0(FP), DI
	MOVQ left+8(FP), SI
	MOVQ right+16(FP), DX
	MOVQ rowCount+24(FP), CX
	MOVQ innerCount+32(FP), R8
	LEAQ (R8*4), R9            // bytes per row of left
	LEAQ (R9)(R9*2), R10

fourRows:
	CMPQ CX, $4
	JLT  oneRow
	LOAD_ROW(0, DI, Y0, Y1, Y2)
	LOAD_ROW(96, DI, Y3, Y4, Y5)
	LOAD_ROW(192, DI, Y6, Y7, Y8)
	LOAD_ROW(288, DI, Y9, Y10, Y11)
	MOVQ DX, AX
	MOVQ R8, BX

fourRowsInner:
	LOAD_ROW(0, AX, Y12, Y13, Y14)
	ACCUMULATE_ROW((SI), Y0, Y1, Y2)
	ACCUMULATE_ROW((SI)(R9*1), Y3, Y4, Y5)
	ACCUMULATE_ROW((SI)(R9*2), Y6, Y7, Y8)
	ACCUMULATE_ROW((SI)(R10*1), Y9, Y10, Y11)
	ADDQ $96, AX
	ADDQ $4, SI
	DECQ BX
	JNZ  fourRowsInner
	STORE_ROW(Y0, Y1, Y2, 0, DI)
	STORE_ROW(Y3, Y4, Y5, 96, DI)
	STORE_ROW(Y6, Y7, Y8, 192, DI)
	STORE_ROW(Y9, Y10, Y11, 288, DI)
	ADDQ $384, DI
	ADDQ R10, SI
	SUBQ $4, CX
	JMP  fourRows

oneRow:
	TESTQ CX, CX
	JZ    done
	LOAD_ROW(0, DI, Y0, Y1, Y2)
	MOVQ  DX, AX
	MOVQ  R8, BX

oneRowInner:
	LOAD_ROW(0, AX, Y12, Y13, Y14)
	ACCUMULATE_ROW((SI), Y0, Y1, Y2)
	ADDQ $96, AX
	ADDQ $4, SI
	DECQ BX
	JNZ  oneRowInner
	STORE_ROW(Y0, Y1, Y2, 0, DI)
	ADDQ $96, DI
	DECQ CX
	JMP  oneRow

done:
	VZEROUPPER
	RET

// func addDotsAVX2(output, matrix, vector *float32, rowCount, columnCount int)
TEXT ·addDotsAVX2(SB), NOSPLIT, $0-40
	MOVQ output+0(FP), DI
	MOVQ matrix+8(FP), SI
	MOVQ vector+16(FP), DX
	MOVQ rowCount+24(FP), CX
	MOVQ columnCount+32(FP), R8

row:
	VXORPS Y0, Y0, Y0
	XORQ   AX, AX

column:
	VMOVUPS      (SI)(AX*4), Y1
	VFMADD231PS  (DX)(AX*4), Y1, Y0
	ADDQ         $8, AX
	CMPQ         AX, R8
	JLT          column
	VEXTRACTF128 $1, Y0, X1
	VADDPS       X1, X0, X0
	VMOVHLPS     X0, X0, X1
	VADDPS       X1, X0, X0
	VMOVSHDUP    X0, X1
	VADDSS       X1, X0, X0
	VADDSS       (DI), X0, X0
	VMOVSS       X0, (DI)
	ADDQ         $4, DI
	LEAQ         (SI)(R8*4), SI
	DECQ         CX
	JNZ          row
	VZEROUPPER
	RET

// func addScaledAVX2(output, input *float32, count int, factor float32)
TEXT ·addScaledAVX2(SB), NOSPLIT, $0-28
	MOVQ         output+0(FP), DI
	MOVQ         input+8(FP), SI
	MOVQ         count+16(FP), CX
	VBROADCASTSS factor+24(FP), Y1
	XORQ         AX, AX

loop:
	VMOVUPS     (DI)(AX*4), Y0
	VFMADD231PS (SI)(AX*4), Y1, Y0
	VMOVUPS     Y0, (DI)(AX*4)
	ADDQ        $8, AX
	CMPQ        AX, CX
	JLT         loop
	VZEROUPPER
	RET

// func clampAVX2(values *float32, count int, low, high float32)
TEXT ·clampAVX2(SB), NOSPLIT, $0-24
	MOVQ         values+0(FP), DI
	MOVQ         count+8(FP), CX
	VBROADCASTSS low+16(FP), Y1
	VBROADCASTSS high+20(FP), Y2
	XORQ         AX, AX

loop:
	VMOVUPS (DI)(AX*4), Y0
	VMAXPS  Y1, Y0, Y0     // Y1 if Y0 is NaN
	VMINPS  Y2, Y0, Y0
	VMOVUPS Y0, (DI)(AX*4)
	ADDQ    $8, AX
	CMPQ    AX, CX
	JLT     loop
	VZEROUPPER
	RET

// func maskPositiveAVX2(values, mask *float32, count int)
TEXT ·maskPositiveAVX2(SB), NOSPLIT, $0-24
	MOVQ   values+0(FP), DI
	MOVQ   mask+8(FP), SI
	MOVQ   count+16(FP), CX
	VXORPS Y1, Y1, Y1
	XORQ   AX, AX

loop:
	VCMPPS  $1, (SI)(AX*4), Y1, Y0 // 0 < mask
	VANDPS  (DI)(AX*4), Y0, Y0
	VMOVUPS Y0, (DI)(AX*4)
	ADDQ    $8, AX
	CMPQ    AX, CX
	JLT     loop
	VZEROUPPER
	RET

// func compareRowsAVX2(matrix *float32, pairs *uint8, pairCount int)
TEXT ·compareRowsAVX2(SB), NOSPLIT, $0-24
	MOVQ matrix+0(FP), DI
	MOVQ pairs+8(FP), SI
	MOVQ pairCount+16(FP), CX

pair:
	MOVBQZX (SI), AX
	MOVBQZX 1(SI), BX
	IMUL3Q  $96, AX, AX
	IMUL3Q  $96, BX, BX
	ADDQ    DI, AX
	ADDQ    DI, BX
	LOAD_ROW(0, AX, Y0, Y1, Y2)
	LOAD_ROW(0, BX, Y3, Y4, Y5)
	VMINPS  Y3, Y0, Y6
	VMINPS  Y4, Y1, Y7
	VMINPS  Y5, Y2, Y8
	VMAXPS  Y3, Y0, Y0
	VMAXPS  Y4, Y1, Y1
	VMAXPS  Y5, Y2, Y2
	STORE_ROW(Y6, Y7, Y8, 0, AX)
	STORE_ROW(Y0, Y1, Y2, 0, BX)
	ADDQ    $2, SI
	DECQ    CX
	JNZ     pair
	VZEROUPPER
	RET
