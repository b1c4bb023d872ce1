package catalog

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

func TestReadmittedHolderTakesLastSlotAndNewPlacement(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.upload(makeFileID(1), 1, "")
	original := shard.GetVolume(1)
	for _, change := range []catalogpb.ChangeHolder_Change{catalogpb.ChangeHolder_CHANGE_EXPIRE, catalogpb.ChangeHolder_CHANGE_READMIT} {
		requireSuccess(t, shard.execute(&catalogpb.ChangeHolder{VolumeId: 1, Placement: 1, Change: change}).Err)
	}
	expected := original.Holders[0]
	expected.Placement = original.LastPlacement + 1
	if holders := shard.GetVolume(1).Holders; len(holders) != len(original.Holders) || holders[len(holders)-1] != expected {
		t.Errorf("holders are %+v; expected %d, the last being %+v", holders, len(original.Holders), expected)
	}
}

func TestRejoinTakesSlots(t *testing.T) {
	// The holder has generation 1, has yet to remove 2, has an empty slot of 3, and no slot of 4.
	for change, expected := range map[catalogpb.ChangeHolder_Change]seqset.Set{
		catalogpb.ChangeHolder_CHANGE_REJOIN:           seqset.Of(1, 2),
		catalogpb.ChangeHolder_CHANGE_REJOIN_ALL_SLOTS: seqset.Of(1, 2, 3),
	} {
		shard := openTestShard(t)
		for index := range 4 {
			shard.upload(makeFileID(index), 1, "")
		}
		peerID := shard.GetVolume(1).FindPlacement(1).PeerID
		update := func(update *catalogpb.CopyUpdate) {
			update.VolumeId, update.PeerId = 1, peerID
			requireSuccess(t, shard.execute(&catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{update}}).Err)
		}
		update(&catalogpb.CopyUpdate{Lost: []byte(seqset.Of(2, 3, 4))})
		requireSuccess(t, shard.execute(&catalogpb.EvictCopies{VolumeId: 1, Placement: 1, Generations: []byte(seqset.Of(2, 4))}).Err)
		update(&catalogpb.CopyUpdate{Removed: []byte(seqset.Of(4))})
		requireSuccess(t, shard.execute(&catalogpb.ChangeHolder{VolumeId: 1, Placement: 1, Change: catalogpb.ChangeHolder_CHANGE_EXPIRE}).Err)
		requireSuccess(t, shard.execute(&catalogpb.ChangeHolder{VolumeId: 1, Placement: 1, Change: change}).Err)
		if volume := shard.GetVolume(1); volume.ListSlots(volume.FindPeer(peerID)) != expected {
			t.Errorf("after %v the holder is %+v; expected the slots %x", change, volume.FindPeer(peerID), expected)
		}
		shard.close()
	}
}

// Otherwise the holder would keep an empty slot, which blocks uploads while it is offline.
func TestSlotThatCountsDeletedCopyEndsWithItsRemoval(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.upload(makeFileID(1), 1, "")
	requireSuccess(t, shard.execute(&catalogpb.RemoveReference{FileId: makeFileID(1)}).Err)
	requireSuccess(t, shard.execute(&catalogpb.BeginUpload{FileId: makeFileID(1), SealedSize: 100, VolumeId: 1, OfflinePeerIds: []uint64{3}}).Err)
	volume := shard.GetVolume(1)
	if !volume.ListSlots(volume.FindPeer(3)).Contains(2) {
		t.Fatalf("the offline holder is %+v; expected a slot of generation 2, which counts its copy of generation 1", volume.FindPeer(3))
	}
	update := &catalogpb.CopyUpdate{VolumeId: 1, PeerId: 3, Placement: volume.FindPeer(3).Placement, Removed: []byte(volume.FindPeer(3).Unremoved)}
	requireSuccess(t, shard.execute(&catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{update}}).Err)
	if volume = shard.GetVolume(1); volume.ListSlots(volume.FindPeer(3)).Contains(2) {
		t.Errorf("after its removals the holder is %+v; expected no slot of generation 2", volume.FindPeer(3))
	}
}
