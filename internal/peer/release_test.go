package peer

import (
	"hash/crc32"
	"log/slog"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestReleasePollExaminesOnlyVolumesOfItsShard(t *testing.T) {
	store, err := pack.Open(t.TempDir(), pack.Options{Logger: slog.New(slog.DiscardHandler)})
	testutil.RequireNoError(t, err)
	defer store.Close()
	storedID, droppedID, otherID := wire.MakeVolumeID(0, 0, 1), wire.MakeVolumeID(0, 0, 2), wire.MakeVolumeID(1, 0, 1)
	_, err = store.Append(&wire.AppendRequest{
		VolumeId: storedID, Placement: 1, File: copyFile, PayloadCrc32C: crc32.Checksum(copyData, crc32.MakeTable(crc32.Castagnoli)),
	}, copyData)
	testutil.RequireNoError(t, err)
	d := &daemon{store: store}
	d.settings.Store(&Settings{})
	d.releaser.excessVolumeIDs, d.releaser.reports = []uint64{storedID, droppedID, otherID}, map[uint32]*wire.PollReleasesRequest{}
	for shard, expected := range [][]uint64{{storedID, otherID}, {storedID}} {
		_, err := d.handlePollReleases(t.Context(), &wire.PollReleasesRequest{Shard: uint32(shard), ShardCount: 2})
		if err != nil || !slices.Equal(d.releaser.excessVolumeIDs, expected) {
			t.Fatalf("the poll of shard %d returned %v and left the volumes %x; expected %x", shard, err, d.releaser.excessVolumeIDs, expected)
		}
	}
}
