//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// UNPACK sets Y0 to the four elements of the two pairs at the given offsets from SI.
#define UNPACK(firstOffset, secondOffset, byteIndexes, shifts) \
	VMOVDQU     (SI)(firstOffset*1), X0;          \
	VINSERTI128 $1, (SI)(secondOffset*1), Y0, Y0; \
	VPSHUFB     byteIndexes, Y0, Y0;              \
	VPSRLVQ     shifts, Y0, Y0;                   \
	VPAND       Y5, Y0, Y0

#define STORE(address) VMOVDQU Y0, address

#define ADD_AND_STORE(address) \
	VPADDQ address, Y0, Y0; \
	STORE(address)

// UNPACK_ALL repeats from label until the values end.
#define UNPACK_ALL(store, label) \
	UNPACK(R8, R9, Y1, Y3);   \
	store((DI));              \
	UNPACK(R10, R11, Y2, Y4); \
	store(32(DI));            \
	ADDQ DX, SI;              \
	ADDQ $64, DI;             \
	SUBQ $8, CX;              \
	JNZ  label;               \
	VZEROUPPER;               \
	RET

// func unpackAVX2(values []uint64, data []byte, pattern *unpackPattern, width int, mask uint64, isAdding bool)
TEXT ·unpackAVX2(SB), NOSPLIT, $0-73
	MOVQ         values_base+0(FP), DI
	MOVQ         values_len+8(FP), CX
	MOVQ         data_base+24(FP), SI
	MOVQ         pattern+48(FP), AX
	MOVQ         width+56(FP), DX
	VPBROADCASTQ mask+64(FP), Y5
	MOVQ         (unpackPattern_offsets+0)(AX), R8
	MOVQ         (unpackPattern_offsets+8)(AX), R9
	MOVQ         (unpackPattern_offsets+16)(AX), R10
	MOVQ         (unpackPattern_offsets+24)(AX), R11
	VMOVDQU      (unpackPattern_byteIndexes+0)(AX), Y1
	VMOVDQU      (unpackPattern_byteIndexes+32)(AX), Y2
	VMOVDQU      (unpackPattern_shifts+0)(AX), Y3
	VMOVDQU      (unpackPattern_shifts+32)(AX), Y4
	CMPB         isAdding+72(FP), $0
	JNE          add

set:
	UNPACK_ALL(STORE, set)

add:
	UNPACK_ALL(ADD_AND_STORE, add)

// func packAVX2(output []byte, values []uint64, width int, mask uint64)
// Eight elements become four pairs, and those two quadruples of 128 bits. For an odd width the second starts at bit 4 of a byte.
TEXT ·packAVX2(SB), NOSPLIT, $0-64
	MOVQ         output_base+0(FP), DI
	MOVQ         values_base+24(FP), SI
	MOVQ         values_len+32(FP), CX
	MOVQ         width+48(FP), DX
	VPBROADCASTQ mask+56(FP), Y5
	VPBROADCASTQ width+48(FP), Y6
	MOVQ         DX, R8
	SHRQ         $1, R8          // the byte where the second quadruple starts
	MOVQ         DX, AX
	ANDQ         $1, AX
	SHLQ         $2, AX
	VMOVQ        AX, X7
	VPERMQ       $0x05, Y7, Y7   // the shift of each quadruple: 0, and the bit of that byte
	VPADDQ       Y6, Y6, Y8
	VPADDQ       Y7, Y8, Y8      // the shift of its second pair
	MOVQ         $64, AX
	VMOVQ        AX, X9
	VPBROADCASTQ X9, Y9
	VPSUBQ       Y8, Y9, Y9
	MOVQ         $0x8080808080808080, AX
	VMOVQ        AX, X10
	VPBROADCASTQ X10, X10
	VPINSRB      $0, R8, X10, X10 // moves that byte of the first quadruple to the start

loop:
	VPAND        (SI), Y5, Y0
	VPAND        32(SI), Y5, Y1
	VPUNPCKLQDQ  Y1, Y0, Y2
	VPUNPCKHQDQ  Y1, Y0, Y3
	VPSLLVQ      Y6, Y3, Y3
	VPOR         Y3, Y2, Y2    // the pairs 0, 2, 1 and 3
	VPERMQ       $0x50, Y2, Y0 // the first pair of each quadruple, twice
	VPERMQ       $0xfa, Y2, Y1 // the second
	VPSLLVQ      Y7, Y0, Y0
	VPSLLVQ      Y8, Y1, Y2
	VPSRLVQ      Y9, Y1, Y1
	VPOR         Y2, Y0, Y0
	VPUNPCKLQDQ  Y1, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPSHUFB      X10, X0, X2
	VPOR         X2, X1, X1
	VMOVDQU      X0, (DI)
	VMOVDQU      X1, (DI)(R8*1)
	ADDQ         DX, DI
	ADDQ         $64, SI
	SUBQ         $8, CX
	JNZ          loop
	VZEROUPPER
	RET
