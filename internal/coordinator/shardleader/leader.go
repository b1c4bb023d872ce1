// Package shardleader is what a shard's leader does beyond replicating the catalog: it admits uploads, grants cache
// leases, and keeps the peers' disks and the catalog in agreement.
//
// A Leader holds only soft state, which the next leader rebuilds from the catalog. Every order to a peer follows a
// committed command that permits it, so an order from a deposed leader is at worst late, and the peer fences it.
//
// Request handlers run concurrently. One goroutine owns the maintenance state and starts a task for each piece of
// I/O. The lock order is Leader.mutex, then the roster, then the shard.
package shardleader

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/roster"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Group is the shard's Raft group. *consensus.Group implements it.
type Group interface {
	catalog.Proposer
	catalog.Viewer
	ConfirmLeadership(ctx context.Context) error
}

// Network reaches peers and gateways.
type Network interface {
	// Route returns a caller for a peer.
	Route(peerID uint64) link.Caller
	// RouteToGateway returns a caller for a gateway that is linked to a peer.
	RouteToGateway(peerID uint64) (link.Caller, error)
	// ConfirmAbsence fails if a gateway has seen a peer within the given real time.
	ConfirmAbsence(ctx context.Context, peerID uint64, absence time.Duration) error
	// IsServingClients reports whether any gateway has recently had an authentic chunk from a peer.
	IsServingClients(ctx context.Context, peerID uint64) bool
}

// Config is what a Leader depends on.
type Config struct {
	Group    Group
	Shard    *catalog.Shard
	Roster   *roster.Roster
	Network  Network
	Settings *wire.Settings
	Logger   *slog.Logger
	// ReleaseReferences, if not nil, has the shard's released references removed from their files. It may fail silently.
	ReleaseReferences func(ctx context.Context)
	// RaftTerm ends with the replica's leadership, which may outlast this Leader. nil means the context of Run.
	RaftTerm context.Context
	// Seed determines the random choices. It must be secret from peers, and differ between terms.
	Seed [32]byte
}

// Leader serves one shard for one term.
type Leader struct {
	Config
	random *rand.Rand
	leases *leaseTable
	names  *nameLeases
	// termID is random, and identifies this Leader in the catalog.
	termID         uint64
	retentionClock retentionClock
	// term is the context of Run, and is set before hasStarted is closed.
	term       context.Context
	hasStarted chan struct{}
	// proposals has one unit taken by each call of proposeInTerm, and all of them once Run has returned.
	proposals *semaphore.Weighted
	// growSemaphore serializes the addition of holders for uploads, so that concurrent retries share one.
	growSemaphore chan struct{}
	maintenance   *maintenance
	history       *historyMonitor
	status        atomic.Pointer[wire.ShardStatus]
	// absentPeers maps peer IDs to the roster.Peer that was current when the gateways confirmed their absence.
	absentPeers sync.Map
	// replacements merges the evictions that uploads of one file wait for.
	replacements singleflight.Group
	// unwrittenSlots is locked after mutex and the roster.
	unwrittenSlots unwrittenSlotTable

	mutex   sync.Mutex
	planner *policy.Planner
	// uploads maps each generation that is being uploaded to the time of its last renewal.
	uploads map[uploadKey]time.Time
	// growingVolumes counts the uploads that are getting slots of each volume. Repair leaves the free ones to them.
	growingVolumes    map[uint64]int
	openVolumes       []*openVolume
	provisionalLoads  map[uint64]provisionalLoad
	nextVolumeCounter uint64
}

// New returns a leader for a replica that leads and has applied an entry of its term. The caller must call Run.
func New(config Config) *Leader {
	config.Settings = adoptCopyLimit(config.Settings, config.Shard.GetMeta().CopyLimit)
	l := &Leader{
		Config: config, random: newRandom(config.Seed), leases: newLeaseTable(leaseDuration), names: newNameLeases(), retentionClock: newRetentionClock(config.Shard),
		hasStarted: make(chan struct{}), proposals: semaphore.NewWeighted(math.MaxInt64), growSemaphore: make(chan struct{}, 1),
		uploads: map[uploadKey]time.Time{}, growingVolumes: map[uint64]int{}, nextVolumeCounter: config.Shard.GetMeta().NextVolumeCounter,
	}
	l.Roster.Read(func(table *roster.Table) {
		l.planner = policy.NewPlanner(table.Population, l.random.Uint64(), int(l.Settings.ShardCount))
	})
	l.maintenance = newMaintenance(l)
	l.termID = max(l.random.Uint64(), 1)
	l.history = newHistoryMonitor(l)
	return l
}

// Run maintains the shard's volumes until ctx ends, and returns once its tasks and its changes of objects have.
func (l *Leader) Run(ctx context.Context) {
	l.term = ctx
	l.beginTerm(ctx)
	close(l.hasStarted)
	l.maintenance.tasks.Go(func() { l.history.run(ctx) })
	l.maintenance.tasks.Go(func() { l.expireVersions(ctx) })
	l.maintenance.run(ctx)
	// A successor in the same Raft term would let gateways cache an object whose change is still being committed.
	_ = l.proposals.Acquire(context.WithoutCancel(ctx), math.MaxInt64) // Only its context could fail it.
}

// waitForTerm returns a context that ends with the term. A command proposed with it is appended only in this term.
func (l *Leader) waitForTerm() context.Context {
	<-l.hasStarted
	return l.term
}

// plan calls visit with exclusive use of the planner, the open volumes and the pending uploads.
func (l *Leader) plan(visit func(*roster.Table)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.Roster.Read(visit)
}

// getVolume returns the current version of a volume. One whose records were purged has no files and no holders.
func (l *Leader) getVolume(volumeID uint64) *catalog.Volume {
	if volume := l.Shard.GetVolume(volumeID); volume != nil {
		return volume
	}
	return &catalog.Volume{ID: volumeID}
}

func (l *Leader) changeHolder(ctx context.Context, volume *catalog.Volume, placement uint32, change catalogpb.ChangeHolder_Change) error {
	if change == catalogpb.ChangeHolder_CHANGE_BEGIN_DROP {
		if err := l.checkNoUnknownCopies(ctx, volume, volume.FindPlacement(placement)); err != nil {
			return err
		}
	}
	_, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_ChangeHolder{
		ChangeHolder: &catalogpb.ChangeHolder{VolumeId: volume.ID, Placement: placement, Change: change, ExpectedVersion: volume.Version},
	}})
	return err
}

func (l *Leader) updateCopies(ctx context.Context, command *catalogpb.UpdateCopies) error {
	_, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_UpdateCopies{UpdateCopies: command}})
	return err
}

func (l *Leader) updateHolder(ctx context.Context, update *catalogpb.CopyUpdate) error {
	return l.updateCopies(ctx, &catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{update}})
}

func (l *Leader) readFile(fileID []byte) (file *catalogpb.FileRecord, err error) {
	err = l.Group.View(func(reader pebble.Reader) (err error) {
		file, err = catalog.ReadFile(reader, fileID)
		return err
	})
	return file, err
}
