package shardleader

import (
	"testing"
	"time"
)

func TestWaitingReleaseIsPolledRarelyAndStillEnds(t *testing.T) {
	runSimulation(t, layout{4, 4, 3, 1}, func(s *simulation) {
		s.setOnline(false, 4)
		time.Sleep(time.Second) // The clock is virtual.
		file := s.uploadFiles(1, smallFileSize)[0]
		s.stopLeader()
		s.settings.ShardCount = 84
		s.startLeader()
		pollCount := 0
		s.editPeers(func(peer *mockPeer) { peer.onReleasePoll = func(string) { pollCount++ } }, 1)
		time.Sleep(10 * time.Minute)
		s.withLock(func() {
			if pollCount < 10 || pollCount > 50 {
				s.t.Errorf("the peer was polled %d times in 10 minutes; expected 10 to 50", pollCount)
			}
		})
		s.setOnline(true, 4)
		s.waitForCondition("the copy has moved", 10*time.Second, func() bool { return s.listDiskCopies(file)[0] != 1 })
	})
}
