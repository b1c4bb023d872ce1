package aesgcm

import (
	"bytes"
	"crypto/cipher"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func generateBytes(random *rand.ChaCha8, size int) []byte {
	data := make([]byte, size)
	_, _ = random.Read(data)
	return data
}

// compareWithStandard seals and opens plaintext, into a new buffer and in place, between bytes that must not change.
func compareWithStandard(t *testing.T, key, nonce, plaintext, additionalData []byte) {
	t.Helper()
	aead, expected := New(key), newStandardAEAD(key).Seal(nil, nonce, plaintext, additionalData)
	guard := bytes.Repeat([]byte{0xa5}, 300)
	for _, isInPlace := range []bool{false, true} {
		buffer := slices.Concat(guard, make([]byte, len(expected)), guard)
		input := plaintext
		if isInPlace {
			input = append(buffer[len(guard):len(guard)], plaintext...)
		}
		sealed := aead.Seal(buffer[:len(guard)], nonce, input, additionalData)[len(guard):]
		if !bytes.Equal(sealed, expected) || !bytes.Equal(buffer, slices.Concat(guard, expected, guard)) {
			t.Fatalf("Seal differs for %d bytes of key, %d of plaintext and %d of additional data; in place: %v", len(key), len(plaintext), len(additionalData), isInPlace)
		}
		if !isInPlace {
			sealed = expected
		}
		opened, err := aead.Open(buffer[:len(guard)], nonce, sealed, additionalData)
		if err != nil || !bytes.Equal(opened[len(guard):], plaintext) || !bytes.Equal(buffer, slices.Concat(guard, plaintext, expected[len(plaintext):], guard)) {
			t.Fatalf("Open differs for %d bytes of key, %d of plaintext and %d of additional data; in place: %v; error: %v", len(key), len(plaintext), len(additionalData), isInPlace, err)
		}
	}
}

func TestOutputEqualsStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	// The long messages carry the counter into its second and third byte.
	sizes := []int{4064, 4096, 16<<10 + 1, 64 << 10, 1<<20 + 77}
	for size := range 1100 {
		sizes = append(sizes, size)
	}
	for _, keySize := range []int{16, 32} {
		for _, size := range sizes {
			compareWithStandard(t, generateBytes(random, keySize), generateBytes(random, NonceSize), generateBytes(random, size), generateBytes(random, size*7%300))
		}
		ones := bytes.Repeat([]byte{0xff}, 5000)
		compareWithStandard(t, ones[:keySize], ones[:NonceSize], ones, ones)
	}
}

func TestSealWithInsertEqualsSeal(t *testing.T) {
	random := rand.NewChaCha8([32]byte{3})
	key, nonce, plaintext := generateBytes(random, 16), generateBytes(random, NonceSize), generateBytes(random, 1100)
	bounds := []int{0, 1, 255, 256, 257, 511, 512, 513, 768, 1023, 1024, 1100}
	for name, newAEAD := range implementations {
		for index, size := range bounds {
			expected := newStandardAEAD(key).Seal(nil, nonce, plaintext[:size], key)
			for endIndex, end := range bounds[:index+1] {
				for _, offset := range bounds[:endIndex+1] {
					buffer := slices.Concat(plaintext[:offset], make([]byte, end-offset), plaintext[end:size], make([]byte, TagSize))
					if SealWithInsert(newAEAD(key), nonce, buffer[:size], offset, plaintext[offset:end], key); !bytes.Equal(buffer, expected) {
						t.Fatalf("%s implementation: the result differs for %d bytes with an insert from %d to %d", name, size, offset, end)
					}
				}
			}
		}
	}
}

func TestOpenRejectsEveryChangedBit(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	aead, nonce, additionalData := New(generateBytes(random, 32)), generateBytes(random, NonceSize), generateBytes(random, 70)
	sealed := aead.Seal(nil, nonce, generateBytes(random, 600), additionalData)
	for name, input := range map[string][]byte{"nonce": nonce, "additional data": additionalData, "ciphertext": sealed} {
		for bit := range 8 * len(input) {
			input[bit/8] ^= 1 << (bit % 8)
			output := make([]byte, len(sealed))
			if opened, err := aead.Open(output[:0], nonce, sealed, additionalData); err == nil || opened != nil || slices.Max(output) != 0 {
				t.Fatalf("Open accepted a change of bit %d of the %s, or left plaintext; error: %v", bit, name, err)
			}
			input[bit/8] ^= 1 << (bit % 8)
		}
	}
	for size := range sealed {
		if _, err := aead.Open(nil, nonce, sealed[:size], additionalData); err == nil {
			t.Fatalf("Open accepted the first %d of %d bytes", size, len(sealed))
		}
	}
}

func TestInvalidArgumentsPanic(t *testing.T) {
	buffer, nonce := make([]byte, 100), make([]byte, NonceSize)
	aead := New(buffer[:16])
	for name, call := range map[string]func(){
		"key size":                func() { New(buffer[:24]) },
		"nonce size":              func() { aead.Seal(nil, nonce[:8], nil, nil) },
		"input overlap in Seal":   func() { aead.Seal(buffer[:1], nonce, buffer[:40], nil) },
		"input overlap in Open":   func() { _, _ = aead.Open(buffer[:1], nonce, buffer[:40], nil) },
		"additional data overlap": func() { aead.Seal(buffer[:0], nonce, nil, buffer[:5]) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("the call returned; expected a panic")
				}
			}()
			call()
		})
	}
}

func FuzzOutputEqualsStandardLibrary(f *testing.F) {
	f.Add([]byte("secret"), make([]byte, 700), []byte("header"), true)
	f.Fuzz(func(t *testing.T, secret, plaintext, additionalData []byte, hasShortKey bool) {
		var padded [NonceSize + 32]byte
		copy(padded[:], secret)
		key := padded[NonceSize:]
		if hasShortKey {
			key = key[:16]
		}
		compareWithStandard(t, key, padded[:NonceSize], plaintext, additionalData)
	})
}

var implementations = map[string]func([]byte) cipher.AEAD{"selected": New, "standard": newStandardAEAD}

func BenchmarkSeal(b *testing.B) {
	for name, newAEAD := range implementations {
		for _, keySize := range []int{16, 32} {
			for _, size := range []int{40, 1400, 16<<10 + 1} {
				b.Run(fmt.Sprintf("%s/key=%d/size=%d", name, keySize, size), func(b *testing.B) {
					aead, buffer, nonce := newAEAD(make([]byte, keySize)), make([]byte, size, size+TagSize), make([]byte, NonceSize)
					b.SetBytes(int64(size))
					for b.Loop() {
						aead.Seal(buffer[:0], nonce, buffer, nonce[:5])
					}
				})
			}
		}
	}
}

func BenchmarkNew(b *testing.B) {
	for name, newAEAD := range implementations {
		b.Run(name, func(b *testing.B) {
			for key := make([]byte, 32); b.Loop(); {
				newAEAD(key)
			}
		})
	}
}
