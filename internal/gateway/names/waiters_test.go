package names

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// leaderlessCluster answers no call before electionTime.
type leaderlessCluster struct {
	mockCluster
	electionTime time.Time
}

func (c *leaderlessCluster) GetLeader(uint32) link.Caller {
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if !syncutil.Sleep(ctx, time.Until(c.electionTime)) {
			return link.Response{}, ctx.Err()
		}
		return c.shard.Call(ctx, request)
	})
}

// lookupOutcome describes the lookups that began in one second.
type lookupOutcome struct{ failedCount, waitedCount, maxRunningCount atomic.Int64 }

const lookupsPerSecond = 200

// runLookups sends lookupsPerSecond for secondCount seconds, while the catalog has no leader for the first outage.
func runLookups(t *testing.T, maxWaitingLookups int, outage time.Duration, secondCount int, lookUp func(*Store) error) []lookupOutcome {
	cluster := &leaderlessCluster{mockCluster{shard: newBucketShard()}, time.Now().Add(outage)}
	store, outcomes := New(Config{Cluster: cluster, MaxWaitingLookups: maxWaitingLookups}), make([]lookupOutcome, secondCount)
	defer store.Close()
	var lookups sync.WaitGroup
	var runningCount atomic.Int64
	for index := range secondCount * lookupsPerSecond {
		outcome, startTime := &outcomes[index/lookupsPerSecond], time.Now()
		lookups.Go(func() {
			runningCount.Add(1)
			defer runningCount.Add(-1)
			if err := lookUp(store); errors.Is(err, gateway.ErrUnavailable) {
				outcome.failedCount.Add(1)
			}
			if time.Since(startTime) > 0 {
				outcome.waitedCount.Add(1)
			}
		})
		time.Sleep(time.Second / lookupsPerSecond)
		outcome.maxRunningCount.Store(max(outcome.maxRunningCount.Load(), runningCount.Load()))
	}
	lookups.Wait()
	return outcomes
}

func runWithEachLookup(t *testing.T, test func(t *testing.T, lookUp func(*Store) error)) {
	name := Name{testBucket, "photo"}
	for kind, lookUp := range map[string]func(*Store) error{
		"object":        func(s *Store) error { _, err := s.Stat(context.Background(), name); return err },
		"public bucket": func(s *Store) error { _, err := s.FindPublicBucket(context.Background(), name); return err },
	} {
		t.Run(kind, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, lookUp) }) })
	}
}

func TestLookupsWaitForAnElection(t *testing.T) {
	runWithEachLookup(t, func(t *testing.T, lookUp func(*Store) error) {
		outcomes := runLookups(t, 1000, 4*time.Second, 6, lookUp)
		for second := range outcomes {
			if count := outcomes[second].failedCount.Load(); count > 0 {
				t.Errorf("%d lookups of second %d failed; expected none", count, second)
			}
		}
	})
}

func TestLookupsInAnOutageAreRefusedAtOnce(t *testing.T) {
	const maxWaitingLookups, outageSeconds = 300, 25
	runWithEachLookup(t, func(t *testing.T, lookUp func(*Store) error) {
		outcomes := runLookups(t, maxWaitingLookups, outageSeconds*time.Second, outageSeconds+2, lookUp)
		for second := range outcomes {
			outcome := &outcomes[second]
			if count := outcome.maxRunningCount.Load(); count > maxWaitingLookups {
				t.Errorf("%d lookups waited in second %d; expected at most %d", count, second, maxWaitingLookups)
			}
			if count := outcome.waitedCount.Load(); second >= 5 && second < outageSeconds && count > maxOutageWaiters {
				t.Errorf("%d lookups of second %d were not refused at once; expected at most %d", count, second, maxOutageWaiters)
			}
		}
		if count := outcomes[outageSeconds+1].failedCount.Load(); count > 0 {
			t.Errorf("%d lookups failed after the outage; expected none", count)
		}
	})
}
