package httpheader

import (
	"net/http"
	"testing"
)

func FuzzSelectRange(f *testing.F) {
	for _, header := range []string{"bytes=0-1", "bytes=-5", "bytes=5-,7-8", "bytes=9223372036854775807-9223372036854775807"} {
		f.Add(header, uint64(10))
	}
	f.Fuzz(func(t *testing.T, header string, sizeBits uint64) {
		size := int64(sizeBits >> 1)
		selected, status := SelectRange(header, size)
		if status == http.StatusPartialContent && (selected.Offset < 0 || selected.Length < 1 || selected.Length > size-selected.Offset) {
			t.Errorf("range %q of %d bytes is %+v", header, size, selected)
		}
	})
}
