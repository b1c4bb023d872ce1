package shardleader

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestUploadsAvoidPeersThatOtherShardsHaveFilled(t *testing.T) {
	runSimulation(t, layout{24, 6, 4, 4}, func(s *simulation) {
		const spaciousCount, fileBytes = 4, 1000
		s.uploadFiles(10, fileBytes) // Their volume stays open.
		for _, peer := range s.peers[spaciousCount:] {
			s.editPeers(func(peer *mockPeer) { peer.freeBytes = new(int64(fileBytes - 1)) }, peer.id)
		}
		time.Sleep(time.Second) // The clock is virtual.
		for _, file := range s.uploadFiles(10, fileBytes) {
			if holderIDs := s.listDiskCopies(file); len(holderIDs) != spaciousCount || slices.Max(holderIDs) > spaciousCount {
				s.t.Fatalf("peers %v have a file; expected the %d with room for it", holderIDs, spaciousCount)
			}
		}
	})
}

func TestUploadsDoNotNeedLonePeerOfSecondZone(t *testing.T) {
	runSimulation(t, layout{12, 6, 4, 4}, func(s *simulation) {
		for _, peer := range s.peers {
			s.editPeers(func(peer *mockPeer) {
				peer.spec = proto.CloneOf(peer.spec)
				if peer.spec.TimeZoneMinutes = proto.Int32(0); peer.id == 1 {
					peer.spec.TimeZoneMinutes, peer.freeBytes = proto.Int32(60), new(int64(1))
				}
			}, peer.id)
		}
		time.Sleep(time.Second) // The clock is virtual.
		files := s.uploadFiles(10, smallFileSize)
		for _, file := range files {
			if holderIDs := s.listDiskCopies(file); slices.Contains(holderIDs, 1) || file.volumeID != files[0].volumeID {
				s.t.Fatalf("peers %v have a file in volume %x; expected volume %x, without peer 1", holderIDs, file.volumeID, files[0].volumeID)
			}
		}
	})
}

func TestOnlyLastCopyMayUseWholeReserveOfDestination(t *testing.T) {
	t.Run("one destination at a time", func(t *testing.T) { checkKeptFreeShares(t, true, []float64{0, 0.05}) })
	t.Run("an extra destination", func(t *testing.T) { checkKeptFreeShares(t, false, []float64{0, 0.075}) })
}

func checkKeptFreeShares(t *testing.T, ignoresExtraDestinations bool, expected []float64) {
	runSimulation(t, layout{12, 12, 4, 4}, func(s *simulation) {
		// On the fast policy clock, one tick of maintenance outlasts the reserve's timeout.
		s.stopLeader()
		s.stopPeerTable()
		s.clock = &wire.Clock{RealMs: time.Now().UnixMilli(), Scale: 1}
		s.startPeerTable()
		s.startLeader()
		var shares []float64
		file := s.uploadFiles(1, volumeFileSize)[0]
		s.withLock(func() {
			s.ignoresExtraDestinations = ignoresExtraDestinations
			s.onBatch = func(request *wire.CopyFilesRequest) { shares = append(shares, request.KeptFreeShare) }
		})
		s.setOnline(false, s.listDiskCopies(file)[1:]...)
		s.waitForCondition("the file has three copies", policyDay, func() bool { return len(s.listReadableCopies(file)) == 3 })
		s.withLock(func() {
			// The destinations of one request arrive in any order.
			if !ignoresExtraDestinations {
				slices.Sort(shares)
			}
			if !slices.Equal(shares, expected) {
				s.t.Errorf("kept_free_share of the second and third copy is %v; expected %v", shares, expected)
			}
		})
	})
}

func TestFileWithTwoCopiesIsRepairedOnNearlyFullPeers(t *testing.T) {
	runSimulation(t, layout{12, 12, 4, 4}, func(s *simulation) {
		var shares []float64
		file := s.uploadFiles(1, volumeFileSize)[0]
		s.withLock(func() {
			s.onBatch = func(request *wire.CopyFilesRequest) { shares = append(shares, request.KeptFreeShare) }
		})
		for _, peer := range s.peers {
			s.editPeers(func(peer *mockPeer) {
				peer.usedBytes, peer.freeBytes = 955*volumeFileSize, new(int64(45*volumeFileSize))
			}, peer.id)
		}
		time.Sleep(time.Second) // The clock is virtual.
		s.setOnline(false, s.listDiskCopies(file)[2:]...)
		s.waitForCondition("the file has three copies", time.Minute, func() bool { return len(s.listReadableCopies(file)) == 3 })
		s.withLock(func() {
			if expected := []float64{0.01}; !slices.Equal(shares, expected) {
				s.t.Errorf("kept_free_share of the third copy is %v; expected %v", shares, expected)
			}
		})
	})
}
