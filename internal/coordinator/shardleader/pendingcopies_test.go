package shardleader

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestInventoryAnnouncesMissedCommit(t *testing.T) {
	runSimulation(t, layout{3, 3, 3, 0}, func(s *simulation) {
		s.uploadFiles(1, volumeFileSize)
		var inventory []*wire.VolumeInventory
		s.editPeers(func(peer *mockPeer) {
			for volumeID, pack := range peer.packs {
				peer.pendingCopies.RecordAppend(volumeID, true, &wire.FileEntry{Generation: pack.files.GetMinimum()})
				inventory = append(inventory, &wire.VolumeInventory{VolumeId: volumeID, Generations: []byte(pack.files)})
			}
			if count := len(peer.pendingCopies.ListVolumes(inventory)); count != 1 {
				s.t.Errorf("%d volumes have a pending copy; expected 1", count)
			}
		}, 1)
		time.Sleep(2 * inventoryInterval)
		s.editPeers(func(peer *mockPeer) {
			if pending := peer.pendingCopies.ListVolumes(inventory); len(pending) > 0 {
				s.t.Errorf("the copies %v are still pending", pending)
			}
		}, 1)
	})
}
