package shardleader

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cluster/lease"
)

// slowCommitGroup commits an appended command after commitDelay even if its context ends, as Raft does.
type slowCommitGroup struct {
	*memoryGroup
	commitDelay atomic.Int64
}

func (g *slowCommitGroup) Propose(ctx context.Context, command []byte) (any, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	results := make(chan any, 1)
	time.AfterFunc(time.Duration(g.commitDelay.Load()), func() {
		result, _ := g.memoryGroup.Propose(context.WithoutCancel(ctx), command) // It fails only during a fault.
		results <- result
	})
	select {
	case result := <-results:
		return result, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// An import of uptime history replaces the Leader within one Raft term, so no election decides its pending commands.
func TestOverwriteInFlightIsVisibleAfterLeaderIsReplacedInTerm(t *testing.T) {
	runSimulation(t, layout{peerCount: 3, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		const commitDelay = 2 * time.Second
		c := startNameCluster(s, 1, 0)
		g, group := c.startGateway(), &slowCommitGroup{memoryGroup: c.group}
		replaceLeader := func() {
			c.stopTerm()
			c.goroutines.Wait()
			leader := New(Config{
				Group: group, RaftTerm: s.t.Context(), Shard: c.group.shard, PeerTable: c.peerTable, Network: c.mockNetwork,
				Settings: c.settings, Logger: slog.New(slog.DiscardHandler),
			})
			c.leader.Store(leader)
			var ctx context.Context
			ctx, c.stopTerm = context.WithCancel(s.t.Context())
			c.goroutines.Go(func() { leader.Run(ctx) })
			c.leaseServers[coordinatorAddresses[0]].AddTable(0, leader.GetNameLeases())
		}
		replaceLeader()
		s.require(c.changeObject("key", "old"))
		g.fillCache("key")
		time.Sleep(2 * lease.Names.Duration)

		group.commitDelay.Store(int64(commitDelay))
		go func() { _ = c.changeObject("key", "new") }() // Either result allows the change to be committed.
		time.Sleep(commitDelay / 10)
		group.commitDelay.Store(0)
		replaceLeader()
		time.Sleep(lease.Names.Duration)
		g.fillCache("key")
		time.Sleep(commitDelay)
		if entityTag, _, err := g.readEntityTag("key"); entityTag != "new" {
			s.t.Errorf("the gateway returned %q, %v after the overwrite was committed; expected \"new\"", entityTag, err)
		}
	})
}
