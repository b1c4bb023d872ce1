package shardleader

import (
	"errors"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// In some runs of this seed, the only remaining destination fails reads for 27 s, is distrusted, and has its last copy evicted.
func TestDistrustedPeerWithoutCopiesDelaysNoRepair(t *testing.T) {
	const seed, peerID = 322, 9
	simulateFaults(t, seed, func(r *faultRun) {
		run := &progressRun{r, map[uint64]func(){}, true}
		var isDistrusted bool
		sampled := make(chan struct{})
		time.AfterFunc(10*time.Minute, func() {
			defer close(sampled)
			if m := r.leader.Load().maintenance; m.waitForTerm().Err() == nil {
				_ = m.inspectState(m.waitForTerm(), func() { isDistrusted = m.peers[peerID].Distrusted && len(m.peers[peerID].volumes) == 0 })
			}
		})
		run.runSchedule()
		<-sampled
		var symptom error
		if found := r.oracle.firstViolation; found != nil {
			if symptom = errors.New(found.message); found.rule != ruleConvergence || !isDistrusted {
				r.t.Fatal(symptom)
			}
		}
		testutil.ExpectIntermittentFailure(r.t, "a distrusted peer without copies can pass no audit", symptom)
	})
}
