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

	"github.com/selwyn-commons/holdfast/internal/base/goroutine"
	"github.com/selwyn-commons/holdfast/internal/cluster/copyproof"
	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/gateway/locate"
	"github.com/selwyn-commons/holdfast/internal/gateway/read"
	"github.com/selwyn-commons/holdfast/internal/gateway/replicate"
	"github.com/selwyn-commons/holdfast/internal/gateway/shardclient"
	"github.com/selwyn-commons/holdfast/internal/gateway/upload"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Gateway serves files from peers.
type Gateway struct {
	*upload.Uploader

	key     crypt.Key
	peers   Peers
	cluster Cluster
	logger  *slog.Logger
	metrics *metrics

	address    string
	resources  *wire.GatewayResources
	getGateway func(address string) link.Caller
	// failedOwners maps an address to the time.Time at which its gateway last failed a task.
	failedOwners sync.Map
	statusRounds statusRounds

	// resolver is nil without a registration.
	resolver       atomic.Pointer[locate.Resolver]
	resolverConfig locate.Config

	reader *read.Reader
	copier *replicate.Copier
	shards *shardclient.Client
	health *health.Table

	admission     *admission.Controller
	readRefusedAt atomic.Pointer[time.Time]
	marker        *admission.Marker
	// awaitMarker is that of marker, except in tests.
	awaitMarker func()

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
		key:        config.Key,
		peers:      config.Peers,
		cluster:    config.Cluster,
		address:    config.Address,
		resources:  config.Resources,
		getGateway: config.GetGateway,
		logger:     cmp.Or(config.Logger, slog.Default()),
	}
	disk, err := cache.OpenDisk(config.CacheDirectory, config.DiskCacheBytes)
	if err != nil {
		return nil, err
	}
	if g.marker, err = admission.NewMarker(); err != nil {
		return nil, err
	}
	g.admission, g.awaitMarker = g.newAdmissionController(), g.marker.AwaitRoundTrip
	g.ctx, g.cancel = context.WithCancel(context.Background())
	g.metrics = newMetrics(g)
	g.health = health.NewTable(health.Config{
		Peers: g.peers, Context: g.ctx, StartGoroutine: g.startGoroutine, OnProbe: g.metrics.probes.Inc, OnNetworkDelay: g.admission.RecordNetworkDelay,
	})
	g.reader = read.NewReader(read.Config{
		Key: g.key, Memory: cache.NewMemory(config.CacheBytes - config.CacheBytes/locationShare), Disk: disk, GetOwner: config.GetCacheOwner, OfferRedirect: config.OfferRedirect,
		Fetcher: &fetch.Fetcher{
			Peers: g.peers, Health: g.health, StartGoroutine: g.startGoroutine, ReportDamage: g.reportDamage, Metrics: g.metrics.fetches,
		},
		Admission: g.admission, Context: g.ctx, StartGoroutine: g.startGoroutine, SizeScale: cmp.Or(config.SizeScale, 1),
		CoalescedReads: g.metrics.coalescedReads, ForwardedBytes: g.metrics.forwardedBytes, Logger: g.logger,
	})
	g.shards = shardclient.New(shardclient.Config{
		Cluster: g.cluster, Context: g.ctx, StartGoroutine: g.startGoroutine, Reports: g.metrics.reports, DroppedReports: g.metrics.droppedReports, Logger: g.logger,
	})
	g.copier = replicate.New(replicate.Config{
		Key: g.key, Shards: g.shards, Health: g.health, BufferBytes: config.RepairBufferBytes,
		Context: g.ctx, StartGoroutine: g.startGoroutine, CopiedBytes: g.metrics.copiedBytes,
	})
	g.Uploader, err = upload.New(upload.Config{
		Key: g.key, Shards: g.shards, Health: g.health, GetDirectory: g.cluster.GetDirectory,
		SpoolDirectory: config.SpoolDirectory, Disk: disk, MaxFileBytes: cmp.Or(config.MaxFileBytes, DefaultMaxFileBytes),
		Admission: g.admission, Context: g.ctx, StartGoroutine: g.startGoroutine, Metrics: g.metrics.uploads,
	})
	if err == nil {
		err = g.metrics.registerCollectors(config.Metrics)
	}
	if err != nil {
		g.Close()
		return nil, err
	}
	g.resolverConfig = g.newResolverConfig(config.CacheBytes/locationShare, config.LocationIndexBytes)
	g.startGoroutine(func() { disk.Run(g.ctx.Done()) })
	return g, nil
}

// Close cancels all background work and waits for it to end.
func (g *Gateway) Close() {
	g.SetRegistration(locate.Registration{})
	g.cancel()
	g.goroutines.Close()
	g.marker.Close()
	g.reader.Memory.Close()
}

// RegisterHandlers serves the methods for other servers on mux, which only they may reach.
func (g *Gateway) RegisterHandlers(mux *link.Mux) {
	wire.CopyFiles.Handle(mux, g.copier.CopyFiles)
	wire.GetCopyCapacity.Handle(mux, g.copier.GetCopyCapacity)
	wire.DropSurplusHolder.Handle(mux, copyproof.Dropper{Route: g.peers.Route}.DropSurplusHolder)
	wire.GetPeerService.Handle(mux, g.getPeerService)
	wire.UploadFoundFile.Handle(mux, g.uploadFoundFile)
	wire.GetPeerReads.Handle(mux, g.health.GetPeerReads)
	wire.ConfirmDelete.Handle(mux, g.confirmDelete)
	wire.GetShardStatuses.Handle(mux, g.serveShardStatuses)
	wire.FindTombstones.Handle(mux, g.findTombstones)
	wire.FindLocations.Handle(mux, g.findLocations)
	wire.ReadSegment.HandleWithBorrowedPayload(mux, g.serveSegment)
}

// startGoroutine runs a function that ends promptly once g.ctx is cancelled.
func (g *Gateway) startGoroutine(run func()) { g.goroutines.Go(run) }
