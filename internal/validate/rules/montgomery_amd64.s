//go:build !purego

#include "textflag.h"

// A block has ten limbs of 64 bytes. Z20 to Z29 are a block of one factor, which meets the limbs of the other in turn.
// Z0 to Z9 are the ten sums at DI that such a row adds to. After each row the lowest is stored, and its register takes the next.
// Sums are signed, and nothing is carried between them until the end.

// TEN applies OP to each limb of the block at p, and a register.
#define TEN(OP, p, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9) \
	OP(0(p), t0); OP(64(p), t1); OP(128(p), t2); OP(192(p), t3); OP(256(p), t4); \
	OP(320(p), t5); OP(384(p), t6); OP(448(p), t7); OP(512(p), t8); OP(576(p), t9)

#define LOAD(m, r) VMOVDQU64 m, r
#define STORE(m, r) VMOVDQU64 r, m

// FIRSTk adds the low or the high halves of Z30's products with the first k limbs of the block.
#define FIRST0(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9) NOP
#define FIRST1(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9) OP Z20, Z30, t0
#define FIRST2(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9) FIRST1(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9); OP Z21, Z30, t1
#define FIRST3(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9) FIRST2(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9); OP Z22, Z30, t2
#define FIRST4(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9) FIRST3(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9); OP Z23, Z30, t3
#define FIRST5(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9) FIRST4(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9); OP Z24, Z30, t4
#define FIRST6(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9) FIRST5(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9); OP Z25, Z30, t5
#define FIRST7(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9) FIRST6(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9); OP Z26, Z30, t6
#define FIRST8(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9) FIRST7(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9); OP Z27, Z30, t7
#define FIRST9(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9) FIRST8(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9); OP Z28, Z30, t8
#define WHOLE(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9) FIRST9(OP, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9); OP Z29, Z30, t9

// ROW adds PART of the block, times a limb at DX.
#define ROW(PART, at, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9) \
	VMOVDQU64 at(DX), Z30; \
	PART(VPMADD52LUQ, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9); \
	VMOVDQU64 t0, at(DI); \
	VMOVDQU64 (at+640)(DI), t0; \
	PART(VPMADD52HUQ, t1, t2, t3, t4, t5, t6, t7, t8, t9, t0)

// CANCEL finds the limb q for which the sums plus q times Z10 to Z19 end in a zero limb, and adds that product.
// The lowest sum then carries itself rounded up, for which Z31 has a limb of ones.
#define CANCEL(q, at, t0, t1, t2, t3, t4, t5, t6, t7, t8, t9) \
	VPXORQ q, q, q; \
	VPMADD52LUQ (AX), t0, q; \
	VPADDQ Z31, t0, Z30; \
	VPSRAQ $52, Z30, Z30; \
	VMOVDQU64 (at+640)(DI), t0; \
	VPMADD52HUQ Z10, q, Z30; VPMADD52LUQ Z11, q, t1; VPADDQ Z30, t1, t1; \
	VPMADD52LUQ Z12, q, t2; VPMADD52LUQ Z13, q, t3; VPMADD52LUQ Z14, q, t4; VPMADD52LUQ Z15, q, t5; \
	VPMADD52HUQ Z11, q, t2; VPMADD52LUQ Z16, q, t6; VPMADD52LUQ Z17, q, t7; VPMADD52LUQ Z18, q, t8; VPMADD52LUQ Z19, q, t9; \
	VPMADD52HUQ Z12, q, t3; VPMADD52HUQ Z13, q, t4; VPMADD52HUQ Z14, q, t5; VPMADD52HUQ Z15, q, t6; \
	VPMADD52HUQ Z16, q, t7; VPMADD52HUQ Z17, q, t8; VPMADD52HUQ Z18, q, t9; VPMADD52HUQ Z19, q, t0

// ROWS makes a block of rows, each with its own first argument, and moves DI and DX past them.
#define ROWS(OP, a0, a1, a2, a3, a4, a5, a6, a7, a8, a9) \
	OP(a0, 0, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9); \
	OP(a1, 64, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z0); \
	OP(a2, 128, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z0, Z1); \
	OP(a3, 192, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z0, Z1, Z2); \
	OP(a4, 256, Z4, Z5, Z6, Z7, Z8, Z9, Z0, Z1, Z2, Z3); \
	OP(a5, 320, Z5, Z6, Z7, Z8, Z9, Z0, Z1, Z2, Z3, Z4); \
	OP(a6, 384, Z6, Z7, Z8, Z9, Z0, Z1, Z2, Z3, Z4, Z5); \
	OP(a7, 448, Z7, Z8, Z9, Z0, Z1, Z2, Z3, Z4, Z5, Z6); \
	OP(a8, 512, Z8, Z9, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); \
	OP(a9, 576, Z9, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8); \
	ADDQ $640, DI; \
	ADDQ $640, DX

// REST makes whole rows until DX reaches CX, and stores the last sums.
#define REST(again, test) \
	JMP test; \
again: \
	ROWS(ROW, WHOLE, WHOLE, WHOLE, WHOLE, WHOLE, WHOLE, WHOLE, WHOLE, WHOLE, WHOLE); \
test: \
	CMPQ DX, CX; \
	JB again; \
	TEN(STORE, DI, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9)

// func squareIFMA(x, n, t *uint64, limbs int, inverse, shift *limb)
TEXT ·squareIFMA(SB), NOSPLIT, $0-48
	MOVQ         x+0(FP), R8
	MOVQ         n+8(FP), R9
	MOVQ         t+16(FP), R10
	MOVQ         limbs+24(FP), R11
	SHLQ         $6, R11               // a number's bytes
	LEAQ         (R10)(R11*2), R12     // where 2x goes
	MOVQ         $0xfffffffffffff, AX
	VPBROADCASTQ AX, Z31

	// The square is each limb times itself, and times the limbs of 2x above it. But the first of those has that
	// limb's own top bit, which must not count, so its product is taken off here.
	XORQ   BX, BX
	VPXORQ Z4, Z4, Z4

diagonal:
	VMOVDQU64   (R8)(BX*1), Z0
	VPADDQ      Z0, Z0, Z1
	VPTERNLOGQ  $0xea, Z4, Z31, Z1     // Z1 & Z31 | Z4
	VMOVDQU64   Z1, (R12)(BX*1)
	VPSRLQ      $51, Z0, Z4
	VPXORQ      Z2, Z2, Z2
	VPTESTMQ    Z4, Z4, K1
	VPSUBQ.Z    Z0, Z2, K1, Z3
	VPMADD52LUQ Z0, Z0, Z2
	VPMADD52HUQ Z0, Z0, Z3
	VMOVDQU64   Z2, (R10)(BX*2)
	VMOVDQU64   Z3, 64(R10)(BX*2)
	ADDQ        $64, BX
	CMPQ        BX, R11
	JB          diagonal

	XORQ BX, BX
	LEAQ (R12)(R11*1), CX

square:
	LEAQ (R8)(BX*1), SI
	LEAQ (R10)(BX*2), DI
	LEAQ (R12)(BX*1), DX
	TEN(LOAD, SI, Z20, Z21, Z22, Z23, Z24, Z25, Z26, Z27, Z28, Z29)
	TEN(LOAD, DI, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9)
	ROWS(ROW, FIRST0, FIRST1, FIRST2, FIRST3, FIRST4, FIRST5, FIRST6, FIRST7, FIRST8, FIRST9)
	REST(squareRows, squareTest)
	ADDQ $640, BX
	CMPQ BX, R11
	JB   square

	// Multiples of n turn the lower half to zeros, a block at a time.
	MOVQ inverse+32(FP), AX
	TEN(LOAD, R9, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18, Z19)
	XORQ BX, BX
	LEAQ (R9)(R11*1), CX

reduce:
	LEAQ (R10)(BX*1), DI
	MOVQ R9, DX
	TEN(LOAD, DI, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9)
	ROWS(CANCEL, Z20, Z21, Z22, Z23, Z24, Z25, Z26, Z27, Z28, Z29)
	REST(reduceRows, reduceTest)
	ADDQ $640, BX
	CMPQ BX, R11
	JB   reduce

	// x becomes the upper half, shifted, with 52 bits in each limb.
	MOVQ      shift+40(FP), AX
	VMOVDQU64 (AX), Z2
	VPXORQ    Z1, Z1, Z1
	ADDQ      R11, R10
	XORQ      BX, BX

carry:
	VMOVDQU64 (R10)(BX*1), Z0
	VPSLLVQ   Z2, Z0, Z0
	VPADDQ    Z1, Z0, Z0
	VPSRAQ    $52, Z0, Z1
	VPANDQ    Z31, Z0, Z0
	VMOVDQU64 Z0, (R8)(BX*1)
	ADDQ      $64, BX
	CMPQ      BX, R11
	JB        carry
	VZEROUPPER
	RET
