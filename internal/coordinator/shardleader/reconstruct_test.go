package shardleader

import (
	"strconv"
	"testing"
	"time"
)

// uploadDamagedFiles uploads fileCount files to one volume, and damages all copies. It returns the only reconstructible file.
func (s *simulation) uploadDamagedFiles(fileCount, recoverableIndex int) *simulatedFile {
	files := s.uploadFiles(fileCount, tinyFileSize)
	recoverable := files[recoverableIndex]
	if files[fileCount-1].volumeID != files[0].volumeID {
		s.t.Fatal("the files are in several volumes; expected 1")
	}
	holders := s.listDiskCopies(recoverable)
	for index, peerID := range holders {
		for _, file := range files {
			s.damageChunk(file, peerID, 0)
		}
		s.damageChunk(recoverable, peerID, index)
	}
	s.editPeers(func(peer *mockPeer) {
		pack := peer.getPack(recoverable.volumeID)
		pack.marked = pack.files
		peer.inventoryVersion++
	}, holders...)
	return recoverable
}

func TestLostFilesDoNotBlockReconstructionOfLaterFile(t *testing.T) {
	for _, lostCount := range []int{2 * maxBatchFiles, 3 * maxBatchFiles} {
		t.Run(strconv.Itoa(lostCount), func(t *testing.T) {
			runSimulation(t, layout{6, 6, 3, 4}, func(s *simulation) {
				recoverable := s.uploadDamagedFiles(lostCount+1, lostCount)
				s.waitForCondition("three copies are intact", policyDay, func() bool { return len(s.listIntactDiskCopies(recoverable)) >= 3 })
			})
		})
	}
}

func TestReconstructionWaitsForAtMostTwoLostBatches(t *testing.T) {
	runSimulation(t, layout{6, 6, 3, 4}, func(s *simulation) {
		const batchTime = 8 * time.Second
		recoverable := s.uploadDamagedFiles(multiBatchFileCount, 0)
		s.editPeers(func(peer *mockPeer) { peer.uplink = maxBatchFiles * tinyFileSize / int64(batchTime/time.Second) }, s.listDiskCopies(recoverable)...)
		s.waitForCondition("no copy is on record", policyDay, func() bool { return len(s.listRecordedCopies(recoverable)) == 0 })
		// The first batch and two lost ones are read. One more batchTime covers the initial delay and the write.
		const timeout = (2 + 2*maxBatchAttempts) * batchTime
		s.waitForCondition("one copy is intact", timeout, func() bool { return len(s.listIntactDiskCopies(recoverable)) >= 1 })
	})
}
