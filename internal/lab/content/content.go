// Package content generates and checks the bytes of any range of the lab's files, without storing them.
package content

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"
)

const bufferSize = 64 << 10

// The errors of a Range that is compared with other bytes.
var (
	ErrWrongBytes  = errors.New("body differs from the uploaded content")
	ErrWrongLength = errors.New("body length differs from the uploaded size")
)

var (
	zeroBuffer [bufferSize]byte
	bufferPool = sync.Pool{New: func() any { return new([bufferSize]byte) }}
)

// Generator derives a file's bytes from its index, as an AES-CTR key stream. It is safe for concurrent use.
type Generator struct{ block cipher.Block }

// NewGenerator returns the generator of the files that key determines.
func NewGenerator(key [16]byte) *Generator {
	block, _ := aes.NewCipher(key[:]) // The key's length is valid.
	return &Generator{block}
}

// Range is a part of a file. Read produces its next bytes, and Write compares its argument with them.
type Range struct {
	stream         cipher.Stream
	remainingBytes int64
}

// OpenRange returns length bytes from offset of the file with fileIndex.
func (g *Generator) OpenRange(fileIndex uint64, offset, length int64) *Range {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], fileIndex)
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(g.block, counter[:])
	stream.XORKeyStream(counter[:], counter[:offset%aes.BlockSize])
	return &Range{stream, length}
}

func (r *Range) Read(data []byte) (int, error) {
	if r.remainingBytes == 0 {
		return 0, io.EOF
	}
	length := min(int64(len(data)), r.remainingBytes, bufferSize)
	r.stream.XORKeyStream(data, zeroBuffer[:length])
	r.remainingBytes -= length
	return int(length), nil
}

func (r *Range) Write(data []byte) (int, error) {
	if int64(len(data)) > r.remainingBytes {
		return 0, ErrWrongLength
	}
	expected := bufferPool.Get().(*[bufferSize]byte)
	defer bufferPool.Put(expected)
	for part := range slices.Chunk(data, bufferSize) {
		if length, _ := r.Read(expected[:len(part)]); !bytes.Equal(part, expected[:length]) {
			return 0, ErrWrongBytes
		}
	}
	return len(data), nil
}

// CheckEnd returns ErrWrongLength unless the whole range has been consumed.
func (r *Range) CheckEnd() error {
	if r.remainingBytes > 0 {
		return ErrWrongLength
	}
	return nil
}

// Copy is io.Copy with a pooled buffer.
func Copy(destination io.Writer, source io.Reader) error {
	buffer := bufferPool.Get().(*[bufferSize]byte)
	defer bufferPool.Put(buffer)
	_, err := io.CopyBuffer(destination, source, buffer[:])
	return err
}
