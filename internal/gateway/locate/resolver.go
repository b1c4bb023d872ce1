// Package locate decides whether a gateway may serve a file, and from which holders.
//
// A Resolver lasts for one registration of its gateway, and keeps nothing on disk. It answers for a shard only after it has
// received that shard's lease and then loaded its tombstones, both from a leader with a quorum. Every delete by hash either
// precedes those reads, or awaits ConfirmDelete. So once such a delete has succeeded, Resolve never returns its generation.
//
// A location comes from the first of these that applies:
//   - the cache, a replica or the location index, if it reflects the deletes of a valid lease;
//   - a linearizable lookup;
//   - without a leader, any of the first, if it reflects the deletes of the last lease and no tombstone covers it;
//   - a peer that returns an authentic chunk of a generation which no tombstone covers.
//
// Only a linearizable lookup applies to a file that an inherited takedown has kept on record.
//
// Cached content is never evidence that a file exists. All methods are safe for concurrent use.
package locate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"golang.org/x/time/rate"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/lease"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var (
	// ErrNotFound means that the catalog's current state has no such file.
	ErrNotFound = errors.New("file not found")
	// ErrUnavailable is wrapped by every other error of Resolve.
	ErrUnavailable = fetch.ErrUnavailable
	// ErrNoCatalogAnswer accompanies ErrUnavailable if an answer of the shard's leader could have avoided it.
	ErrNoCatalogAnswer = errors.New("the catalog did not answer")
)

const (
	// loadWaitTimeout is how long a read waits for its shard's first load while the leader is reachable.
	loadWaitTimeout   = time.Second
	statePollInterval = 10 * time.Millisecond
)

// Peers reaches the online peers.
type Peers interface {
	// Route opens no link, so it suits a small call to each of many peers.
	Route(peerID uint64) link.Caller
	ListOnlinePeers() []uint64
	// ListLatestArrivals returns a bounded number of the online peers that connected last.
	ListLatestArrivals() []uint64
}

// Cluster reaches the coordinators. *clusterclient.Client implements it.
type Cluster interface {
	lease.Cluster
	GetLeader(groupID uint32) link.Caller
	GetLeaderAddress(groupID uint32) string
	// ListReplicas returns comparable values.
	ListReplicas(groupID uint32) []link.Caller
}

// Registration identifies the entry of the directory that makes deletes await a gateway. The zero value stands for none.
type Registration struct {
	Epoch, ShardCount uint32
	IncarnationID     uint64
	// SkipsConfirmation permits answers before the entry is committed and the tombstones are loaded. Such an answer can be a
	// deleted file that a peer still has.
	SkipsConfirmation bool
}

// Metrics counts a Resolver's calls.
type Metrics struct {
	Lookups, Hedges, UnconfirmedLookups, IndexedLookups, SearchRounds, SearchCalls, LeaseLapses prometheus.Counter
}

// Config is what a Resolver depends on.
type Config struct {
	Key     crypt.Key
	Peers   Peers
	Cluster Cluster
	// Address is this gateway's address in the directory, and GetGateway returns a caller for another's.
	Address    string
	GetGateway func(address string) link.Caller
	// Fetch reads and authenticates chunks, and CountFetches returns the number of segments that reads are loading.
	Fetch        func(context.Context, fetch.Range) error
	CountFetches func() int64
	// IsOverloaded, which may be nil, reports whether the gateway is refusing reads.
	IsOverloaded func() bool
	// OnDelete receives each file that gets a tombstone or is found absent, so that its cached content can be removed.
	// cached is the location that the Resolver had, or nil.
	OnDelete func(id crypt.FileID, cached *Location)
	// CacheBytes bounds the cached locations. Zero disables that cache.
	CacheBytes int64
	// IndexBytes bounds the location index of the shards that are assigned to this gateway. With zero, it indexes none.
	IndexBytes     int64
	StartGoroutine func(func())
	Metrics        Metrics
	Logger         *slog.Logger
}

// Resolver locates files.
type Resolver struct {
	config       Config
	registration Registration
	ctx          context.Context
	cancel       context.CancelFunc

	leases                                                 *lease.Client
	shards                                                 []*shard
	loadedShardCount                                       atomic.Uint32
	cache                                                  *locationCache
	freeIndexBytes                                         atomic.Int64
	locator, slowLocator, pacedLocator, speculativeLocator *locator
	arrivalLocator                                         *locator
	// searchCalls limits the calls of all locators.
	searchCalls   *rate.Limiter
	otherGateways *tombstoneExchange
	// lookupBatchers maps a coordinator's address to its *lookupBatcher.
	lookupBatchers sync.Map

	assignmentMutex sync.Mutex
	assignment      indexAssignment
}

// Start returns a Resolver that runs until ctx ends or Close is called. The root group must have committed registration.
func Start(ctx context.Context, config Config, registration Registration) *Resolver {
	r := &Resolver{config: config, registration: registration, cache: newLocationCache(config.CacheBytes)}
	r.ctx, r.cancel = context.WithCancel(ctx)
	r.leases = r.newLeaseClient()
	for index := range registration.ShardCount {
		r.shards = append(r.shards, newShard(r, index))
	}
	r.searchCalls = rate.NewLimiter(maxSearchCallRate, maxSearchCallBurst)
	r.locator, r.slowLocator, r.pacedLocator = startLocator(r, fastSearch), startLocator(r, slowSearch), startLocator(r, pacedSearch)
	r.speculativeLocator, r.arrivalLocator = startLocator(r, speculativeSearch), startLocator(r, arrivalSearch)
	r.otherGateways = newTombstoneExchange(r)
	r.freeIndexBytes.Store(config.IndexBytes)
	config.StartGoroutine(func() { r.leases.Run(r.ctx) })
	for _, s := range r.shards {
		config.StartGoroutine(s.keepTombstonesLoaded)
		if config.IndexBytes > 0 {
			config.StartGoroutine(s.keepIndexUpdated)
		}
	}
	return r
}

// Close cancels the Resolver's goroutines.
func (r *Resolver) Close() {
	r.cancel()
	r.cache.close()
}

// GetRegistration returns the argument of Start.
func (r *Resolver) GetRegistration() Registration { return r.registration }

// CountLeases returns the number of shards with a valid lease.
func (r *Resolver) CountLeases() int64 { return r.countShards((*shard).hasLease) }

// CountReachableShards returns the number of shards with a valid lease whose latest renewal succeeded.
func (r *Resolver) CountReachableShards() int64 {
	return r.countShards(func(s *shard) bool { return s.hasLease() && !s.lease.HasFailed() })
}

// CountConfirmedShards returns the number of shards for which Resolve answers.
func (r *Resolver) CountConfirmedShards() int64 { return r.countShards((*shard).isConfirmed) }

// IsConfirmed reports whether Resolve answers for every shard.
func (r *Resolver) IsConfirmed() bool {
	return r.registration.SkipsConfirmation || r.loadedShardCount.Load() == r.registration.ShardCount
}

// IsFileConfirmed reports whether Resolve answers for a file without waiting for its shard's first load.
func (r *Resolver) IsFileConfirmed(sha256 [32]byte) bool {
	return r.IsConfirmed() || r.getShard(r.config.Key.ComputeFileID(sha256)).isConfirmed()
}

func (r *Resolver) countShards(isCounted func(*shard) bool) (count int64) {
	for _, s := range r.shards {
		if isCounted(s) {
			count++
		}
	}
	return count
}

func (r *Resolver) getShard(id crypt.FileID) *shard {
	return r.shards[wire.GetFileShard(id, r.registration.ShardCount)]
}

// Resolve establishes that the gateway may serve a file, also from its caches, and returns where it is.
func (r *Resolver) Resolve(ctx context.Context, sha256 [32]byte) (*Location, error) {
	id := r.config.Key.ComputeFileID(sha256)
	s := r.getShard(id)
	if !s.isConfirmed() && !s.waitForLoad(ctx) {
		return nil, fmt.Errorf("%w: this gateway has not loaded the deletes of shard %d since its start, because %w", ErrUnavailable, s.index, ErrNoCatalogAnswer)
	}
	if s.tombstones.isSuspended(id) {
		return s.lookUpFile(ctx, lookupKey{id, lookupFresh})
	}
	// The lease is checked first: it vouches for the cache's state from now on, not for an entry read earlier.
	if s.hasLease() {
		if file := s.getCachedLocation(id); file != nil && file.IsFromCatalog {
			return file, nil
		}
		if file := s.lookUpInBatch(ctx, id); file != nil {
			return file, nil
		}
	}
	return s.lookUpFile(ctx, lookupKey{id, lookupFast})
}

// ConfirmDelete returns nil once Resolve cannot return a generation that the request's delete ended. DeleteFile has returned, so
// any lease that is valid now includes the delete. The request's tombstones take effect even without one.
func (r *Resolver) ConfirmDelete(ctx context.Context, request *wire.ConfirmDeleteRequest) error {
	id, err := crypt.ParseFileID(request.FileId)
	if err != nil {
		return link.Errorf(link.CodeInvalid, "%w", err)
	}
	if err := r.checkEpoch(request.Epoch); err != nil {
		return err
	}
	if err := r.addTombstones(request.Tombstones); err != nil {
		return err
	}
	for s := r.getShard(id); !s.hasLease() || s.hasGap(); {
		if !syncutil.Sleep(ctx, statePollInterval) {
			return link.Errorf(link.CodeUnavailable, "the deletes of shard %d have not arrived from its leader: %w", s.index, ctx.Err())
		}
	}
	return nil
}

// checkEpoch fails for a message of another epoch, whose history has other deletes.
func (r *Resolver) checkEpoch(epoch uint32) error {
	if epoch != r.registration.Epoch {
		return link.Errorf(link.CodeConflict, "the epoch is %d; gateway %s follows epoch %d", epoch, r.config.Address, r.registration.Epoch)
	}
	return nil
}
