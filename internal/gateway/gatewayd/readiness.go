package gatewayd

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstatus"
)

const (
	readinessInterval = 250 * time.Millisecond
	// maxReadinessHeartbeats bounds the wait for peers, so that a cluster without any becomes ready too.
	maxReadinessHeartbeats = 3
	// tombstoneLoadTimeout bounds the wait for tombstones, so that a shard without a leader does not keep clients from the others.
	tombstoneLoadTimeout = 10 * time.Second
	// logStoreStallTimeout keeps a log store that no leader can fill from taking its gateway out of service.
	logStoreStallTimeout = 10 * time.Second
)

// detectReadiness sets isReady once the number of online peers has stopped rising, the directory is confirmed and the
// tombstones are loaded. Until then, a restarted gateway would fail reads that another gateway can serve. It also waits for
// its own peers and its log store, without which the stop of the next gateway would fail requests.
func (d *daemon) detectReadiness(ctx context.Context) {
	directory, err := d.cluster.WaitForDirectory(ctx)
	if err != nil {
		return
	}
	startTime := time.Now()
	deadline := startTime.Add(maxReadinessHeartbeats * directory.GetSettings().GetHeartbeatInterval())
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
	d.peers.WaitForReturningPeers(ctx, startTime)
	if d.waitForLogStore(ctx); ctx.Err() != nil {
		return
	}
	d.isReady.Store(true)
	d.config.Logger.Info("gateway ready")
}

// waitForLogStore returns once every leader that uses this gateway's log store can count on it, or the store makes no progress.
func (d *daemon) waitForLogStore(ctx context.Context) {
	var previous logstatus.StoreProgress
	for deadline := time.Now().Add(logStoreStallTimeout); ; {
		views := logstatus.CollectViews(ctx, d.getGateway, d.cluster.GetDirectory().GetCoordinatorAddresses())
		progress := views.GetStoreProgress(d.config.AdvertiseAddress)
		if progress.LaggingCount == 0 {
			return
		}
		if progress.IsFilling || progress.SyncedIndexSum > previous.SyncedIndexSum {
			deadline = time.Now().Add(logStoreStallTimeout)
		}
		if d.logStore.GetFault() != nil || time.Now().After(deadline) {
			d.config.Logger.Warn("the log store is not catching up; stop no other gateway until `holdfast status` shows a healthy catalog", "groups", progress.LaggingCount)
			return
		}
		if previous = progress; !syncutil.Sleep(ctx, readinessInterval) {
			return
		}
	}
}
