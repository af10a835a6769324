//go:build !purego

#include "textflag.h"

// Each of these works on forty limbs, in five registers.
#define LOAD(p, a, b, c, d, e) \
	VMOVDQU64 0(p), a; VMOVDQU64 64(p), b; VMOVDQU64 128(p), c; VMOVDQU64 192(p), d; VMOVDQU64 256(p), e
#define CLEAR(a, b, c, d, e) \
	VPXORQ a, a, a; VPXORQ b, b, b; VPXORQ c, c, c; VPXORQ d, d, d; VPXORQ e, e, e

// These add to a-e one half of each product of k and a limb of x (Z5-Z9) or n (Z10-Z14).
#define TIMES_X(half, k, a, b, c, d, e) \
	half k, Z5, a; half k, Z6, b; half k, Z7, c; half k, Z8, d; half k, Z9, e
#define TIMES_N(half, k, a, b, c, d, e) \
	half k, Z10, a; half k, Z11, b; half k, Z12, c; half k, Z13, d; half k, Z14, e

#define INVERSE Z15
#define ZERO    Z16
#define LIMB    Z17 // of x
#define Q       Z18
#define LOWEST  Z19
#define NEXT    Z25
#define TEMP    Z26
#define MASK    Z27
#define ONES    Z28
#define N0      Z29
#define N1      Z30

// func montgomerySquare(x, n *limbs, inverse uint64)
//
// For each limb of x, the sum (Z0-Z4) gains x times that limb, and then the multiple Q
// of n that clears its lowest limb, which is dropped. Each Q waits for the last, so that
// limb is worked out apart, by a shorter way, in every lane of LOWEST.
TEXT ·montgomerySquare(SB), NOSPLIT, $0-24
	MOVQ         x+0(FP), SI
	MOVQ         n+8(FP), DI
	MOVQ         inverse+16(FP), AX
	VPBROADCASTQ AX, INVERSE
	MOVQ         $(1<<52-1), AX
	VPBROADCASTQ AX, MASK
	VPSRLQ       $51, MASK, ONES
	VPXORQ       ZERO, ZERO, ZERO
	VPBROADCASTQ 0(DI), N0
	VPBROADCASTQ 8(DI), N1
	LOAD(SI, Z5, Z6, Z7, Z8, Z9)
	LOAD(DI, Z10, Z11, Z12, Z13, Z14)
	CLEAR(Z0, Z1, Z2, Z3, Z4)
	VPBROADCASTQ (SI), LIMB
	TIMES_X(VPMADD52LUQ, LIMB, Z0, Z1, Z2, Z3, Z4)
	VPBROADCASTQ X0, LOWEST
	MOVQ         $1, CX

limb:
	VPXORQ      Q, Q, Q
	VPMADD52LUQ INVERSE, LOWEST, Q

	// Z20-Z24 gather what belongs one limb up. The limb after the last is zero.
	CLEAR(Z20, Z21, Z22, Z23, Z24)
	TIMES_X(VPMADD52HUQ, LIMB, Z20, Z21, Z22, Z23, Z24)
	VPBROADCASTQ (SI)(CX*8), LIMB
	TIMES_X(VPMADD52LUQ, LIMB, Z20, Z21, Z22, Z23, Z24)

	// The next lowest limb. Clearing this one rounds it up, which gives the carry.
	VPADDQ       MASK, LOWEST, LOWEST
	VPSRLQ       $52, LOWEST, LOWEST
	VPBROADCASTQ X20, TEMP
	VPERMQ       Z0, ONES, NEXT
	VPMADD52HUQ  Q, N0, TEMP
	VPMADD52LUQ  Q, N1, LOWEST
	VPADDQ       NEXT, TEMP, TEMP
	VPADDQ       TEMP, LOWEST, LOWEST

	TIMES_N(VPMADD52LUQ, Q, Z0, Z1, Z2, Z3, Z4)
	TIMES_N(VPMADD52HUQ, Q, Z20, Z21, Z22, Z23, Z24)
	VALIGNQ $1, Z0, Z1, Z0
	VALIGNQ $1, Z1, Z2, Z1
	VALIGNQ $1, Z2, Z3, Z2
	VALIGNQ $1, Z3, Z4, Z3
	VALIGNQ $1, Z4, ZERO, Z4
	VPADDQ  Z20, Z0, Z0
	VPADDQ  Z21, Z1, Z1
	VPADDQ  Z22, Z2, Z2
	VPADDQ  Z23, Z3, Z3
	VPADDQ  Z24, Z4, Z4

	INCQ CX
	CMPQ CX, $40
	JLE  limb

	VMOVDQU64 Z0, 0(SI)
	VMOVDQU64 Z1, 64(SI)
	VMOVDQU64 Z2, 128(SI)
	VMOVDQU64 Z3, 192(SI)
	VMOVDQU64 Z4, 256(SI)
	VMOVQ     X19, 0(SI)  // LOWEST
	VZEROUPPER
	RET
