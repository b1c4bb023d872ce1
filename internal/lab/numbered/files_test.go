package numbered

import (
	"crypto/sha256"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/lab/content"
)

func readFile(files *Files, number uint32) []byte {
	data := make([]byte, files.GetSize(number))
	files.ReadContent(data, number, 0)
	return data
}

func TestHashAndRangesMatchTheContent(t *testing.T) {
	for _, meanSize := range []int64{MinFileSize, 40_000} {
		files, hashes := NewFiles(meanSize), map[[32]byte]bool{}
		for number := range uint32(300) {
			data := readFile(files, number)
			if hash := files.ComputeHash(number); hash != sha256.Sum256(data) || hashes[hash] {
				t.Fatalf("file %d of %d bytes has the hash %x; expected that of its content, and of no other file", number, len(data), hash)
			}
			hashes[files.ComputeHash(number)] = true
			for _, offset := range []int{len(data) / 3, len(data) - trailerSize, len(data) - 1} {
				rest := make([]byte, len(data)-offset)
				if files.ReadContent(rest, number, int64(offset)); !slices.Equal(rest, data[offset:]) {
					t.Fatalf("file %d differs from offset %d", number, offset)
				}
			}
		}
	}
}

func TestSizesHaveTheRequestedMean(t *testing.T) {
	const meanSize, count = 8192, 1 << 20
	files, total := NewFiles(meanSize), int64(0)
	for number := range uint32(count) {
		total += files.GetSize(number)
	}
	if mean := float64(total) / count; math.Abs(mean/meanSize-1) > 0.01 {
		t.Errorf("mean size is %v; expected %d within 1%%", mean, meanSize)
	}
}

func TestVerifierFindsEveryDifference(t *testing.T) {
	const number = 5
	files := NewFiles(1000)
	data, sibling := readFile(files, number), uint32(number+1)
	for selectTemplate(sibling) != selectTemplate(number) {
		sibling++
	}
	for name, test := range map[string]struct {
		body     []byte
		expected error
	}{
		"the content":              {data, nil},
		"a file of its template":   {readFile(files, sibling), content.ErrWrongBytes},
		"a changed first byte":     {append([]byte{^data[0]}, data[1:]...), content.ErrWrongBytes},
		"a missing last byte":      {data[:len(data)-1], content.ErrWrongLength},
		"a further byte after all": {append(slices.Clone(data), 0), content.ErrWrongLength},
	} {
		verifier, err := files.NewVerifier(number), error(nil)
		for part := range slices.Chunk(test.body, 7) {
			if _, err = verifier.Write(part); err != nil {
				break
			}
		}
		if err == nil {
			err = verifier.CheckEnd()
		}
		if !errors.Is(err, test.expected) {
			t.Errorf("%s gives %v; expected %v", name, err, test.expected)
		}
	}
}
