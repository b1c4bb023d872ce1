// Package consensus runs a host's replicas of many Raft groups, each with one Pebble database for its log and state.
//
// Invariants:
//   - A proposal's result is delivered only after quorums of voters and of log stores have synced the command, and the
//     state machine has published it.
//   - No disk is trusted at start. A replica recovers before it votes or acknowledges (see package recovery).
//   - Only Bootstrap and a restore begin a history. Every other replica starts empty and is filled by a snapshot.
//
// Each replica has three goroutines: the Raft loop, which owns all Raft state, a log writer and an applier.
// Exported methods are safe for concurrent use.
package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/selwyn-commons/holdfast/internal/base/background"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/logstore/replicator"
	"github.com/selwyn-commons/holdfast/internal/protocol/flowcontrol"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// bootstrapTimeout bounds Bootstrap's wait for a leader to fill a replica that already exists.
const bootstrapTimeout = 10 * time.Second

// StateMachine is a group's replicated state. Its methods are never called concurrently with each other.
type StateMachine interface {
	// Load is called at open, even for an empty replica, and after a snapshot is installed. The reader stays valid
	// until the next Load or until the replica closes. Load must not call the Group's methods.
	Load(reader pebble.Reader) error
	// Apply writes a command's effects to an indexed batch that consecutive commands share. Keys start with a byte
	// of at least 0x10. An error is fatal to the host, so a rejection belongs in result. Apply must not modify command.
	// The batch is synced if result has a method NeedsSync that returns true.
	Apply(batch *pebble.Batch, command []byte) (result any, err error)
	// Publish is called after the batch is committed and before its results are delivered.
	Publish()
}

// Config configures a Host.
type Config struct {
	// Directory holds the replicas. Address is the advertised host:port, which identifies this member.
	Directory, Address string
	Pool               *link.Pool
	Logger             *slog.Logger
	// CacheBytes is the size of the block cache that all replicas share, without their memory tables. The default is an eighth of the memory.
	CacheBytes int64
	// Background, which may be nil, runs the reads and writes of snapshots and exports.
	Background *background.Class
	// TrustDisk lets the replicas found on disk cold-start without the log stores. If the disks are old, commands are lost.
	TrustDisk bool
	// NewStateMachine is called each time that a replica is opened or created.
	NewStateMachine func(groupID uint32) StateMachine
	// ListPossibleStores returns every address that may be a store of the group, whether or not its log names it.
	// ListFilledStores returns those that have announced a log of the group. Neither may block. Both are nil only if the
	// groups never have stores, and then no disk may be old.
	ListPossibleStores, ListFilledStores func(groupID uint32) []string
	// MayLackStores is recovery.Options.MayLackStores. It must not block, and is nil if ListPossibleStores is.
	MayLackStores func(groupID uint32) bool
	// Lead, if set, runs in its own goroutine while the replica leads and has applied an entry of its term.
	// Its ctx ends with the leadership. Two calls for one group never overlap.
	Lead func(ctx context.Context, group *Group)

	filesystem vfs.FS
	retention  retentionPolicy
}

// Host owns one process's replicas.
type Host struct {
	config    Config
	cache     *blockCache
	transport *transport
	confirmer *replicator.Confirmer
	// storeWindows limits the entries and snapshots for log stores.
	storeWindows *flowcontrol.Table
	// instanceID is consensuspb.StateQueryResponse.InstanceId.
	instanceID uint64

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	closeOnce  sync.Once

	// lifecycleMutex serializes the creation and deletion of replicas on disk. It is taken before mutex.
	lifecycleMutex sync.Mutex
	isCreating     atomic.Bool

	// restoreMutex serializes PrepareRestore and CommitRestore. It is taken before any other mutex.
	restoreMutex sync.Mutex
	// prepared describes the prepared replicas, or is nil.
	prepared atomic.Pointer[consensuspb.PreparedRestore]

	// imports has an *importSlot for each group ID that has had an import.
	imports sync.Map

	mutex      sync.RWMutex
	groups     map[uint32]*Group
	tombstones map[uint32]*logstorepb.Configuration
	err        error
}

// Open starts the replicas in config.Directory and registers the package's methods with mux.
func Open(config Config, mux *link.Mux) (*Host, error) {
	if config.Directory == "" || config.Address == "" {
		return nil, fmt.Errorf("consensus: Directory is %q and Address is %q; both are required", config.Directory, config.Address)
	}
	if config.Pool == nil || config.NewStateMachine == nil {
		return nil, errors.New("consensus: Pool and NewStateMachine are required")
	}
	if config.CacheBytes == 0 {
		config.CacheBytes = ChooseCacheBytes(0)
	}
	if config.CacheBytes < MinCacheBytes {
		return nil, fmt.Errorf("cache-bytes is %d; expected at least %d", config.CacheBytes, MinCacheBytes)
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.retention = cmp.Or(config.retention, defaultRetention)
	if config.filesystem == nil {
		config.filesystem = vfs.Default
	}
	h := &Host{
		config:     config,
		instanceID: rand.Uint64(),
		cache:      newBlockCache(config.CacheBytes),
		groups:     map[uint32]*Group{},
		tombstones: map[uint32]*logstorepb.Configuration{},
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.transport, h.storeWindows = newTransport(h), replicator.NewWindows(config.Pool)
	h.confirmer = replicator.NewConfirmer(h.ctx, config.Pool, func(run func()) { h.startGoroutine(run) })
	if err := h.openGroups(); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	if err := h.resumeRestore(); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	deliverMethod.Handle(mux, h.handleDeliver)
	deliverMethod.HandleInline(mux, func(request *consensuspb.DeliverRequest) (*consensuspb.Empty, []byte, error) {
		response, err := h.handleDeliver(h.ctx, request)
		return response, nil, err
	})
	haltMethod.Handle(mux, h.handleHalt)
	stateQueryMethod.Handle(mux, h.handleStateQuery)
	snapshotMethod.HandleWithPayload(mux, h.handleSnapshotChunk)
	return h, nil
}

// openGroups starts no replica before it knows that all are this host's.
func (h *Host) openGroups() (err error) {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	groupIDs, err := h.scanDirectory()
	if err != nil {
		return fmt.Errorf("reading directory %s: %w", h.config.Directory, err)
	}
	unstarted := map[uint32]*database{}
	defer func() {
		for _, db := range unstarted {
			err = errors.Join(err, db.Close())
		}
	}()
	for _, groupID := range groupIDs {
		db, err := h.openDatabase(groupID, databaseSuffix)
		if err != nil {
			return err
		}
		applied, err := readAppliedState(db)
		switch {
		case err != nil:
			err = errors.Join(err, db.Close())
		case applied.GetEntry().GetIndex() == 0:
			// An interrupted Bootstrap must be able to resume, and a leader recreates any other empty replica.
			err = errors.Join(db.Close(), h.deleteDatabase(groupID))
		default:
			unstarted[groupID] = db
		}
		if err != nil {
			return fmt.Errorf("opening group %d: %w", groupID, err)
		}
	}
	if err := h.claimDirectory(unstarted); err != nil {
		return err
	}
	origin := originUnknown
	if h.config.TrustDisk {
		origin = originTrusted
	}
	for _, groupID := range slices.Sorted(maps.Keys(unstarted)) {
		db := unstarted[groupID]
		delete(unstarted, groupID)
		if _, err := h.startGroup(groupID, db, origin); err != nil {
			return fmt.Errorf("opening group %d: %w", groupID, err)
		}
	}
	return nil
}

// Bootstrap creates this host's replica of a new group. Every member must be given the same arguments, and seed must
// write the same keys on each. If the replica exists, Bootstrap does not call seed and returns once the replica has state.
func (h *Host) Bootstrap(groupID uint32, voters, learners []string, seed func(*pebble.Batch) error) error {
	group, err := h.seedGroup(groupID, seedEntry, voters, learners, nil, seed)
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(bootstrapTimeout); !group.GetStatus().HasState; time.Sleep(tickInterval) {
		if time.Now().After(deadline) || group.ctx.Err() != nil {
			return link.Errorf(link.CodeUnavailable, "group %d already exists, and its leader has not yet filled the replica on %s", groupID, h.config.Address)
		}
	}
	return nil
}

// seedGroup returns the group's replica. If there is none, it creates one from ingest, which may be nil, and then seed.
func (h *Host) seedGroup(
	groupID uint32, entry entryID, voters, learners []string, ingest func(*pebble.DB) error, seed func(*pebble.Batch) error,
) (*Group, error) {
	initialize, err := h.makeInitializer(groupID, entry, voters, learners, ingest, seed)
	if err != nil {
		return nil, err
	}
	return h.createGroup(groupID, func(db *pebble.DB) error {
		if tombstone := h.getTombstone(groupID); tombstone != nil {
			return link.Errorf(link.CodeConflict, "group %d already exists, with voters %v", groupID, tombstone.Voters)
		}
		return initialize(db)
	})
}

// makeInitializer checks the members, and returns the function that fills an empty database with the arguments of seedGroup.
func (h *Host) makeInitializer(
	groupID uint32, entry entryID, voters, learners []string, ingest func(*pebble.DB) error, seed func(*pebble.Batch) error,
) (func(*pebble.DB) error, error) {
	membership := &logstorepb.Configuration{Index: entry.Index, Voters: voters, Learners: learners, LossBallot: recovery.GetBallot(entry.Term)}
	if err := validateMembership(membership); err != nil {
		return nil, link.Errorf(link.CodeInvalid, "group %d: %v", groupID, err)
	}
	if !isMember(membership, h.config.Address) {
		return nil, link.Errorf(link.CodeInvalid, "group %d: address %s is not in voters %v or learners %v", groupID, h.config.Address, voters, learners)
	}
	return func(db *pebble.DB) error {
		if ingest != nil {
			if err := ingest(db); err != nil {
				return err
			}
		}
		return writeSeed(db, entry, membership, seed)
	}, nil
}

// createGroup returns the group's replica. If there is none, it creates one and calls initialize, which may be nil.
func (h *Host) createGroup(groupID uint32, initialize func(*pebble.DB) error) (*Group, error) {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	if h.ctx.Err() != nil {
		return nil, link.Errorf(link.CodeUnavailable, "consensus host %s is closed", h.config.Address)
	}
	if group := h.GetGroup(groupID); group != nil {
		return group, nil
	}
	// A failure below deletes the database, so it must be a new one.
	if _, err := h.config.filesystem.Stat(h.getPath(groupID, databaseSuffix)); err == nil {
		return nil, link.Errorf(link.CodeConflict, "%s exists but is not open; restart the coordinator", h.getPath(groupID, databaseSuffix))
	}
	db, err := h.openDatabase(groupID, databaseSuffix)
	if err != nil {
		return nil, err
	}
	if initialize == nil {
		return h.startGroup(groupID, db, originUnknown)
	}
	if err := initialize(db.DB); err != nil {
		return nil, errors.Join(err, db.Close(), h.deleteDatabase(groupID))
	}
	return h.startGroup(groupID, db, originSeeded)
}

// startGroup takes ownership of db. The caller holds lifecycleMutex.
func (h *Host) startGroup(groupID uint32, db *database, origin replicaOrigin) (*Group, error) {
	group, err := newGroup(h, groupID, db, origin)
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	h.mutex.Lock()
	h.groups[groupID] = group
	h.mutex.Unlock()
	isStarted := h.startGoroutine(func() {
		tombstone, err := group.run()
		if err == nil && tombstone != nil {
			err = h.deleteGroup(group, tombstone)
		}
		if err != nil {
			h.reportFailure(fmt.Errorf("group %d: %w", groupID, err))
		}
	})
	if !isStarted {
		return group, group.closeDatabase()
	}
	return group, nil
}

// deleteGroup replaces a closed replica with a tombstone: the membership that excludes it.
func (h *Host) deleteGroup(group *Group, tombstone *logstorepb.Configuration) error {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	groupID := group.id
	if h.GetGroup(groupID) != group { // DiscardGroup came first.
		return nil
	}
	if err := h.writeTombstone(groupID, tombstone); err != nil {
		return err
	}
	h.mutex.Lock()
	h.tombstones[groupID] = tombstone
	delete(h.groups, groupID)
	h.mutex.Unlock()
	h.config.Logger.Info("replica removed", "group", groupID, "voters", tombstone.Voters)
	return h.deleteDatabase(groupID)
}

// startGoroutine runs function in a goroutine that Close waits for. It returns false if the host has stopped.
func (h *Host) startGoroutine(function func()) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if h.ctx.Err() != nil {
		return false
	}
	h.goroutines.Go(function)
	return true
}

// GetGroup returns this host's replica of a group, or nil. A replica that is removed and added again is a new Group.
func (h *Host) GetGroup(groupID uint32) *Group {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.groups[groupID]
}

// ListGroups returns this host's replicas in order of group ID.
func (h *Host) ListGroups() []*Group {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return slices.SortedFunc(maps.Values(h.groups), func(a, b *Group) int { return cmp.Compare(a.id, b.id) })
}

func (h *Host) getTombstone(groupID uint32) *logstorepb.Configuration {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.tombstones[groupID]
}

// Done returns a channel that is closed after a fatal error or Close.
func (h *Host) Done() <-chan struct{} { return h.ctx.Done() }

// Err returns the fatal error that stopped the host, or nil.
func (h *Host) Err() error {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.err
}

func (h *Host) reportFailure(err error) {
	h.config.Logger.Error("consensus host failed", "error", err)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.err == nil {
		h.err = err
	}
	h.cancel()
}

// Close stops every replica, waits for Lead and View calls to return, and returns Err.
func (h *Host) Close() error {
	h.closeOnce.Do(func() {
		h.mutex.Lock()
		h.cancel()
		h.mutex.Unlock()
		h.goroutines.Wait()
		h.lifecycleMutex.Lock()
		defer h.lifecycleMutex.Unlock()
		h.cache.Unref()
	})
	return h.Err()
}
