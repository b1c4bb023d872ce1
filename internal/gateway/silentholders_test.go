package gateway

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// measureFailedRead returns the time after which a read fails if all holders pause with their connections open.
func measureFailedRead(t *testing.T, heartbeatInterval time.Duration, hasNoSocketSamples bool) (elapsed time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		c := newMockCluster(12)
		c.hasNoSocketSamples = hasNoSocketSamples
		g := c.startGateway(t, withCache)
		file := c.addFile(1, 5*peerwrite.PartBytes, c.ListOnlinePeers()...)
		for _, peer := range c.peers {
			peer.isPaused.Store(true)
			sessionEnd := time.AfterFunc(wire.SilenceIntervals*heartbeatInterval, func() { peer.isOffline.Store(true) })
			defer sessionEnd.Stop()
		}
		startedAt := time.Now()
		expectRead(t, g, file, ErrUnavailable)
		elapsed = time.Since(startedAt)
		c.peers[11].isPaused.Store(false)
		c.peers[11].isOffline.Store(false)
		expectRead(t, g, file, nil)
	})
	return elapsed
}

func TestReadFailsWhenSessionsOfSilentHoldersEnd(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{time.Second, wire.NewDefaultSettings().GetHeartbeatInterval()} {
		if elapsed, limit := measureFailedRead(t, interval, true), wire.SilenceIntervals*interval+2*time.Second; elapsed > limit {
			t.Errorf("with a heartbeat interval of %v, the read failed after %v; expected at most %v", interval, elapsed, limit)
		}
	}
}

func TestUnreachableHoldersFailWithinSeconds(t *testing.T) {
	t.Parallel()
	if elapsed := measureFailedRead(t, wire.NewDefaultSettings().GetHeartbeatInterval(), false); elapsed > 5*time.Second {
		t.Errorf("the read failed after %v; expected at most 5s", elapsed)
	}
}

func TestEarlierSilenceFailsNoReadOfHolderBehindLongQueue(t *testing.T) {
	runSimulation(t, 1, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 100_000, 1)
		c.peers[0].isPaused.Store(true)
		expectRead(t, g, file, ErrUnavailable)
		c.peers[0].latency.Store(int64(12 * time.Second))
		c.peers[0].isPaused.Store(false)
		expectRead(t, g, file, nil)
	})
}

func TestBegunReadOutlastsPauseOfItsHolder(t *testing.T) {
	// The larger file is a download of several parts.
	for _, size := range []int{4_000_000, 12_000_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				c.peers[0].uplink.Store(1_000_000)
				time.AfterFunc(2*time.Second, func() { c.peers[0].isPaused.Store(true) })
				time.AfterFunc(12*time.Second, func() { c.peers[0].isPaused.Store(false) })
				expectRead(t, g, c.addFile(1, size, 1), nil)
			})
		})
	}
}
