//go:build !purego

#include "textflag.h"

// Element i of a vector receives the bytes from 5i on: its selector, and three that are ignored.
DATA selectorIndexes<>+0(SB)/8, $0x0403020100
DATA selectorIndexes<>+8(SB)/8, $0x0908070605
DATA selectorIndexes<>+16(SB)/8, $0x0e0d0c0b0a
DATA selectorIndexes<>+24(SB)/8, $0x131211100f
DATA selectorIndexes<>+32(SB)/8, $0x1817161514
DATA selectorIndexes<>+40(SB)/8, $0x1d1c1b1a19
DATA selectorIndexes<>+48(SB)/8, $0x2221201f1e
DATA selectorIndexes<>+56(SB)/8, $0x2726252423
GLOBL selectorIndexes<>(SB), RODATA|NOPTR, $64

// The 16 weights of a nibble fill two registers.
#define VISIT_NIBBLES(visit) \
	visit(0, Z10, Z11); \
	visit(1, Z12, Z13); \
	visit(2, Z14, Z15); \
	visit(3, Z16, Z17); \
	visit(4, Z18, Z19); \
	visit(5, Z20, Z21); \
	visit(6, Z22, Z23); \
	visit(7, Z24, Z25); \
	visit(8, Z26, Z27); \
	visit(9, Z28, Z29)

#define LOAD_WEIGHTS(nibble, low, high) \
	VMOVDQU64 (128*nibble)(BX), low; \
	VMOVDQU64 (128*nibble+64)(BX), high

// ADD_WEIGHT adds to Z1 the weight of one nibble of the selectors in Z0. The permutation reads the
// low 4 bits of each index.
#define ADD_WEIGHT(nibble, low, high) \
	VPSRLQ   $(4*nibble), Z0, Z2; \
	VPERMI2Q high, low, Z2;       \
	VPADDQ   Z2, Z1, Z1

// REDUCE subtracts bound from the elements of Z1 that reach it.
#define REDUCE(bound) \
	VPSUBQ  bound, Z1, Z2; \
	VPMINUQ Z2, Z1, Z1

// func sumNibbleWeightsAVX512(weights []uint64, selectors []byte, table *[10][16]uint64, modulus uint64)
TEXT ·sumNibbleWeightsAVX512(SB), NOSPLIT, $0-64
	MOVQ         weights_base+0(FP), DI
	MOVQ         weights_len+8(FP), CX
	MOVQ         selectors_base+24(FP), SI
	MOVQ         table+48(FP), BX
	VPBROADCASTQ modulus+56(FP), Z4
	VPSLLQ       $1, Z4, Z5
	VPSLLQ       $2, Z4, Z6
	VPSLLQ       $3, Z4, Z7
	VMOVDQU64    selectorIndexes<>(SB), Z8
	MOVQ         $0x1f, AX
	KMOVW        AX, K1 // the 5 words of 8 selectors
	VISIT_NIBBLES(LOAD_WEIGHTS)

loop:
	VMOVDQU64.Z (SI), K1, Z0
	VPERMB      Z0, Z8, Z0
	VPXORQ      Z1, Z1, Z1
	VISIT_NIBBLES(ADD_WEIGHT) // below 10p
	REDUCE(Z7)
	REDUCE(Z6)
	REDUCE(Z5)
	REDUCE(Z4)
	VMOVDQU64   Z1, (DI)
	ADDQ        $40, SI
	ADDQ        $64, DI
	SUBQ        $8, CX
	JNZ         loop
	VZEROUPPER
	RET
