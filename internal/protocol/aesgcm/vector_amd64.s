//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// A vector is four blocks. vector_amd64.go documents the functions, and the order of the bytes of an element.

// reversal is the shuffle between a block and an element.
DATA reversal<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reversal<>+8(SB)/8, $0x0001020304050607
GLOBL reversal<>(SB), RODATA|NOPTR, $16

// polynomial is the terms x^127 + x^126 + x^121 of POLYVAL's modulus, divided by x^64.
DATA polynomial<>+0(SB)/8, $0xc200000000000000
DATA polynomial<>+8(SB)/8, $0
GLOBL polynomial<>(SB), RODATA|NOPTR, $16

// counterOffsets is the elements 0 to 4.
DATA counterOffsets<>+16(SB)/8, $1
DATA counterOffsets<>+32(SB)/8, $2
DATA counterOffsets<>+48(SB)/8, $3
DATA counterOffsets<>+64(SB)/8, $4
GLOBL counterOffsets<>(SB), RODATA|NOPTR, $80

// Z0 to Z3 are the AES states, Z4 to Z7 are temporary, and Z16 to Z30 are the round keys.
#define LOW Z8
#define MIDDLE Z9
#define HIGH Z10
#define SUM Z11
#define SUM_X X11
#define COUNTERS Z12
#define COUNTER_STEP Z13
#define REVERSAL Z14
#define POLYNOMIAL Z31

#define XOR3(a, b, result) VPTERNLOGQ $0x96, a, b, result

// LOAD_COUNTERS takes a pointer to the first counter block.
#define LOAD_COUNTERS(first) \
	VBROADCASTI32X4 (first), COUNTERS; \
	VPADDD counterOffsets<>(SB), COUNTERS, COUNTERS; \
	VBROADCASTI32X4 counterOffsets<>+64(SB), COUNTER_STEP

// START_AES sets state to the next four counter blocks after round 0.
#define START_AES(state) \
	VPSHUFB REVERSAL, COUNTERS, state; \
	VPADDD COUNTER_STEP, COUNTERS, COUNTERS; \
	VPXORQ Z16, state, state

#define AES_ROUND(key) \
	VAESENC key, Z0, Z0; \
	VAESENC key, Z1, Z1; \
	VAESENC key, Z2, Z2; \
	VAESENC key, Z3, Z3

// FINISH_AES encrypts the vector at offset from SI to DI. The last round's XOR also adds the input.
#define FINISH_AES(offset, state) \
	VPXORQ offset(SI), Z30, Z4; \
	VAESENCLAST Z4, state, state; \
	VMOVDQU64 state, offset(DI)

// START_PRODUCTS multiplies each block of Z4, the first plus SUM, by its element at powers. A product is
// LOW + MIDDLE x^64 + HIGH x^128.
#define START_PRODUCTS(powers) \
	VPSHUFB REVERSAL, Z4, Z4; \
	VPXORQ SUM, Z4, Z4; \
	VMOVDQU64 powers, Z5; \
	VPCLMULQDQ $0x00, Z5, Z4, LOW; \
	VPCLMULQDQ $0x11, Z5, Z4, HIGH; \
	VPCLMULQDQ $0x01, Z5, Z4, MIDDLE; \
	VPCLMULQDQ $0x10, Z5, Z4, Z6; \
	VPXORQ Z6, MIDDLE, MIDDLE

// ADD_PRODUCTS adds the products of the vector at offset from DX, and the powers at the same offset.
#define ADD_PRODUCTS(offset) \
	VMOVDQU64 offset(DX), Z4; \
	VPSHUFB REVERSAL, Z4, Z4; \
	VMOVDQU64 (vectorAEAD_powers+offset)(AX), Z5; \
	VPCLMULQDQ $0x00, Z5, Z4, Z6; \
	VPCLMULQDQ $0x11, Z5, Z4, Z7; \
	VPXORQ Z6, LOW, LOW; \
	VPXORQ Z7, HIGH, HIGH; \
	VPCLMULQDQ $0x01, Z5, Z4, Z6; \
	VPCLMULQDQ $0x10, Z5, Z4, Z7; \
	XOR3(Z6, Z7, MIDDLE)

// REDUCE is a Montgomery step. It adds the multiple of the modulus that cancels the low word of lower, and moves the
// rest of lower into upper, which has a weight of x^64.
#define REDUCE(lower, upper) \
	VPCLMULQDQ $0x00, POLYNOMIAL, lower, Z6; \
	VPSHUFD $0x4e, lower, lower; \
	XOR3(Z6, lower, upper)

// SUM_PRODUCTS sets the first element of SUM to the sum of the elements of HIGH, and clears the others.
#define SUM_PRODUCTS \
	VEXTRACTI64X4 $1, HIGH, Y6; \
	VPXOR Y10, Y6, Y6; \
	VEXTRACTI128 $1, Y6, X7; \
	VPXOR X6, X7, SUM_X

// SELECT_BYTES sets R9 to the lesser of CX and 64, and K1 to a mask of that many bytes.
#define SELECT_BYTES \
	MOVQ $64, R9; \
	CMPQ CX, R9; \
	CMOVQLT CX, R9; \
	MOVQ $-1, R10; \
	BZHIQ R9, R10, R10; \
	KMOVQ R10, K1

// func substituteWord(word uint32) uint32
TEXT ·substituteWord(SB), NOSPLIT, $0-12
	// ShiftRows does not change a state whose columns are equal.
	MOVL word+0(FP), AX
	VPBROADCASTD AX, X0
	VPXOR X1, X1, X1
	VAESENCLAST X1, X0, X0
	VMOVD X0, AX
	MOVL AX, ret+8(FP)
	RET

// func xorKeyStream(a *vectorAEAD, first *element, dst, src []byte)
TEXT ·xorKeyStream(SB), NOSPLIT, $0-64
	MOVQ src_len+48(FP), CX
	TESTQ CX, CX
	JZ done
	MOVQ a+0(FP), AX
	MOVQ first+8(FP), BX
	MOVQ dst_base+16(FP), DI
	MOVQ src_base+40(FP), SI
	VBROADCASTI32X4 reversal<>(SB), REVERSAL
	VBROADCASTI32X4 vectorAEAD_roundKeys(AX), Z16
	LOAD_COUNTERS(BX)
	MOVQ vectorAEAD_roundCount(AX), R8
	SHLQ $4, R8

nextVector:
	START_AES(Z0)
	MOVQ $16, R11

nextRound:
	VBROADCASTI32X4 vectorAEAD_roundKeys(AX)(R11*1), Z4
	VAESENC Z4, Z0, Z0
	ADDQ $16, R11
	CMPQ R11, R8
	JB nextRound

	VBROADCASTI32X4 vectorAEAD_roundKeys(AX)(R8*1), Z4
	VAESENCLAST Z4, Z0, Z0
	SELECT_BYTES
	VMOVDQU8.Z (SI), K1, Z4
	VPXORQ Z4, Z0, Z0
	VMOVDQU8 Z0, K1, (DI)
	ADDQ R9, SI
	ADDQ R9, DI
	SUBQ R9, CX
	JNZ nextVector
	VZEROUPPER

done:
	RET

// func hashBytes(a *vectorAEAD, sum *element, data []byte)
TEXT ·hashBytes(SB), NOSPLIT, $0-40
	MOVQ data_len+24(FP), CX
	TESTQ CX, CX
	JZ done
	MOVQ a+0(FP), AX
	MOVQ sum+8(FP), BX
	MOVQ data_base+16(FP), DX
	VBROADCASTI32X4 reversal<>(SB), REVERSAL
	VBROADCASTI32X4 polynomial<>(SB), POLYNOMIAL
	VMOVDQU (BX), SUM_X

nextVector:
	SELECT_BYTES
	VMOVDQU8.Z (DX), K1, Z4

	// The vector's last block gets the first power.
	LEAQ 15(R9), R10
	ANDQ $-16, R10
	NEGQ R10
	START_PRODUCTS((vectorAEAD_powers+const_groupSize)(AX)(R10*1))
	REDUCE(LOW, MIDDLE)
	REDUCE(MIDDLE, HIGH)
	SUM_PRODUCTS
	ADDQ R9, DX
	SUBQ R9, CX
	JNZ nextVector
	VMOVDQU SUM_X, (BX)
	VZEROUPPER

done:
	RET

// func cryptGroups(a *vectorAEAD, first, sum *element, dst, src, hashed []byte)
TEXT ·cryptGroups(SB), NOSPLIT, $0-96
	MOVQ src_len+56(FP), CX
	SHRQ $8, CX
	JZ done
	MOVQ a+0(FP), AX
	MOVQ first+8(FP), BX
	LOAD_COUNTERS(BX)
	MOVQ sum+16(FP), BX
	MOVQ dst_base+24(FP), DI
	MOVQ src_base+48(FP), SI
	MOVQ hashed_base+72(FP), DX
	VBROADCASTI32X4 reversal<>(SB), REVERSAL
	VBROADCASTI32X4 polynomial<>(SB), POLYNOMIAL
	VMOVDQU (BX), SUM_X

	// Z16 is the key of round 0, and Z21 to Z30 are those of the last ten rounds. Only AES-256 uses Z17 to Z20.
	MOVQ vectorAEAD_roundCount(AX), R8
	MOVQ R8, R9
	SHLQ $4, R9
	LEAQ vectorAEAD_roundKeys(AX), R10
	ADDQ R10, R9
	VBROADCASTI32X4 (R10), Z16
	VBROADCASTI32X4 16(R10), Z17
	VBROADCASTI32X4 32(R10), Z18
	VBROADCASTI32X4 48(R10), Z19
	VBROADCASTI32X4 64(R10), Z20
	VBROADCASTI32X4 -144(R9), Z21
	VBROADCASTI32X4 -128(R9), Z22
	VBROADCASTI32X4 -112(R9), Z23
	VBROADCASTI32X4 -96(R9), Z24
	VBROADCASTI32X4 -80(R9), Z25
	VBROADCASTI32X4 -64(R9), Z26
	VBROADCASTI32X4 -48(R9), Z27
	VBROADCASTI32X4 -32(R9), Z28
	VBROADCASTI32X4 -16(R9), Z29
	VBROADCASTI32X4 (R9), Z30

nextGroup:
	// The hardware's prefetcher stops at the end of each page. A prefetch beyond src does not fault.
	PREFETCHT1 2048(SI)
	PREFETCHT1 2112(SI)
	PREFETCHT1 2176(SI)
	PREFETCHT1 2240(SI)
	START_AES(Z0)
	START_AES(Z1)
	START_AES(Z2)
	START_AES(Z3)
	CMPQ R8, $10
	JEQ lastRounds
	AES_ROUND(Z17)
	AES_ROUND(Z18)
	AES_ROUND(Z19)
	AES_ROUND(Z20)

lastRounds:
	// AES and the multiplications use different execution units.
	VMOVDQU64 (DX), Z4
	START_PRODUCTS(vectorAEAD_powers(AX))
	AES_ROUND(Z21)
	AES_ROUND(Z22)
	ADD_PRODUCTS(64)
	AES_ROUND(Z23)
	AES_ROUND(Z24)
	ADD_PRODUCTS(128)
	AES_ROUND(Z25)
	AES_ROUND(Z26)
	ADD_PRODUCTS(192)
	AES_ROUND(Z27)
	REDUCE(LOW, MIDDLE)
	AES_ROUND(Z28)
	REDUCE(MIDDLE, HIGH)
	AES_ROUND(Z29)
	SUM_PRODUCTS
	FINISH_AES(0, Z0)
	FINISH_AES(64, Z1)
	FINISH_AES(128, Z2)
	FINISH_AES(192, Z3)
	ADDQ $const_groupSize, SI
	ADDQ $const_groupSize, DI
	ADDQ $const_groupSize, DX
	DECQ CX
	JNZ nextGroup
	VMOVDQU SUM_X, (BX)
	VZEROUPPER

done:
	RET
