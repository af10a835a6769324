//go:build !purego

#include "textflag.h"

// A point is 64 bytes: four real parts, and four imaginary ones. A pass works on points
// that are BX bytes apart, and DX is three times that.
#define RE0(p) (p)
#define IM0(p) 32(p)
#define RE1(p) (p)(BX*1)
#define IM1(p) 32(p)(BX*1)
#define RE2(p) (p)(BX*2)
#define IM2(p) 32(p)(BX*2)
#define RE3(p) (p)(DX*1)
#define IM3(p) 32(p)(DX*1)

#define STRIDE(points) MOVQ points, BX; SHLQ $6, BX; LEAQ (BX)(BX*2), DX

// ROOTS loads the next three roots of a table.
#define ROOTS(p) \
	VBROADCASTSD 0(p), Y10; VBROADCASTSD 8(p), Y11; VBROADCASTSD 16(p), Y12; \
	VBROADCASTSD 24(p), Y13; VBROADCASTSD 32(p), Y14; VBROADCASTSD 40(p), Y15; ADDQ $48, p

// TIMES sets z to a*b, and PLUS adds a*b to it. Only a may be in memory.
#define TIMES(ar, ai, br, bi, zr, zi) VMULPD ar, br, zr; VMULPD ar, bi, zi; VFNMADD231PD ai, bi, zr; VFMADD231PD ai, br, zi
#define PLUS(ar, ai, br, bi, zr, zi) VFMADD231PD ar, br, zr; VFMADD231PD ar, bi, zi; VFNMADD231PD ai, bi, zr; VFMADD231PD ai, br, zi
#define SQUARE(ar, ai, zr, zi) VMULPD ar, ar, zr; VADDPD ar, ar, zi; VFNMADD231PD ai, ai, zr; VMULPD ai, zi, zi
#define MOVE(ar, ai, zr, zi) VMOVUPD ar, zr; VMOVUPD ai, zi

// PAIR sets d to a-b, and a to a+b.
#define PAIR(a, b, d) VSUBPD b, a, d; VADDPD b, a, a

// FOUR transforms the points a, b, c and d into (ar, ai), (bi, t1), (t4, br) and (t0, t3).
// With b and d exchanged, it is its own inverse, times four. t1 to t4 may be c and d.
#define FOUR(ar, ai, br, bi, cr, ci, dr, di, t0, t1, t2, t3, t4) \
	PAIR(ar, cr, t0); PAIR(ai, ci, t1); PAIR(br, dr, t2); PAIR(bi, di, t3); \
	PAIR(ar, br, t4); PAIR(ai, bi, br); VSUBPD t3, t0, bi; VADDPD t3, t0, t0; PAIR(t1, t2, t3)

// SPLIT transforms Y0 to Y7 into (Y0, Y1), (Y3, Y4), (Y7, Y2) and (Y8, Y6).
#define SPLIT FOUR(Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y8, Y4, Y5, Y6, Y7)

// JOINED stores such four at DI, the last three times their roots.
#define JOINED \
	MOVE(Y0, Y1, RE0(DI), IM0(DI)); \
	TIMES(Y3, Y4, Y10, Y11, Y0, Y1); MOVE(Y0, Y1, RE1(DI), IM1(DI)); \
	TIMES(Y7, Y2, Y12, Y13, Y0, Y1); MOVE(Y0, Y1, RE2(DI), IM2(DI)); \
	TIMES(Y8, Y6, Y14, Y15, Y0, Y1); MOVE(Y0, Y1, RE3(DI), IM3(DI))

// WEIGHED loads a point, with its imaginary part times Y9, and multiplies it by a root.
#define WEIGHED(re, im, wr, wi, zr, zi) VMULPD im, Y9, Y8; TIMES(re, Y8, wr, wi, zr, zi)

// func split2(z, x *point, roots *complex128, stride int, weight float64)
TEXT ·split2(SB), NOSPLIT, $0-40
	MOVQ         z+0(FP), DI
	MOVQ         x+8(FP), SI
	MOVQ         roots+16(FP), AX
	MOVQ         stride+24(FP), CX
	VBROADCASTSD weight+32(FP), Y9
	STRIDE(CX)
	ROOTS(AX)

points:
	VMOVUPD RE0(SI), Y0
	VMULPD  IM0(SI), Y9, Y1
	WEIGHED(RE1(SI), IM1(SI), Y10, Y11, Y2, Y3)
	PAIR(Y0, Y2, Y4)
	PAIR(Y1, Y3, Y5)
	MOVE(Y0, Y1, RE0(DI), IM0(DI))
	MOVE(Y4, Y5, RE1(DI), IM1(DI))
	ADDQ    $64, SI
	ADDQ    $64, DI
	DECQ    CX
	JNZ     points
	VZEROUPPER
	RET

// func join2(z *point, roots *complex128, stride int)
TEXT ·join2(SB), NOSPLIT, $0-24
	MOVQ z+0(FP), DI
	MOVQ roots+8(FP), AX
	MOVQ stride+16(FP), CX
	STRIDE(CX)
	ROOTS(AX)

points:
	VMOVUPD RE0(DI), Y0
	VMOVUPD IM0(DI), Y1
	PAIR(Y0, RE1(DI), Y2)
	PAIR(Y1, IM1(DI), Y3)
	TIMES(Y2, Y3, Y10, Y11, Y4, Y5)
	MOVE(Y0, Y1, RE0(DI), IM0(DI))
	MOVE(Y4, Y5, RE1(DI), IM1(DI))
	ADDQ    $64, DI
	DECQ    CX
	JNZ     points
	VZEROUPPER
	RET

// func split4(z, x *point, roots *complex128, blocks, stride int, weight float64)
TEXT ·split4(SB), NOSPLIT, $0-48
	MOVQ         z+0(FP), DI
	MOVQ         x+8(FP), SI
	MOVQ         roots+16(FP), AX
	MOVQ         blocks+24(FP), R8
	VBROADCASTSD weight+40(FP), Y9
	STRIDE(stride+32(FP))

blocks:
	ROOTS(AX)
	LEAQ (DI)(BX*1), CX

points:
	WEIGHED(RE2(SI), IM2(SI), Y12, Y13, Y4, Y5)
	WEIGHED(RE1(SI), IM1(SI), Y10, Y11, Y2, Y3)
	WEIGHED(RE3(SI), IM3(SI), Y14, Y15, Y6, Y7)
	VMOVUPD RE0(SI), Y0
	VMULPD  IM0(SI), Y9, Y1
	SPLIT
	MOVE(Y0, Y1, RE0(DI), IM0(DI))
	MOVE(Y7, Y2, RE2(DI), IM2(DI))
	MOVE(Y3, Y4, RE1(DI), IM1(DI))
	MOVE(Y8, Y6, RE3(DI), IM3(DI))
	ADDQ    $64, SI
	ADDQ    $64, DI
	CMPQ    DI, CX
	JNE     points
	ADDQ    DX, SI
	ADDQ    DX, DI
	DECQ    R8
	JNZ     blocks
	VZEROUPPER
	RET

// func join4(z *point, roots *complex128, blocks, stride int)
TEXT ·join4(SB), NOSPLIT, $0-32
	MOVQ z+0(FP), DI
	MOVQ roots+8(FP), AX
	MOVQ blocks+16(FP), R8
	STRIDE(stride+24(FP))

blocks:
	ROOTS(AX)
	LEAQ (DI)(BX*1), CX

points:
	VMOVUPD RE0(DI), Y0
	VMOVUPD IM0(DI), Y1
	VMOVUPD RE3(DI), Y2
	VMOVUPD IM3(DI), Y3
	FOUR(Y0, Y1, Y2, Y3, RE2(DI), IM2(DI), RE1(DI), IM1(DI), Y8, Y4, Y5, Y6, Y7)
	JOINED
	ADDQ    $64, DI
	CMPQ    DI, CX
	JNE     points
	ADDQ    DX, DI
	DECQ    R8
	JNZ     blocks
	VZEROUPPER
	RET

// The last split, the products and the first join are one pass, over the CX blocks of four points at DI.
#define LAST \
	ROOTS(AX); \
	TIMES(128(DI), 160(DI), Y12, Y13, Y4, Y5); TIMES(64(DI), 96(DI), Y10, Y11, Y2, Y3); TIMES(192(DI), 224(DI), Y14, Y15, Y6, Y7); \
	VMOVUPD (DI), Y0; VMOVUPD 32(DI), Y1; SPLIT

// FIRST joins the products (Y9, Y5), (Y10, Y11), (Y12, Y13) and (Y14, Y15).
#define FIRST \
	PAIR(Y9, Y12, Y8); PAIR(Y5, Y13, Y4); PAIR(Y14, Y10, Y12); PAIR(Y15, Y11, Y13); \
	VADDPD Y14, Y9, Y0; VSUBPD Y14, Y9, Y7; VADDPD Y15, Y5, Y1; VSUBPD Y15, Y5, Y2; \
	VSUBPD Y13, Y8, Y3; VADDPD Y13, Y8, Y8; PAIR(Y4, Y12, Y6); \
	ROOTS(R8); JOINED

#define SQUARES SQUARE(Y0, Y1, Y9, Y5); SQUARE(Y7, Y2, Y12, Y13); SQUARE(Y3, Y4, Y10, Y11); SQUARE(Y8, Y6, Y14, Y15)
#define PRODUCTS(BY) \
	BY(0(SI), 32(SI), Y0, Y1, Y9, Y5); BY(128(SI), 160(SI), Y7, Y2, Y12, Y13); \
	BY(64(SI), 96(SI), Y3, Y4, Y10, Y11); BY(192(SI), 224(SI), Y8, Y6, Y14, Y15); ADDQ $256, SI
#define NEXT(again) ADDQ $256, DI; DECQ CX; JNZ again; VZEROUPPER; RET

// func squarePoints(z *point, roots, inverses *complex128, blocks int)
TEXT ·squarePoints(SB), NOSPLIT, $0-32
	MOVQ z+0(FP), DI
	MOVQ roots+8(FP), AX
	MOVQ inverses+16(FP), R8
	MOVQ blocks+24(FP), CX
	STRIDE($1)

blocks:
	LAST
	SQUARES
	FIRST
	NEXT(blocks)

// func multiplyPoints(z, by *point, roots, inverses *complex128, blocks int)
TEXT ·multiplyPoints(SB), NOSPLIT, $0-40
	MOVQ z+0(FP), DI
	MOVQ by+8(FP), SI
	MOVQ roots+16(FP), AX
	MOVQ inverses+24(FP), R8
	MOVQ blocks+32(FP), CX
	STRIDE($1)

blocks:
	LAST
	PRODUCTS(TIMES)
	FIRST
	NEXT(blocks)

// func keepSquares(z *point, roots *complex128, blocks int)
TEXT ·keepSquares(SB), NOSPLIT, $0-24
	MOVQ z+0(FP), DI
	MOVQ roots+8(FP), AX
	MOVQ blocks+16(FP), CX

blocks:
	LAST
	SQUARES
	MOVE(Y9, Y5, 0(DI), 32(DI))
	MOVE(Y10, Y11, 64(DI), 96(DI))
	MOVE(Y12, Y13, 128(DI), 160(DI))
	MOVE(Y14, Y15, 192(DI), 224(DI))
	NEXT(blocks)

// func multiplyAddPoints(z, by, plus *point, roots, inverses *complex128, blocks int)
TEXT ·multiplyAddPoints(SB), NOSPLIT, $0-48
	MOVQ z+0(FP), DI
	MOVQ by+8(FP), SI
	MOVQ plus+16(FP), R9
	MOVQ roots+24(FP), AX
	MOVQ inverses+32(FP), R8
	MOVQ blocks+40(FP), CX
	STRIDE($1)

blocks:
	LAST
	MOVE(0(R9), 32(R9), Y9, Y5)
	MOVE(64(R9), 96(R9), Y10, Y11)
	MOVE(128(R9), 160(R9), Y12, Y13)
	MOVE(192(R9), 224(R9), Y14, Y15)
	ADDQ $256, R9
	PRODUCTS(PLUS)
	FIRST
	NEXT(blocks)

// A sum with M, which is 3 * 2^51, has no bits left for a fraction. B is 2^17.
DATA rounding<>+0(SB)/8, $6755399441055744.0  // M
DATA rounding<>+8(SB)/8, $0.00000762939453125 // 1/B
DATA rounding<>+16(SB)/8, $6755347901448192.0 // M - M/B
DATA rounding<>+24(SB)/8, $131072.0           // B
DATA rounding<>+32(SB)/8, $1.0
GLOBL rounding<>(SB), RODATA|NOPTR, $40

// CARRY scales a limb, adds c, and rounds. It leaves at most B/2 either way, and the rest in c. Each c is M too large.
#define CARRY(at, scale, c) \
	VFMADD231PD at, scale, c; VSUBPD Y10, c, Y13; VFMADD213PD Y12, Y11, c; VSUBPD Y10, c, Y14; \
	VFNMADD231PD Y15, Y14, Y13; VMOVUPD Y13, at
#define ABSORB(at, unused, c) VSUBPD Y10, c, c; VADDPD at, c, c; VMOVUPD c, at

// EIGHTHS takes one step in each eighth of the limbs.
#define EIGHTHS(STEP) \
	STEP(RE0(DI), Y8, Y0); STEP(IM0(DI), Y9, Y4); STEP(RE1(DI), Y8, Y1); STEP(IM1(DI), Y9, Y5); \
	STEP(RE2(DI), Y8, Y2); STEP(IM2(DI), Y9, Y6); STEP(RE3(DI), Y8, Y3); STEP(IM3(DI), Y9, Y7); ADDQ $64, DI

// func carry(z *point, stride int, scale *point, wrap float64)
TEXT ·carry(SB), NOSPLIT, $0-32
	MOVQ         z+0(FP), DI
	MOVQ         stride+8(FP), CX
	MOVQ         scale+16(FP), AX
	STRIDE(CX)
	MOVE(0(AX), 32(AX), Y8, Y9)
	VBROADCASTSD rounding<>+0(SB), Y10
	VBROADCASTSD rounding<>+8(SB), Y11
	VBROADCASTSD rounding<>+16(SB), Y12
	VBROADCASTSD rounding<>+24(SB), Y15
	MOVE(Y10, Y10, Y0, Y1)
	MOVE(Y10, Y10, Y2, Y3)
	MOVE(Y10, Y10, Y4, Y5)
	MOVE(Y10, Y10, Y6, Y7)

limbs:
	EIGHTHS(CARRY)
	DECQ CX
	JNZ  limbs

	// What is left of each eighth goes into two limbs of the next, and that of the last into the first.
	VSUBPD       Y10, Y7, Y13
	MOVE(Y6, Y5, Y7, Y6)
	MOVE(Y4, Y3, Y5, Y4)
	MOVE(Y2, Y1, Y3, Y2)
	VMOVUPD      Y0, Y1
	VBROADCASTSD wrap+24(FP), Y0
	VFNMADD213PD Y10, Y13, Y0
	VBROADCASTSD rounding<>+32(SB), Y8
	VMOVUPD      Y8, Y9
	SUBQ         BX, DI
	EIGHTHS(CARRY)
	EIGHTHS(ABSORB)
	VZEROUPPER
	RET
