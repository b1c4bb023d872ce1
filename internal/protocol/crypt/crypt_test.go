package crypt

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

var testKey = Key{1}

func drawFile(t *rapid.T) []byte {
	size := rapid.IntRange(0, 3).Draw(t, "chunkCount")*ChunkSize + rapid.IntRange(-20, 20).Draw(t, "excess")
	plain := make([]byte, max(size, 0))
	_, _ = rand.NewChaCha8([32]byte{}).Read(plain)
	return plain
}

// TestFormatIsStable compares with values from an independent implementation of ../README.md.
func TestFormatIsStable(t *testing.T) {
	plain := make([]byte, ChunkSize+1)
	id := testKey.ComputeFileID(sha256.Sum256(plain))
	sealed := testKey.NewFileCipher(id, int64(len(plain))).Seal(nil, plain, 0)
	if expected := "344d9160e2623194ac9939a200b0480c46b443e355fb6ddaa38e97694897f5c4"; id.String() != expected {
		t.Errorf("file ID is %v; expected %s", id, expected)
	}
	if actual, expected := hex.EncodeToString(sealed[SealedChunkSize:]), "3673a2ac548fe57f0bd32ba30c52c9070c"; actual != expected {
		t.Errorf("chunk 1 is %s; expected %s", actual, expected)
	}
}

func TestAnyChunkRangeRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		plain := drawFile(t)
		size := int64(len(plain))
		cipher := testKey.NewFileCipher(FileID{2}, size)
		sealed := cipher.Seal(nil, plain, 0)
		if actual, err := ComputePlainSize(int64(len(sealed))); err != nil || actual != size {
			t.Fatalf("plain size is %d, %v; expected %d", actual, err, size)
		}
		first := rapid.Int64Range(0, CountChunks(size)-1).Draw(t, "first")
		end := rapid.Int64Range(first+1, CountChunks(size)).Draw(t, "end")
		plain = plain[first*ChunkSize : min(end*ChunkSize, size)]
		sealed = sealed[first*SealedChunkSize : min(end*SealedChunkSize, ComputeSealedSize(size))]
		if !bytes.Equal(cipher.Seal([]byte("x"), plain, first)[1:], sealed) {
			t.Fatal("sealing a range differs from sealing the file")
		}
		if opened, err := cipher.Open([]byte("x"), sealed, first); err != nil || !bytes.Equal(opened[1:], plain) {
			t.Fatalf("incorrect plaintext, error %v", err)
		}
	})
}

func TestAnyChangeIsDetected(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		plain := drawFile(t)
		key, id, size, firstChunk := testKey, FileID{2}, int64(len(plain)), int64(0)
		sealed := key.NewFileCipher(id, size).Seal(nil, plain, 0)
		index := rapid.IntRange(0, len(sealed)-1).Draw(t, "index")
		switch rapid.SampledFrom([]string{"bit", "truncation", "key", "id", "size", "chunk index"}).Draw(t, "change") {
		case "bit":
			sealed[index] ^= 1
		case "truncation":
			sealed = sealed[:index]
			if index > 0 && index%SealedChunkSize == 0 {
				size = int64(index / SealedChunkSize * ChunkSize)
			}
		case "key":
			key[0]++
		case "id":
			id[0]++
		case "size":
			size++
		case "chunk index":
			sealed = sealed[:min(len(sealed), SealedChunkSize)]
			firstChunk = rapid.SampledFrom([]int64{-1, 1, math.MaxInt64}).Draw(t, "firstChunk")
		}
		if _, err := key.NewFileCipher(id, size).Open(nil, sealed, firstChunk); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("Open returned %v", err)
		}
	})
}

func TestImpossibleSealedSizes(t *testing.T) {
	for _, size := range []int64{math.MinInt64, -1, 0, 15, SealedChunkSize + 1, SealedChunkSize + 16} {
		if plainSize, err := ComputePlainSize(size); err == nil {
			t.Errorf("sealed size %d has plain size %d", size, plainSize)
		}
	}
}

func TestKeyIsEncodedButNotLogged(t *testing.T) {
	key := NewKey()
	encoded, _ := json.Marshal(key)
	var decoded Key
	if err := json.Unmarshal(encoded, &decoded); err != nil || decoded != key {
		t.Errorf("key does not round-trip, error %v", err)
	}
	var output strings.Builder
	slog.New(slog.NewTextHandler(&output, nil)).Info("test", "key", key)
	if !strings.Contains(output.String(), redactedKey) || fmt.Sprint(key) != redactedKey {
		t.Error("key is printed")
	}
}

func BenchmarkOpen(b *testing.B) {
	for _, size := range []int64{16 << 10, 1 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			plain := make([]byte, size)
			sealed := testKey.NewFileCipher(FileID{}, size).Seal(nil, plain, 0)
			b.SetBytes(size)
			for b.Loop() {
				if _, err := testKey.NewFileCipher(FileID{}, size).Open(plain[:0], sealed, 0); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
