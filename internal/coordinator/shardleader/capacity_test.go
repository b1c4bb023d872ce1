package shardleader

import (
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// setSpace makes peers report that they are empty, with freeBytes.
func (s *simulation) setSpace(freeBytes int64, peers ...*mockPeer) {
	for _, peer := range peers {
		s.editPeers(func(peer *mockPeer) { peer.usedBytes, peer.freeBytes = 0, &freeBytes }, peer.id)
	}
	time.Sleep(time.Second) // The clock is virtual.
}

func TestUploadsLeaveSpaceThatStoredFilesNeed(t *testing.T) {
	runSimulation(t, layout{20, 10, 8, 4}, func(s *simulation) {
		// 14 peers with 92.5% of this space can keep 8 copies of 16 files.
		s.setSpace(10*volumeFileSize, s.peers...)
		files := s.uploadFiles(15, volumeFileSize)
		if status := s.getStatus(); !status.IsAcceptingUploads() || status.GetRoomBytes()/volumeFileSize != 1 {
			s.t.Errorf("the status has room for %d bytes; expected it to accept one file", status.GetRoomBytes())
		}
		pending, err := s.storeFile(nil, volumeFileSize, 8)
		s.require(err)
		if _, err := s.storeFile(nil, volumeFileSize, 8); err == nil || !strings.Contains(err.Error(), "needed to keep the stored files safe") {
			s.t.Errorf("an upload beside the last one that fits returned %v; expected a refusal for space", err)
		}
		s.require(s.commitFile(pending))
		if status := s.getStatus(); status.IsAcceptingUploads() || status.Capacity.RepairableLoss < 0.3 || status.Capacity.RepairableLoss > 0.31 {
			s.t.Errorf("the capacity is %v; expected a full cluster that can repair a loss of 30%%", status.Capacity)
		}
		// Stored content needs no space.
		_, err = s.leader.Load().BeginUpload(s.t.Context(), &wire.BeginUploadRequest{FileId: files[0].id, SealedSize: volumeFileSize})
		s.require(err)
		s.require(s.deleteFile(files[1]))
		s.uploadFiles(1, volumeFileSize)
	})
}

func TestAbortedUploadFreesItsCapacity(t *testing.T) {
	runSimulation(t, layout{8, 8, 8, 4}, func(s *simulation) {
		s.uploadFiles(2, smallFileSize)
		_, err := s.storeFile(nil, volumeFileSize, 1)
		s.require(err)
		for _, expected := range []int64{2*smallFileSize + volumeFileSize, 2 * smallFileSize} {
			if actual := s.group.shard.GetStoredBytes(); actual != expected {
				s.t.Errorf("the shard has %d bytes; expected %d", actual, expected)
			}
			time.Sleep(2 * uploadTimeout)
		}
	})
}

func TestUploadGetsTargetCopiesWhereFewPeersHaveRoomForWholeVolume(t *testing.T) {
	runSimulation(t, layout{8, 8, 8, 4}, func(s *simulation) {
		s.setSpace(volumeFileSize/8, s.peers[3:]...)
		// The first file fits on three peers, and its volume stays open.
		for _, test := range []struct{ size, expected int }{{volumeFileSize / 4, 3}, {smallFileSize, 8}} {
			response, err := s.leader.Load().BeginUpload(s.t.Context(), &wire.BeginUploadRequest{
				FileId: append(make([]byte, 31), byte(test.expected)), SealedSize: int64(test.size),
			})
			s.require(err)
			if holderCount := len(s.group.shard.GetVolume(response.VolumeId).Holders); len(response.Targets) != test.expected || holderCount != test.expected {
				s.t.Errorf("a file of %d bytes has %d targets and %d holders; expected %d", test.size, len(response.Targets), holderCount, test.expected)
			}
		}
	})
}

func TestRetryOfPendingUploadCountsOnce(t *testing.T) {
	runSimulation(t, layout{20, 10, 8, 4}, func(s *simulation) {
		s.setSpace(10*volumeFileSize, s.peers...)
		s.uploadFiles(15, volumeFileSize)
		// The first attempt takes the last room. Another credential must not learn that its content is pending.
		for attempt, accessKey := range []string{"writer", "writer", "other"} {
			request := &wire.BeginUploadRequest{FileId: make([]byte, 32), SealedSize: volumeFileSize, RequiresCapacity: true, AccessKey: &accessKey}
			err := s.leader.Load().checkCapacity(request)
			if (err == nil) != (accessKey == "writer") {
				s.t.Errorf("attempt %d, by %q, returned %v; expected a refusal only for \"other\"", attempt, accessKey, err)
			}
			_, err = s.leader.Load().BeginUpload(s.t.Context(), request)
			s.require(err)
		}
	})
}
