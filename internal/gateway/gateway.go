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

	"github.com/selwyn-commons/holdfast/internal/base/goroutine"
	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/gateway/locate"
	"github.com/selwyn-commons/holdfast/internal/gateway/read"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// Uploads that do not fit in uploadMemoryBytes, or exceed maxBufferedBytes, go to the spool.
	uploadMemoryBytes = 512 << 20
	maxBufferedBytes  = 8 << 20

	// Streamed transfers wait for these budgets, one part at a time.
	writeBufferBytes = 512 << 20
	copyBufferBytes  = 128 << 20
	// slowCopyBufferBytes is the share of copyBufferBytes for parts from slow sources, and again for parts to slow destinations.
	slowCopyBufferBytes = 48 << 20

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

	address    string
	getGateway func(address string) link.Caller

	// resolver is nil without a registration.
	resolver       atomic.Pointer[locate.Resolver]
	resolverConfig locate.Config

	reader    *read.Reader
	spool     *spool
	health    *health.Table
	admission *admissionControl

	uploadMemory                              admission.Budget
	backgroundUploads                         cancelQueue
	writeBuffers, copyBuffers                 *semaphore.Weighted
	slowSourceBuffers, slowDestinationBuffers *semaphore.Weighted
	// copyDestinations maps each running copyJob that has a destination to that peer's ID.
	copyDestinations sync.Map

	shards     atomic.Pointer[[]*shard]
	shardsOnce sync.Once

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines goroutine.Pool
}

// New starts a gateway. It does not wait for the coordinators. Reads need a call of SetRegistration.
func New(config Config) (*Gateway, error) {
	if config.Peers == nil || config.Cluster == nil || config.GetGateway == nil || config.SpoolDirectory == "" || config.CacheDirectory == "" {
		return nil, errors.New("gateway configuration needs Peers, Cluster, GetGateway, SpoolDirectory and CacheDirectory")
	}
	if config.CacheBytes < 0 || config.MaxFileBytes < 0 || config.DiskCacheBytes < 0 {
		return nil, fmt.Errorf("CacheBytes is %d, MaxFileBytes %d and DiskCacheBytes %d; expected no negative value",
			config.CacheBytes, config.MaxFileBytes, config.DiskCacheBytes)
	}
	if !(config.SizeScale >= 0 && config.SizeScale <= 1) {
		return nil, fmt.Errorf("SizeScale is %v; expected 0 to 1", config.SizeScale)
	}
	g := &Gateway{
		key:                    config.Key,
		peers:                  config.Peers,
		cluster:                config.Cluster,
		address:                config.Address,
		getGateway:             config.GetGateway,
		logger:                 cmp.Or(config.Logger, slog.Default()),
		maxFileBytes:           cmp.Or(config.MaxFileBytes, DefaultMaxFileBytes),
		uploadMemory:           admission.Budget{Limit: uploadMemoryBytes},
		backgroundUploads:      cancelQueue{limit: maxBackgroundUploads},
		writeBuffers:           semaphore.NewWeighted(writeBufferBytes),
		copyBuffers:            semaphore.NewWeighted(copyBufferBytes),
		slowSourceBuffers:      semaphore.NewWeighted(slowCopyBufferBytes),
		slowDestinationBuffers: semaphore.NewWeighted(slowCopyBufferBytes),
	}
	disk, err := cache.OpenDisk(config.CacheDirectory, config.DiskCacheBytes)
	if err != nil {
		return nil, err
	}
	if g.spool, err = openSpool(config.SpoolDirectory, disk); err != nil {
		return nil, err
	}
	if g.admission, err = newAdmissionControl(g.waitForDownlinks); err != nil {
		return nil, err
	}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	g.metrics = newMetrics(g)
	g.health = health.NewTable(health.Config{Peers: g.peers, Context: g.ctx, StartGoroutine: g.startGoroutine, OnProbe: g.metrics.probes.Inc})
	g.reader = read.NewReader(read.Config{
		Key: g.key, Memory: cache.NewMemory(config.CacheBytes - config.CacheBytes/locationShare), Disk: disk, GetOwner: config.GetCacheOwner,
		Fetcher: &fetch.Fetcher{
			Peers: g.peers, Health: g.health, StartGoroutine: g.startGoroutine, ReportDamage: g.reportDamage, Metrics: g.metrics.fetches,
			IsShortOfCPU: g.admission.isShortOfCPU.IsValid,
		},
		Admit: g.admitRead, Expedite: func(ticket *admission.Ticket) { g.admission.reads.Expedite(ticket) },
		Context: g.ctx, StartGoroutine: g.startGoroutine, SizeScale: cmp.Or(config.SizeScale, 1),
		CoalescedReads: g.metrics.coalescedReads, ForwardedBytes: g.metrics.forwardedBytes, Logger: g.logger,
	})
	if err := g.metrics.registerCollectors(config.Metrics); err != nil {
		g.Close()
		return nil, err
	}
	g.resolverConfig = g.newResolverConfig(config.CacheBytes / locationShare)
	g.startGoroutine(func() { disk.Run(g.ctx.Done()) })
	return g, nil
}

// Close cancels all background work and waits for it to end.
func (g *Gateway) Close() {
	g.SetRegistration(locate.Registration{})
	g.cancel()
	g.goroutines.Close()
	g.admission.marker.Close()
	g.reader.Memory.Close()
}

// RegisterHandlers serves the methods for other servers on mux, which only they may reach.
func (g *Gateway) RegisterHandlers(mux *link.Mux) {
	wire.CopyFiles.Handle(mux, g.copyFiles)
	wire.GetPeerService.Handle(mux, g.getPeerService)
	wire.UploadFoundFile.Handle(mux, g.uploadFoundFile)
	wire.GetPeerReads.Handle(mux, g.health.GetPeerReads)
	wire.ConfirmDelete.Handle(mux, g.confirmDelete)
	wire.FindTombstones.Handle(mux, g.findTombstones)
	wire.ReadSegment.HandleWithPooledPayload(mux, g.serveSegment)
}

// startGoroutine runs a function that ends promptly once g.ctx is cancelled.
func (g *Gateway) startGoroutine(run func()) { g.goroutines.Go(run) }
