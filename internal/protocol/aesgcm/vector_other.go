//go:build !amd64 || purego

package aesgcm

import "crypto/cipher"

func newVectorAEAD([]byte) cipher.AEAD { return nil }

func trySealWithInsert(cipher.AEAD, []byte, []byte, int, []byte, []byte) bool { return false }
