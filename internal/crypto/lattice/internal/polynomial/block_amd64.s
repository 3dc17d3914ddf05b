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
