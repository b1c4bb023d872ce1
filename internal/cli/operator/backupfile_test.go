package operator

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/client"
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
	_, err := writeBackup(&output, testKey, header, func(write func(*wire.StateChunk) error) error {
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

// plainBackup has testChunks as the first three releases wrote them.
const plainBackup = "48464241434b555000000001e879616c5bce4b4606120432003200032201610710011801220162040801180136f3f07a7b70199ed4ae48acae66f36d730fd75ecf6d80681e17c40641fb3573"

func listTestBackups(tb testing.TB) [][]byte {
	plain, err := hex.DecodeString(plainBackup)
	if err != nil {
		tb.Fatal(err)
	}
	return [][]byte{plain, encodeTestBackup(tb, testChunks)}
}

func hasTestChunks(chunks []*wire.StateChunk) bool {
	return slices.EqualFunc(chunks, testChunks, func(left, right *wire.StateChunk) bool { return proto.Equal(left, right) })
}

func TestBackupRejectsEveryDamage(t *testing.T) {
	for _, data := range listTestBackups(t) {
		if chunks, err := decodeTestBackup(data, testKey); err != nil || !hasTestChunks(chunks) {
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
			// Anyone can compute the checksum of an encrypted backup.
			if body := flipped[:len(flipped)-sha256.Size]; index < len(body) {
				checksum := sha256.Sum256(body)
				variants = append(variants, slices.Concat(body, checksum[:]))
			}
		}
		for _, variant := range variants {
			if _, err := decodeTestBackup(variant, testKey); err == nil {
				t.Fatalf("damaged backup %x was accepted", variant)
			}
		}
	}
}

func TestBackupMixesChunksOfGroups(t *testing.T) {
	mixed := []*wire.StateChunk{testChunks[0], testChunks[2], testChunks[1]}
	if chunks, err := decodeTestBackup(encodeTestBackup(t, mixed), testKey); err != nil || len(chunks) != len(mixed) {
		t.Errorf("chunks are %v with error %v, expected %v", chunks, err, mixed)
	}
	if _, err := decodeTestBackup(encodeTestBackup(t, slices.Insert(mixed, 1, testChunks[2])), testKey); link.GetCode(err) != link.CodeCorrupt {
		t.Errorf("a repeated group gave %v; expected CodeCorrupt", err)
	}
}

func TestBackupsShareNoCiphertext(t *testing.T) {
	records := []byte("family/1998/a private letter.pdf")
	chunks := []*wire.StateChunk{{Last: true, Records: records}, {GroupId: 1, Last: true, Records: records}}
	first, second := encodeTestBackup(t, chunks), encodeTestBackup(t, chunks)
	sealed := first[preambleSize : len(first)-client.BackupSummaryBytes-sha256.Size]
	for window := range slices.Chunk(sealed[:len(sealed)/8*8], 8) {
		if bytes.Contains(records, window) || bytes.Contains(second, window) || bytes.Count(first, window) > 1 {
			t.Fatalf("the bytes %q are plain or repeated", window)
		}
	}
}

func FuzzReadBackup(f *testing.F) {
	for _, data := range listTestBackups(f) {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if chunks, err := decodeTestBackup(data, testKey); err == nil && !hasTestChunks(chunks) {
			t.Fatalf("backup %x has the chunks %v", data, chunks)
		}
	})
}
