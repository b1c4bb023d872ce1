package catalog

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/seqset"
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

func TestEvictedCopyIsPossibleUntilItsRemovalIsConfirmed(t *testing.T) {
	volume := &Volume{LastGeneration: 3, Live: seqset.Of(1, 2, 3)}
	holder := &Holder{State: HolderExpired, Missing: seqset.Of(2, 3), Unremoved: seqset.Of(2)}
	if actual, expected := volume.ListReturningSlots(holder), seqset.Of(1, 2); actual != expected {
		t.Errorf("possible copies are %x; expected %x", actual, expected)
	}
}
