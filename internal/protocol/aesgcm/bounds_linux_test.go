package aesgcm

import (
	"bytes"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// mapGuardedPage returns a page between two that fault.
func mapGuardedPage(t *testing.T) []byte {
	pageSize := os.Getpagesize()
	mapping, err := unix.Mmap(-1, 0, 3*pageSize, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(mapping) })
	page := mapping[pageSize : 2*pageSize : 2*pageSize]
	if err := unix.Mprotect(page, unix.PROT_READ|unix.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	return page
}

func TestNoAccessOutsideArguments(t *testing.T) {
	aead, nonce := New(make([]byte, 32)), make([]byte, NonceSize)
	plainPage, sealedPage, openedPage := mapGuardedPage(t), mapGuardedPage(t), mapGuardedPage(t)
	for _, selectBytes := range []func(page []byte, size int) []byte{
		func(page []byte, size int) []byte { return page[:size] },
		func(page []byte, size int) []byte { return page[len(page)-size:] },
	} {
		for size := range 800 {
			plaintext := selectBytes(plainPage, size)
			sealed := aead.Seal(selectBytes(sealedPage, size+TagSize)[:0], nonce, plaintext, plaintext)
			if opened, err := aead.Open(selectBytes(openedPage, size)[:0], nonce, sealed, plaintext); err != nil || !bytes.Equal(opened, plaintext) {
				t.Fatalf("Open of %d bytes returned other bytes; error: %v", size, err)
			}
		}
	}
}
