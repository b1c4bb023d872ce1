package shardleader

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// largeFileSize needs 13 minutes at slowDownlink, which is within the timeout of its batch.
const (
	largeFileSize = 8 << 20
	slowDownlink  = 10 << 10
)

func TestSlowDeliveryOfUndeliveredCopyDoesNotBlockRepair(t *testing.T) {
	for undeliveredCount := 1; undeliveredCount <= 2; undeliveredCount++ {
		t.Run(fmt.Sprint(undeliveredCount, " undelivered copies"), func(t *testing.T) {
			runSimulation(t, layout{12, 12, uint32(3 + undeliveredCount), 4}, func(s *simulation) {
				file, holders, undelivered := s.storeWithUndeliveredCopies()
				s.editPeers(func(peer *mockPeer) { peer.downlink = slowDownlink }, undelivered...)
				time.Sleep(20 * time.Second)
				s.setOnline(false, holders[1:]...)
				time.Sleep(3 * time.Minute)
				s.requireReadable(3, file)
				s.setOnline(true, holders...)
				time.Sleep(time.Duration(undeliveredCount) * 15 * time.Minute)
				// The running delivery ends. The file then has more than target copies, so no further one begins.
				if copies := s.listReadableCopies(file); len(copies) != 6 {
					s.t.Errorf("the file is readable on %v; expected 3 holders, 2 repairs and 1 delivery", copies)
				}
			})
		})
	}
}

func TestRepairToSlowDownlinkDoesNotBlockAnother(t *testing.T) {
	runSimulation(t, layout{12, 12, 3, 4}, func(s *simulation) {
		file := s.uploadFiles(1, largeFileSize)[0]
		s.withLock(func() {
			s.onBatch = func(request *wire.CopyFilesRequest) {
				s.peers[request.DestinationPeerId-1].downlink, s.onBatch = slowDownlink, nil
			}
		})
		s.setOnline(false, s.listDiskCopies(file)[1:]...)
		time.Sleep(3 * time.Minute)
		if len(s.listReadableCopies(file)) == 1 {
			s.t.Error("the file has one copy after 3 minutes, beside eight idle peers")
		}
		time.Sleep(15 * time.Minute)
		if copies := s.listReadableCopies(file); len(copies) != 3 {
			s.t.Fatalf("the file is readable on %v; expected exactly floor copies", copies)
		}
	})
}

func TestRepairEndsIfEveryDestinationIsSlow(t *testing.T) {
	for peerCount, expectedBatchCount := range map[int]int{4: 1, 12: maxAbandonmentCount + 1} {
		t.Run(fmt.Sprint(peerCount, " peers"), func(t *testing.T) {
			runSimulation(t, layout{peerCount, peerCount, 3, 4}, func(s *simulation) {
				file, batchCount := s.uploadFiles(1, largeFileSize)[0], 0
				s.editPeers(func(peer *mockPeer) { peer.downlink = slowDownlink }, s.ListOnlinePeers()...)
				s.withLock(func() { s.onBatch = func(*wire.CopyFilesRequest) { batchCount++ } })
				s.setOnline(false, s.listDiskCopies(file)[0])
				time.Sleep(16 * time.Minute)
				s.requireReadable(3, file)
				s.withLock(func() {
					if batchCount != expectedBatchCount {
						s.t.Errorf("the repair took %d batches; expected %d", batchCount, expectedBatchCount)
					}
				})
			})
		})
	}
}

// storeWithUndeliveredCopies returns a file with three copies, its holders, and the holders that have yet to receive it.
func (s *simulation) storeWithUndeliveredCopies() (file *simulatedFile, holders, undelivered []uint64) {
	file, err := s.storeFile(nil, largeFileSize, 3)
	s.require(err)
	s.require(s.commitFile(file))
	holders = s.listDiskCopies(file)
	return file, holders, slices.DeleteFunc(s.listHolders(file, catalog.HolderActive), func(peerID uint64) bool { return slices.Contains(holders, peerID) })
}

func TestUndeliveredCopiesThatWaitForTaskSlotDoNotBlockRepair(t *testing.T) {
	runSimulation(t, layout{12, 12, 5, 4}, func(s *simulation) {
		m := s.leader.Load().maintenance
		s.require(m.runner.inspectState(s.t.Context(), func() { m.runner.taskCounts[taskCompletion] += taskLimits[taskCompletion] }))
		file, holders, undelivered := s.storeWithUndeliveredCopies()
		s.editPeers(func(peer *mockPeer) { peer.downlink = slowDownlink }, undelivered...)
		s.setOnline(false, holders[1:]...)
		time.Sleep(3 * time.Minute)
		s.requireReadable(3, file)
	})
}

func TestRepairBesideSlowDeliveryUsesUndeliveredHoldersIfNoOtherPeerExists(t *testing.T) {
	runSimulation(t, layout{6, 6, 6, 4}, func(s *simulation) {
		s.withLock(func() {
			s.onBatch = func(request *wire.CopyFilesRequest) {
				s.peers[request.DestinationPeerId-1].downlink, s.onBatch = slowDownlink, nil
			}
		})
		file, holders, _ := s.storeWithUndeliveredCopies()
		time.Sleep(20 * time.Second)
		s.setOnline(false, holders[1:]...)
		time.Sleep(3 * time.Minute)
		s.requireReadable(3, file)
	})
}
