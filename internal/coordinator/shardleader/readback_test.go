package shardleader

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// returnAbsentDrives makes peers list a file that is not on record for them. Its read-back takes an hour.
func (s *simulation) returnAbsentDrives(file *simulatedFile, peerIDs ...uint64) {
	s.editPeers(func(peer *mockPeer) {
		peer.getPack(file.volumeID).files, peer.uplink, peer.hidesUplink = seqset.Of(file.generation), 1<<20, true
		peer.inventoryVersion++
	}, peerIDs...)
	time.Sleep(time.Second)
}

func TestReadBackDelaysNoInventory(t *testing.T) {
	runSimulation(t, layout{80, 8, 4, 4}, func(s *simulation) {
		large, small := s.uploadFiles(1, 1<<32)[0], s.uploadFiles(1, volumeFileSize)[0]
		s.postponeAudits()
		s.returnAbsentDrives(large, s.listPeers(func(peer *mockPeer) bool { return !peer.hasFile(large) })...)
		for _, peerID := range s.listDiskCopies(small)[:2] {
			s.loseFile(true, small, peerID)
			s.waitForCondition("the loss is on record", 5*time.Second, func() bool {
				holder := s.getHolder(small, peerID)
				return holder == nil || !holder.HasFile(small.generation)
			})
		}
	})
}

func TestCopiesOfManyVolumesAreReadBackInTurns(t *testing.T) {
	runSimulation(t, layout{4, 4, 4, 4}, func(s *simulation) {
		files := s.uploadFiles(5, maxTurnBytes)
		s.loseCopies(true, 1)
		time.Sleep(time.Minute)
		s.editPeers(func(peer *mockPeer) {
			for _, file := range files {
				peer.getPack(file.volumeID).files = seqset.Of(file.generation)
			}
			peer.inventoryVersion++
		}, 1)
		time.Sleep(5 * time.Second)
		s.requireAccurateCatalog(files...)
	})
}

func TestDamagedVolumeIsReadBackOnce(t *testing.T) {
	runSimulation(t, layout{4, 4, 4, 0}, func(s *simulation) {
		const fileCount, fileSize = 40, maxBatchBytes / 4
		files := s.uploadToOneVolume(fileCount, fileSize)
		s.postponeAudits()
		s.editPeers(func(peer *mockPeer) {
			for index := 0; index < fileCount; index += 4 {
				peer.getPack(files[0].volumeID).badChunks[files[index].generation] = 0
			}
			peer.uplink = fileSize
		}, 1)
		s.withLock(func() { s.verifiedBytes = 0 })
		s.reportCopies([]*wire.CopyReport{{Kind: wire.CopyReport_KIND_CORRUPT, VolumeId: files[0].volumeID, Generation: files[0].generation, PeerId: 1}})
		time.Sleep(5 * time.Minute)
		if corruptCount := s.getHolder(files[0], 1).Corrupt.Count(); corruptCount != fileCount/4 {
			s.t.Errorf("%d copies are on record as damaged; expected %d", corruptCount, fileCount/4)
		}
		s.withLock(func() {
			if s.verifiedBytes > fileCount*fileSize {
				s.t.Errorf("%d bytes were read back; expected at most the volume's %d", s.verifiedBytes, fileCount*fileSize)
			}
		})
	})
}
