package wire

import (
	"bytes"
	"testing"
)

func TestLaterMarkHasHigherGeneration(t *testing.T) {
	const base = 1 << 45
	var previous *FileEntry
	for _, mark := range []Mark{{7, base}, {7, base + 1}} {
		entry := mark.Encode()
		if decoded, ok := DecodeMark(entry.FileId, entry.Generation); !ok || decoded != mark || len(entry.FileId) != 32 {
			t.Fatalf("%v is encoded as %v and decoded as %v", mark, entry, decoded)
		}
		if previous != nil && (entry.Generation <= previous.Generation || !bytes.Equal(entry.FileId, previous.FileId)) {
			t.Fatalf("%v does not supersede %v", entry, previous)
		}
		previous = entry
	}
}

func FuzzDecodeMark(f *testing.F) {
	entry := Mark{Generation: 7, Acknowledgement: 9}.Encode()
	f.Add(entry.FileId, entry.Generation)
	f.Fuzz(func(t *testing.T, fileID []byte, generation uint64) {
		if mark, ok := DecodeMark(fileID, generation); ok && (!bytes.Equal(mark.Encode().FileId, fileID) || mark.Encode().Generation != generation) {
			t.Fatalf("%x and %d are decoded as %v, whose encoding is %v", fileID, generation, mark, mark.Encode())
		}
	})
}
