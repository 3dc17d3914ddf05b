//go:build !purego

#include "textflag.h"

// ADD_COLUMN adds the products of the vector at address with Z0 and with Z1 to two pairs of sums.
#define ADD_COLUMN(address, high0, low0, high1, low1) \
	VMOVDQU64   address, Z2;   \
	VPMADD52HUQ Z2, Z0, high0; \
	VPMADD52LUQ Z2, Z0, low0;  \
	VPMADD52HUQ Z2, Z1, high1; \
	VPMADD52LUQ Z2, Z1, low1

#define MERGE_ELEMENTS(left, right) \
	VPUNPCKLQDQ right, left, Z0;   \
	VPUNPCKHQDQ right, left, left; \
	VPADDQ      Z0, left, left

#define MERGE_PAIRS(left, right) \
	VSHUFI64X2 $0x88, right, left, Z0;   \
	VSHUFI64X2 $0xdd, right, left, left; \
	VPADDQ     Z0, left, left

// SUM_VECTORS sets element i of v0 to the sum of the elements of argument i.
#define SUM_VECTORS(v0, v1, v2, v3, v4, v5, v6, v7) \
	MERGE_ELEMENTS(v0, v1); \
	MERGE_ELEMENTS(v2, v3); \
	MERGE_ELEMENTS(v4, v5); \
	MERGE_ELEMENTS(v6, v7); \
	MERGE_PAIRS(v0, v2);    \
	MERGE_PAIRS(v4, v6);    \
	MERGE_PAIRS(v0, v4)

#define CLEAR_VECTORS(v0, v1, v2, v3) \
	VPXORQ v0, v0, v0; \
	VPXORQ v1, v1, v1; \
	VPXORQ v2, v2, v2; \
	VPXORQ v3, v3, v3

// func sumProductBlockIFMA(sums *ProductBlock, left, right *uint64, length int)
TEXT ·sumProductBlockIFMA(SB), NOSPLIT, $0-32
	MOVQ sums+0(FP), BX
	MOVQ left+8(FP), SI
	MOVQ right+16(FP), DI
	MOVQ length+24(FP), CX
	LEAQ (CX*8), R8
	LEAQ (R8)(R8*2), R9
	CLEAR_VECTORS(Z16, Z17, Z18, Z19)
	CLEAR_VECTORS(Z20, Z21, Z22, Z23)
	CLEAR_VECTORS(Z24, Z25, Z26, Z27)
	CLEAR_VECTORS(Z28, Z29, Z30, Z31)

loop:
	VMOVDQU64 (SI), Z0
	VMOVDQU64 (SI)(R8*1), Z1
	ADD_COLUMN((DI), Z16, Z24, Z20, Z28)
	ADD_COLUMN((DI)(R8*1), Z17, Z25, Z21, Z29)
	ADD_COLUMN((DI)(R8*2), Z18, Z26, Z22, Z30)
	ADD_COLUMN((DI)(R9*1), Z19, Z27, Z23, Z31)
	ADDQ      $64, SI
	ADDQ      $64, DI
	SUBQ      $8, CX
	JNZ       loop
	SUM_VECTORS(Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	SUM_VECTORS(Z24, Z25, Z26, Z27, Z28, Z29, Z30, Z31)
	VMOVDQU64 Z16, (BX)
	VMOVDQU64 Z24, 64(BX)
	VZEROUPPER
	RET

// With FMA, h = 2^103 + x*y is rounded to a multiple of 2^51, and l = x*y + (2^103 + 1.5 * 2^52 - h) is exact. Both have a
// fixed exponent, so their encodings are added as integers. Y13 is 2^52, Y14 is 2^103, and Y15 is 2^103 + 1.5 * 2^52.

#define BROADCAST(value, x, y) \
	MOVQ         $value, AX; \
	VMOVQ        AX, x;      \
	VPBROADCASTQ x, y

#define LOAD_FLOATS(address, value) \
	VPOR   address, Y13, value; \
	VSUBPD Y13, value, value

#define ADD_SPLIT_PRODUCT(x, high, low) \
	VMOVAPD     Y14, Y11;        \
	VFMADD231PD x, Y10, Y11;     \
	VSUBPD      Y11, Y15, Y12;   \
	VPADDQ      Y11, high, high; \
	VFMADD231PD x, Y10, Y12;     \
	VPADDQ      Y12, low, low

// STORE_SUMS writes the sums of the elements of first and of second, less AX.
#define STORE_SUMS(first, second, offset) \
	VPUNPCKLQDQ  second, first, Y8; \
	VPUNPCKHQDQ  second, first, Y9; \
	VPADDQ       Y9, Y8, Y8;        \
	VEXTRACTI128 $1, Y8, X9;        \
	VPADDQ       X9, X8, X8;        \
	VMOVQ        AX, X9;            \
	VPBROADCASTQ X9, X9;            \
	VPSUBQ       X9, X8, X8;        \
	VMOVDQU      X8, offset(BX)

// func sumProductPairsFMA(sums, left, right *uint64, length int)
TEXT ·sumProductPairsFMA(SB), NOSPLIT, $0-32
	MOVQ sums+0(FP), BX
	MOVQ left+8(FP), SI
	MOVQ right+16(FP), DI
	MOVQ length+24(FP), CX
	LEAQ (CX*8), R8
	BROADCAST(0x4330000000000000, X13, Y13)
	BROADCAST(0x4660000000000000, X14, Y14)
	BROADCAST(0x4660000000000003, X15, Y15)
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1
	VPXOR Y2, Y2, Y2
	VPXOR Y3, Y3, Y3
	VPXOR Y4, Y4, Y4
	VPXOR Y5, Y5, Y5
	VPXOR Y6, Y6, Y6
	VPXOR Y7, Y7, Y7

loop:
	LOAD_FLOATS((SI), Y8)
	LOAD_FLOATS((SI)(R8*1), Y9)
	LOAD_FLOATS((DI), Y10)
	ADD_SPLIT_PRODUCT(Y8, Y0, Y4)
	ADD_SPLIT_PRODUCT(Y9, Y2, Y6)
	LOAD_FLOATS((DI)(R8*1), Y10)
	ADD_SPLIT_PRODUCT(Y8, Y1, Y5)
	ADD_SPLIT_PRODUCT(Y9, Y3, Y7)
	ADDQ $32, SI
	ADDQ $32, DI
	SUBQ $4, CX
	JNZ  loop

	MOVQ  $0x4660000000000000, AX
	IMULQ length+24(FP), AX
	STORE_SUMS(Y0, Y1, 0)
	STORE_SUMS(Y2, Y3, 32)
	MOVQ  $0x4338000000000000, AX
	IMULQ length+24(FP), AX
	STORE_SUMS(Y4, Y5, 64)
	STORE_SUMS(Y6, Y7, 96)
	VZEROUPPER
	RET
