package shardleader

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"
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
