// Package aesgcm is AES-GCM (NIST SP 800-38D) with 12-byte nonces and 16-byte tags.
//
// The standard library encrypts one block with each instruction. On x86-64 processors with AVX-512, VAES and
// VPCLMULQDQ, this package encrypts four; journal/record-layer.md has the gain. Elsewhere, in FIPS 140 mode and with the
// build tag purego, it returns the standard library's implementation. Both produce the same bytes, and neither has a
// branch or an address that depends on a key or a plaintext.
package aesgcm

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"
)

// The lengths in bytes of a nonce and of an authentication tag.
const (
	NonceSize = 12
	TagSize   = 16
)

// New returns AES-128-GCM or AES-256-GCM, which is safe for concurrent use. It panics unless key has 16 or 32 bytes.
func New(key []byte) cipher.AEAD {
	if len(key) != 16 && len(key) != 32 {
		panic(fmt.Sprintf("AES key has %d bytes; expected 16 or 32", len(key)))
	}
	if aead := newVectorAEAD(key); aead != nil {
		return aead
	}
	return newStandardAEAD(key)
}

// SealWithInsert is aead.Seal(message[:0], nonce, message, additionalData) after copy(message[offset:], insert). With an
// AEAD of this package it may save that copy. message must have the capacity for the tag, and must not overlap insert.
func SealWithInsert(aead cipher.AEAD, nonce, message []byte, offset int, insert, additionalData []byte) {
	output, destination := message[:len(message)+TagSize], message[offset:len(message):len(message)][:len(insert)]
	if !trySealWithInsert(aead, output, nonce, offset, insert, additionalData) {
		copy(destination, insert)
		aead.Seal(message[:0], nonce, message, additionalData)
	}
}

func newStandardAEAD(key []byte) cipher.AEAD {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(fmt.Sprintf("create AES cipher: %v", err))
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(fmt.Sprintf("create GCM cipher: %v", err))
	}
	return aead
}
