package crypt

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

const (
	// ChunkSize is the plaintext length of every chunk but a file's last. An empty file has one empty chunk.
	ChunkSize = 64 << 10
	// SealedChunkSize is the encrypted length of a full chunk.
	SealedChunkSize = ChunkSize + tagSize

	tagSize   = 16
	nonceSize = 12
)

// ErrCorrupt is wrapped by every error of FileCipher.Open.
var ErrCorrupt = errors.New("encrypted data failed verification")

// CountChunks returns the number of chunks in a file of size plaintext bytes.
func CountChunks(size int64) int64 { return max(size-1, 0)/ChunkSize + 1 }

// ComputeSealedSize returns the encrypted length of a file of size plaintext bytes.
func ComputeSealedSize(size int64) int64 { return size + CountChunks(size)*tagSize }

// ComputePlainSize inverts ComputeSealedSize. It fails for a length that no encrypted file has.
func ComputePlainSize(sealedSize int64) (int64, error) {
	size := sealedSize - ((sealedSize-1)/SealedChunkSize+1)*tagSize
	if sealedSize < tagSize || ComputeSealedSize(size) != sealedSize {
		return 0, fmt.Errorf("sealed size %d is not the length of any encrypted file", sealedSize)
	}
	return size, nil
}

// FileCipher encrypts and verifies the chunks of one file.
type FileCipher struct {
	aead cipher.AEAD
	size int64
}

// NewFileCipher returns the cipher of the file that has the given ID and plaintext size.
//
// Encryption is deterministic, with the chunk index as the nonce. Seal only the content from which id was computed:
// other content under the same ID would reuse nonces.
func (k Key) NewFileCipher(id FileID, size int64) *FileCipher {
	fileKey := k.Derive("file key v1", binary.BigEndian.AppendUint64(id[:], uint64(size)))
	block, err := aes.NewCipher(fileKey[:])
	if err != nil {
		panic(fmt.Sprintf("create AES-256 cipher: %v", err))
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(fmt.Sprintf("create GCM cipher: %v", err))
	}
	return &FileCipher{aead: aead, size: size}
}

// Seal encrypts one or more whole chunks, starting with firstChunk, and appends them to dst.
// The spare capacity of dst must not overlap plain. Seal panics when plain does not end at a chunk boundary of the file.
func (c *FileCipher) Seal(dst, plain []byte, firstChunk int64) []byte {
	if !c.isWholeChunks(firstChunk, int64(len(plain))) {
		panic(fmt.Sprintf("seal: %d bytes from chunk %d are not whole chunks of a %d-byte file", len(plain), firstChunk, c.size))
	}
	dst = slices.Grow(dst, int(ComputeSealedSize(int64(len(plain)))))
	var nonce [nonceSize]byte
	for index := range CountChunks(int64(len(plain))) {
		length := min(len(plain), ChunkSize)
		binary.BigEndian.PutUint64(nonce[4:], uint64(firstChunk+index))
		dst = c.aead.Seal(dst, nonce[:], plain[:length], nil)
		plain = plain[length:]
	}
	return dst
}

// Open verifies and decrypts one or more whole chunks, starting with firstChunk, and appends them to dst.
// The spare capacity of dst must not overlap sealed. After an error, the result is nil and that capacity is undefined.
func (c *FileCipher) Open(dst, sealed []byte, firstChunk int64) ([]byte, error) {
	size, err := ComputePlainSize(int64(len(sealed)))
	if err != nil || !c.isWholeChunks(firstChunk, size) {
		return nil, fmt.Errorf("%w: %d bytes from chunk %d are not whole chunks of a %d-byte file",
			ErrCorrupt, len(sealed), firstChunk, c.size)
	}
	dst = slices.Grow(dst, int(size))
	var nonce [nonceSize]byte
	for index := firstChunk; len(sealed) > 0; index++ {
		chunk := sealed[:min(len(sealed), SealedChunkSize)]
		sealed = sealed[len(chunk):]
		binary.BigEndian.PutUint64(nonce[4:], uint64(index))
		if dst, err = c.aead.Open(dst, nonce[:], chunk, nil); err != nil {
			return nil, fmt.Errorf("%w: chunk %d has an incorrect authentication tag", ErrCorrupt, index)
		}
	}
	return dst, nil
}

func (c *FileCipher) isWholeChunks(firstChunk, length int64) bool {
	if firstChunk < 0 || firstChunk >= CountChunks(c.size) {
		return false
	}
	remaining := c.size - firstChunk*ChunkSize
	return length == remaining || length > 0 && length < remaining && length%ChunkSize == 0
}

// GetFileSize returns the size of the file's plaintext.
func (c *FileCipher) GetFileSize() int64 { return c.size }
