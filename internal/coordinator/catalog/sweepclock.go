package catalog

// A sweep removes what is older than some age, by dates from wall clocks. The shard accepts a reading of the wall clock for that only once
// every reading has agreed with it for the same age on the retention clock, which counts elapsed time. So a clock that is ahead for a
// shorter time removes nothing, and one that is behind only postpones the removal. All of this needs catalog version 5.

import (
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const prefixClockHistory = 'Q' // -> wire.ClockHistory

// offsetTolerance is the increase of the wall clock's offset that starts a new period. It is an apply rule.
const offsetTolerance = time.Minute

// addReading keeps the periods that a cutoff of up to wire.FeedRetention can need.
func addReading(history *wire.ClockHistory, wallMs, clockMs int64) {
	periods, added := history.Periods, &wire.ClockHistory_Period{StartClockMs: clockMs, OffsetMs: wallMs - clockMs}
	for len(periods) > 0 && periods[len(periods)-1].OffsetMs > added.OffsetMs {
		periods, added.StartClockMs = periods[:len(periods)-1], periods[len(periods)-1].StartClockMs
	}
	if len(periods) == 0 || added.OffsetMs-periods[len(periods)-1].OffsetMs > offsetTolerance.Milliseconds() {
		periods = append(periods, added)
	}
	for len(periods) > 1 && clockMs-periods[1].StartClockMs >= wire.FeedRetention.Milliseconds() {
		periods = periods[1:]
	}
	history.Periods = periods
}

// computeCutoff returns a Unix time that is at least age ago, or zero.
func computeCutoff(history *wire.ClockHistory, clockMs int64, age time.Duration) (cutoffMs int64) {
	for _, period := range history.Periods {
		if startMs := clockMs - age.Milliseconds(); period.StartClockMs <= startMs {
			cutoffMs = max(startMs+period.OffsetMs, 0)
		}
	}
	return cutoffMs
}

// recordClock also trims the change feed and the change log, and corrects an abort time in the future.
func (t *shardTransaction) recordClock(command *wire.RecordClock) *wire.NameResult {
	history, clockMs, log := &wire.ClockHistory{}, t.raiseRetentionClock(command.ClockMs).ClockMs, t.openChangeLog(true)
	if !t.read(makeKey(prefixClockHistory), history) {
		log.state.PeriodClockMs = clockMs
	}
	addReading(history, command.WallMs, clockMs)
	t.write(makeKey(prefixClockHistory), history)
	cutoffs := &wire.SweepCutoffs{
		ReferenceMs: computeCutoff(history, clockMs, wire.ReferenceTimeout), UploadMs: computeCutoff(history, clockMs, wire.UploadTimeout),
	}
	t.trimFeed(computeCutoff(history, clockMs, wire.FeedRetention))
	if t.readAbortTime() > command.LatestWallMs {
		abortTimeMs := max(command.WallMs-wire.ReferenceTimeout.Milliseconds(), 0)
		t.write(makeKey(prefixAbortTime), wrapperspb.Int64(abortTimeMs))
		log.state.PeriodAbortTimeMs = min(log.state.PeriodAbortTimeMs, abortTimeMs)
	}
	if clockMs-log.state.PeriodClockMs >= changePeriod.Milliseconds() {
		log.state.PeriodClockMs = clockMs
		log.beginPeriod(cutoffs.ReferenceMs)
	}
	t.write(makeChangeLogKey(), log.state)
	return &wire.NameResult{Cutoffs: cutoffs}
}
