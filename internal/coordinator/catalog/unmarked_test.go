package catalog

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

func TestUnmarkedCopyDoesNotReplaceMarkedOne(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	file := s.uploadTo(1, 0)
	s.beginTerm()
	requireSuccess(t, acknowledgementPaths["new name"](s, file).Err)
	generations, acknowledgement := []byte(seqset.Of(file.Generation)), s.GetMeta().GenerationBase
	update := func(update *catalogpb.CopyUpdate) {
		update.VolumeId = file.VolumeId
		s.execute(&catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{update}})
	}
	update(&catalogpb.CopyUpdate{PeerId: 2, Unmarked: generations})
	update(&catalogpb.CopyUpdate{PeerId: 2, Marks: map[uint64]uint64{file.Generation: acknowledgement - 1}})
	update(&catalogpb.CopyUpdate{PeerId: 3, Lost: generations})
	update(&catalogpb.CopyUpdate{PeerId: 3, Stored: generations})
	volume := s.GetVolume(file.VolumeId)
	placement := volume.FindPeer(1).Placement
	drop := &catalogpb.ChangeHolder{VolumeId: volume.ID, Placement: placement, Change: catalogpb.ChangeHolder_CHANGE_BEGIN_DROP, ExpectedVersion: volume.Version}
	eviction := &catalogpb.EvictCopies{VolumeId: volume.ID, Placement: placement, Generations: generations, SlotCount: 2, VerifiedPeerId: 2}
	if s.execute(drop).Err == nil || s.execute(eviction).Err == nil {
		t.Fatal("the removal of the only marked copy was committed")
	}
	update(&catalogpb.CopyUpdate{PeerId: 2, Marks: map[uint64]uint64{file.Generation: acknowledgement}})
	requireSuccess(t, s.execute(eviction).Err)
}
