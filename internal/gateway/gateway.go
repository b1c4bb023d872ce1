package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/goroutine"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	// Responses and uploads that do not fit in these budgets go to the spool.
	responseMemoryBytes = 512 << 20
	uploadMemoryBytes   = 512 << 20
	// maxBufferedBytes is the size of the largest response or upload that is kept in memory.
	maxBufferedBytes = 8 << 20

	// Streamed transfers wait for these budgets, one segment or part at a time.
	fetchBufferBytes = 256 << 20
	writeBufferBytes = 512 << 20
	copyBufferBytes  = 128 << 20

	defaultSpoolBytes = 32 << 30

	directoryTimeout = 2 * time.Second
	// catalogTimeout outlasts a leader election, and bounds the time to refuse an upload without a quorum.
	catalogTimeout = 4500 * time.Millisecond
)

// Gateway serves files from peers.
type Gateway struct {
	key          crypt.Key
	peers        Peers
	cluster      Cluster
	logger       *slog.Logger
	metrics      *metrics
	maxFileBytes int64
	sizeScale    float64

	address       string
	getGateway    func(address string) link.Caller
	getCacheOwner func(key uint64) link.Caller

	tombstones *tombstoneLog
	// hasAskedForTombstones is closed once the other gateways have sent their tombstones or timed out.
	hasAskedForTombstones chan struct{}

	cache     *cache
	spool     *spool
	scheduler *scheduler
	locator   *locator
	responses responseTable
	admission admissionControl

	responseMemory, uploadMemory            budget
	backgroundUploads                       cancelQueue
	fetchBuffers, writeBuffers, copyBuffers *semaphore.Weighted

	shards     atomic.Pointer[[]*shard]
	shardsOnce sync.Once
	// lookupBatchers maps a coordinator's address to its *lookupBatcher.
	lookupBatchers sync.Map

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines goroutine.Pool
}

// New starts a gateway. It does not wait for the coordinators.
func New(config Config) (*Gateway, error) {
	if config.Peers == nil || config.Cluster == nil || config.GetGateway == nil || config.SpoolDirectory == "" || config.TombstonePath == "" {
		return nil, errors.New("gateway configuration needs Peers, Cluster, GetGateway, SpoolDirectory and TombstonePath")
	}
	if config.CacheBytes < 0 || config.MaxFileBytes < 0 || config.SpoolBytes < 0 {
		return nil, fmt.Errorf("CacheBytes is %d, MaxFileBytes %d and SpoolBytes %d; expected no negative value",
			config.CacheBytes, config.MaxFileBytes, config.SpoolBytes)
	}
	if !(config.SizeScale >= 0 && config.SizeScale <= 1) {
		return nil, fmt.Errorf("SizeScale is %v; expected 0 to 1", config.SizeScale)
	}
	g := &Gateway{
		key:               config.Key,
		peers:             config.Peers,
		cluster:           config.Cluster,
		address:           config.Address,
		getGateway:        config.GetGateway,
		getCacheOwner:     config.GetCacheOwner,
		logger:            cmp.Or(config.Logger, slog.Default()),
		maxFileBytes:      cmp.Or(config.MaxFileBytes, DefaultMaxFileBytes),
		sizeScale:         cmp.Or(config.SizeScale, 1),
		responses:         responseTable{entries: map[responseKey]*response{}},
		responseMemory:    budget{limit: responseMemoryBytes},
		uploadMemory:      budget{limit: uploadMemoryBytes},
		backgroundUploads: cancelQueue{limit: maxBackgroundUploads},
		fetchBuffers:      semaphore.NewWeighted(fetchBufferBytes),
		writeBuffers:      semaphore.NewWeighted(writeBufferBytes),
		copyBuffers:       semaphore.NewWeighted(copyBufferBytes),
	}
	g.tombstones, g.hasAskedForTombstones = newTombstoneLog(config.TombstonePath, retainedTombstoneCount), make(chan struct{})
	err := g.tombstones.loadFile()
	if err != nil {
		g.logger.Warn("some tombstones were not loaded", "path", config.TombstonePath, "error", err)
	}
	if g.spool, err = openSpool(config.SpoolDirectory, cmp.Or(config.SpoolBytes, max(defaultSpoolBytes, 2*g.maxFileBytes))); err != nil {
		return nil, err
	}
	if g.admission, err = newAdmissionControl(); err != nil {
		return nil, err
	}
	g.cache = newCache(config.CacheBytes)
	if g.metrics, err = newMetrics(g, config.Metrics); err != nil {
		g.cache.close()
		g.admission.marker.Close()
		return nil, err
	}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	g.scheduler = newScheduler(g)
	g.locator = newLocator(g)
	g.startGoroutine(g.locator.runRounds)
	g.startGoroutine(func() {
		if directory, err := g.cluster.WaitForDirectory(g.ctx); err == nil {
			g.startShards(directory)
			g.copyTombstones()
		}
	})
	return g, nil
}

// Close cancels all background work and waits for it to end.
func (g *Gateway) Close() {
	g.cancel()
	g.goroutines.Close()
	g.admission.marker.Close()
	g.cache.close()
}

// RegisterHandlers serves the methods for other servers on mux, which only they may reach.
func (g *Gateway) RegisterHandlers(mux *link.Mux) {
	wire.CopyFiles.Handle(mux, g.copyFiles)
	wire.ConfirmDelete.Handle(mux, g.confirmDelete)
	wire.ListTombstones.Handle(mux, g.listTombstones)
	wire.ReadSegment.HandleWithPooledPayload(mux, g.serveSegment)
}

// startGoroutine runs a function that ends promptly once g.ctx is cancelled.
func (g *Gateway) startGoroutine(run func()) { g.goroutines.Go(run) }

func (g *Gateway) startShards(directory *wire.Directory) {
	g.shardsOnce.Do(func() {
		shards := make([]*shard, directory.GetSettings().GetShardCount())
		for index := range shards {
			shards[index] = newShard(g, uint32(index))
			g.startGoroutine(shards[index].watchDeletes)
			g.startGoroutine(shards[index].reports.sendBatches)
			g.startGoroutine(shards[index].writes.sendBatches)
		}
		g.shards.Store(&shards)
	})
}

func (g *Gateway) listShards(ctx context.Context) ([]*shard, error) {
	if shards := g.shards.Load(); shards != nil {
		return *shards, nil
	}
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	directory, err := g.cluster.WaitForDirectory(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: no coordinator has sent the cluster directory: %w", ErrUnavailable, err)
	}
	g.startShards(directory)
	return *g.shards.Load(), nil
}

func (g *Gateway) getFileShard(ctx context.Context, id crypt.FileID) (*shard, error) {
	shards, err := g.listShards(ctx)
	if err != nil {
		return nil, err
	}
	return shards[wire.GetFileShard(id, uint32(len(shards)))], nil
}
