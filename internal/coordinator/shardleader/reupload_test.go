package shardleader

import (
	"testing"
	"time"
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
		t.Run(name, func(t *testing.T) {
			runSimulation(t, cluster, func(s *simulation) {
				deleted, offlinePeerID, droppingPeerID := s.deleteAndDelayDrop()
				time.AfterFunc(2*maintenanceInterval, func() {
					s.editPeers(func(peer *mockPeer) { peer.refusesRequests = false }, droppingPeerID)
				})
				file, err := s.storeFile(deleted.id, smallFileSize, 6)
				s.require(err)
				s.require(s.commitFile(file))
				s.setOnline(true, offlinePeerID)
				time.Sleep(policyDay)
				s.requireReadable(6, file)
				s.requireAccurateCatalog(file)
			})
		})
	}
}

func TestUploadSucceedsDuringDropThatNeverFinishes(t *testing.T) {
	runSimulation(t, layout{6, 6, 6, 4}, func(s *simulation) {
		deleted, _, _ := s.deleteAndDelayDrop()
		startTime := time.Now()
		file, err := s.storeFile(deleted.id, smallFileSize, 6)
		s.require(err)
		s.require(s.commitFile(file))
		if elapsed := time.Since(startTime); elapsed > dropWaitTimeout+maintenanceInterval {
			s.t.Errorf("the upload took %v; expected about %v", elapsed, dropWaitTimeout)
		}
		s.requireReadable(4, file)
	})
}
