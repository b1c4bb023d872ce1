package load

import (
	"crypto/aes"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/selwyn-commons/holdfast/internal/lab/archive"
	"github.com/selwyn-commons/holdfast/internal/lab/content"
)

// minFileSize is one AES block, which makes all files of a run distinct.
const minFileSize = aes.BlockSize

// file identifies generated content.
type file struct {
	index uint64
	size  int64
	hash  [32]byte
	// isArchived is set for a file of Options.Archive, whose index is its number. isNamed then selects the request's path.
	isArchived, isNamed bool
}

// contentSource derives each file's size and bytes from its index.
type contentSource struct {
	key       [16]byte
	generator *content.Generator
	seed      uint64
	meanSize  int64
	fixedSize bool
}

func newContentSource(options *Options) (*contentSource, error) {
	var key [16]byte
	if _, err := cryptorand.Read(key[:]); err != nil {
		return nil, fmt.Errorf("generate content key: %w", err)
	}
	return openContentSource(options, key), nil
}

func openContentSource(options *Options, key [16]byte) *contentSource {
	return &contentSource{key: key, generator: content.NewGenerator(key), seed: options.getSliceSeed(), meanSize: options.MeanFileSize, fixedSize: options.FixedSize}
}

func (s *contentSource) computeSize(index uint64) int64 {
	if s.fixedSize {
		return s.meanSize
	}
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], s.seed)
	binary.LittleEndian.PutUint64(seed[8:], index)
	ratio := archive.ComputeSizeRatio(rand.New(rand.NewChaCha8(seed)).NormFloat64())
	return max(minFileSize, int64(float64(s.meanSize)*ratio))
}

func (s *contentSource) createFile(index uint64) file {
	created := file{index: index, size: s.computeSize(index)}
	digest := sha256.New()
	_ = s.writeContent(digest, created) // A hash never returns a write error.
	digest.Sum(created.hash[:0])
	return created
}

func (s *contentSource) writeContent(writer io.Writer, f file) error {
	return content.Copy(writer, s.generator.OpenRange(f.index, 0, f.size))
}

// verifyContent consumes body. It returns content.ErrWrongBytes, content.ErrWrongLength or the reader's error.
func (g *Generator) verifyContent(body io.Reader, f file) error {
	var expected interface {
		io.Writer
		CheckEnd() error
	}
	if f.isArchived {
		expected = g.options.Archive.Files.NewVerifier(uint32(f.index))
	} else {
		expected = g.content.generator.OpenRange(f.index, 0, f.size)
	}
	if err := content.Copy(expected, body); err != nil {
		return err
	}
	return expected.CheckEnd()
}
