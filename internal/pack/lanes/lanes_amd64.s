//go:build !purego

#include "textflag.h"

// The first lane has its state in X1 and X2, and sixteen words of its schedule in X3 to X6.
// The second has X7 and X8, and X9 to X12. X0 and X13 are scratch, and X14 is the shuffle.

#define LOAD(p, i, w) MOVOU (16*i)(p), w; PSHUFB X14, w

// NEXT replaces the oldest four words of the schedule, w0, by the next four.
#define NEXT(w0, w1, w2, w3) \
	SHA256MSG1 w1, w0; MOVO w3, X13; PALIGNR $4, w2, X13; PADDD X13, w0; SHA256MSG2 w3, w0

// ROUNDS does the i-th four rounds.
#define ROUNDS(i, w, abef, cdgh) \
	MOVOU (16*i)(AX), X0; PADDD w, X0; SHA256RNDS2 X0, abef, cdgh; PSHUFD $0x0e, X0, X0; SHA256RNDS2 X0, cdgh, abef

// FOLD adds the state from before the block, and saves the sum.
#define FOLD(s, abef, cdgh) \
	MOVOU (s), X13; PADDD X13, abef; MOVOU abef, (s); MOVOU 16(s), X13; PADDD X13, cdgh; MOVOU cdgh, 16(s)

#define FIRST1(i, a) LOAD(SI, i, a); ROUNDS(i, a, X1, X2)
#define LATER1(i, a0, a1, a2, a3) NEXT(a0, a1, a2, a3); ROUNDS(i, a0, X1, X2)
#define SIXTEEN1(i) \
	LATER1((i+0), X3, X4, X5, X6); \
	LATER1((i+1), X4, X5, X6, X3); \
	LATER1((i+2), X5, X6, X3, X4); \
	LATER1((i+3), X6, X3, X4, X5)

#define FIRST2(i, a, b) FIRST1(i, a); LOAD(DI, i, b); ROUNDS(i, b, X7, X8)
#define LATER2(i, a0, a1, a2, a3, b0, b1, b2, b3) \
	NEXT(a0, a1, a2, a3); NEXT(b0, b1, b2, b3); ROUNDS(i, a0, X1, X2); ROUNDS(i, b0, X7, X8)
#define SIXTEEN2(i) \
	LATER2((i+0), X3, X4, X5, X6, X9, X10, X11, X12); \
	LATER2((i+1), X4, X5, X6, X3, X10, X11, X12, X9); \
	LATER2((i+2), X5, X6, X3, X4, X11, X12, X9, X10); \
	LATER2((i+3), X6, X3, X4, X5, X12, X9, X10, X11)

// func blocks1(a *state, p *byte, n int)
TEXT ·blocks1(SB), NOSPLIT, $0-24
	MOVQ  a+0(FP), R8
	MOVQ  p+8(FP), SI
	MOVQ  n+16(FP), CX
	LEAQ  ·constants(SB), AX
	MOVOU ·bigEndian(SB), X14
	MOVOU (R8), X1
	MOVOU 16(R8), X2

block:
	FIRST1(0, X3)
	FIRST1(1, X4)
	FIRST1(2, X5)
	FIRST1(3, X6)
	SIXTEEN1(4)
	SIXTEEN1(8)
	SIXTEEN1(12)
	FOLD(R8, X1, X2)
	ADDQ $64, SI
	SUBQ $64, CX
	JG   block
	RET

// func blocks2(a, b *state, p, q *byte, n int)
TEXT ·blocks2(SB), NOSPLIT, $0-40
	MOVQ  a+0(FP), R8
	MOVQ  b+8(FP), R9
	MOVQ  p+16(FP), SI
	MOVQ  q+24(FP), DI
	MOVQ  n+32(FP), CX
	LEAQ  ·constants(SB), AX
	MOVOU ·bigEndian(SB), X14
	MOVOU (R8), X1
	MOVOU 16(R8), X2
	MOVOU (R9), X7
	MOVOU 16(R9), X8

block:
	FIRST2(0, X3, X9)
	FIRST2(1, X4, X10)
	FIRST2(2, X5, X11)
	FIRST2(3, X6, X12)
	SIXTEEN2(4)
	SIXTEEN2(8)
	SIXTEEN2(12)
	FOLD(R8, X1, X2)
	FOLD(R9, X7, X8)
	ADDQ $64, SI
	ADDQ $64, DI
	SUBQ $64, CX
	JG   block
	RET
