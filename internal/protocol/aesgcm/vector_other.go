//go:build !amd64 || purego

package aesgcm

import "crypto/cipher"

func newVectorAEAD([]byte) cipher.AEAD { return nil }
