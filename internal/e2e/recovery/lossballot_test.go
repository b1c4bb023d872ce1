//go:build unix

package recovery

import (
	"testing"
	"time"

	raftrecovery "github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
)

// A peer's position with a term that is not below the ballot of a later restore halts that restore's group.
func TestSecondLossWithinSecondHasHigherBallot(t *testing.T) {
	c := startCluster(t, nil)
	backupPath := c.TakeBackup()
	for range 4 {
		c.DestroyNodes(c.ListServers()...)
		c.AcceptLoss(backupPath)
		ballot := raftrecovery.MakeLossBallot(uint64(time.Now().Unix()), 0)
		if term := c.waitForRootTerm(c.getAddresses(c.coordinators...)[0]); ballot <= term {
			t.Fatalf("a restore would now have the ballot %x; expected more than the term %x", ballot, term)
		}
	}
}
