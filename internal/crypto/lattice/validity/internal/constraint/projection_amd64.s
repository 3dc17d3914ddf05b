//go:build !purego

#include "textflag.h"

// A register holds the first 8 weights of a nibble. The other 8 are a memory operand.
#define VISIT_NIBBLES(visit) \
	visit(0, Z10); \
	visit(1, Z11); \
	visit(2, Z12); \
	visit(3, Z13); \
	visit(4, Z14); \
	visit(5, Z15); \
	visit(6, Z16); \
	visit(7, Z17); \
	visit(8, Z18); \
	visit(9, Z19); \
	visit(10, Z20); \
	visit(11, Z21); \
	visit(12, Z22); \
	visit(13, Z23); \
	visit(14, Z24); \
	visit(15, Z25)

#define LOAD_WEIGHTS(nibble, low) VMOVDQU64 (128*nibble)(BX), low

// ADD_WEIGHT adds to Z1 the weight of one nibble of the selectors in Z0. The permutation reads the
// low 4 bits of each index.
#define ADD_WEIGHT(nibble, low) \
	VPSRLQ   $(4*nibble), Z0, Z2;          \
	VPERMI2Q (128*nibble+64)(BX), low, Z2; \
	VPADDQ   Z2, Z1, Z1

// REDUCE subtracts bound from the elements of Z1 that reach it.
#define REDUCE(bound) \
	VPSUBQ  bound, Z1, Z2; \
	VPMINUQ Z2, Z1, Z1

// func sumNibbleWeightsAVX512(weights []uint64, selectors []byte, table *[16][16]uint64, modulus uint64)
TEXT ·sumNibbleWeightsAVX512(SB), NOSPLIT, $0-64
	MOVQ         weights_base+0(FP), DI
	MOVQ         weights_len+8(FP), CX
	MOVQ         selectors_base+24(FP), SI
	MOVQ         table+48(FP), BX
	VPBROADCASTQ modulus+56(FP), Z4
	VPSLLQ       $1, Z4, Z5
	VPSLLQ       $2, Z4, Z6
	VPSLLQ       $3, Z4, Z7
	VISIT_NIBBLES(LOAD_WEIGHTS)

loop:
	VMOVDQU64   (SI), Z0
	VPXORQ      Z1, Z1, Z1
	VISIT_NIBBLES(ADD_WEIGHT) // below 16p
	REDUCE(Z7)
	REDUCE(Z6)
	REDUCE(Z5)
	REDUCE(Z4)
	VMOVDQU64   Z1, (DI)
	ADDQ        $64, SI
	ADDQ        $64, DI
	SUBQ        $8, CX
	JNZ         loop
	VZEROUPPER
	RET

// ADD_BYTE_WEIGHTS adds to sum the weights of the two low bytes of AX, which are the bytes from index on.
#define ADD_BYTE_WEIGHTS(operation, index, sum) \
	MOVBLZX   AL, R9;                          \
	MOVBLZX   AH, DX;                          \
	operation (2048*index)(BX)(R9*8), sum;     \
	ADDQ      (2048*index+2048)(BX)(DX*8), sum

#define SUM_BYTE_WEIGHTS(offset) \
	MOVL offset(SI), AX;            \
	ADD_BYTE_WEIGHTS(MOVQ, 0, R10); \
	SHRL $16, AX;                   \
	ADD_BYTE_WEIGHTS(ADDQ, 2, R10); \
	MOVL (offset+4)(SI), AX;        \
	ADD_BYTE_WEIGHTS(ADDQ, 4, R10); \
	SHRL $16, AX;                   \
	ADD_BYTE_WEIGHTS(ADDQ, 6, R10); \
	MOVQ R10, offset(DI)

#define REDUCE_AVX2(bound) \
	VPSUBQ    bound, Y0, Y1; \
	VBLENDVPD Y1, Y0, Y1, Y0

// sumByteWeightsAVX2 looks the weights up with scalar instructions, which are faster than a gather, and reduces them in a second pass.
//
// func sumByteWeightsAVX2(weights []uint64, selectors []byte, table *selectorTable[uint64], modulus uint64)
TEXT ·sumByteWeightsAVX2(SB), NOSPLIT, $0-64
	MOVQ weights_base+0(FP), DI
	MOVQ weights_len+8(FP), CX
	MOVQ selectors_base+24(FP), SI
	MOVQ table+48(FP), BX

sum:
	SUM_BYTE_WEIGHTS(0)
	SUM_BYTE_WEIGHTS(8)
	ADDQ $16, SI
	ADDQ $16, DI
	SUBQ $2, CX
	JNZ  sum

	MOVQ         weights_base+0(FP), DI
	MOVQ         weights_len+8(FP), CX
	VPBROADCASTQ modulus+56(FP), Y4
	VPSLLQ       $1, Y4, Y5
	VPSLLQ       $2, Y4, Y6

reduce:
	VMOVDQU (DI), Y0 // below 8p
	REDUCE_AVX2(Y6)
	REDUCE_AVX2(Y5)
	REDUCE_AVX2(Y4)
	VMOVDQU Y0, (DI)
	ADDQ    $32, DI
	SUBQ    $4, CX
	JNZ     reduce
	VZEROUPPER
	RET
