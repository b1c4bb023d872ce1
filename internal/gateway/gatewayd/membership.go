package gatewayd

import (
	"context"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	registerTimeout       = 10 * time.Second
	registerRetryInterval = 500 * time.Millisecond
	readinessInterval     = 250 * time.Millisecond
	// maxReadinessHeartbeats bounds the wait for peers, so that a cluster without any becomes ready too.
	maxReadinessHeartbeats = 3
	// tombstoneLoadTimeout bounds the wait for tombstones, so that a shard without a leader does not keep clients from the others.
	tombstoneLoadTimeout = 10 * time.Second
)

// keepRegistered adds the gateway to the directory whenever that lacks it, as it may after a restore.
func (d *daemon) keepRegistered(ctx context.Context) {
	address := d.config.AdvertiseAddress
	hasWarned := false
	for {
		var retry <-chan time.Time
		if directory := d.cluster.GetDirectory(); directory == nil {
			retry = time.After(registerRetryInterval)
		} else if !slices.Contains(directory.GatewayAddresses, address) {
			err := d.registerGateway(ctx)
			if err != nil && !hasWarned && ctx.Err() == nil {
				d.config.Logger.Warn("cannot register the gateway; retrying", "address", address, "error", err)
			}
			hasWarned = err != nil
			retry = time.After(registerRetryInterval)
		}
		d.files.LoadMissingTombstones()
		select {
		case <-ctx.Done():
			return
		case <-d.directoryChanges:
		case <-retry:
		}
	}
}

func (d *daemon) registerGateway(ctx context.Context) error {
	// Deletes have not waited for a gateway that was removed, and its registration permits reads without the catalog again.
	if err := d.files.InvalidateTombstones(); err != nil {
		d.config.Logger.Warn("the invalidation of the tombstones is only in memory", "error", err)
	}
	ctx, cancel := context.WithTimeout(ctx, registerTimeout)
	defer cancel()
	request := &wire.UpdateDirectoryRequest{AddGateway: d.config.AdvertiseAddress}
	_, err := clusterclient.UpdateDirectory(ctx, d.cluster.GetLeader(wire.RootGroup), request)
	return err
}

func (d *daemon) isDirectoryConfirmed() bool { return d.cluster.GetConfirmedDirectory() != nil }

func (d *daemon) getConfirmedDirectory(context.Context, *wire.Empty) (*wire.Directory, error) {
	if !d.isDirectoryConfirmed() {
		return nil, link.Errorf(link.CodeUnavailable, "gateway %s has not confirmed that its directory is current", d.config.AdvertiseAddress)
	}
	return d.cluster.GetConfirmedDirectory(), nil
}

// detectReadiness sets isReady once the number of online peers has stopped rising, the tombstones are loaded and, unless reads
// are public, the directory is confirmed. Until then, a restarted gateway would fail reads that another gateway can serve.
func (d *daemon) detectReadiness(ctx context.Context) {
	directory, err := d.cluster.WaitForDirectory(ctx)
	if err != nil {
		return
	}
	loadDeadline := time.Now().Add(tombstoneLoadTimeout)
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
	if !d.isDirectoryConfirmed() {
		d.config.Logger.Warn("the directory may be old; requests with credentials get 503 until a coordinator quorum, a running server or the peers confirm it")
	}
	for !d.config.PublicRead && !d.keyring.HasCredentials() {
		if !syncutil.Sleep(ctx, readinessInterval) {
			return
		}
	}
	for !d.files.HasStoredLoadMarks() || !d.config.PublicRead && d.files.HasUnconfirmedLoadMark() {
		if time.Now().After(loadDeadline) {
			d.config.Logger.Warn("the tombstones of some shards are not stored or not confirmed; reads of their files may need the catalog", "timeout", tombstoneLoadTimeout)
			break
		}
		if !syncutil.Sleep(ctx, readinessInterval) {
			return
		}
	}
	d.isReady.Store(true)
	d.config.Logger.Info("gateway ready")
}
