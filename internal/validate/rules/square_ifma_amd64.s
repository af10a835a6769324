//go:build !purego

#include "textflag.h"

// Z0 to Z19 are the limbs of t, Z20 to Z29 those of one factor, and Z30 is one limb of the other.

// TEN applies OP to each limb of the block at p, and a register.
#define TEN(OP, at, p, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9) \
	OP((at+0)(p), t0); OP((at+64)(p), t1); OP((at+128)(p), t2); OP((at+192)(p), t3); OP((at+256)(p), t4); \
	OP((at+320)(p), t5); OP((at+384)(p), t6); OP((at+448)(p), t7); OP((at+512)(p), t8); OP((at+576)(p), t9)

#define LOAD(m, r) VMOVDQU64 m, r
#define STORE(m, r) VMOVDQU64 r, m

// HALF adds the low or the high halves of ten products.
#define HALF(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9) \
	OP Z20, Z30, t0; OP Z21, Z30, t1; OP Z22, Z30, t2; OP Z23, Z30, t3; OP Z24, Z30, t4; \
	OP Z25, Z30, t5; OP Z26, Z30, t6; OP Z27, Z30, t7; OP Z28, Z30, t8; OP Z29, Z30, t9

#define ROW(t0, t1, t2, t3, t4, t5, t6, t7, t8, t9, t10) \
	HALF(VPMADD52LUQ, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9); \
	HALF(VPMADD52HUQ, t1, t2, t3, t4, t5, t6, t7, t8, t9, t10)

#define MULTIPLY(at, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9, t10) \
	VMOVDQU64 at(DX), Z30; \
	ROW(t0, t1, t2, t3, t4, t5, t6, t7, t8, t9, t10)

#define CANCEL(at, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9, t10) \
	VPXORQ Z30, Z30, Z30; \
	VPMADD52LUQ Z31, t0, Z30; \
	VMOVDQU64 Z30, at(DX); \
	ROW(t0, t1, t2, t3, t4, t5, t6, t7, t8, t9, t10); \
	VPSRLQ $52, t0, t0; \
	VPADDQ t0, t1, t1

// func multiplyAdd(t *[2]block, a, b *block)
TEXT ·multiplyAdd(SB), NOSPLIT, $0-24
	MOVQ t+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	TEN(LOAD, 0, DI, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9)
	TEN(LOAD, 640, DI, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18, Z19)
	TEN(LOAD, 0, SI, Z20, Z21, Z22, Z23, Z24, Z25, Z26, Z27, Z28, Z29)
	MULTIPLY(0, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10)
	MULTIPLY(64, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11)
	MULTIPLY(128, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12)
	MULTIPLY(192, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13)
	MULTIPLY(256, Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14)
	MULTIPLY(320, Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15)
	MULTIPLY(384, Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15, Z16)
	MULTIPLY(448, Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17)
	MULTIPLY(512, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18)
	MULTIPLY(576, Z9, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18, Z19)
	TEN(STORE, 0, DI, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9)
	TEN(STORE, 640, DI, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18, Z19)
	VZEROUPPER
	RET

// func cancel(t *[2]block, q, n *block, inverse *limb)
TEXT ·cancel(SB), NOSPLIT, $0-32
	MOVQ t+0(FP), DI
	MOVQ q+8(FP), DX
	MOVQ n+16(FP), SI
	MOVQ inverse+24(FP), AX
	VMOVDQU64 (AX), Z31
	TEN(LOAD, 0, DI, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9)
	TEN(LOAD, 640, DI, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18, Z19)
	TEN(LOAD, 0, SI, Z20, Z21, Z22, Z23, Z24, Z25, Z26, Z27, Z28, Z29)
	CANCEL(0, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10)
	CANCEL(64, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11)
	CANCEL(128, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12)
	CANCEL(192, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13)
	CANCEL(256, Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14)
	CANCEL(320, Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15)
	CANCEL(384, Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15, Z16)
	CANCEL(448, Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17)
	CANCEL(512, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18)
	CANCEL(576, Z9, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18, Z19)
	TEN(STORE, 640, DI, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18, Z19)
	VZEROUPPER
	RET

// func double(t *block, limbs int)
TEXT ·double(SB), NOSPLIT, $0-16
	MOVQ t+0(FP), DI
	MOVQ limbs+8(FP), CX
	JMP  test

next:
	VPSLLQ    $1, (DI), Z16
	VMOVDQU64 Z16, (DI)
	ADDQ      $64, DI

test:
	DECQ CX
	JGE  next
	RET

// func carry(x, t *block, limbs int, shift *limb)
TEXT ·carry(SB), NOSPLIT, $0-32
	MOVQ         x+0(FP), DI
	MOVQ         t+8(FP), SI
	MOVQ         limbs+16(FP), CX
	MOVQ         shift+24(FP), AX
	VMOVDQU64    (AX), Z16
	MOVQ         $0xfffffffffffff, AX
	VPBROADCASTQ AX, Z17
	VPXORQ       Z18, Z18, Z18

next:
	VMOVDQU64 (SI), Z19
	VPSLLVQ   Z16, Z19, Z19
	VPADDQ    Z18, Z19, Z19
	VPSRLQ    $52, Z19, Z18
	VPANDQ    Z17, Z19, Z19
	VMOVDQU64 Z19, (DI)
	ADDQ      $64, SI
	ADDQ      $64, DI
	DECQ      CX
	JNZ       next
	RET
