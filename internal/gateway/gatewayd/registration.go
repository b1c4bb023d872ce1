package gatewayd

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/gateway/locate"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	registerTimeout       = 10 * time.Second
	registerRetryInterval = 100 * time.Millisecond
	// stopRecordTimeout outlasts an election. It bounds the stop of a gateway whose log stores have stopped before it.
	stopRecordTimeout = 2 * time.Second
)

// registrar keeps a gateway's incarnation registered, and decides which directories are confirmed.
//
// An incarnation's ID is random and is not read from any disk. So a directory that has it is at least as new as the registration,
// and every later revocation or delete by hash awaits this gateway. Only such a directory is confirmed.
type registrar struct {
	address string
	logger  *slog.Logger
	// changes has an element when the directory changed since keepRegistered last read it.
	changes chan struct{}

	mutex sync.Mutex
	// publish receives each confirmed directory, or zero values when there is none. It is nil before start.
	publish           func(*wire.Directory, locate.Registration)
	latest, confirmed *wire.Directory
	incarnationID     uint64
	// isRegistered reports whether latest has incarnationID.
	isRegistered bool
	isStopped    bool
	// trustsDisk makes every directory count as confirmed, until the epoch or the incarnation changes.
	trustsDisk bool
}

func newRegistrar(config Config) *registrar {
	if config.TrustDisk {
		config.Logger.Warn("--trust-disk accepts a loss: until the catalog confirms this gateway, it can serve deleted files and accept revoked credentials")
	}
	return &registrar{
		address: config.AdvertiseAddress, logger: config.Logger, changes: make(chan struct{}, 1), incarnationID: generateIncarnationID(), trustsDisk: config.TrustDisk,
	}
}

func generateIncarnationID() uint64 { return rand.Uint64() | 1 }

// start begins to call publish, never concurrently.
func (r *registrar) start(publish func(*wire.Directory, locate.Registration)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.publish = publish
	r.publishLatest()
}

// stop ends the gateway's answers. No later directory is confirmed.
func (r *registrar) stop() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStopped, r.confirmed = true, nil
	r.publish(nil, locate.Registration{})
}

// applyDirectory receives the cluster client's directories, in order.
func (r *registrar) applyDirectory(directory *wire.Directory) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped {
		return
	}
	isRegistered := directory.GatewayIncarnations[r.address].GetId() == r.incarnationID && directory.AwaitsGateway(r.address)
	switch {
	case isRegistered && !r.isRegistered:
		r.logger.Info("directory confirmed", "epoch", directory.Epoch, "version", directory.Version)
	case !isRegistered && r.isRegistered:
		r.logger.Warn("the directory no longer has this gateway's registration; registering again", "epoch", directory.Epoch, "version", directory.Version)
		r.incarnationID, r.trustsDisk = generateIncarnationID(), false
	}
	r.trustsDisk = r.trustsDisk && (r.latest == nil || r.latest.Epoch == directory.Epoch)
	r.latest, r.isRegistered = directory, isRegistered
	r.publishLatest()
	syncutil.Notify(r.changes)
}

// publishLatest requires r.mutex.
func (r *registrar) publishLatest() {
	switch {
	case r.publish == nil || r.latest == nil:
	case r.isRegistered || r.trustsDisk:
		r.confirmed = r.latest
		r.publish(r.latest, locate.Registration{
			Epoch: r.latest.Epoch, ShardCount: r.latest.Settings.ShardCount, IncarnationID: r.incarnationID, SkipsConfirmation: r.trustsDisk,
		})
	default:
		r.confirmed = nil
		r.publish(nil, locate.Registration{})
	}
}

// getConfirmedDirectory returns the directory that the gateway enforces, or nil.
func (r *registrar) getConfirmedDirectory() *wire.Directory {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.confirmed
}

func (r *registrar) isConfirmed() bool { return r.getConfirmedDirectory() != nil }

func (r *registrar) serveConfirmedDirectory(context.Context, *wire.Empty) (*wire.Directory, error) {
	if directory := r.getConfirmedDirectory(); directory != nil {
		return directory, nil
	}
	return nil, link.Errorf(link.CodeUnavailable, "gateway %s has not confirmed that its directory is current", r.address)
}

func (r *registrar) getIncarnation() (id uint64, isRegistered bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.incarnationID, r.isRegistered
}

// keepRegistered registers an incarnation whenever the directory lacks the current one, until ctx ends.
func (r *registrar) keepRegistered(ctx context.Context, cluster *clusterclient.Client, resources *wire.GatewayResources) {
	for hasWarned := false; ; {
		var retry <-chan time.Time
		if id, isRegistered := r.getIncarnation(); !isRegistered && cluster.GetDirectory() != nil {
			err := registerIncarnation(ctx, cluster, &wire.IncarnationChange{Address: r.address, Id: id, Resources: resources})
			if err != nil && !hasWarned && ctx.Err() == nil {
				r.logger.Warn("cannot register; until then, reads go to a confirmed gateway, and other requests get 503", "address", r.address, "error", err)
			}
			hasWarned, retry = err != nil, time.After(registerRetryInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-r.changes:
		case <-retry:
		}
	}
}

// registerIncarnation is conditional only on the address's previous incarnation, so gateways that start together do not conflict.
func registerIncarnation(ctx context.Context, cluster *clusterclient.Client, change *wire.IncarnationChange) error {
	ctx, cancel := context.WithTimeout(ctx, registerTimeout)
	defer cancel()
	leader := cluster.GetLeader(wire.RootGroup)
	current, err := wire.ReadDirectory.Call(ctx, leader, &wire.Empty{})
	if err != nil {
		return err
	}
	if expected := cluster.GetDirectory().GetEpoch(); current.Epoch != expected {
		return link.Errorf(link.CodeConflict, "the root group's leader has epoch %d; expected %d", current.Epoch, expected)
	}
	change.PreviousId = current.GatewayIncarnations[change.Address].GetId()
	if current, err = wire.UpdateDirectory.Call(ctx, leader, &wire.UpdateDirectoryRequest{RegisterGateway: change}); err == nil {
		cluster.OfferCurrentDirectory(current)
	}
	return err
}

// recordStop follows stop and the gateway's last answer. Without the record, deletes by hash and revocations await the gateway.
func (r *registrar) recordStop(ctx context.Context, leader link.Caller) {
	incarnationID, isRegistered := r.getIncarnation()
	if !isRegistered {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, stopRecordTimeout)
	defer cancel()
	request := &wire.UpdateDirectoryRequest{StopGateway: &wire.IncarnationChange{Address: r.address, Id: incarnationID}}
	if _, err := wire.UpdateDirectory.Call(ctx, leader, request); err != nil {
		r.logger.Warn("the stop was not recorded; deletes by hash and revocations stay pending until this gateway returns or is removed", "error", err)
	}
}
