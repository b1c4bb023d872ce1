package pendingcopy

import (
	"errors"
	"maps"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestSnapshotHasEveryChangeOfPendingCopies(t *testing.T) {
	const volumeID, otherShardVolumeID = 7, 1<<63 + 7
	file, saveErr := make([]byte, 100), error(nil)
	restartTable := func(expected generationSets) *Table {
		t.Helper()
		table := &Table{Save: func(snapshot []byte) error {
			if saveErr == nil {
				copy(file, snapshot)
			}
			return saveErr
		}}
		if err := table.Restore(file); !maps.Equal(table.pending, expected) {
			t.Fatalf("the pending copies are %v, with the error %v; expected %v", table.pending, err, expected)
		}
		return table
	}
	table := restartTable(nil)
	table.RecordAppend(volumeID, true, &wire.FileEntry{Generation: 1}, &wire.FileEntry{Generation: 3}, &wire.FileEntry{Generation: 5}, &wire.FileEntry{Generation: 7})
	saveErr = errors.New("the disk is full")
	table.RecordAppend(otherShardVolumeID, true, &wire.FileEntry{Generation: 1})
	saveErr = nil
	table.RecordAppend(volumeID, false)

	table = restartTable(generationSets{volumeID: seqset.Of(1, 3, 5, 7), otherShardVolumeID: seqset.Of(1)})
	// Generation 3 is being written again, and 5 was removed.
	table.RecordAppend(volumeID, true, &wire.FileEntry{Generation: 3})
	table.ForgetAbsentCopies(0, []*wire.VolumeInventory{{VolumeId: volumeID, Generations: []byte(seqset.Of(1, 7))}})
	_, err := table.HandleAnnouncement(t.Context(), &wire.AnnounceCommitsRequest{
		Volumes: []*wire.VolumeInventory{{VolumeId: volumeID, Generations: []byte(seqset.Of(7))}},
	})
	testutil.RequireNoError(t, err)
	restartTable(generationSets{volumeID: seqset.Of(1, 3), otherShardVolumeID: seqset.Of(1)})

	file[headerBytes+2]++
	restartTable(nil)
}

func FuzzDecodeSnapshot(f *testing.F) {
	f.Add(encodeSnapshot(generationSets{7: seqset.Of(1, 3), 8: seqset.Range(5, 100)}))
	f.Add(encodeSnapshot(nil))
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		if pending, err := decodeSnapshot(snapshot); err == nil {
			if decoded, err := decodeSnapshot(encodeSnapshot(pending)); err != nil || !maps.Equal(decoded, pending) {
				t.Errorf("%v was decoded as %v, with the error %v", pending, decoded, err)
			}
		}
	})
}
