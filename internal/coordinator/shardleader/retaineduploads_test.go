package shardleader

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// interruptUpload returns an upload with writeCount copies that a retention keeps, and their holders.
func (s *simulation) interruptUpload(writeCount int) (*simulatedFile, []uint64) {
	file, err := s.storeFile(nil, volumeFileSize, writeCount)
	s.require(err)
	s.confirmWithoutWitness()
	return file, s.listDiskCopies(file)
}

// tryLeave starts the leave of peerIDs, and returns how many of them have left the file's volume 10 minutes later.
func (s *simulation) tryLeave(file *simulatedFile, peerIDs ...uint64) (leftCount int) {
	s.setLeaving(true, peerIDs...)
	time.Sleep(10 * time.Minute)
	for _, peerID := range peerIDs {
		if s.getHolder(file, peerID) == nil {
			leftCount++
		}
	}
	return leftCount
}

func TestLeaveKeepsTwoCopiesOfRetainedUpload(t *testing.T) {
	for name, test := range map[string]struct {
		leavingCount, expectedLeftCount int
		injectFault                     func(s *simulation, file *simulatedFile, peerID uint64)
	}{
		"one holder":     {1, 1, nil},
		"all holders":    {3, 1, nil},
		"offline holder": {1, 0, func(s *simulation, _ *simulatedFile, peerID uint64) { s.setOnline(false, peerID) }},
		"damaged copy":   {1, 0, func(s *simulation, file *simulatedFile, peerID uint64) { s.damageChunk(file, peerID, 0) }},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
				file, holders := s.interruptUpload(3)
				if test.injectFault != nil {
					test.injectFault(s, file, holders[2])
				}
				leftCount := s.tryLeave(file, holders[:test.leavingCount]...)
				if copies := s.listDiskCopies(file); leftCount != test.expectedLeftCount || len(copies) != 3-leftCount {
					s.t.Errorf("%d holders left, and the upload is on the peers %v; expected %d to leave, and the others to keep it", leftCount, copies, test.expectedLeftCount)
				}
			})
		})
	}
}

func TestHolderWithoutCopyOfRetainedUploadLeaves(t *testing.T) {
	runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		file, holders := s.interruptUpload(1)
		for _, holder := range s.leader.Load().getVolume(file.volumeID).Holders {
			if !slices.Contains(holders, holder.PeerID) && s.tryLeave(file, holder.PeerID) != 1 {
				s.t.Errorf("peer %d has no copy, and still holds the volume; expected it to leave", holder.PeerID)
			}
		}
		s.requireDiskCopies(file, holders...)
	})
}

func TestLastHolderOfRetainedUploadLeaves(t *testing.T) {
	runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		file, holders := s.interruptUpload(1)
		leftCount := s.tryLeave(file, holders...)
		if copies := s.listDiskCopies(file); leftCount != 1 || len(copies) != minRetainedCopies {
			s.t.Errorf("%d holders left, and the upload is on the peers %v; expected 1, and %d copies", leftCount, copies, minRetainedCopies)
		}
	})
}

func TestAllHoldersOfRetainedUploadLeave(t *testing.T) {
	var symptom error
	runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		file, holders := s.interruptUpload(3)
		if s.tryLeave(file, holders...) < len(holders) {
			symptom = errors.New("the leaves wait, because no other peer gets a slot of a pending upload")
		}
		if len(s.listDiskCopies(file)) == 0 {
			s.t.Error("the upload has no copy; expected the retention to keep it")
		}
	})
	testutil.ExpectFailure(t, "A leave from a volume with an interrupted upload and too few other holders during a retention", symptom)
}
