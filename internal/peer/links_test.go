package peer

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestStalledLinkIsReplacedBeforeItTimesOut(t *testing.T) {
	t.Parallel()
	g := startDialingPeer(t)
	_, err := wire.Ping.Call(t.Context(), g, &wire.PingRequest{HeartbeatIntervalMs: 4000})
	testutil.RequireNoError(t, err)
	stalled := g.conn.Load()
	g.silentConn.Store(stalled)
	testutil.WaitUntil(t, "a new link is admitted", func() bool { return g.conn.Load() != stalled })
	testutil.RequireNoError(t, stalled.Err())
}

func TestSubstitutesAreDialedInTurnAtALimitedRate(t *testing.T) {
	t.Parallel()
	c := newFakeCluster(t, 16)
	invitation, _ := c.invite()
	ranked := wire.RankGateways(c.authority.DerivePeerID("alice", nil), c.addresses)
	var isOutage atomic.Bool
	var substituteDialCount atomic.Int64
	config := Config{DataDirectory: t.TempDir(), Invitation: invitation, Logger: slog.New(slog.DiscardHandler), SharedProcess: true}
	config.DialSocket = func(ctx context.Context, address string) (net.Conn, error) {
		rank := slices.Index(ranked, address)
		if !isOutage.Load() || rank == len(ranked)-1 {
			return dialGateway(ctx, address)
		}
		if rank >= homeLinkCount {
			substituteDialCount.Add(1)
		}
		return nil, errors.New("connection refused")
	}
	var peer sync.WaitGroup
	t.Cleanup(peer.Wait)
	peer.Go(func() {
		if err := Run(t.Context(), config); err != nil {
			t.Errorf("Run returned %v", err)
		}
	})
	c.waitForLinks(ranked[:homeLinkCount]...)

	start := time.Now()
	isOutage.Store(true)
	testutil.WaitUntil(t, "the peer is linked to its last gateway, and has dialed the others twice", func() bool {
		for _, address := range ranked[:len(ranked)-1] {
			if conn := c.gateways[address].conn.Load(); conn != nil {
				_ = conn.Close()
			}
		}
		return c.gateways[ranked[len(ranked)-1]].isLinked() && substituteDialCount.Load() >= 2*int64(len(ranked))
	})
	dialCount := substituteDialCount.Load()
	if limit := homeLinkCount + int64(homeLinkCount*time.Since(start)/testHeartbeatInterval) + 1; dialCount > limit {
		t.Errorf("the peer dialed %d substitutes in %v; expected at most %d", dialCount, time.Since(start), limit)
	}
	isOutage.Store(false)
	c.waitForLinks(ranked[:homeLinkCount]...)
}

func TestFewSubstitutesAreDialedAtATime(t *testing.T) {
	m := &linkManager{daemon: &daemon{}, gateways: map[string]*gateway{"a": {session: &session{}}, "b": {session: &session{}}}, heartbeatInterval: time.Second}
	substitutes, isVisited := []string{"a", "b", "c"}, map[string]bool{"a": true, "b": true}
	if address, ok := m.selectSubstitute(substitutes, isVisited); ok {
		t.Errorf("%s was selected while two dials are pending", address)
	}
	m.gateways["a"].session.isLinked.Store(true)
	if address, _ := m.selectSubstitute(substitutes, isVisited); address != "c" {
		t.Errorf("%q was selected after a dial had ended; expected c", address)
	}
}
