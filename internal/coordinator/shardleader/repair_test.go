package shardleader

import (
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// multiBatchFileCount files of tinyFileSize share one volume, and take four batches to copy.
const multiBatchFileCount, tinyFileSize = 4 * maxBatchFiles, 32

// waitForCondition fails the test unless isMet returns true within timeout.
func (s *simulation) waitForCondition(description string, timeout time.Duration, isMet func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(timeout); !isMet(); time.Sleep(mockBatchTime / 10) {
		if time.Now().After(deadline) {
			s.t.Fatalf("timeout of %v while waiting until %s", timeout, description)
		}
	}
}

func TestRepairIsActivatedWhileFilesAreDeleted(t *testing.T) {
	runSimulation(t, layout{8, 8, 3, 4}, func(s *simulation) {
		const deletedCount = 100
		files := s.uploadFiles(multiBatchFileCount, tinyFileSize)
		departed := s.listDiskCopies(files[0])[0]
		s.withLock(func() {
			s.onCopy = func(peer *mockPeer, file *simulatedFile) {
				if !s.group.shard.GetVolume(file.volumeID).Live.Contains(file.generation) && file.generation == files[0].generation {
					s.t.Errorf("peer %d activated the deleted generation %d", peer.id, file.generation)
				}
			}
		})
		s.setOnline(false, departed)
		s.waitForCondition("a batch is staged", policyDay, func() bool { return s.getCopiedBytes() > 0 })
		for _, file := range files[:deletedCount] {
			s.require(s.deleteFile(file))
			time.Sleep(mockBatchTime)
		}
		s.requireReadable(3, files[deletedCount:]...)
		if copiedBytes := s.getCopiedBytes(); copiedBytes > multiBatchFileCount*tinyFileSize {
			s.t.Fatalf("%d bytes were copied; expected at most the volume's %d", copiedBytes, multiBatchFileCount*tinyFileSize)
		}
	})
}

func TestRunningRepairOmitsFilesThatAreBackAtFloor(t *testing.T) {
	runSimulation(t, layout{8, 8, 3, 4}, func(s *simulation) {
		files := s.uploadFiles(multiBatchFileCount, tinyFileSize)
		holders, lost := s.listDiskCopies(files[0]), files[len(files)-1]
		s.setOnline(false, holders[0])
		s.loseFile(true, lost, holders[0])
		s.waitForCondition("a batch is staged", policyDay, func() bool { return s.getCopiedBytes() > 0 })
		// The inventory, which shows the loss, must not cancel the repair by coming after the return.
		s.require(s.leader.Load().updateHolder(s.t.Context(), &catalogpb.CopyUpdate{
			VolumeId: lost.volumeID, PeerId: holders[0], Lost: []byte(seqset.Of(lost.generation)),
		}))
		destination := s.listHolders(lost, catalog.HolderStaged)[0]
		s.setOnline(true, holders[0])
		time.Sleep(policyDay)
		s.requireReadable(3, lost)
		for _, file := range files[:len(files)-1] {
			s.requireDiskCopies(file, holders...)
		}
		volume := s.group.shard.GetVolume(lost.volumeID)
		if slots := volume.ListSlots(volume.FindPeer(destination)); !slices.Equal(slices.Collect(slots.All()), []uint64{lost.generation}) {
			s.t.Fatalf("peer %d has %d slots; expected only that of generation %d", destination, slots.Count(), lost.generation)
		}
	})
}

func TestRepairFromSlowSourceFinishes(t *testing.T) {
	for name, isReported := range map[string]bool{"slow uplink": true, "busy uplink": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{6, 6, 3, 4}, func(s *simulation) {
				file := s.uploadFiles(1, 120_000)[0]
				holders := s.listDiskCopies(file)
				s.editPeers(func(peer *mockPeer) { peer.uplink, peer.hidesUplink = 1000, !isReported }, holders[0])
				s.setOnline(false, holders[1:]...)
				s.waitForCondition("a second copy is readable", 5*time.Minute, func() bool { return len(s.listReadableCopies(file)) > 1 })
			})
		})
	}
}
