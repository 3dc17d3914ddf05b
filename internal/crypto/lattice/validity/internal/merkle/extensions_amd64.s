//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// SHA-256 with the SHA extensions, two messages at a time. SHA256RNDS2 can start twice within its
// latency, so one message leaves the unit idle half of the time.
//
// X1 and X2 hold the state of the first message, and X3 to X6 its last 16 schedule words. X7, X8 and
// X9 to X12 hold those of the second. X0 is the implicit operand of SHA256RNDS2.

// ROUNDS runs four rounds on the schedule words in w, with the constants at offset.
#define ROUNDS(abef, cdgh, w, offset) \
	VPADDD      offset(BX), w, X0; \
	SHA256RNDS2 X0, abef, cdgh;    \
	VPSHUFD     $0x0e, X0, X0;     \
	SHA256RNDS2 X0, cdgh, abef

// SCHEDULE replaces the oldest four words, w0, with the next four. It uses X13.
#define SCHEDULE(w0, w1, w2, w3) \
	SHA256MSG1 w1, w0;          \
	VPALIGNR   $4, w2, w3, X13; \
	VPADDD     X13, w0, w0;     \
	SHA256MSG2 w3, w0

// LOAD_ROUNDS reads four big-endian words of each message, and runs their rounds.
#define LOAD_ROUNDS(first, second, offset) \
	VMOVDQU offset(AX), first;        \
	VMOVDQU offset(AX)(DX*1), second; \
	VPSHUFB X14, first, first;        \
	VPSHUFB X14, second, second;      \
	ROUNDS(X1, X2, first, offset);    \
	ROUNDS(X7, X8, second, offset)

#define SCHEDULE_ROUNDS(a0, a1, a2, a3, b0, b1, b2, b3, offset) \
	SCHEDULE(a0, a1, a2, a3);   \
	SCHEDULE(b0, b1, b2, b3);   \
	ROUNDS(X1, X2, a0, offset); \
	ROUNDS(X7, X8, b0, offset)

#define SIXTEEN_ROUNDS(offset) \
	SCHEDULE_ROUNDS(X3, X4, X5, X6, X9, X10, X11, X12, (offset+0));  \
	SCHEDULE_ROUNDS(X4, X5, X6, X3, X10, X11, X12, X9, (offset+16)); \
	SCHEDULE_ROUNDS(X5, X6, X3, X4, X11, X12, X9, X10, (offset+32)); \
	SCHEDULE_ROUNDS(X6, X3, X4, X5, X12, X9, X10, X11, (offset+48))

// ADD_STATE adds the state from before the block to value, and stores the sum.
#define ADD_STATE(offset, value) \
	VPADDD  offset(DI), value, value; \
	VMOVDQU value, offset(DI)

// func compressBlocksSHA(state *hashState, data *byte, stride, blockCount int, constants *[68]uint32)
TEXT ·compressBlocksSHA(SB), NOSPLIT, $0-40
	MOVQ    state+0(FP), DI
	MOVQ    data+8(FP), SI
	MOVQ    stride+16(FP), DX
	MOVQ    constants+32(FP), BX
	VMOVDQU 256(BX), X14
	MOVQ    $(const_hashLaneCount/2), R8

pair:
	VMOVDQU (DI), X1
	VMOVDQU 16(DI), X2
	VMOVDQU 32(DI), X7
	VMOVDQU 48(DI), X8
	MOVQ    SI, AX
	MOVQ    blockCount+24(FP), CX

block:
	LOAD_ROUNDS(X3, X9, 0)
	LOAD_ROUNDS(X4, X10, 16)
	LOAD_ROUNDS(X5, X11, 32)
	LOAD_ROUNDS(X6, X12, 48)
	SIXTEEN_ROUNDS(64)
	SIXTEEN_ROUNDS(128)
	SIXTEEN_ROUNDS(192)
	ADD_STATE(0, X1)
	ADD_STATE(16, X2)
	ADD_STATE(32, X7)
	ADD_STATE(48, X8)
	ADDQ $64, AX
	DECQ CX
	JNZ  block

	ADDQ $64, DI
	LEAQ (SI)(DX*2), SI
	DECQ R8
	JNZ  pair
	RET

// func hasSHAExtensions() bool
TEXT ·hasSHAExtensions(SB), NOSPLIT, $0-1
	MOVL  $7, AX
	XORL  CX, CX
	CPUID
	BTL   $29, BX
	SETCS ret+0(FP)
	RET
