package catalog

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestUnauthenticatedTombstonesRemoveNoCopy(t *testing.T) {
	for name, test := range map[string]struct {
		tombstonePeerIDs, copyPeerIDs []uint64
		isDeleted                     bool
	}{
		"no holder":            {[]uint64{8, 9}, nil, false},
		"one holder is absent": {[]uint64{1, 2, 8, 9}, nil, false},
		"another peer's copy":  {[]uint64{1, 2, 3}, []uint64{8}, false},
		"every holder":         {[]uint64{1, 2, 3}, nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := openHistoryShard(t)
			defer s.close()
			file := s.uploadTo(1, 0)
			s.restore(s.advanceClock())
			s.beginTerm()
			result := s.execute(&wire.RecoverVolumeRequest{
				VolumeId: file.VolumeId, UnauthenticatedTombstones: []*wire.FileEntry{{FileId: makeFileID(1), Generation: file.Generation + 1}},
				TombstonePeerIds: test.tombstonePeerIDs, CoveredCopyPeerIds: test.copyPeerIDs,
			})
			requireSuccess(t, result.Err)
			volume := s.GetVolume(file.VolumeId)
			if !volume.ListDead().IsEmpty() || s.isCommitted(1) == test.isDeleted || (len(result.Recovery.KeptFiles) == 0) != test.isDeleted {
				t.Fatalf("the outcome is %v, and the volume %+v; expected no dead generation, and deletion: %t", result.Recovery, volume, test.isDeleted)
			}
			for _, holder := range volume.Holders {
				if !holder.Unremoved.IsEmpty() {
					t.Fatalf("holder %+v has a removal order", holder)
				}
			}
			found := &wire.FileEntry{FileId: makeFileID(1), Generation: file.Generation, SealedSize: file.SealedSize}
			if s.execute(&wire.RecoverVolumeRequest{VolumeId: file.VolumeId, Files: []*wire.FileEntry{found}}); !s.isCommitted(1) {
				t.Fatal("a copy that returned was not recorded")
			}
		})
	}
}
