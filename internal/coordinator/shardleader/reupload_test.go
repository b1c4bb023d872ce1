package shardleader

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
)

// deleteAndDelayDrop deletes a volume's only file. The offline holder has yet to remove it, so its content will return to
// the volume. The drop of the other returned peer is committed, but fails until refusesRequests is cleared.
func (s *simulation) deleteAndDelayDrop() (file *simulatedFile, offlinePeerID, droppingPeerID uint64) {
	s.t.Helper()
	file = s.uploadFiles(1, smallFileSize)[0]
	offlinePeerID = s.listDiskCopies(file)[0]
	s.setOnline(false, offlinePeerID)
	s.require(s.deleteFile(file))
	for deadline := time.Now().Add(policyDay); time.Now().Before(deadline); time.Sleep(maintenanceInterval / 3) {
		for _, holder := range s.group.shard.GetVolume(file.volumeID).Holders {
			if holder.Dropping {
				s.editPeers(func(peer *mockPeer) { peer.refusesRequests = true }, holder.PeerID)
				return file, offlinePeerID, holder.PeerID
			}
		}
	}
	s.t.Fatal("no empty holder was dropped")
	return nil, 0, 0
}

func TestUploadDuringDropOfEmptyHolderGetsTargetCopies(t *testing.T) {
	for name, cluster := range map[string]layout{"no other peer": {6, 6, 6, 4}, "no spare slot": {6, 6, 6, 0}, "other peers": {36, 6, 6, 4}} {
		for _, dropDuration := range []time.Duration{2 * maintenanceInterval, time.Minute} {
			t.Run(fmt.Sprint(name, "/", dropDuration), func(t *testing.T) {
				runSimulation(t, cluster, func(s *simulation) {
					deleted, offlinePeerID, droppingPeerID := s.deleteAndDelayDrop()
					time.AfterFunc(dropDuration, func() {
						s.editPeers(func(peer *mockPeer) { peer.refusesRequests = false }, droppingPeerID)
					})
					file, err := s.storeFile(deleted.id, smallFileSize, 6)
					s.require(err)
					s.require(s.commitFile(file))
					s.setOnline(true, offlinePeerID)
					time.Sleep(dropDuration + policyDay)
					s.requireTargetCopies(file)
				})
			})
		}
	}
}

func (s *simulation) requireTargetCopies(file *simulatedFile) {
	s.t.Helper()
	s.requireAccurateCatalog(file)
	if copies := s.listReadableCopies(file); len(copies) != int(s.settings.Target) {
		s.t.Fatalf("the file is readable on %v; expected %d peers", copies, s.settings.Target)
	}
}

func TestUploadSucceedsDuringDropThatNeverFinishes(t *testing.T) {
	runSimulation(t, layout{6, 6, 6, 4}, func(s *simulation) {
		deleted, _, _ := s.deleteAndDelayDrop()
		startTime := time.Now()
		file, err := s.storeFile(deleted.id, smallFileSize, 6)
		s.require(err)
		s.require(s.commitFile(file))
		if elapsed := time.Since(startTime); elapsed > maintenanceInterval {
			s.t.Errorf("the upload took %v; expected no wait", elapsed)
		}
		s.requireReadable(4, file)
	})
}

func TestUploadBesideStagedHolderGetsTargetCopies(t *testing.T) {
	runSimulation(t, layout{6, 6, 6, 4}, func(s *simulation) {
		const stagedPeerID = 6
		s.setOnline(false, stagedPeerID)
		time.Sleep(policyHour)
		files := s.uploadFiles(2, smallFileSize)
		s.editPeers(func(peer *mockPeer) { peer.downlink = 10 }, stagedPeerID)
		s.setOnline(true, stagedPeerID)
		s.setOnline(false, 1, 2)
		time.Sleep(policyHour)
		s.require(s.deleteFile(files[0]))
		file, err := s.storeFile(files[0].id, smallFileSize, 6)
		s.require(err)
		s.require(s.commitFile(file))
		if holder := s.group.shard.GetVolume(file.volumeID).FindPeer(stagedPeerID); holder == nil || holder.State != catalog.HolderStaged {
			s.t.Fatalf("peer %d has the holder %+v; expected a staged one", stagedPeerID, holder)
		}
		s.setOnline(true, 1, 2)
		time.Sleep(policyDay)
		s.requireTargetCopies(file)
	})
}

func TestUndeliveredCopyIsCancelledOnceFileHasTargetCopies(t *testing.T) {
	runSimulation(t, layout{12, 12, 4, 2}, func(s *simulation) {
		file, err := s.storeFile(nil, smallFileSize, 3)
		s.require(err)
		s.require(s.commitFile(file))
		holders := s.group.shard.GetVolume(file.volumeID).Holders
		owingID := holders[slices.IndexFunc(holders, func(holder catalog.Holder) bool { return !holder.Undelivered.IsEmpty() })].PeerID
		s.setOnline(false, owingID, s.listDiskCopies(file)[0])
		time.Sleep(policyHour)
		copies := s.listDiskCopies(file)
		s.setOnline(true, append(copies, owingID)...)
		time.Sleep(policyDay)
		if s.requireTargetCopies(file); slices.Contains(copies, owingID) {
			s.t.Errorf("peer %d got its copy before it departed", owingID)
		}
	})
}
