package shardleader

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// countDelayedLastCopies gives one source fileCount last copies, and returns how many are still the only one shortly
// before a gateway abandons a destination. Of ten destinations, hungCount take no bytes.
func (s *simulation) countDelayedLastCopies(fileCount, hungCount int) (delayedCount int) {
	peerIDs := s.ListOnlinePeers()
	slices.Sort(peerIDs)
	holderIDs, destinationIDs := peerIDs[:4], peerIDs[4:]
	s.setOnline(false, destinationIDs...)
	time.Sleep(time.Second)
	files := s.uploadFiles(fileCount, volumeFileSize)
	s.editPeers(func(peer *mockPeer) { peer.downlink = 1 }, destinationIDs[:hungCount]...)
	s.setOnline(true, destinationIDs...)
	time.Sleep(time.Second)
	s.setOnline(false, holderIDs[1:]...)
	countLastCopies := func() (count int) {
		for _, file := range files {
			if len(s.listReadableCopies(file)) == 1 {
				count++
			}
		}
		return count
	}
	s.waitForCondition("the repairs have begun", policyDay, func() bool { return countLastCopies() < fileCount })
	time.Sleep(mockAbandonmentTime - 5*time.Second)
	return countLastCopies()
}

func TestHungDestinationsDelayOnlyOneLastCopyEach(t *testing.T) {
	runSimulation(t, layout{14, 14, 4, 4}, func(s *simulation) {
		const fileCount, hungCount = 60, 2
		if delayedCount := s.countDelayedLastCopies(fileCount, hungCount); delayedCount > hungCount {
			s.t.Errorf("%d hung destinations delayed %d of %d last copies; expected at most one each", hungCount, delayedCount, fileCount)
		}
	})
}

func TestExtraDestinationsBypassFourHungOnes(t *testing.T) {
	runSimulation(t, layout{14, 14, 4, 4}, func(s *simulation) {
		const fileCount, hungCount = 60, 4
		if delayedCount := s.countDelayedLastCopies(fileCount, hungCount); delayedCount > hungCount {
			s.t.Errorf("%d hung destinations delayed %d of %d last copies; expected at most one each", hungCount, delayedCount, fileCount)
		}
	})
}

// Two spare slots permit no extra destination.
func TestFourHungDestinationsLeaveSourceToOtherLastCopies(t *testing.T) {
	runSimulation(t, layout{14, 14, 4, 2}, func(s *simulation) {
		const fileCount, hungCount = 60, 4
		var symptom error
		if delayedCount := s.countDelayedLastCopies(fileCount, hungCount); delayedCount > hungCount {
			symptom = fmt.Errorf("%d hung destinations delayed %d of %d last copies; expected at most one each", hungCount, delayedCount, fileCount)
		}
		testutil.ExpectFailure(s.t, "four hung destinations take all of a source's transfers", symptom)
	})
}
