package operator

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var (
	testKey    = crypt.Key{1}
	testChunks = []*wire.StateChunk{{Records: []byte("a")}, {Sequence: 1, Last: true, Records: []byte("b")}, {GroupId: 1, Last: true}}
)

func encodeTestBackup(tb testing.TB, chunks []*wire.StateChunk) []byte {
	var output bytes.Buffer
	header := &wire.BackupHeader{Directory: &wire.Directory{Groups: []*wire.GroupMembers{{}, {}}}}
	err := writeBackup(&output, testKey, header, func(write func(*wire.StateChunk) error) error {
		for _, chunk := range chunks {
			if err := write(chunk); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		tb.Fatal(err)
	}
	return output.Bytes()
}

func decodeTestBackup(data []byte, key crypt.Key) (chunks []*wire.StateChunk, err error) {
	_, err = readBackup(io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), key, func(chunk *wire.StateChunk) error {
		chunks = append(chunks, chunk)
		return nil
	})
	return chunks, err
}

func TestBackupRejectsEveryDamage(t *testing.T) {
	data := encodeTestBackup(t, testChunks)
	chunks, err := decodeTestBackup(data, testKey)
	if err != nil || !slices.EqualFunc(chunks, testChunks, func(left, right *wire.StateChunk) bool { return proto.Equal(left, right) }) {
		t.Fatalf("chunks are %v with error %v, expected %v", chunks, err, testChunks)
	}
	if _, err := decodeTestBackup(data, crypt.Key{2}); link.GetCode(err) != link.CodeDenied {
		t.Fatalf("another key gave %v", err)
	}
	variants := [][]byte{append(bytes.Clone(data), 0), encodeTestBackup(t, testChunks[1:]), encodeTestBackup(t, testChunks[:2])}
	for index := range data {
		flipped := bytes.Clone(data)
		flipped[index] ^= 1
		variants = append(variants, flipped, data[:index])
	}
	for _, variant := range variants {
		if _, err := decodeTestBackup(variant, testKey); err == nil {
			t.Fatalf("damaged backup %x was accepted", variant)
		}
	}
}

func FuzzReadBackup(f *testing.F) {
	valid := encodeTestBackup(f, testChunks)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := decodeTestBackup(data, testKey); (err == nil) != bytes.Equal(data, valid) {
			t.Fatalf("backup %x gave error %v", data, err)
		}
	})
}
