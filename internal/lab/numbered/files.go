// Package numbered derives the size, content, hash and name of an archive's files from their numbers.
package numbered

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
	"math"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/lab/archive"
	"github.com/selwyn-commons/holdfast/internal/lab/content"
)

const (
	// Bucket has the files' names.
	Bucket = "archive"
	// MaxFileCount keeps every number within 31 bits.
	MaxFileCount = 2_000_000_000
	// MinFileSize is the size of a file that has only its trailer.
	MinFileSize = trailerSize

	trailerSize  = 16
	templateBits = 14
)

// template is the content that precedes the trailer in many files.
type template struct {
	size int64
	once sync.Once
	// hashState is the encoded SHA-256 state after the template, so that a file's hash costs at most two blocks.
	hashState []byte
}

// Files defines the content of every number. A file is one of 16,384 pseudorandom templates, whose sizes are the quantiles of
// the archive's size distribution, and a trailer with the number. It is safe for concurrent use.
type Files struct {
	generator *content.Generator
	templates [1 << templateBits]template
}

// NewFiles returns the files whose mean size is about meanSize.
func NewFiles(meanSize int64) *Files {
	f := &Files{generator: content.NewGenerator([16]byte{})}
	for index := range f.templates {
		deviation := math.Sqrt2 * math.Erfinv(2*(float64(index)+0.5)/(1<<templateBits)-1)
		// Rounding to float32 removes the last bits, in which processors' math functions can differ.
		size := int64(float32(float64(meanSize) * archive.ComputeSizeRatio(deviation)))
		f.templates[index].size = max(size, MinFileSize) - trailerSize
	}
	return f
}

// selectTemplate uses Fibonacci hashing, which spreads any range of numbers evenly over the templates.
func selectTemplate(number uint32) uint64 {
	return (uint64(number) + 1) * 0x9e37_79b9_7f4a_7c15 >> (64 - templateBits)
}

func appendTrailer(buffer []byte, number uint32) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, "computed"...), uint64(number))
}

// GetSize returns a file's length.
func (f *Files) GetSize(number uint32) int64 {
	return f.templates[selectTemplate(number)].size + trailerSize
}

type hasher struct {
	digest hash.Hash
	buffer [sha256.Size]byte
}

var hasherPool = sync.Pool{New: func() any { return &hasher{digest: sha256.New()} }}

// ComputeHash returns the SHA-256 of a file's content.
func (f *Files) ComputeHash(number uint32) [sha256.Size]byte {
	index := selectTemplate(number)
	selected := &f.templates[index]
	// A SHA-256 digest returns no error for a write, or for its own state.
	selected.once.Do(func() {
		digest := sha256.New()
		_ = content.Copy(digest, f.generator.OpenRange(index, 0, selected.size))
		selected.hashState, _ = digest.(encoding.BinaryMarshaler).MarshalBinary()
	})
	h := hasherPool.Get().(*hasher)
	defer hasherPool.Put(h)
	_ = h.digest.(encoding.BinaryUnmarshaler).UnmarshalBinary(selected.hashState)
	h.digest.Write(appendTrailer(h.buffer[:0], number))
	return [sha256.Size]byte(h.digest.Sum(h.buffer[:0]))
}

// ReadContent fills buffer from offset of a file. The range must be within the file.
func (f *Files) ReadContent(buffer []byte, number uint32, offset int64) {
	index := selectTemplate(number)
	templateSize := f.templates[index].size
	for reader := f.generator.OpenRange(index, offset, templateSize-offset); len(buffer) > 0 && offset < templateSize; {
		length, _ := reader.Read(buffer) // It fails only at the template's end.
		buffer, offset = buffer[length:], offset+int64(length)
	}
	if len(buffer) > 0 {
		copy(buffer, appendTrailer(nil, number)[offset-templateSize:])
	}
}

// Verifier compares what is written to it with a file's content. It is not safe for concurrent use.
type Verifier struct {
	template      *content.Range
	templateBytes int64
	trailer       []byte
}

// NewVerifier returns a Verifier at the start of a file.
func (f *Files) NewVerifier(number uint32) *Verifier {
	index := selectTemplate(number)
	size := f.templates[index].size
	return &Verifier{template: f.generator.OpenRange(index, 0, size), templateBytes: size, trailer: appendTrailer(nil, number)}
}

// Write returns content.ErrWrongBytes or content.ErrWrongLength unless data is the file's next part.
func (v *Verifier) Write(data []byte) (int, error) {
	length := min(int64(len(data)), v.templateBytes)
	if _, err := v.template.Write(data[:length]); err != nil {
		return 0, err
	}
	v.templateBytes -= length
	switch rest := data[length:]; {
	case len(rest) > len(v.trailer):
		return 0, content.ErrWrongLength
	case !bytes.HasPrefix(v.trailer, rest):
		return 0, content.ErrWrongBytes
	default:
		v.trailer = v.trailer[len(rest):]
	}
	return len(data), nil
}

// CheckEnd returns content.ErrWrongLength unless the whole file has been written.
func (v *Verifier) CheckEnd() error {
	if len(v.trailer) > 0 {
		return content.ErrWrongLength
	}
	return nil
}

// FormatKey returns keys of 45 bytes that ascend with number, such as donor-00012/album-0001234/IMG_0000123456.jpeg.
func FormatKey(number uint32) string {
	key := []byte("donor-00000/album-0000000/IMG_0000000000.jpeg")
	putDigits := func(end int, value uint32) {
		for ; value > 0; value /= 10 {
			end--
			key[end] = '0' + byte(value%10)
		}
	}
	putDigits(11, number/100_000)
	putDigits(25, number/1000)
	putDigits(40, number)
	return string(key)
}
