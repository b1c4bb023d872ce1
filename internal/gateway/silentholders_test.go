package gateway

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// measureFailedRead returns the time after which a read fails if all holders pause with their connections open.
func measureFailedRead(t *testing.T, heartbeatInterval time.Duration) (elapsed time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		c := newMockCluster(12)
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
		if elapsed, limit := measureFailedRead(t, interval), wire.SilenceIntervals*interval+2*time.Second; elapsed > limit {
			t.Errorf("with a heartbeat interval of %v, the read failed after %v; expected at most %v", interval, elapsed, limit)
		}
	}
}

func TestUnreachableHoldersFailWithinSeconds(t *testing.T) {
	t.Parallel()
	var symptom error
	if elapsed := measureFailedRead(t, wire.NewDefaultSettings().GetHeartbeatInterval()); elapsed > 5*time.Second {
		symptom = fmt.Errorf("the read failed after %v; expected at most 5s", elapsed)
	}
	testutil.ExpectFailure(t, "a read of silent holders fails only when their sessions end", symptom)
}
