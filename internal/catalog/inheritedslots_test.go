package catalog

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

func TestOnlyTombstonesOfInheritedSlotsDeleteFile(t *testing.T) {
	for name, test := range map[string]struct {
		tombstonePeerIDs []uint64
		isDeleted        bool
	}{"no holder": {[]uint64{8, 9}, false}, "one holder": {[]uint64{1, 8, 9}, false}, "two holders": {[]uint64{1, 2}, true}} {
		t.Run(name, func(t *testing.T) {
			s := openHistoryShard(t)
			defer s.close()
			file := s.uploadTo(1, 0)
			// The leader frees the slots of the peers with a tombstone, and a second rollback follows.
			for range 2 {
				s.restore(s.advanceClock())
				s.beginTerm()
				generations := []byte(seqset.Of(file.Generation))
				for _, peerID := range test.tombstonePeerIDs {
					update := &catalogpb.CopyUpdate{VolumeId: file.VolumeId, PeerId: peerID, Lost: generations, Refused: generations}
					requireSuccess(t, s.execute(&catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{update}}).Err)
				}
			}
			later := file.Generation + 1
			result := s.execute(&wire.RecoverVolumeRequest{
				VolumeId: file.VolumeId, RemovedFiles: []*wire.FileEntry{{FileId: makeFileID(1), Generation: later}},
				TombstonePeerIds: test.tombstonePeerIDs, CoveredCopyPeerIds: []uint64{3},
			})
			requireSuccess(t, result.Err)
			volume := s.GetVolume(file.VolumeId)
			if dead := volume.ListDead(); dead.Contains(file.Generation) != test.isDeleted || dead.Contains(later) != test.isDeleted ||
				(len(result.Recovery.KeptFiles) == 0) != test.isDeleted {
				t.Fatalf("the outcome is %v, and the volume %+v; expected deletion: %t", result.Recovery, volume, test.isDeleted)
			}
		})
	}
}
