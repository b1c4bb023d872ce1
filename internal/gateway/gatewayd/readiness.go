package gatewayd

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	readinessInterval = 250 * time.Millisecond
	// maxReadinessHeartbeats bounds the wait for peers, so that a cluster without any becomes ready too.
	maxReadinessHeartbeats = 3
	// tombstoneLoadTimeout bounds the wait for tombstones, so that a shard without a leader does not keep clients from the others.
	tombstoneLoadTimeout = 10 * time.Second
)

// detectReadiness sets isReady once the number of online peers has stopped rising, the directory is confirmed and the
// tombstones are loaded. Until then, a restarted gateway would fail reads that another gateway can serve.
func (d *daemon) detectReadiness(ctx context.Context) {
	directory, err := d.cluster.WaitForDirectory(ctx)
	if err != nil {
		return
	}
	deadline := time.Now().Add(maxReadinessHeartbeats * directory.GetSettings().GetHeartbeatInterval())
	for previousCount := 0; time.Now().Before(deadline); {
		if !syncutil.Sleep(ctx, readinessInterval) {
			return
		}
		onlineCount := len(d.peers.ListOnlinePeers())
		if onlineCount > 0 && onlineCount <= previousCount {
			break
		}
		previousCount = onlineCount
	}
	for !d.registrar.isConfirmed() {
		if !syncutil.Sleep(ctx, readinessInterval) {
			return
		}
	}
	for loadDeadline := time.Now().Add(tombstoneLoadTimeout); !d.files.IsConfirmed(); {
		if time.Now().After(loadDeadline) {
			d.config.Logger.Warn("the tombstones of some shards are not loaded; reads of their files need a confirmed gateway", "timeout", tombstoneLoadTimeout)
			break
		}
		if !syncutil.Sleep(ctx, readinessInterval) {
			return
		}
	}
	d.isReady.Store(true)
	d.config.Logger.Info("gateway ready")
}

func (d *daemon) isServing() bool { return d.isReady.Load() && d.registrar.isConfirmed() }
