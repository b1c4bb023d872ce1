package load

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sync"
)

const (
	// minFileSize is one AES block, which makes all files of a run distinct.
	minFileSize = aes.BlockSize
	// sizeSigma is the shape of the log-normal sizes: the median is a third of the mean, and p99 is 11 times the mean.
	sizeSigma = 1.5
	// maxSizeRatio caps a file's size, as a multiple of the mean.
	maxSizeRatio = 128
	bufferSize   = 64 << 10
)

var (
	errWrongBytes  = errors.New("body differs from the uploaded content")
	errWrongLength = errors.New("body length differs from the uploaded size")

	zeroBuffer [bufferSize]byte
	bufferPool = sync.Pool{New: func() any { return new([bufferSize]byte) }}
)

// file identifies generated content.
type file struct {
	index uint64
	size  int64
	hash  [32]byte
}

// contentSource derives each file's size and bytes from its index.
type contentSource struct {
	key       [16]byte
	block     cipher.Block
	seed      uint64
	meanSize  int64
	fixedSize bool
}

func newContentSource(options *Options) (*contentSource, error) {
	var key [16]byte
	if _, err := cryptorand.Read(key[:]); err != nil {
		return nil, fmt.Errorf("generate content key: %w", err)
	}
	return openContentSource(options, key)
}

func openContentSource(options *Options, key [16]byte) (*contentSource, error) {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, fmt.Errorf("create content cipher: %w", err)
	}
	return &contentSource{key: key, block: block, seed: options.getSliceSeed(), meanSize: options.MeanFileSize, fixedSize: options.FixedSize}, nil
}

func (s *contentSource) computeSize(index uint64) int64 {
	if s.fixedSize {
		return s.meanSize
	}
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], s.seed)
	binary.LittleEndian.PutUint64(seed[8:], index)
	ratio := math.Exp(sizeSigma*rand.New(rand.NewChaCha8(seed)).NormFloat64() - sizeSigma*sizeSigma/2)
	return max(minFileSize, int64(float64(s.meanSize)*min(ratio, maxSizeRatio)))
}

func (s *contentSource) newKeyStream(index uint64) cipher.Stream {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], index)
	return cipher.NewCTR(s.block, counter[:])
}

func (s *contentSource) createFile(index uint64) file {
	created := file{index: index, size: s.computeSize(index)}
	digest := sha256.New()
	_ = s.writeContent(digest, created) // A hash never returns a write error.
	digest.Sum(created.hash[:0])
	return created
}

func (s *contentSource) writeContent(writer io.Writer, f file) error {
	buffer := bufferPool.Get().(*[bufferSize]byte)
	defer bufferPool.Put(buffer)
	stream := s.newKeyStream(f.index)
	for remaining := f.size; remaining > 0; remaining -= bufferSize {
		length := min(remaining, bufferSize)
		stream.XORKeyStream(buffer[:length], zeroBuffer[:length])
		if _, err := writer.Write(buffer[:length]); err != nil {
			return err
		}
	}
	return nil
}

// verifyContent consumes body. It returns errWrongBytes, errWrongLength or the reader's error.
func (s *contentSource) verifyContent(body io.Reader, f file) error {
	buffer := bufferPool.Get().(*[bufferSize]byte)
	defer bufferPool.Put(buffer)
	stream := s.newKeyStream(f.index)
	for remaining := f.size; ; {
		length, err := body.Read(buffer[:])
		if remaining -= int64(length); remaining < 0 {
			return errWrongLength
		}
		stream.XORKeyStream(buffer[:length], buffer[:length])
		switch {
		case !bytes.Equal(buffer[:length], zeroBuffer[:length]):
			return errWrongBytes
		case errors.Is(err, io.EOF) && remaining > 0:
			return errWrongLength
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
	}
}
