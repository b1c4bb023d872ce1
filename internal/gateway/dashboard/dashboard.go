// Package dashboard serves the operators' dashboard, its JSON API and the metrics derived from the same data.
//
// A gateway does all aggregation. It copies pages of the peer table and the uptime history from a coordinator, asks shard
// leaders and gateways for per-peer totals, and caches the results, so the number of viewers does not change the load on
// coordinators. Until somebody asks, it only samples its own counters and a few per shard.
// README.md defines every figure.
package dashboard

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// callTimeout bounds one call to another server.
	callTimeout = 3 * time.Second
	// A cached value lasts costFactor times as long as it took to load, within these limits.
	minCacheAge = 2 * time.Second
	maxCacheAge = 20 * time.Second
	costFactor  = 20
	// A snapshot lasts at most snapshotAgePerPeer for each peer, so that one from a partition does not outlive it.
	snapshotAgePerPeer = 200 * time.Microsecond
	// A complete snapshot serves scrapes for metricsAgePerPeer for each peer, so that a round of scrapes takes one load.
	metricsAgePerPeer = time.Millisecond
	maxMetricsAge     = 30 * time.Second
	tickInterval      = time.Second
)

var errNoDirectory = errors.New("this gateway has not reached a coordinator yet")

// Cluster reaches the coordinators. *clusterclient.Client implements it.
type Cluster interface {
	GetDirectory() *wire.Directory
	GetLeader(groupID uint32) link.Caller
	ListReplicas(groupID uint32) []link.Caller
}

// Config is what a Dashboard depends on.
type Config struct {
	Cluster Cluster
	// GetGateway and GetCoordinator return a caller for the server with a link address.
	GetGateway, GetCoordinator func(address string) link.Caller
	// ListLoaders, which may be nil, returns the gateways that precede this one in the order in which they load the metrics for all.
	ListLoaders func() []link.Caller
	// GetReadTotals returns this gateway's counts since its start, and GetState a new status without counts.
	GetReadTotals func() *wire.ReadTotals
	GetState      func() *wire.GatewayStatus
	Keyring       *auth.Keyring
	// SamplesPath is the file that keeps the sampled counters across restarts.
	SamplesPath string
	Logger      *slog.Logger
}

// Dashboard is safe for concurrent use.
type Dashboard struct {
	config     Config
	samples    sampleLog
	snapshot   cache[*snapshot]
	history    cache[*history]
	reads      cache[*Reads]
	risks      cache[*Risks]
	readLog    readLog
	peerReads  cache[*peerReads]
	catalogLog cache[client.CatalogLog]
	// metricsSnapshot lacks the volumes at risk, and the reads of peers, whose cost would be gateways times peers.
	metricsSnapshot cache[*snapshot]
}

// New returns a Dashboard. The caller must call Run.
func New(config Config) *Dashboard {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	d := &Dashboard{config: config}
	d.history.load, d.reads.load, d.risks.load = d.loadHistory, d.loadReads, d.loadRisks
	d.catalogLog.load, d.catalogLog.getMaxAge = d.loadCatalogLog, func(client.CatalogLog) time.Duration { return minCacheAge }
	d.reads.getMaxAge = func(*Reads) time.Duration { return minCacheAge }
	d.risks.getMinAge, d.risks.getMaxAge = (*Risks).getLifetime, (*Risks).getLifetime
	d.peerReads.load, d.peerReads.getMinAge, d.peerReads.getMaxAge = d.loadPeerReads, (*peerReads).getLifetime, (*peerReads).getLifetime
	d.readLog.samples = []readSample{{time: time.Now()}}
	getMaxAge := func(s *snapshot) time.Duration { return time.Duration(len(s.peers)) * snapshotAgePerPeer }
	d.snapshot.getMaxAge, d.metricsSnapshot.getMaxAge = getMaxAge, getMaxAge
	d.metricsSnapshot.getMinAge = (*snapshot).getMetricsLifetime
	d.snapshot.load = func(ctx context.Context, _ *snapshot) (*snapshot, error) { return d.loadSnapshot(ctx, true) }
	d.metricsSnapshot.load = func(ctx context.Context, _ *snapshot) (*snapshot, error) { return d.loadSnapshot(ctx, false) }
	if err := d.samples.loadFile(config.SamplesPath); err != nil {
		config.Logger.Warn("dashboard samples start empty", "path", config.SamplesPath, "error", err)
	}
	return d
}

// Run samples the cluster's counters and frees unused caches until ctx ends.
func (d *Dashboard) Run(ctx context.Context) {
	defer d.saveSamples()
	// The loop below waits for silent shards, which must not delay these samples.
	defer syncutil.StartPeriodic(readSampleInterval, func() { d.readLog.addSample(time.Now(), d.config.GetReadTotals()) })()
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for lastSample, lastSave := (time.Time{}), time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		d.snapshot.evictIfIdle()
		d.metricsSnapshot.evictIfIdle()
		d.history.evictIfIdle()
		d.peerReads.evictIfIdle()
		directory := d.config.Cluster.GetDirectory()
		if directory == nil || time.Since(lastSample).Seconds()*max(1, directory.GetClock().GetScale()) < sampleInterval.Seconds() {
			continue
		}
		if shards, errs := d.fetchShards(ctx, directory, true); errors.Join(errs...) == nil {
			d.samples.addSample(shards, d.measurePeerRate())
			lastSample = time.Now()
		}
		if time.Since(lastSave) >= sampleInterval {
			d.saveSamples()
			lastSave = time.Now()
		}
	}
}

func (d *Dashboard) saveSamples() {
	if err := d.samples.saveFile(d.config.SamplesPath); err != nil {
		d.config.Logger.Warn("dashboard samples were not saved", "path", d.config.SamplesPath, "error", err)
	}
}

// call makes one call at background priority, within callTimeout.
func call[Request, Response any](ctx context.Context, method link.Method[Request, Response], caller link.Caller, request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return method.Call(ctx, link.WithBackground(caller), request)
}

// tryCoordinators calls read with one coordinator after another until it succeeds.
func (d *Dashboard) tryCoordinators(read func(link.Caller) error) error {
	err := errNoDirectory
	for _, coordinator := range d.config.Cluster.ListReplicas(wire.RootGroup) {
		if err = read(coordinator); err == nil {
			break
		}
	}
	return err
}

// fetchShards returns each shard's usage or error, by shard index.
func (d *Dashboard) fetchShards(ctx context.Context, directory *wire.Directory, totalsOnly bool) ([]*wire.ShardUsage, []error) {
	shardCount := directory.GetSettings().GetShardCount()
	shards, errs := make([]*wire.ShardUsage, shardCount), make([]error, shardCount)
	var group sync.WaitGroup
	for shard := range shardCount {
		group.Go(func() {
			leader := d.config.Cluster.GetLeader(wire.GetShardGroup(shard))
			shards[shard], errs[shard] = call(ctx, wire.GetShardUsage, leader, &wire.ShardUsageRequest{Shard: shard, TotalsOnly: totalsOnly})
		})
	}
	group.Wait()
	return shards, errs
}
