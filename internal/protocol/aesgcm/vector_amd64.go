//go:build !purego

package aesgcm

import (
	"crypto/cipher"
	"crypto/fips140"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"unsafe"

	"golang.org/x/sys/cpu"
)

const (
	blockSize = 16
	// A group is the bytes of one iteration of cryptGroups: four vectors of four blocks.
	groupBlocks = 16
	groupSize   = groupBlocks * blockSize
	// maxMessageSize keeps the 32-bit counter from wrapping.
	maxMessageSize = (1<<32 - 2) * blockSize
)

var (
	hasVectorInstructions = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VAES &&
		cpu.X86.HasAVX512VPCLMULQDQ && cpu.X86.HasAES && cpu.X86.HasBMI2

	errAuthentication = errors.New("message authentication failed")
)

// element is a block with its bytes reversed, as two little-endian words. In that order GHASH is POLYVAL (RFC 8452,
// appendix A), whose multiplication needs no reversal of bits, and a counter block has its counter in the lowest 32 bits.
type element [2]uint64

func decodeElement(block *[blockSize]byte) element {
	return element{binary.BigEndian.Uint64(block[8:]), binary.BigEndian.Uint64(block[:8])}
}

// vectorAEAD is immutable after newVectorAEAD.
type vectorAEAD struct {
	// powers has the hash key to the powers of 16 down to 1. Zeros follow, for the unused blocks of a last vector.
	powers     [groupBlocks + 3]element
	roundKeys  [15 * 4]uint32
	roundCount int
}

// substituteWord applies the S-box to each byte.
func substituteWord(word uint32) uint32

// xorKeyStream encrypts src into dst, which is at least as long, from the counter block first.
//
//go:noescape
func xorKeyStream(a *vectorAEAD, first *element, dst, src []byte)

// hashBytes adds data to sum, padded with zeros to whole blocks.
//
//go:noescape
func hashBytes(a *vectorAEAD, sum *element, data []byte)

// cryptGroups is xorKeyStream of src and hashBytes of as many bytes of hashed, which are whole groups. It reads each
// group of hashed after it has written the previous group of dst, and before it writes the same one.
//
//go:noescape
func cryptGroups(a *vectorAEAD, first, sum *element, dst, src, hashed []byte)

func newVectorAEAD(key []byte) cipher.AEAD {
	if !hasVectorInstructions || fips140.Enabled() {
		return nil
	}
	a := new(vectorAEAD)
	a.expandKey(key)
	a.computePowers()
	return a
}

// expandKey is KeyExpansion of FIPS 197, on little-endian words.
func (a *vectorAEAD) expandKey(key []byte) {
	keyWords := len(key) / 4
	a.roundCount = keyWords + 6
	for index := range keyWords {
		a.roundKeys[index] = binary.LittleEndian.Uint32(key[4*index:])
	}
	roundConstant := uint32(1)
	for index := keyWords; index < 4*(a.roundCount+1); index++ {
		word := a.roundKeys[index-1]
		switch index & (keyWords - 1) {
		case 0:
			word = bits.RotateLeft32(substituteWord(word), -8) ^ roundConstant
			roundConstant = roundConstant<<1 ^ roundConstant>>7*0x11b
		case 4:
			word = substituteWord(word)
		}
		a.roundKeys[index] = a.roundKeys[index-keyWords] ^ word
	}
}

func (a *vectorAEAD) computePowers() {
	var zero, encrypted [blockSize]byte
	xorKeyStream(a, &element{}, encrypted[:], zero[:])
	// POLYVAL's key is that of GHASH times x.
	key := decodeElement(&encrypted)
	carry := -(key[1] >> 63)
	power := element{key[0]<<1 ^ carry&1, (key[1]<<1 | key[0]>>63) ^ carry&(0xc2<<56)}
	for index := groupBlocks - 1; index >= 0; index-- {
		a.powers[index] = power
		hashBytes(a, &power, zero[:])
	}
}

func (*vectorAEAD) NonceSize() int { return NonceSize }

func (*vectorAEAD) Overhead() int { return TagSize }

// getCounterBlock returns the counter block that encrypts a message's bytes at offset. That of the tag is at -blockSize.
func getCounterBlock(nonce []byte, offset int) *element {
	return &element{uint64(binary.BigEndian.Uint32(nonce[8:]))<<32 | uint64(2+offset/blockSize), binary.BigEndian.Uint64(nonce)}
}

func (a *vectorAEAD) Seal(dst, nonce, plaintext, additionalData []byte) []byte {
	extended, output := extendOutput(dst, len(plaintext)+TagSize, nonce, plaintext, additionalData)
	a.sealParts(output, nonce, additionalData, plaintext)
	return extended
}

// trySealWithInsert reads the whole groups of insert where they are. It does nothing if there are none.
func trySealWithInsert(aead cipher.AEAD, output, nonce []byte, offset int, insert, additionalData []byte) bool {
	a, ok := aead.(*vectorAEAD)
	start, end := (offset+groupSize-1)/groupSize*groupSize, (offset+len(insert))/groupSize*groupSize
	if !ok || start >= end {
		return false
	}
	message := output[:len(output)-TagSize]
	checkArguments(output, nonce, message, additionalData)
	copy(message[offset:start], insert)
	copy(message[end:], insert[end-offset:])
	a.sealParts(output, nonce, additionalData, message[:start], insert[start-offset:end-offset], message[end:])
	return true
}

// sealParts fills output from the concatenation of parts. All but the last part are whole groups.
func (a *vectorAEAD) sealParts(output, nonce, additionalData []byte, parts ...[]byte) {
	var sum element
	hashBytes(a, &sum, additionalData)
	offset, hashedSize := 0, 0
	for _, part := range parts {
		// The hash is one group behind the encryption.
		if offset == 0 {
			offset = min(len(part), groupSize)
			xorKeyStream(a, getCounterBlock(nonce, 0), output, part[:offset])
			part = part[offset:]
		}
		groupsSize := len(part) - len(part)%groupSize
		cryptGroups(a, getCounterBlock(nonce, offset), &sum, output[offset:], part[:groupsSize], output[hashedSize:])
		xorKeyStream(a, getCounterBlock(nonce, offset+groupsSize), output[offset+groupsSize:], part[groupsSize:])
		offset, hashedSize = offset+len(part), hashedSize+groupsSize
	}
	hashBytes(a, &sum, output[hashedSize:offset])
	a.computeTag((*[TagSize]byte)(output[offset:]), &sum, nonce, len(additionalData), offset)
}

func (a *vectorAEAD) Open(dst, nonce, ciphertext, additionalData []byte) ([]byte, error) {
	size := len(ciphertext) - TagSize
	if size < 0 || size > maxMessageSize {
		return nil, errAuthentication
	}
	receivedTag := [TagSize]byte(ciphertext[size:])
	extended, output := extendOutput(dst, size, nonce, ciphertext[:size], additionalData)
	var sum element
	hashBytes(a, &sum, additionalData)
	groupsEnd := size - size%groupSize
	cryptGroups(a, getCounterBlock(nonce, 0), &sum, output, ciphertext[:groupsEnd], ciphertext)
	hashBytes(a, &sum, ciphertext[groupsEnd:size])
	xorKeyStream(a, getCounterBlock(nonce, groupsEnd), output[groupsEnd:], ciphertext[groupsEnd:size])
	var expectedTag [TagSize]byte
	a.computeTag(&expectedTag, &sum, nonce, len(additionalData), size)
	if subtle.ConstantTimeCompare(expectedTag[:], receivedTag[:]) != 1 {
		clear(output)
		return nil, errAuthentication
	}
	return extended, nil
}

func (a *vectorAEAD) computeTag(tag *[TagSize]byte, sum *element, nonce []byte, additionalSize, messageSize int) {
	binary.BigEndian.PutUint64(tag[:], uint64(additionalSize)*8)
	binary.BigEndian.PutUint64(tag[8:], uint64(messageSize)*8)
	hashBytes(a, sum, tag[:])
	binary.BigEndian.PutUint64(tag[:], sum[1])
	binary.BigEndian.PutUint64(tag[8:], sum[0])
	xorKeyStream(a, getCounterBlock(nonce, -blockSize), tag[:], tag[:])
}

// extendOutput appends size bytes to dst.
func extendOutput(dst []byte, size int, nonce, input, additionalData []byte) (extended, output []byte) {
	extended = slices.Grow(dst, size)[:len(dst)+size]
	checkArguments(extended[len(dst):], nonce, input, additionalData)
	return extended, extended[len(dst):]
}

// checkArguments panics for what cipher.AEAD forbids.
func checkArguments(output, nonce, input, additionalData []byte) {
	switch {
	case len(nonce) != NonceSize:
		panic(fmt.Sprintf("GCM nonce has %d bytes; expected %d", len(nonce), NonceSize))
	case len(input) > maxMessageSize:
		panic(fmt.Sprintf("GCM message has %d bytes; the limit is %d", len(input), maxMessageSize))
	case hasOverlap(output, input) && &output[0] != &input[0] || hasOverlap(output, additionalData):
		panic("GCM output overlaps the additional data, or overlaps the input at another offset")
	}
}

func hasOverlap(left, right []byte) bool {
	leftStart, rightStart := uintptr(unsafe.Pointer(unsafe.SliceData(left))), uintptr(unsafe.Pointer(unsafe.SliceData(right)))
	return max(leftStart, rightStart) < min(leftStart+uintptr(len(left)), rightStart+uintptr(len(right)))
}
