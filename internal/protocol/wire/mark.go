package wire

import (
	"bytes"
	"encoding/binary"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// AcknowledgeFile records that a committed generation is about to be acknowledged without an upload. It fails with
// CodeNotFound if the generation is not live.
var AcknowledgeFile = link.Method[GenerationRequest, Empty]{ID: 170, Name: "AcknowledgeFile"}

const (
	// markPrefix and a generation are the file ID of a mark.
	markPrefix = "holdfast acknowledgement"
	// MinMarkGeneration exceeds every generation of a file, so earlier releases of holdfast recover ignore marks.
	MinMarkGeneration = 1 << 62
)

// Mark records an acknowledgement of one generation. A rollback can undo a delete, and so let an acknowledgement follow
// the tombstones. A TombstoneMAC names the acknowledgement that its delete followed.
//
// A peer stores a mark as the tombstone of a reserved file ID. Peers of every release therefore sync it, list it, and
// keep the latest for as long as they keep the file's own tombstone.
type Mark struct {
	Generation uint64
	// Acknowledgement is the generation base of the acknowledging term, which is higher in each later term of any history.
	Acknowledgement uint64
}

// Encode returns the entry of a RemoveRequest that stores the mark.
func (m Mark) Encode() *FileEntry {
	// Adding Generation keeps a volume's marks distinct, as the pages of ListFiles require.
	value := m.Acknowledgement + m.Generation
	return &FileEntry{FileId: binary.BigEndian.AppendUint64([]byte(markPrefix), m.Generation), Generation: MinMarkGeneration + value}
}

// DecodeMark returns false unless a listed tombstone is a mark.
func DecodeMark(fileID []byte, generation uint64) (Mark, bool) {
	suffix, hasPrefix := bytes.CutPrefix(fileID, []byte(markPrefix))
	if !hasPrefix || len(suffix) != 8 || generation < MinMarkGeneration {
		return Mark{}, false
	}
	value := generation - MinMarkGeneration
	mark := Mark{Generation: binary.BigEndian.Uint64(suffix)}
	if mark.Generation >= value {
		return Mark{}, false
	}
	mark.Acknowledgement = value - mark.Generation
	return mark, true
}
