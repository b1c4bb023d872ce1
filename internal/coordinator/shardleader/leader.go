// Package shardleader is what a shard's leader does beyond replicating the catalog: it admits uploads, grants cache
// leases, and keeps the peers' disks and the catalog in agreement.
//
// A Leader holds only soft state, which the next leader rebuilds from the catalog. Every request to a peer follows a
// committed command that permits it, so a request from a deposed leader is at worst late, and the peer fences it.
// For the drop in rejoin.go, that command is the holder's expiry.
//
// Request handlers run concurrently. One goroutine owns the maintenance state and starts a task for each piece of
// I/O. Each part has only the dependencies that parts.go gives it, and none refers back to the Leader.
// The lock order is placer.mutex, then the peer table, then the shard.
package shardleader

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/internal/base/background"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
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
	Group     Group
	Shard     *catalog.Shard
	PeerTable *peertable.PeerTable
	Network   Network
	Settings  *wire.Settings
	Logger    *slog.Logger
	// Background, which may be nil, is shared by the coordinator's leaders.
	Background *background.Class
	// ReleaseReferences, if not nil, has the shard's released references removed from their files. It may fail silently.
	ReleaseReferences func(ctx context.Context)
	// AdvanceTakedown, if not nil, has a gateway take the next steps of a file's takedown. It may fail silently.
	AdvanceTakedown func(ctx context.Context, fileID []byte)
	// GetStoredBytes returns the sum of every shard's catalog.Shard.GetStoredBytes. If it is nil, Shard stands for all.
	GetStoredBytes func() int64
	// GetTransferCapacity, if not nil, returns the number of transfers that the gateways can carry for all shards. It must not wait.
	GetTransferCapacity func() int
	// RaftTerm ends with the replica's leadership, which may outlast this Leader. nil means the context of Run.
	RaftTerm context.Context
	// Seed determines the random choices. It must be secret from peers, and differ between terms.
	Seed [32]byte
}

// Leader serves one shard for one term. Its embedded services handle most requests.
type Leader struct {
	*shardAccess
	*nameService
	*deleteService
	*uploadService
	*checkService
	*takedownService
	*verificationService
	term        *leaderTerm
	history     *historyMonitor
	reconciler  *reconciler
	maintenance *maintenance
	// isLoaded is closed once maintenance may run.
	isLoaded <-chan struct{}
}

// New returns a leader for a replica that leads and has applied an entry of its term. The caller must call Run.
func New(config Config) *Leader {
	config.Settings = adoptCopyLimit(config.Settings, config.Shard.GetMeta().CopyLimit)
	access := &shardAccess{Config: config, random: newRandom(config.Seed)}
	term := &leaderTerm{shardAccess: access, leaseID: rand.Uint64() | 1, hasStarted: make(chan struct{}), proposals: semaphore.NewWeighted(math.MaxInt64)}
	parts := newSharedParts(access, term)
	term.termID = max(access.random.Uint64(), 1)
	names := &nameService{shardAccess: access, term: term, names: newNameLeases(term.confirmTerm), retentionClock: newRetentionClock(config.Shard)}
	deletes := newDeleteService(access, term)
	checks := &checkService{shardAccess: access, peerClient: parts.peerClient, copier: parts.copier, history: parts.history}
	maintenance := newMaintenance(access, parts)
	return &Leader{
		shardAccess: access, term: term, history: parts.history, maintenance: maintenance, isLoaded: maintenance.startLoading(), nameService: names,
		checkService: checks, verificationService: &verificationService{checks, maintenance.listPeerVolumes},
		reconciler: parts.reconciler, deleteService: deletes, takedownService: newTakedownService(names, deletes),
		uploadService: &uploadService{
			shardAccess: access, term: term, slots: parts.slots, placer: parts.placer, trimmer: parts.trimmer, nameService: names,
			growSemaphore: make(chan struct{}, 1),
		},
	}
}

// Run maintains the shard's volumes until ctx ends, and returns once its tasks and its changes of objects have.
func (l *Leader) Run(ctx context.Context) {
	l.term.ctx = ctx
	l.term.beginTerm(ctx)
	close(l.term.hasStarted)
	l.maintenance.runner.tasks.Go(func() { l.history.run(ctx) })
	l.maintenance.runner.tasks.Go(func() { l.expireVersions(ctx) })
	l.maintenance.runner.tasks.Go(func() { l.completeNameIndex(ctx); l.removeBlockedNames(ctx) })
	l.maintenance.runner.tasks.Go(func() { l.resumeTakedowns(ctx) })
	l.maintenance.runner.tasks.Go(func() { l.reconciler.removeBlockedCopiesOnDemand(ctx, l.hasUnrecordedCopies) })
	<-l.isLoaded
	l.maintenance.run(ctx)
	// A successor in the same Raft term would let gateways cache an object whose change is still being committed.
	_ = l.term.proposals.Acquire(context.WithoutCancel(ctx), math.MaxInt64) // Only its context could fail it.
}

// ReportCopies records copies that gateways wrote after a commit, or failed to read.
func (l *Leader) ReportCopies(ctx context.Context, request *wire.ReportCopiesRequest) (*wire.Empty, error) {
	command, commandContext := &catalogpb.UpdateCopies{}, consensus.WithBackground(ctx)
	var latePeerIDs []uint64
	for _, report := range request.Reports {
		if report.IsLate {
			holder := l.getVolume(report.VolumeId).FindPeer(report.PeerId)
			if holder == nil {
				continue
			}
			// A copy that is not undelivered has a newer record, or this report has been applied without its inventory.
			if latePeerIDs = append(latePeerIDs, report.PeerId); !holder.Undelivered.Contains(report.Generation) {
				continue
			}
		}
		update := &catalogpb.CopyUpdate{VolumeId: report.VolumeId, PeerId: report.PeerId, Placement: report.Placement}
		generations := []byte(seqset.Of(report.Generation))
		switch report.Kind {
		case wire.CopyReport_KIND_STORED:
			update.Stored = generations
		case wire.CopyReport_KIND_MISSING:
			update.Lost = generations
		case wire.CopyReport_KIND_CORRUPT:
			update.Corrupt = generations
		case wire.CopyReport_KIND_UNSPECIFIED:
			return nil, link.Errorf(link.CodeInvalid, "the report for peer %016x has no kind", report.PeerId)
		}
		if report.Kind != wire.CopyReport_KIND_STORED {
			l.maintenance.suspects.Put(holderKey{report.VolumeId, report.PeerId}, report.Kind)
			commandContext = ctx
		}
		command.Updates = append(command.Updates, update)
	}
	if err := l.updateCopies(commandContext, command); err != nil || len(latePeerIDs) == 0 {
		return &wire.Empty{}, err
	}
	// A late report can follow the inventory that would have shown the loss of its copy.
	return &wire.Empty{}, l.maintenance.requestInventories(ctx, latePeerIDs)
}
