package catalog

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (s *testShard) recordClock(wall time.Time, elapsed time.Duration) *wire.SweepCutoffs {
	command := &wire.RecordClock{WallMs: wall.UnixMilli(), LatestWallMs: wall.UnixMilli(), ClockMs: elapsed.Milliseconds()}
	return s.execute(&wire.NameCommand{Command: &wire.NameCommand_RecordClock{RecordClock: command}}).Name.Cutoffs
}

// Each error of the clock is shorter than the age, and the shard is often without a leader.
func TestCutoffsIgnoreShortClockErrorsAndFollowRealTime(t *testing.T) {
	const age, step = 10 * time.Hour, time.Hour
	for seed := range uint64(50) {
		random, history, nowMs, clockMs := rand.New(rand.NewPCG(seed, 0)), &wire.ClockHistory{}, int64(1e12), int64(0)
		readClock := func(errorMs int64) int64 {
			nowMs, clockMs = nowMs+step.Milliseconds(), clockMs+step.Milliseconds()
			addReading(history, nowMs+errorMs, clockMs)
			cutoffMs := computeCutoff(history, clockMs, age)
			if cutoffMs > nowMs-age.Milliseconds() {
				t.Fatalf("seed %d: the cutoff is %d ms old; expected at least %v", seed, nowMs-cutoffMs, age)
			}
			return cutoffMs
		}
		for range 100 {
			errorMs := random.Int64N(1e10) - 2e9
			for range random.IntN(int(age / step)) {
				readClock(errorMs)
			}
			nowMs += random.Int64N(2) * random.Int64N(1e9)
			readClock(0)
		}
		for range age / step {
			readClock(0)
		}
		if lagMs := nowMs - age.Milliseconds() - readClock(0); lagMs > offsetTolerance.Milliseconds() {
			t.Fatalf("seed %d: the cutoff lags by %d ms after %v with a correct clock", seed, lagMs, age)
		}
	}
}

func TestClockAheadKeepsFeedAndRequestKeys(t *testing.T) {
	shard := openVersion5Shard(t)
	repeatChange := func() bool {
		return shard.changeAt(shard.now.UnixMilli(), 1, func(change *wire.ChangeName) { change.RequestKey = []byte("key") }).IsRepeated
	}
	repeatChange()
	for step := range 10 {
		if cutoffs := shard.recordClock(shard.now.AddDate(0, step, 0), time.Duration(step)*time.Minute); cutoffs.ReferenceMs != 0 || cutoffs.UploadMs != 0 {
			t.Fatalf("after %d minutes, the cutoffs are {%v}; expected none", step, cutoffs)
		}
	}
	if shard.recordClock(shard.now.Add(changePeriod), changePeriod); !repeatChange() || len(shard.readFeed(0, 10).Changes) != 1 {
		t.Fatal("the request key or the feed's entry is gone after an hour")
	}
	elapsed := wire.FeedRetention + time.Minute
	if shard.recordClock(shard.now.Add(elapsed), elapsed); len(shard.readFeed(0, 10).Changes) != 0 || repeatChange() {
		t.Error("the request key or the feed's entry remains after 30 days")
	}
}

func TestFutureAbortTimeIsCorrectedButAbortsStay(t *testing.T) {
	shard := openVersion5Shard(t)
	aborted := shard.newChange(wire.ChangeName_KIND_PUT)
	shard.execute(&wire.NameCommand{Command: &wire.NameCommand_AbortReferences{AbortReferences: &wire.AbortReferences{
		BeforeMs: shard.now.AddDate(0, 0, 40).UnixMilli(), References: []*wire.FileReference{{FileId: aborted.Object.FileId, Reference: aborted.OperationId}},
	}}})
	shard.requireStatus(shard.newChange(wire.ChangeName_KIND_PUT), wire.NameResult_STATUS_EXPIRED)
	shard.recordClock(shard.now, 0)
	aborted.RetentionMs = new(int64(0))
	shard.requireStatus(aborted, wire.NameResult_STATUS_EXPIRED)
	fresh := shard.newChange(wire.ChangeName_KIND_PUT)
	fresh.RetentionMs = new(int64(0))
	shard.requireStatus(fresh, wire.NameResult_STATUS_OK)
}
