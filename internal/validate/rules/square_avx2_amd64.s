//go:build !purego

#include "textflag.h"

// A limb is 32 bytes, and a block is four. Y0 to Y3 are a block of one factor, and Y4
// to Y7 the four limbs of the other that meet them in one column.

#define COLUMN(at, b0, b1, b2, b3) \
	VPMULUDQ Y0, b0, Y8; VPMULUDQ Y1, b1, Y9; VPMULUDQ Y2, b2, Y10; VPMULUDQ Y3, b3, Y11; \
	VPADDQ at(DI), Y8, Y8; VPADDQ Y9, Y10, Y10; VPADDQ Y11, Y8, Y8; VPADDQ Y10, Y8, Y8; \
	VMOVDQU Y8, at(DI)

// ROWS adds, to the sums at DI, the block times the CX blocks at SI.
#define ROWS(again) \
	VPXOR Y5, Y5, Y5; VPXOR Y6, Y6, Y6; VPXOR Y7, Y7, Y7; \
again: \
	VMOVDQU 0(SI), Y4; COLUMN(0, Y4, Y7, Y6, Y5); \
	VMOVDQU 32(SI), Y5; COLUMN(32, Y5, Y4, Y7, Y6); \
	VMOVDQU 64(SI), Y6; COLUMN(64, Y6, Y5, Y4, Y7); \
	VMOVDQU 96(SI), Y7; COLUMN(96, Y7, Y6, Y5, Y4); \
	ADDQ $128, SI; ADDQ $128, DI; DECQ CX; JNZ again; \
	COLUMN(0, Y13, Y7, Y6, Y5); COLUMN(32, Y13, Y13, Y7, Y6); COLUMN(64, Y13, Y13, Y13, Y7)

// HALVE takes a limb of 2x back to that of x, and loads it.
#define HALVE(at, a) VMOVDQU at(SI), a; VPSRLQ $1, a, a; VMOVDQU a, at(SI)

// MULTIPLE adds q times a limb of n to t.
#define MULTIPLE(at, q, t) VPMULUDQ at(SI), q, Y8; VPADDQ Y8, t, t

// CANCEL finds the q that cancels t, and carries the rest of t into next.
#define CANCEL(q, t, next) \
	VPMULUDQ Y15, t, q; VPAND Y14, q, q; MULTIPLE(0, q, t); VPSRLQ $27, t, t; VPADDQ t, next, next

// func squareAVX2(x, n, t *uint64, blocks int, inverse, shift *limb)
TEXT ·squareAVX2(SB), NOSPLIT, $0-48
	MOVQ         blocks+24(FP), R8
	MOVQ         inverse+32(FP), AX
	VMOVDQU      (AX), Y15
	MOVQ         $0x7ffffff, AX
	VMOVQ        AX, X14
	VPBROADCASTQ X14, Y14
	VPXOR        Y13, Y13, Y13

	// Clear t, and double x: all products but those within a block count twice.
	MOVQ x+0(FP), SI
	MOVQ t+16(FP), DI
	LEAQ (R8*4), CX

prepare:
	VMOVDQU (SI), Y0
	VPADDQ  Y0, Y0, Y0
	VMOVDQU Y0, (SI)
	VMOVDQU Y13, (DI)
	VMOVDQU Y13, 32(DI)
	ADDQ    $32, SI
	ADDQ    $64, DI
	DECQ    CX
	JNZ     prepare

	// Multiply each block by itself and all above it.
	MOVQ x+0(FP), R9
	MOVQ t+16(FP), R10
	MOVQ R8, R11

square:
	MOVQ R9, SI
	MOVQ R10, DI
	MOVQ R11, CX
	HALVE(0, Y0)
	HALVE(32, Y1)
	HALVE(64, Y2)
	HALVE(96, Y3)
	ROWS(squareRows)
	ADDQ $128, R9
	ADDQ $256, R10
	DECQ R11
	JNZ  square

	// Add the multiples of n that cancel the lower half of t, a block at a time.
	MOVQ t+16(FP), R10
	MOVQ R8, R11

reduce:
	MOVQ    n+8(FP), SI
	MOVQ    R10, DI
	MOVQ    R8, CX
	VMOVDQU 0(DI), Y4
	VMOVDQU 32(DI), Y5
	VMOVDQU 64(DI), Y6
	VMOVDQU 96(DI), Y7
	VMOVDQU 128(DI), Y12
	CANCEL(Y0, Y4, Y5)
	MULTIPLE(32, Y0, Y5)
	MULTIPLE(64, Y0, Y6)
	MULTIPLE(96, Y0, Y7)
	CANCEL(Y1, Y5, Y6)
	MULTIPLE(32, Y1, Y6)
	MULTIPLE(64, Y1, Y7)
	CANCEL(Y2, Y6, Y7)
	MULTIPLE(32, Y2, Y7)
	CANCEL(Y3, Y7, Y12)
	VMOVDQU Y12, 128(DI)
	ROWS(reduceRows)
	ADDQ    $128, R10
	DECQ    R11
	JNZ     reduce

	// Shift the upper half, and carry it into x.
	MOVQ    shift+40(FP), AX
	VMOVDQU (AX), Y1
	MOVQ    x+0(FP), DI
	LEAQ    (R8*4), CX

carry:
	VMOVDQU (R10), Y0
	VPSLLVQ Y1, Y0, Y0
	VPADDQ  Y13, Y0, Y0
	VPSRLQ  $27, Y0, Y13
	VPAND   Y14, Y0, Y0
	VMOVDQU Y0, (DI)
	ADDQ    $32, R10
	ADDQ    $32, DI
	DECQ    CX
	JNZ     carry
	VZEROUPPER
	RET
