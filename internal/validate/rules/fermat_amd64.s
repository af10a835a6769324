//go:build !purego

#include "textflag.h"

// Z0-Z4 hold the sum, Z5-Z9 x, Z10-Z14 n, and Z20-Z24 the products' high halves.
#define LOAD(p, a, b, c, d, e) \
	VMOVDQU64 0(p), a; VMOVDQU64 64(p), b; VMOVDQU64 128(p), c; VMOVDQU64 192(p), d; VMOVDQU64 256(p), e
#define CLEAR(a, b, c, d, e) \
	VPXORQ a, a, a; VPXORQ b, b, b; VPXORQ c, c, c; VPXORQ d, d, d; VPXORQ e, e, e
#define MULADD(k, a, b, c, d, e) \
	VPMADD52LUQ k, a, Z0; VPMADD52LUQ k, b, Z1; VPMADD52LUQ k, c, Z2; VPMADD52LUQ k, d, Z3; VPMADD52LUQ k, e, Z4; \
	VPMADD52HUQ k, a, Z20; VPMADD52HUQ k, b, Z21; VPMADD52HUQ k, c, Z22; VPMADD52HUQ k, d, Z23; VPMADD52HUQ k, e, Z24

// func montgomerySquare(x, n *limbs, inverse uint64)
TEXT ·montgomerySquare(SB), NOSPLIT, $0-24
	MOVQ         x+0(FP), SI
	MOVQ         n+8(FP), DI
	MOVQ         inverse+16(FP), AX
	VPBROADCASTQ AX, Z15
	LOAD(SI, Z5, Z6, Z7, Z8, Z9)
	LOAD(DI, Z10, Z11, Z12, Z13, Z14)
	CLEAR(Z0, Z1, Z2, Z3, Z4)
	VPXORQ       Z16, Z16, Z16
	MOVQ         $1, AX
	KMOVW        AX, K1           // selects the lowest limb
	XORQ         CX, CX

limb:
	// Add x times one of its limbs.
	CLEAR(Z20, Z21, Z22, Z23, Z24)
	VPBROADCASTQ (SI)(CX*8), Z17
	MULADD(Z17, Z5, Z6, Z7, Z8, Z9)

	// Add the multiple of n that clears the lowest 52 bits.
	VPXORQ       Z18, Z18, Z18
	VPMADD52LUQ  Z15, Z0, Z18
	VPBROADCASTQ X18, Z18
	MULADD(Z18, Z10, Z11, Z12, Z13, Z14)

	// Drop the lowest limb, all but its carry. The high halves then line up.
	VPSRLQ.Z $52, Z0, K1, Z19
	VPADDQ   Z19, Z20, Z20
	VALIGNQ  $1, Z0, Z1, Z0
	VALIGNQ  $1, Z1, Z2, Z1
	VALIGNQ  $1, Z2, Z3, Z2
	VALIGNQ  $1, Z3, Z4, Z3
	VALIGNQ  $1, Z4, Z16, Z4
	VPADDQ   Z20, Z0, Z0
	VPADDQ   Z21, Z1, Z1
	VPADDQ   Z22, Z2, Z2
	VPADDQ   Z23, Z3, Z3
	VPADDQ   Z24, Z4, Z4

	INCQ CX
	CMPQ CX, $40
	JNE  limb

	VMOVDQU64 Z0, 0(SI)
	VMOVDQU64 Z1, 64(SI)
	VMOVDQU64 Z2, 128(SI)
	VMOVDQU64 Z3, 192(SI)
	VMOVDQU64 Z4, 256(SI)
	VZEROUPPER
	RET
