package shardleader

import (
	"fmt"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// listDeadGeneration makes peerCount peers that never held the volume list a deleted generation and fail Remove.
func (s *simulation) listDeadGeneration(deleted *simulatedFile, peerCount int, refusesRequests bool) {
	volume := s.group.shard.GetVolume(deleted.volumeID)
	nonHolders := s.listPeers(func(peer *mockPeer) bool { return volume.FindPeer(peer.id) == nil })
	s.editPeers(func(peer *mockPeer) {
		peer.getPack(deleted.volumeID).files = seqset.Of(deleted.generation)
		peer.refusesRequests = refusesRequests
		peer.inventoryVersion++
	}, nonHolders[:peerCount]...)
}

func TestDeadGenerationListingDoesNotBlockRepair(t *testing.T) {
	for _, listingCount := range []int{0, 4} {
		t.Run(fmt.Sprint("listingCount ", listingCount), func(t *testing.T) {
			runSimulation(t, layout{36, 6, 8, 4}, func(s *simulation) {
				files := s.uploadFiles(2, smallFileSize)
				s.require(s.deleteFile(files[0]))
				time.Sleep(policyHour)
				s.listDeadGeneration(files[0], listingCount, true)
				time.Sleep(policyHour)
				s.setOnline(false, s.listReadableCopies(files[1])[1:]...)
				time.Sleep(2 * policyDay)
				s.t.Logf("readable on %d peers; on %d disks; limit 12", len(s.listReadableCopies(files[1])), len(s.listDiskCopies(files[1])))
				s.requireReadable(3, files[1])
			})
		})
	}
}

func TestDeadGenerationListingDoesNotAbortUpload(t *testing.T) {
	for _, listingCount := range []int{0, 1} {
		t.Run(fmt.Sprint("listingCount ", listingCount), func(t *testing.T) {
			runSimulation(t, layout{36, 6, 8, 4}, func(s *simulation) {
				files := s.uploadFiles(2, smallFileSize)
				s.require(s.deleteFile(files[0]))
				time.Sleep(policyHour)
				pending, err := s.storeFile(nil, smallFileSize, 8)
				s.require(err)
				s.listDeadGeneration(files[0], listingCount, false)
				time.Sleep(time.Second)
				s.require(s.commitFile(pending))
			})
		})
	}
}

func TestRenewalOfAbortedUploadFails(t *testing.T) {
	runSimulation(t, layout{36, 6, 8, 4}, func(s *simulation) {
		file, err := s.storeFile(nil, smallFileSize, 8)
		s.require(err)
		time.Sleep(2 * uploadTimeout)
		if s.leader.Load().getVolume(file.volumeID).Pending.Contains(file.generation) {
			s.t.Fatal("the generation is still pending")
		}
		_, err = s.leader.Load().RenewUpload(s.t.Context(), &wire.GenerationRequest{VolumeId: file.volumeID, Generation: file.generation})
		if link.GetCode(err) != link.CodeAborted {
			s.t.Errorf("RenewUpload returned %v; expected CodeAborted", err)
		}
	})
}

func TestDeleteFreesCatalogState(t *testing.T) {
	runSimulation(t, layout{36, 6, 8, 4}, func(s *simulation) {
		countKeys := func() (keyCount int) {
			s.group.mutex.Lock()
			defer s.group.mutex.Unlock()
			iterator, err := pebbleutil.NewIterator(s.group.batch, nil)
			s.require(err)
			defer iterator.Close()
			for iterator.First(); iterator.Valid(); iterator.Next() {
				keyCount++
			}
			return keyCount
		}
		// The first purge creates the one key that lists all purged volumes.
		s.require(s.deleteFile(s.uploadFiles(1, volumeFileSize)[0]))
		time.Sleep(policyDay)
		initialCount := countKeys()
		files := s.uploadFiles(200, volumeFileSize)
		for _, file := range files {
			s.require(s.deleteFile(file))
		}
		time.Sleep(10 * policyDay)
		volumeCount := 0
		for _, file := range files {
			if s.group.shard.GetVolume(file.volumeID) != nil {
				volumeCount++
			}
		}
		// The delete log, which is bounded, has one key for each file.
		if keyCount := countKeys() - initialCount - len(files); keyCount > 0 {
			s.t.Errorf("%d keys and %d in-memory volumes remain after %d deletes; expected none", keyCount, volumeCount, len(files))
		}
	})
}
