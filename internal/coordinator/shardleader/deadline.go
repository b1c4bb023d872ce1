package shardleader

import (
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// processStartTime is the origin of every wire.LeaderTime. A reading is compared only within its term.
var processStartTime = time.Now()

func (t *leaderTerm) readClock() *wire.LeaderTime {
	return &wire.LeaderTime{TermId: t.leaseID, ElapsedMs: time.Since(processStartTime).Milliseconds()}
}

// checkDeadline returns CodeAborted for a change whose gateway may have answered its client. deadline may be nil.
func (t *leaderTerm) checkDeadline(deadline *wire.LeaderTime) error {
	if now := t.readClock(); deadline != nil && (deadline.TermId != now.TermId || deadline.ElapsedMs <= now.ElapsedMs) {
		return link.Errorf(link.CodeAborted, "the change's deadline has passed, or is that of another leader")
	}
	return nil
}
