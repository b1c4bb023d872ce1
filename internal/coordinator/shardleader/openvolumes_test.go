package shardleader

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestLateHolderClosesAnOpenVolume(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 0}, func(s *simulation) {
		fileCount := byte(0)
		beginUpload := func(latePeerIDs ...uint64) *wire.BeginUploadResponse {
			fileCount++
			request := &wire.BeginUploadRequest{FileId: bytes.Repeat([]byte{fileCount}, 32), SealedSize: 100, LatePeerIds: latePeerIDs}
			response, err := s.leader.Load().BeginUpload(s.t.Context(), request)
			s.require(err)
			return response
		}
		first := beginUpload()
		var allPeerIDs, otherPeerIDs []uint64
		for peerID := range uint64(len(s.peers)) {
			allPeerIDs = append(allPeerIDs, peerID+1)
			if !slices.ContainsFunc(first.Targets, func(target *wire.UploadTarget) bool { return target.PeerId == peerID+1 }) {
				otherPeerIDs = append(otherPeerIDs, peerID+1)
			}
		}
		if beginUpload(otherPeerIDs...).VolumeId != first.VolumeId {
			s.t.Error("late peers that are not holders closed the volume")
		}
		second := beginUpload(allPeerIDs...)
		if second.VolumeId == first.VolumeId {
			s.t.Error("late holders did not close the volume")
		}
		if beginUpload(allPeerIDs...).VolumeId != second.VolumeId {
			s.t.Error("a volume was closed although no better holders exist")
		}
	})
}

func TestConcurrentLargeUploadsSpreadOverThePeers(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 0}, func(s *simulation) {
		const uploadCount, meanCount = 160, 20
		fileCounts := map[uint64]int{}
		for index := range byte(uploadCount) {
			response, err := s.leader.Load().BeginUpload(s.t.Context(), &wire.BeginUploadRequest{FileId: bytes.Repeat([]byte{index}, 32), SealedSize: 10 << 20})
			s.require(err)
			for _, target := range response.Targets {
				fileCounts[target.PeerId]++
			}
		}
		if counts := slices.Sorted(maps.Values(fileCounts)); counts[0] < meanCount-4 || counts[len(counts)-1] > meanCount+4 {
			s.t.Errorf("the peers are targets of %v uploads; expected about %d each", counts, meanCount)
		}
		time.Sleep(5 * time.Minute)
		s.leader.Load().placer.plan(func(*peertable.Table) {
			if count := len(s.leader.Load().placer.provisionalLoads); count > 0 {
				s.t.Errorf("%d provisional loads outlived their aborted uploads", count)
			}
		})
	})
}
