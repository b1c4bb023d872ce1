package clusterclient

import (
	"context"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestLeaderIsFoundAndRemembered(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	client := c.connectClient()
	c.leader.Store(c.coordinators[2])
	expectCode(t, c.callLeader(client), link.CodeOK)
	replicas := client.ListReplicas(wire.RootGroup)
	if len(replicas) != 3 || replicas[0].(*member).address != c.addresses[2] {
		t.Fatalf("replicas are %v; expected three, the leader first", replicas)
	}
	_, err := wire.RenewUpload.Call(c.ctx, client.GetLeader(99), &wire.GenerationRequest{})
	expectCode(t, err, link.CodeInvalid)
}

func TestCallWaitsForElectionAfterCrash(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	client := c.connectClient()
	wait := c.startDelete(client)
	waitUntil(t, "the leader has the call", func() bool { return c.coordinators[0].deleteCount.Load() == 1 })
	c.leader.Store(nil)
	c.coordinators[0].stop()
	waitUntil(t, "several rounds have failed", func() bool { return c.coordinators[1].callCount.Load() > 4 })
	close(c.coordinators[1].release)
	c.leader.Store(c.coordinators[1])
	expectCode(t, wait(), link.CodeOK)
}

func TestBlockedCallMovesFromPausedLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5)
	client := c.connectClient()
	wait := c.startDelete(client)
	waitUntil(t, "the leader has the call", func() bool { return c.coordinators[0].deleteCount.Load() == 1 })
	start := time.Now()
	c.coordinators[0].Pause()
	c.coordinators[1].Pause()
	waitUntil(t, "a follower is asked", func() bool { return c.coordinators[2].callCount.Load() > 0 })
	t.Logf("the third member was asked %v after the pause", time.Since(start))
	close(c.coordinators[4].release)
	start = time.Now()
	c.leader.Store(c.coordinators[4])
	expectCode(t, wait(), link.CodeOK)
	t.Logf("the call returned %v after the election", time.Since(start))
}

func TestBlockedCallIsNotRepeatedOnBrieflyPausedLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	client, leader := c.connectClient(), c.coordinators[0]
	wait := c.startDelete(client)
	waitUntil(t, "the leader has the call", func() bool { return leader.deleteCount.Load() == 1 })
	leader.Pause()
	waitUntil(t, "a follower is asked", func() bool { return c.coordinators[1].callCount.Load() > 0 })
	leader.Resume()
	close(leader.release)
	expectCode(t, wait(), link.CodeOK)
	if count := leader.deleteCount.Load(); count != 1 {
		t.Fatalf("the leader executed the call %d times; expected once", count)
	}
}

func TestUnavailableIsReturnedBeforeContextEnds(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, 3)
	client := c.connectClient()
	wire.RenewUpload.Handle(c.coordinators[0].mux, func(context.Context, *wire.GenerationRequest) (*wire.Empty, error) {
		return nil, link.Errorf(link.CodeUnavailable, "too few peers")
	})
	if err := c.callLeader(client); err == nil || err.Error() != "too few peers" {
		t.Fatalf("the call returned %v; expected the leader's error", err)
	}
	// The remaining coordinator is no voter.
	for _, m := range c.coordinators[:3] {
		m.stop()
	}
	expectCode(t, c.callLeader(client), link.CodeUnavailable)
	expectCode(t, c.ctx.Err(), link.CodeOK)
}

func TestLeaderOutsideIntendedVotersIsFound(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1)
	client := c.connectClient()
	wire.RenewUpload.Handle(c.coordinators[0].mux, func(context.Context, *wire.GenerationRequest) (*wire.Empty, error) {
		return nil, &link.Error{Code: link.CodeNotLeader}
	})
	c.leader.Store(c.coordinators[1])
	expectCode(t, c.callLeader(client), link.CodeOK)
}

// A replaced coordinator that starts from an old disk answers as the leader of its own, outdated group.
func TestReleasedCoordinatorIsNotPresumedLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1)
	client, released := c.connectClient(), c.coordinators[0]
	expectCode(t, c.callLeader(client), link.CodeOK)
	wire.RenewUpload.Handle(released.mux, func(context.Context, *wire.GenerationRequest) (*wire.Empty, error) {
		return nil, link.Errorf(link.CodeConflict, "the released coordinator received the call")
	})
	directory, err := wire.NewDirectory(c.addresses[1:], c.settings, &wire.Credential{AccessKey: "first"})
	expectCode(t, err, link.CodeOK)
	directory.Epoch, directory.Version = 1, 2
	c.leader.Store(c.coordinators[1])
	c.coordinators[1].directory.Store(directory)
	waitUntil(t, "the client has version 2", func() bool { return client.GetDirectory().Version == 2 })
	if replicas := client.ListReplicas(wire.RootGroup); len(replicas) != 1 || replicas[0].(*member).address != c.addresses[1] {
		t.Errorf("replicas are %v; expected only %s", replicas, c.addresses[1])
	}
	expectCode(t, c.callLeader(client), link.CodeOK)
}

func TestLeaderThatDirectoryLacksIsReachedByRedirect(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1)
	c.addresses = c.addresses[:1]
	client := c.connectClient()
	c.leader.Store(c.coordinators[1])
	for range 2 {
		expectCode(t, c.callLeader(client), link.CodeOK)
	}
}

func BenchmarkGetLeader(b *testing.B) {
	c := startCluster(b, 1, 1)
	client := c.connectClient()
	for name, getCaller := range map[string]func() link.Caller{
		"pool":   func() link.Caller { return c.pool.Get(c.addresses[0]) },
		"leader": func() link.Caller { return client.GetLeader(1) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, err := getCaller().Call(c.ctx, link.Request{Method: wire.RenewUpload.ID})
				expectCode(b, err, link.CodeOK)
			}
		})
	}
}
