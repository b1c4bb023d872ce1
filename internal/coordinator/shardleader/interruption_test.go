package shardleader

import (
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// largeTransferTime gives a destination a rate at which it is not abandoned.
const largeTransferTime = 24 * time.Second

// startLargeRepair returns when the transfer of a file with two online sources has begun.
func (s *simulation) startLargeRepair() (file *simulatedFile, sourceIDs []uint64, destinationID uint64) {
	file = s.uploadFiles(1, largeFileSize)[0]
	s.editPeers(func(peer *mockPeer) { peer.downlink = largeFileSize / int64(largeTransferTime.Seconds()) }, s.ListOnlinePeers()...)
	destinations := make(chan uint64, 1)
	s.withLock(func() {
		s.resumableBytes = wire.PartSize
		s.onBatch = func(request *wire.CopyFilesRequest) {
			destinations <- request.DestinationPeerId
			s.onBatch = nil
		}
	})
	holderIDs := s.listDiskCopies(file)
	s.setOnline(false, holderIDs[0])
	return file, holderIDs[1:], <-destinations
}

func TestInterruptedRepairKeepsItsDestination(t *testing.T) {
	for name, interrupt := range map[string]func(s *simulation, sourceIDs []uint64, destinationID uint64){
		"sources depart repeatedly": func(s *simulation, sourceIDs []uint64, _ uint64) {
			for range 2 * maxDestinationFailures {
				s.withLock(func() { s.resumableBytes += wire.PartSize })
				s.setOnline(false, sourceIDs...)
				time.Sleep(largeTransferTime + time.Second)
				s.setOnline(true, sourceIDs...)
				time.Sleep(largeTransferTime / 2)
			}
		},
		"destination disconnects": func(s *simulation, _ []uint64, destinationID uint64) {
			s.setOnline(false, destinationID)
			time.Sleep(maxBatchAttempts*largeTransferTime + maxDestinationWait/2)
			s.setOnline(true, destinationID)
		},
		"leader changes": func(s *simulation, _ []uint64, _ uint64) {
			s.stopLeader()
			s.startLeader()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{24, 12, 3, 4}, func(s *simulation) {
				file, sourceIDs, destinationID := s.startLargeRepair()
				interrupt(s, sourceIDs, destinationID)
				time.Sleep(2 * largeTransferTime)
				if copies := s.listReadableCopies(file); !slices.Contains(copies, destinationID) {
					s.t.Errorf("the file is readable on %v; expected a copy on the first destination, %d", copies, destinationID)
				}
			})
		})
	}
}

func TestInterruptedRepairLeavesDestinationWithoutProgress(t *testing.T) {
	for name, interrupt := range map[string]func(s *simulation, destinationID uint64){
		"departure": func(s *simulation, destinationID uint64) { s.setOnline(false, destinationID) },
		"refusal": func(s *simulation, destinationID uint64) {
			s.editPeers(func(peer *mockPeer) { peer.refusesWrites = true }, destinationID)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{24, 12, 3, 4}, func(s *simulation) {
				file, _, destinationID := s.startLargeRepair()
				time.Sleep(time.Second)
				s.editPeers(func(peer *mockPeer) { peer.downlink = 0 }, destinationID) // Later attempts fail at once.
				interrupt(s, destinationID)
				time.Sleep(2*largeTransferTime + maxDestinationWait)
				s.requireReadable(3, file)
			})
		})
	}
}
