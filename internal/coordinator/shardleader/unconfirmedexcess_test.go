package shardleader

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// The oracle allows this excess by dependsOnUnconfirmedCopy, so the test counts the copies itself.
func TestExcessEndsWhileUnconfirmedHolderIsOffline(t *testing.T) {
	const copyLimit = 3
	runSimulation(t, layout{12, 12, copyLimit, 0}, func(s *simulation) {
		var losesAnswer atomic.Bool
		s.configureTerm = func(_ context.Context, config *Config) {
			config.Network = copyLosingNetwork{config.Network, s, &losesAnswer}
		}
		s.stopLeader()
		s.startLeader()
		file, holderIDs := s.replaceExpiredHolder()
		expiredID, unconfirmedID := holderIDs[0], holderIDs[1]
		losesAnswer.Store(true)
		s.loseFile(true, file, unconfirmedID)
		s.waitForCondition("a repair loses its answer", 5*policyDay, func() bool { return !losesAnswer.Load() })
		if copies := s.listDiskCopies(file); len(copies) != copyLimit+1 || !slices.Contains(copies, unconfirmedID) {
			s.t.Fatalf("the peers %v have copies; expected %d, including peer %d", copies, copyLimit+1, unconfirmedID)
		}
		s.setOnline(true, expiredID)
		time.Sleep(policyHour) // The clock is virtual.
		var symptom error
		switch copies := s.listDiskCopies(file); {
		case len(copies) == copyLimit+1:
			symptom = fmt.Errorf("the peers %v have copies after the return of peer %d; the limit is %d", copies, expiredID, copyLimit)
		case len(copies) != copyLimit:
			s.t.Fatalf("the peers %v have copies; expected %d", copies, copyLimit)
		}
		testutil.ExpectFailure(s.t, "a file stays over the copy limit beside an unconfirmed copy", symptom)
	})
}
