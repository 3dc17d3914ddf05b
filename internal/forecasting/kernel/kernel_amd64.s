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

// With AVX-512 a row is two registers, of 16 and of 8 values.
#define LOAD_WIDE_ROW(offset, base, a, b) \
	VMOVUPS (offset+0)(base), a; \
	VMOVUPS (offset+64)(base), b

#define STORE_WIDE_ROW(a, b, offset, base) \
	VMOVUPS a, (offset+0)(base); \
	VMOVUPS b, (offset+64)(base)

// (a, b) += factor * (Z12, Y13)
#define ACCUMULATE_WIDE_ROW(factor, a, b) \
	VBROADCASTSS factor, Z15; \
	VFMADD231PS  Z12, Z15, a; \
	VFMADD231PS  Y13, Y15, b

// func addProductAVX512(output, left, right *float32, rowCount, innerCount int)
// rowCount is a multiple of 4.
TEXT ·addProductAVX512(SB), NOSPLIT, $0-40
	MOVQ output+0(FP), DI
	MOVQ left+8(FP), SI
	MOVQ rowCount+24(FP), CX
	MOVQ innerCount+32(FP), R8
	LEAQ (R8*4), R9
	LEAQ (R9)(R9*2), R10

fourRows:
	LOAD_WIDE_ROW(0, DI, Z0, Y1)
	LOAD_WIDE_ROW(96, DI, Z2, Y3)
	LOAD_WIDE_ROW(192, DI, Z4, Y5)
	LOAD_WIDE_ROW(288, DI, Z6, Y7)
	MOVQ right+16(FP), AX
	MOVQ R8, BX

inner:
	LOAD_WIDE_ROW(0, AX, Z12, Y13)
	ACCUMULATE_WIDE_ROW((SI), Z0, Y1)
	ACCUMULATE_WIDE_ROW((SI)(R9*1), Z2, Y3)
	ACCUMULATE_WIDE_ROW((SI)(R9*2), Z4, Y5)
	ACCUMULATE_WIDE_ROW((SI)(R10*1), Z6, Y7)
	ADDQ $96, AX
	ADDQ $4, SI
	DECQ BX
	JNZ  inner
	STORE_WIDE_ROW(Z0, Y1, 0, DI)
	STORE_WIDE_ROW(Z2, Y3, 96, DI)
	STORE_WIDE_ROW(Z4, Y5, 192, DI)
	STORE_WIDE_ROW(Z6, Y7, 288, DI)
	ADDQ $384, DI
	ADDQ R10, SI
	SUBQ $4, CX
	JNZ  fourRows
	VZEROUPPER
	RET

// FOLD_HALVES adds the high half of y to its low half x.
#define FOLD_HALVES(x, y) \
	VEXTRACTF128 $1, y, X4; \
	VADDPS       X4, x, x

// FOLD_PAIRS sets a to (a0 + a2, a1 + a3, b0 + b2, b1 + b3).
#define FOLD_PAIRS(a, b) \
	VUNPCKHPD b, a, X4; \
	VUNPCKLPD b, a, a;  \
	VADDPS    X4, a, a

// func addDotsAVX2(output, matrix, vector *float32, rowCount, columnCount int)
TEXT ·addDotsAVX2(SB), NOSPLIT, $0-40
	MOVQ output+0(FP), DI
	MOVQ matrix+8(FP), SI
	MOVQ vector+16(FP), DX
	MOVQ rowCount+24(FP), CX
	MOVQ columnCount+32(FP), R8
	LEAQ (R8*4), R9
	LEAQ (R9)(R9*2), R10

fourRows:
	// The additions have the same order as in the loop for one row.
	CMPQ   CX, $4
	JLT    row
	VXORPS Y0, Y0, Y0
	VXORPS Y1, Y1, Y1
	VXORPS Y2, Y2, Y2
	VXORPS Y3, Y3, Y3
	XORQ   AX, AX

fourRowsColumn:
	VMOVUPS     (DX)(AX*4), Y4
	VFMADD231PS (SI), Y4, Y0
	VFMADD231PS (SI)(R9*1), Y4, Y1
	VFMADD231PS (SI)(R9*2), Y4, Y2
	VFMADD231PS (SI)(R10*1), Y4, Y3
	ADDQ        $32, SI
	ADDQ        $8, AX
	CMPQ        AX, R8
	JLT         fourRowsColumn
	FOLD_HALVES(X0, Y0)
	FOLD_HALVES(X1, Y1)
	FOLD_HALVES(X2, Y2)
	FOLD_HALVES(X3, Y3)
	FOLD_PAIRS(X0, X1)
	FOLD_PAIRS(X2, X3)
	VHADDPS     X2, X0, X0
	VADDPS      (DI), X0, X0
	VMOVUPS     X0, (DI)
	ADDQ        $16, DI
	ADDQ        R10, SI
	SUBQ        $4, CX
	JNZ         fourRows
	VZEROUPPER
	RET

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

// func addOuterProductAVX2(matrix, factors, vector *float32, rowCount, columnCount int)
TEXT ·addOuterProductAVX2(SB), NOSPLIT, $0-40
	MOVQ matrix+0(FP), DI
	MOVQ factors+8(FP), SI
	MOVQ vector+16(FP), DX
	MOVQ rowCount+24(FP), CX
	MOVQ columnCount+32(FP), R8

row:
	VBROADCASTSS (SI), Y1
	XORQ         AX, AX

column:
	VMOVUPS     (DI), Y0
	VFMADD231PS (DX)(AX*4), Y1, Y0
	VMOVUPS     Y0, (DI)
	ADDQ        $32, DI
	ADDQ        $8, AX
	CMPQ        AX, R8
	JLT         column
	ADDQ        $4, SI
	DECQ        CX
	JNZ         row
	VZEROUPPER
	RET

// VISIT_THIRDS applies a macro to the offset of each register of a row.
#define VISIT_THIRDS(visit) visit(0); visit(32); visit(64)

#define SCALE_DIFFERENCE(offset) \
	VXORPS       Y0, Y0, Y0;         \
	VFMADD231PS  offset(SI), Y1, Y0; \
	VFNMADD231PS offset(DX), Y1, Y0; \
	VMOVUPS      Y0, offset(DI)

// func scaleDifferenceAVX2(output *Row, factor float32, value, reference *Row)
TEXT ·scaleDifferenceAVX2(SB), NOSPLIT, $0-32
	MOVQ         output+0(FP), DI
	VBROADCASTSS factor+8(FP), Y1
	MOVQ         value+16(FP), SI
	MOVQ         reference+24(FP), DX
	VISIT_THIRDS(SCALE_DIFFERENCE)
	VZEROUPPER
	RET

// LOAD_ROW_PAIR sets y, whose low half is x, to four values of a row and of the fourth row after it.
#define LOAD_ROW_PAIR(offset, x, y) \
	VMOVUPS     (offset)(SI), x; \
	VINSERTF128 $1, (offset+384)(SI), y, y

// TRANSPOSE_BLOCK turns four columns of eight rows into eight columns of four rows.
#define TRANSPOSE_BLOCK(offset) \
	LOAD_ROW_PAIR(24*offset, X0, Y0);     \
	LOAD_ROW_PAIR(24*offset+96, X1, Y1);  \
	LOAD_ROW_PAIR(24*offset+192, X2, Y2); \
	LOAD_ROW_PAIR(24*offset+288, X3, Y3); \
	VUNPCKLPS Y1, Y0, Y4;                 \
	VUNPCKHPS Y1, Y0, Y5;                 \
	VUNPCKLPS Y3, Y2, Y6;                 \
	VUNPCKHPS Y3, Y2, Y7;                 \
	VUNPCKLPD Y6, Y4, Y0;                 \
	VUNPCKHPD Y6, Y4, Y1;                 \
	VUNPCKLPD Y7, Y5, Y2;                 \
	VUNPCKHPD Y7, Y5, Y3;                 \
	VMOVUPS   Y0, offset(DI);             \
	VMOVUPS   Y1, (offset+96)(DI);        \
	VMOVUPS   Y2, (offset+192)(DI);       \
	VMOVUPS   Y3, (offset+288)(DI)

// func transposeAVX2(output, input *Square)
TEXT ·transposeAVX2(SB), NOSPLIT, $0-16
	MOVQ output+0(FP), DI
	MOVQ input+8(FP), SI
	MOVQ $6, CX

columns:
	VISIT_THIRDS(TRANSPOSE_BLOCK)
	ADDQ $16, SI
	ADDQ $384, DI
	DECQ CX
	JNZ  columns
	VZEROUPPER
	RET

DATA one<>+0(SB)/4, $0x3f800000
GLOBL one<>(SB), RODATA|NOPTR, $4

#define FILL_GAPS(offset) \
	VSUBPS  offset(BX), Y1, Y0; \
	VMULPS  offset(DX), Y0, Y0; \
	VADDPS  offset(SI), Y0, Y0; \
	VMOVUPS Y0, offset(DI)

// func fillGapsAVX2(output, values, valid, defaults *Row)
TEXT ·fillGapsAVX2(SB), NOSPLIT, $0-32
	MOVQ         output+0(FP), DI
	MOVQ         values+8(FP), SI
	MOVQ         valid+16(FP), BX
	MOVQ         defaults+24(FP), DX
	VBROADCASTSS one<>(SB), Y1
	VISIT_THIRDS(FILL_GAPS)
	VZEROUPPER
	RET

// SELECT_VALID compares integers, as the portable code does, and shifts a bit for each invalid value into CX.
#define SELECT_VALID(offset) \
	VPAND     offset(SI), Y3, Y0; \
	VPCMPGTD  Y2, Y0, Y0;         \
	VPANDN    offset(SI), Y0, Y4; \
	VPANDN    Y1, Y0, Y5;         \
	VMOVUPS   Y4, offset(DI);     \
	VMOVUPS   Y5, offset(BX);     \
	VMOVMSKPS Y0, AX;             \
	SHLL      $8, CX;             \
	ORL       AX, CX

// func selectValidAVX2(values, valid, source *Row, limit float32) (count int)
TEXT ·selectValidAVX2(SB), NOSPLIT, $0-40
	MOVQ         values+0(FP), DI
	MOVQ         valid+8(FP), BX
	MOVQ         source+16(FP), SI
	VBROADCASTSS limit+24(FP), Y2
	VBROADCASTSS one<>(SB), Y1
	VPCMPEQD     Y3, Y3, Y3
	VPSRLD       $1, Y3, Y3
	XORL         CX, CX
	VISIT_THIRDS(SELECT_VALID)
	XORL         $0xffffff, CX
	POPCNTL      CX, CX
	MOVQ         CX, count+32(FP)
	VZEROUPPER
	RET
