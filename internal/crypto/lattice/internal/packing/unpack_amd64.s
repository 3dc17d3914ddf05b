//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// UNPACK writes the four elements of the two pairs at the given offsets from SI to address.
#define UNPACK(firstOffset, secondOffset, byteIndexes, shifts, address) \
	VMOVDQU     (SI)(firstOffset*1), X0;          \
	VINSERTI128 $1, (SI)(secondOffset*1), Y0, Y0; \
	VPSHUFB     byteIndexes, Y0, Y0;              \
	VPSRLVQ     shifts, Y0, Y0;                   \
	VPAND       Y5, Y0, Y0;                       \
	VMOVDQU     Y0, address

// func unpackAVX2(values []uint64, data []byte, pattern *unpackPattern, width int, mask uint64)
TEXT ·unpackAVX2(SB), NOSPLIT, $0-72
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

loop:
	UNPACK(R8, R9, Y1, Y3, (DI))
	UNPACK(R10, R11, Y2, Y4, 32(DI))
	ADDQ DX, SI
	ADDQ $64, DI
	SUBQ $8, CX
	JNZ  loop
	VZEROUPPER
	RET
