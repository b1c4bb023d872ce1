package shardleader

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// checkLateWrites leaves three holders with unused slots, and lets setHook choose when their writes arrive. It returns an
// error if one of those copies is removed. Unless expectsWrite is set, the holders may refuse every write.
func (s *simulation) checkLateWrites(expectsWrite bool, setHook func(storeFile func(*mockPeer))) error {
	time.Sleep(time.Minute) // The inventories of the term's start end. The clock is virtual.
	file := s.uploadPastFullHolders()
	var latePeerIDs []uint64
	s.withLock(func() {
		setHook(func(peer *mockPeer) {
			holder := s.group.shard.GetVolume(file.volumeID).FindPeer(peer.id)
			if holder != nil && peer.isFull && !peer.hasFile(file) && s.addCopy(peer, file.volumeID, holder.Placement, file.generation) {
				latePeerIDs = append(latePeerIDs, peer.id)
			}
		})
	})
	time.Sleep(policyHour)
	copies := s.listDiskCopies(file)
	if expectsWrite && len(latePeerIDs) == 0 || len(copies) < 3 {
		s.t.Fatalf("peers %v wrote late, and %v have the file; expected some, and at least 3", latePeerIDs, copies)
	}
	if len(copies) != 3+len(latePeerIDs) {
		return fmt.Errorf("peers %v have the file; expected 3 and the late writers %v", copies, latePeerIDs)
	}
	return nil
}

// A holder that resumes answers the inventory and the upload's write in either order.
func TestWriteAfterInventoryOfUnusedSlotIsKeptOrRefused(t *testing.T) {
	runSimulation(t, layout{24, 12, 3, 4}, func(s *simulation) {
		var hasAttempted atomic.Bool
		s.require(s.checkLateWrites(false, func(storeFile func(*mockPeer)) {
			s.onInventory = func(peer *mockPeer) { hasAttempted.CompareAndSwap(false, peer.isFull); storeFile(peer) }
		}))
		if !hasAttempted.Load() {
			s.t.Error("no holder of an unused slot was inventoried")
		}
	})
}

func TestWriteJustBeforeEvictionOfItsSlotIsKept(t *testing.T) {
	t.Run("before the fence", func(t *testing.T) {
		runSimulation(t, layout{24, 12, 3, 4}, func(s *simulation) {
			s.require(s.checkLateWrites(true, func(storeFile func(*mockPeer)) { s.onFence = storeFile }))
		})
	})
	t.Run("before the removal request", func(t *testing.T) {
		runSimulation(t, layout{24, 12, 3, 4}, func(s *simulation) {
			requestCount := 0
			s.require(s.checkLateWrites(false, func(storeFile func(*mockPeer)) {
				s.onRemove = func(peer *mockPeer) error {
					requestCount++
					storeFile(peer)
					return nil
				}
			}))
			s.withLock(func() {
				if requestCount == 0 {
					s.t.Error("no unused slot was evicted")
				}
			})
		})
	})
}

// startRepairToActiveHolder leaves a file on peers 1 and 2, and on the offline peer 3. It returns the running request that
// copies it to peer 4, which has another file of the volume.
func (s *simulation) startRepairToActiveHolder() (*simulatedFile, *wire.CopyFilesRequest) {
	const fileSize = 1 << 20
	file := s.uploadToOneVolume(2, fileSize)[0]
	s.editPeers(func(peer *mockPeer) { peer.uplink = fileSize / 10 }, 1, 2)
	requests := make(chan *wire.CopyFilesRequest, 1)
	s.withLock(func() {
		s.onBatch = func(request *wire.CopyFilesRequest) { s.onBatch = nil; requests <- request }
	})
	s.setOnline(false, 3)
	s.loseFile(true, file, 4)
	select {
	case request := <-requests:
		if request.DestinationPeerId != 4 || request.Staged {
			s.t.Fatalf("the repair's request is %v; expected an unstaged one for peer 4", request)
		}
		return file, request
	case <-time.After(policyDay):
		s.t.Fatal("no repair started")
		return nil, nil
	}
}

func TestRepairToActiveHolderNamesItsBoot(t *testing.T) {
	runSimulation(t, layout{4, 4, 4, 4}, func(s *simulation) {
		s.editPeers(func(peer *mockPeer) { peer.lacksContactID = true }, 4)
		if _, request := s.startRepairToActiveHolder(); request.DestinationBootId != 1 {
			s.t.Errorf("destination_boot_id is %d; expected 1", request.DestinationBootId)
		}
	})
}

// The destination is paused with the write in its socket, so it keeps its boot ID, and no fence can precede the write.
func TestWriteThatOutlastsPauseOfDestinationAddsNoCopyAtFloor(t *testing.T) {
	runSimulation(t, layout{4, 4, 4, 4}, func(s *simulation) {
		file, request := s.startRepairToActiveHolder()
		s.setOnline(false, 4)
		s.setOnline(true, 3)
		time.Sleep(time.Minute)
		s.requireDiskCopies(file, 1, 2, 3)
		s.withLock(func() {
			if s.peers[3].acceptsBootID(request.DestinationBootId) {
				s.addCopy(s.peers[3], file.volumeID, request.Placement, file.generation)
			}
		})
		s.setOnline(true, 4)
		time.Sleep(time.Minute)
		s.requireDiskCopies(file, 1, 2, 3)
	})
}
