package pendingcopy

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestCommitOutweighsAppendsInEitherOrder(t *testing.T) {
	const volumeID = 7
	var table Table
	recordAppend := func(generation uint64, isPending bool) {
		table.RecordAppend(volumeID, isPending, &wire.FileEntry{Generation: generation})
	}
	for generation := range uint64(3) {
		recordAppend(1+generation, true)
	}
	_, err := table.HandleAnnouncement(t.Context(), &wire.AnnounceCommitsRequest{
		Volumes: []*wire.VolumeInventory{{VolumeId: volumeID, Generations: []byte(seqset.Of(2, 4))}},
	})
	testutil.RequireNoError(t, err)
	recordAppend(3, false)
	recordAppend(3, true)
	recordAppend(4, true)
	table.RecordAppend(volumeID, true, nil, &wire.FileEntry{Generation: 1<<64 - 1})
	volumes := table.ListVolumes([]*wire.VolumeInventory{{VolumeId: volumeID, Generations: []byte(seqset.Range(1, 6))}})
	if len(volumes) != 1 || seqset.Set(volumes[0].Generations) != seqset.Of(1) {
		t.Errorf("the pending copies are %v; expected only generation 1", volumes)
	}
}
