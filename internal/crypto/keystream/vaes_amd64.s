//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// func hasVAES() bool
TEXT ·hasVAES(SB), NOSPLIT, $0-1
	MOVL  $7, AX
	XORL  CX, CX
	CPUID
	BTL   $9, CX
	SETCS ret+0(FP)
	RET

// NEXT_KEY replaces older, the round key before last, with the next one, and stores that. selector
// picks the word of VAESKEYGENASSIST that is rotated (0xff) or only substituted (0xaa).
#define NEXT_KEY(older, newer, constant, selector, offset) \
	VAESKEYGENASSIST $constant, newer, X2; \
	VPSHUFD          $selector, X2, X2;    \
	VPSLLDQ          $4, older, X3;        \
	VPXOR            X3, older, older;     \
	VPSLLDQ          $8, older, X3;        \
	VPXOR            X3, older, older;     \
	VPXOR            X2, older, older;     \
	VMOVDQU          older, (offset)(DI)

#define NEXT_KEY_PAIR(constant, offset) \
	NEXT_KEY(X0, X1, constant, 0xff, offset); \
	NEXT_KEY(X1, X0, 0, 0xaa, offset+16)

// func expandKey(roundKeys *roundKeys, key *[32]byte)
TEXT ·expandKey(SB), NOSPLIT, $0-16
	MOVQ    roundKeys+0(FP), DI
	MOVQ    key+8(FP), SI
	VMOVDQU (SI), X0
	VMOVDQU 16(SI), X1
	VMOVDQU X0, (DI)
	VMOVDQU X1, 16(DI)
	NEXT_KEY_PAIR(0x01, 32)
	NEXT_KEY_PAIR(0x02, 64)
	NEXT_KEY_PAIR(0x04, 96)
	NEXT_KEY_PAIR(0x08, 128)
	NEXT_KEY_PAIR(0x10, 160)
	NEXT_KEY_PAIR(0x20, 192)
	NEXT_KEY(X0, X1, 0x40, 0xff, 224)
	VZEROALL
	RET

// This shuffle turns the low word of a block into a big-endian counter of 128 bits.
DATA counterOrder<>+0(SB)/8, $0x8080808080808080
DATA counterOrder<>+8(SB)/8, $0x0001020304050607
GLOBL counterOrder<>(SB), RODATA|NOPTR, $16

#define START_BLOCKS(blocks) \
	VPSHUFB Y10, Y9, blocks; \
	VPADDQ  Y11, Y9, Y9;     \
	VPXOR   Y8, blocks, blocks

#define RUN_ROUND(instruction, offset) \
	VBROADCASTI128 offset(SI), Y8; \
	instruction    Y8, Y0, Y0;     \
	instruction    Y8, Y1, Y1;     \
	instruction    Y8, Y2, Y2;     \
	instruction    Y8, Y3, Y3;     \
	instruction    Y8, Y4, Y4;     \
	instruction    Y8, Y5, Y5;     \
	instruction    Y8, Y6, Y6;     \
	instruction    Y8, Y7, Y7

// func encryptCounters(output *byte, batchCount int, roundKeys *roundKeys, firstCounter uint64)
TEXT ·encryptCounters(SB), NOSPLIT, $0-32
	MOVQ           output+0(FP), DI
	MOVQ           batchCount+8(FP), CX
	MOVQ           roundKeys+16(FP), SI
	MOVQ           firstCounter+24(FP), AX
	VMOVQ          AX, X9
	INCQ           AX
	VMOVQ          AX, X8
	VINSERTI128    $1, X8, Y9, Y9
	VBROADCASTI128 counterOrder<>(SB), Y10
	MOVQ           $2, AX
	VMOVQ          AX, X11
	VPBROADCASTQ   X11, Y11

batch:
	VBROADCASTI128 (SI), Y8
	START_BLOCKS(Y0)
	START_BLOCKS(Y1)
	START_BLOCKS(Y2)
	START_BLOCKS(Y3)
	START_BLOCKS(Y4)
	START_BLOCKS(Y5)
	START_BLOCKS(Y6)
	START_BLOCKS(Y7)
	RUN_ROUND(VAESENC, 16)
	RUN_ROUND(VAESENC, 32)
	RUN_ROUND(VAESENC, 48)
	RUN_ROUND(VAESENC, 64)
	RUN_ROUND(VAESENC, 80)
	RUN_ROUND(VAESENC, 96)
	RUN_ROUND(VAESENC, 112)
	RUN_ROUND(VAESENC, 128)
	RUN_ROUND(VAESENC, 144)
	RUN_ROUND(VAESENC, 160)
	RUN_ROUND(VAESENC, 176)
	RUN_ROUND(VAESENC, 192)
	RUN_ROUND(VAESENC, 208)
	RUN_ROUND(VAESENCLAST, 224)
	VMOVDQU Y0, (DI)
	VMOVDQU Y1, 32(DI)
	VMOVDQU Y2, 64(DI)
	VMOVDQU Y3, 96(DI)
	VMOVDQU Y4, 128(DI)
	VMOVDQU Y5, 160(DI)
	VMOVDQU Y6, 192(DI)
	VMOVDQU Y7, 224(DI)
	ADDQ    $const_batchSize, DI
	DECQ    CX
	JNZ     batch
	VZEROALL
	RET
