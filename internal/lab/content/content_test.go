package content

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"testing"

	"pgregory.net/rapid"
)

func TestRangeAcceptsOnlyItsOwnBytes(t *testing.T) {
	const size = 200_000
	generator := NewGenerator([16]byte{1})
	whole, _ := io.ReadAll(generator.OpenRange(7, 0, size))
	rapid.Check(t, func(t *rapid.T) {
		offset := rapid.Int64Range(0, size-1).Draw(t, "offset")
		length := rapid.Int64Range(1, size-offset).Draw(t, "length")
		part := whole[offset : offset+length]
		damaged := bytes.Clone(part)
		damaged[rapid.Int64Range(0, length-1).Draw(t, "damaged index")] ^= 1
		for _, test := range []struct {
			body     []byte
			expected error
		}{{part, nil}, {damaged, ErrWrongBytes}, {part[:length-1], ErrWrongLength}, {append(bytes.Clone(part), 0), ErrWrongLength}} {
			r := generator.OpenRange(7, offset, length)
			if err := cmp.Or(Copy(r, bytes.NewReader(test.body)), r.CheckEnd()); !errors.Is(err, test.expected) {
				t.Fatalf("error is %v; expected %v", err, test.expected)
			}
		}
	})
}
