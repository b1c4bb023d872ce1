package coordinator

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	modelFileName  = "peer-model"
	followInterval = 100 * time.Millisecond
	// catchUpTimeout is how long a starting coordinator waits for the root group's leader before it builds its peer table
	// from the history that it has. Uploads must not depend on the root group.
	catchUpTimeout = 3 * time.Second
	// A peer table merges the history's labels once in each labelMergeInterval of policy time. That takes at most one part in
	// labelMergeShare of the real time.
	labelMergeInterval = 15 * time.Minute
	labelMergeShare    = 100
)

// loadedPeerTable is a running peer table, and the version of the history that it was built from.
type loadedPeerTable struct {
	*peertable.PeerTable
	historyVersion uint64
	settings       *wire.Settings
	// confirmationTime is when the root replica was first confirmed while this peer table ran, or nil.
	confirmationTime atomic.Pointer[time.Time]
	// ctx ends when the peer table is replaced.
	ctx  context.Context
	stop func()
}

// getRoot returns the root replica and its state. The state's Directory is nil until the replica has one.
func (c *coordinator) getRoot() (*consensus.Group, catalog.RootState) {
	group := c.host.GetGroup(wire.RootGroup)
	if group == nil {
		return nil, catalog.RootState{}
	}
	return group, group.StateMachine().(*catalog.Root).GetState()
}

// getPeerTable returns nil until the root replica has state.
func (c *coordinator) getPeerTable() *loadedPeerTable {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.peerTable
}

// followRoot applies the directory to this process, and keeps a peer table running.
func (c *coordinator) followRoot(ctx context.Context) error {
	var current *loadedPeerTable
	defer func() {
		if current != nil {
			current.stop()
		}
	}()
	var directory *wire.Directory
	for start := time.Now(); ; {
		group, root := c.getRoot()
		if root.Directory != nil && root.Directory != directory {
			directory = root.Directory
			c.view.SetCoordinator(c.config.AdvertiseAddress, directory)
			c.view.SetGateways(directory.GatewayAddresses, directory.Settings.GetHeartbeatInterval())
			c.view.SetSites(directory)
		}
		if root.Directory != nil {
			isCaughtUp := group.GetStatus().Leader != "" || time.Since(start) > catchUpTimeout
			if isCaughtUp && (current == nil || current.historyVersion != root.Meta.HistoryVersion) {
				if current != nil {
					current.stop()
				}
				var err error
				// An accepted loss may have closed the replica, whose successor then has the history.
				if current, err = c.startPeerTable(ctx, group, root); err != nil && !group.IsStopped() {
					return err
				}
			} else if current != nil && !hasSameLeaderSettings(current.settings, directory.Settings) {
				// A leader's settings are immutable, so the leaders start again, on the same peer table.
				current.stop()
				current.SetRedundancy(directory.Settings)
				current = c.runPeerTable(ctx, &loadedPeerTable{PeerTable: current.PeerTable, historyVersion: current.historyVersion, settings: directory.Settings})
			}
		}
		if current != nil && current.confirmationTime.Load() == nil && group != nil && group.IsConfirmed() {
			current.confirmationTime.Store(new(time.Now()))
		}
		select {
		case <-ctx.Done():
			return nil
		case <-root.Changed:
		case <-time.After(syncutil.GetTimeToTick(followInterval)):
		}
	}
}

// hasSameLeaderSettings ignores the replicas, which no leader depends on. Each start of the leaders takes the peers' inventories.
func hasSameLeaderSettings(current, next *wire.Settings) bool {
	if current == next {
		return true
	}
	next = proto.CloneOf(next)
	next.ReplicaCount, next.ReplicasFollowCoordinators = current.ReplicaCount, current.ReplicasFollowCoordinators
	return proto.Equal(current, next)
}

func (c *coordinator) startPeerTable(ctx context.Context, group *consensus.Group, root catalog.RootState) (*loadedPeerTable, error) {
	loaded := &loadedPeerTable{historyVersion: root.Meta.HistoryVersion, settings: root.Directory.Settings}
	getClock := func() *wire.Clock { return group.StateMachine().(*catalog.Root).GetState().Directory.GetClock() }
	err := group.View(func(reader pebble.Reader) (err error) {
		loaded.PeerTable, err = peertable.Load(c.getHistory(reader, root), getClock, c.view)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("load uptime history: %w", err)
	}
	return c.runPeerTable(ctx, loaded), nil
}

// runPeerTable starts loaded, makes it the current peer table and returns it.
func (c *coordinator) runPeerTable(ctx context.Context, loaded *loadedPeerTable) *loadedPeerTable {
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	loaded.ctx, loaded.stop = ctx, func() { cancel(); <-stopped }
	go func() {
		defer close(stopped)
		var worker sync.WaitGroup
		defer worker.Wait()
		worker.Go(func() { c.closePeerTableGaps(ctx, loaded) })
		worker.Go(func() { c.mergeLearnedLabels(ctx, loaded) })
		loaded.Run(ctx, c.changedPeers)
	}()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.peerTable = loaded
	close(c.peerTableChanged)
	c.peerTableChanged = make(chan struct{})
	return loaded
}

// closePeerTableGaps gives a peer table what other coordinators recorded while this one was down, paused or cut off.
func (c *coordinator) closePeerTableGaps(ctx context.Context, loaded *loadedPeerTable) {
	for syncutil.Sleep(ctx, syncutil.GetTimeToTick(followInterval)) {
		group, root := c.getRoot()
		if root.Directory == nil || root.Meta.HistoryVersion != loaded.historyVersion || !loaded.CanCloseGap(time.Duration(root.Meta.LastObservationMs)*time.Millisecond) {
			continue
		}
		if err := group.View(func(reader pebble.Reader) error { return loaded.CloseGap(c.getHistory(reader, root)) }); err != nil {
			c.config.Logger.Warn("cannot read the uptime history; retrying", "error", err)
			syncutil.Sleep(ctx, catchUpTimeout)
		}
	}
}

// mergeLearnedLabels gives a peer table the labels from outages of which it observed too little. They may be learned long after its gap.
func (c *coordinator) mergeLearnedLabels(ctx context.Context, loaded *loadedPeerTable) {
	var mergeDuration time.Duration
	for mergeTime := time.Now(); syncutil.Sleep(ctx, syncutil.GetTimeToTick(time.Second)); {
		group, root := c.getRoot()
		interval := max(loaded.ConvertToRealTime(labelMergeInterval, labelMergeInterval), labelMergeShare*mergeDuration)
		if time.Since(mergeTime) < interval || root.Directory == nil || root.Meta.HistoryVersion != loaded.historyVersion {
			continue
		}
		mergeTime = time.Now()
		if err := group.View(func(reader pebble.Reader) error { return loaded.MergeLabels(c.getHistory(reader, root)) }); err != nil {
			c.config.Logger.Warn("cannot read the uptime history; retrying", "error", err)
		}
		mergeDuration = time.Since(mergeTime)
	}
}

func (c *coordinator) getHistory(reader pebble.Reader, root catalog.RootState) peertable.History {
	return peertable.History{Reader: reader, Root: root, ModelPath: filepath.Join(c.config.DataDirectory, modelFileName), Logger: c.config.Logger}
}

// saveModels bounds the history that the next start replays, until ctx ends.
func (c *coordinator) saveModels(ctx context.Context) error {
	// The margin makes sure that a whole interval of history has accumulated.
	for syncutil.Sleep(ctx, peertable.ModelSaveInterval+time.Minute) {
		if group, root := c.getRoot(); root.Directory != nil {
			if err := group.View(func(reader pebble.Reader) error { return c.getHistory(reader, root).SaveModel() }); err != nil {
				c.config.Logger.Warn("the peer model was not saved; the next start replays more history", "error", err)
			}
		}
	}
	return nil
}

// lead serves a group while this replica leads it, and starts again whenever the peer table is replaced.
func (c *coordinator) lead(ctx context.Context, group *consensus.Group) {
	select {
	case <-c.opened:
	case <-ctx.Done(): // If Open fails, it waits for this call to return.
		return
	}
	c.acceptPossibleLoss(ctx, group)
	var worker sync.WaitGroup
	defer worker.Wait()
	worker.Go(func() { c.upgrader.RaiseVersion(ctx, group) })
	worker.Go(func() { c.deleteRetiredLogs(ctx, group) })
	if group.ID() != wire.RootGroup {
		worker.Go(func() { c.maintainIndex(ctx, group) })
	}
	for ctx.Err() == nil {
		c.mutex.RLock()
		current, changed := c.peerTable, c.peerTableChanged
		c.mutex.RUnlock()
		if current != nil {
			serveContext, cancel := context.WithCancel(ctx)
			stop := context.AfterFunc(current.ctx, cancel)
			if group.ID() == wire.RootGroup {
				worker.Go(func() {
					if waitForLogStore(serveContext, group) {
						c.newPositionMonitor(group, current, nil).Run(serveContext)
					}
				})
				worker.Go(func() { c.recordLogStores(serveContext, group) })
				worker.Go(func() { c.recordCoordinatorSites(serveContext, group) })
				worker.Go(func() { c.newRolloutController().Run(serveContext) })
				c.recordHistory(serveContext, group, current)
			} else {
				c.leadShard(serveContext, ctx, group, current)
			}
			stop()
			cancel()
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}
