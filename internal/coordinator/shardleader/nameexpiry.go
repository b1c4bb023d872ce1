package shardleader

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// expiryCheckInterval is the time between two checks, which read only memory.
	expiryCheckInterval = time.Second
	// maxUnrecordedTime is the most by which one change of leader postpones an expiry, apart from the election.
	maxUnrecordedTime = time.Hour
)

// retentionClock continues the shard's recorded clock with monotonic time. It never runs faster than real time, whatever
// any machine's wall clock does, and stands still while the shard has no leader.
type retentionClock struct {
	baseMs    int64
	startedAt time.Time
}

func newRetentionClock(shard *catalog.Shard) retentionClock {
	return retentionClock{shard.GetMeta().GetVersions().GetClockMs(), time.Now()}
}

func (c retentionClock) readMs() int64 { return c.baseMs + time.Since(c.startedAt).Milliseconds() }

// needsRecord reports whether half of this leader's time, or maxUnrecordedTime, is unrecorded. So the clock of an idle
// shard advances even if its leaders change often.
func (c retentionClock) needsRecord(recordedMs int64) bool {
	return c.readMs()-recordedMs >= min(time.Since(c.startedAt)/2, maxUnrecordedTime).Milliseconds()
}

// expireVersions runs for the term. It proposes nothing while the shard has no version.
func (n *nameService) expireVersions(ctx context.Context) {
	for syncutil.Sleep(ctx, syncutil.GetTimeToTick(expiryCheckInterval)) {
		// A fixed reading batches the versions that expire within one interval.
		clockMs, state := n.retentionClock.readMs(), n.Shard.GetMeta().GetVersions()
		for needsRecord := n.retentionClock.needsRecord(state.GetClockMs()); state.HasExpiries() && (needsRecord || state.NextExpiryClockMs <= clockMs); {
			command := &wire.NameCommand{Command: &wire.NameCommand_ExpireVersions{ExpireVersions: &wire.ExpireVersions{ClockMs: clockMs}}}
			result, err := n.term.proposeInTerm(&catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_Name{Name: command}})
			if err != nil {
				break
			}
			if result.Name.HasReleased && n.ReleaseReferences != nil {
				n.ReleaseReferences(ctx)
			}
			needsRecord, state = false, n.Shard.GetMeta().GetVersions()
		}
	}
}
