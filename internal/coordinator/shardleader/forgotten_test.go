package shardleader

import (
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// deleteFileByRecovery uploads a file, and recovers its tombstone while offlineCount of its holders are offline.
func (s *simulation) deleteFileByRecovery(offlineCount int) (file *simulatedFile, offlinePeerIDs []uint64) {
	file = s.uploadFiles(1, volumeFileSize)[0]
	offlinePeerIDs = s.listDiskCopies(file)[:offlineCount]
	s.setOnline(false, offlinePeerIDs...)
	position := s.restartUnconfirmed("gateway")
	position.ChangeCount++
	s.reportPosition("gateway", position)
	tombstones := []*wire.FileEntry{{FileId: file.id, Generation: file.generation}}
	_, err := s.leader.Load().RecoverVolume(s.t.Context(), &wire.RecoverVolumeRequest{VolumeId: file.volumeID, RemovedFiles: tombstones})
	s.require(err)
	time.Sleep(time.Minute)
	return file, offlinePeerIDs
}

func TestUploadOfFileDeletedByRecoveryWaitsUntilHolderExpires(t *testing.T) {
	runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		// Two old copies and three new ones would exceed the copy limit.
		file, _ := s.deleteFileByRecovery(2)
		if _, err := s.storeFile(file.id, volumeFileSize, 3); link.GetCode(err) != link.CodeUnavailable || !strings.Contains(err.Error(), "before the catalog's rollback") {
			s.t.Fatalf("while 2 holders are offline, the upload returned %v; expected %v because of the rollback", err, link.CodeUnavailable)
		}
		time.Sleep(departureTimeout)
		uploaded, err := s.storeFile(file.id, volumeFileSize, 3)
		if s.require(err); uploaded.volumeID == file.volumeID {
			s.t.Errorf("the upload returned to volume %016x", file.volumeID)
		}
	})
}

func TestUploadOfFileDeletedByRecoverySucceedsWithOfflineHolder(t *testing.T) {
	runSimulation(t, layout{peerCount: 12, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		file, offlinePeerIDs := s.deleteFileByRecovery(1)
		uploaded, err := s.storeFile(file.id, volumeFileSize, 3)
		if s.require(err); uploaded.volumeID == file.volumeID {
			s.t.Fatalf("the upload returned to volume %016x", file.volumeID)
		}
		s.require(s.commitFile(uploaded))
		hasFreeSlot := func() bool {
			volume := s.group.shard.GetVolume(uploaded.volumeID)
			return !volume.ListExcess(3, volume.ListSlots).Contains(uploaded.generation)
		}
		// The simulation's clock is virtual.
		if time.Sleep(time.Minute); hasFreeSlot() {
			s.t.Error("the file has a free slot; expected 3 new copies and the offline holder's to take all 4")
		}
		s.setOnline(true, offlinePeerIDs...)
		if time.Sleep(policyHour); !hasFreeSlot() || len(s.listDiskCopies(file)) > 0 {
			s.t.Errorf("after the holder's return, hasFreeSlot is %v and peers %v have the deleted generation; expected true and none", hasFreeSlot(), s.listDiskCopies(file))
		}
		s.requireReadable(3, uploaded)
	})
}
