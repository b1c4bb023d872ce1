// Package gatewayd runs the gateway role: it connects the peer hub, the coordinator client, the read and upload paths
// and the HTTP API.
//
// A gateway's data directory holds only a cached directory, tombstones that other gateways have too, cached segments,
// spooled bodies and chart samples, so it can be wiped between runs.
package gatewayd

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/ballast"
	"github.com/selwyn-commons/holdfast/internal/base/fdtable"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/dashboard"
	"github.com/selwyn-commons/holdfast/internal/gateway/hub"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// DefaultCacheBytes is the default of --cache-bytes.
	DefaultCacheBytes = 256 << 20
	// DefaultDiskCacheBytes is the default of --disk-cache-bytes.
	DefaultDiskCacheBytes = 16 << 30
	// DefaultMaxFileBytes is the largest upload when Config.MaxFileBytes is zero.
	DefaultMaxFileBytes = gateway.DefaultMaxFileBytes

	// Names are cached in a further one part in nameCacheShare of Config.CacheBytes.
	nameCacheShare = 16
	// drainTimeout is how long running requests may continue after a shutdown begins.
	drainTimeout = 10 * time.Second
)

// Config configures a gateway.
type Config struct {
	DataDirectory string
	// LinkAddress is the listen address for peers and other servers.
	LinkAddress string
	// AdvertiseAddress is the host:port that they dial, and the gateway's identity. The default is LinkAddress.
	AdvertiseAddress string
	HTTPAddress      string
	// S3Address, if not empty, is the listen address of the S3 endpoint.
	S3Address string
	// TLSCertificateFile and TLSKeyFile, in PEM format, enable HTTPS. Replaced files take effect within a minute.
	TLSCertificateFile string
	TLSKeyFile         string
	Cluster            *identity.ClusterFile
	// CacheBytes and DiskCacheBytes are the sizes of the caches in memory and on disk. Zero disables each.
	CacheBytes, DiskCacheBytes int64
	// PartitionCache caches each block on one gateway, so that the caches add up. Without it, no byte passes between
	// gateways, and peers send more. Turn it off only if each cache holds the popular files; see journal/gateway-topology.md.
	PartitionCache bool
	MaxFileBytes   int64
	PublicRead     bool
	// PeerSendDelay is hub.Config.PeerSendDelay.
	PeerSendDelay time.Duration
	// SizeScale is gateway.Config.SizeScale.
	SizeScale float64
	Logger    *slog.Logger

	// onShardCount, if not nil, receives the shard count of each directory.
	onShardCount func(shardCount uint32)
}

// daemon holds the components of a running gateway.
type daemon struct {
	config    Config
	pool      *link.Pool
	keyring   *auth.Keyring
	peers     *hub.Hub
	names     *names.Store
	cluster   *clusterclient.Client
	dashboard *dashboard.Dashboard
	// directoryChanges has an element when the directory changed since keepRegistered last read it.
	directoryChanges chan struct{}
	isReady          atomic.Bool
	instanceID       uint64
	files            *gateway.Gateway
	revocations      *revocationExchange
	startTime        time.Time
}

// Run serves until ctx ends, then lets running requests finish and returns nil. It needs no coordinator to start.
func Run(ctx context.Context, config Config) error {
	config.AdvertiseAddress = cmp.Or(config.AdvertiseAddress, config.LinkAddress)
	config.MaxFileBytes = cmp.Or(config.MaxFileBytes, DefaultMaxFileBytes)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	tlsConfig, err := newTLSConfig(config)
	if err != nil {
		return err
	}
	unlock, err := fsutil.LockDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer func() { _ = unlock() }() // The lock also ends with the process.
	fdtable.Reserve()
	defer ballast.Reserve()()
	return runForEachShardCount(ctx, config, func(ctx context.Context, config Config) error { return listenAndRun(ctx, config, tlsConfig) })
}

func listenAndRun(ctx context.Context, config Config, tlsConfig *tls.Config) error {
	linkListener, err := net.Listen("tcp", config.LinkAddress)
	if err != nil {
		return fmt.Errorf("link address: %w", err)
	}
	defer linkListener.Close()
	httpListener, err := net.Listen("tcp", config.HTTPAddress)
	if err != nil {
		return fmt.Errorf("HTTP address: %w", err)
	}
	defer httpListener.Close()
	return runDaemon(ctx, config, tlsConfig, linkListener, httpListener)
}

// runDaemon starts the components in order of dependency, serves, and stops them in reverse order.
func runDaemon(ctx context.Context, config Config, tlsConfig *tls.Config, linkListener, httpListener net.Listener) error {
	authority := identity.NewAuthority(config.Cluster.Key)
	pool := link.NewPool(authority.NewClientTLS())
	defer pool.Close()
	mux := link.NewMux()
	d := &daemon{config: config, pool: pool, keyring: auth.NewKeyring(authority), directoryChanges: make(chan struct{}, 1), instanceID: rand.Uint64() | 1}
	d.peers = hub.New(hub.Config{
		Authority: authority, Pool: pool, AdvertiseAddress: config.AdvertiseAddress, ServerMux: mux, Logger: config.Logger,
		PeerSendDelay: config.PeerSendDelay, IsDirectoryConfirmed: d.isDirectoryConfirmed, LastSeenPath: filepath.Join(config.DataDirectory, "last-seen.json"),
		AreTombstonesConfirmed: func() bool { return !d.files.NeedsStoredPeers() },
	})
	d.startTime, d.revocations = time.Now(), &revocationExchange{
		key: config.Cluster.Key, address: config.AdvertiseAddress, peers: d.peers, getOwnRecord: d.newRecordSource(),
		adoptRevocations: func(other *wire.Directory) { d.cluster.AdoptRevocations(other) },
		hasAllLeases:     func() bool { return d.files.HasAllLeases() },
		flushes:          make(chan chan struct{}), offers: map[uint64]recordOffer{}, answered: map[uint64]bool{},
	}
	d.revocations.setRecentPeers(d.peers.GetStoredBootIDs())
	d.cluster = clusterclient.New(clusterclient.Options{
		Pool: pool, CoordinatorAddresses: config.Cluster.CoordinatorAddresses,
		CachePath: filepath.Join(config.DataDirectory, "directory"), Logger: config.Logger, AwaitsPeers: d.awaitsPeers,
		OnDirectory: d.applyDirectory, OnConfirmedDirectory: d.keyring.SetDirectory,
	})
	defer d.cluster.Close()
	accessKeys := &accessKeyChecker{getDirectory: d.cluster.GetDirectory, root: d.cluster.GetLeader(wire.RootGroup)}
	d.keyring.ConfirmAbsence = func(accessKey string) bool { return accessKeys.confirmAbsence(ctx, accessKey) }
	wire.GetConfirmedDirectory.Handle(mux, d.getConfirmedDirectory)
	wire.GetStoredDirectory.Handle(mux, d.getStoredDirectory)
	wire.FlushRevocations.Handle(mux, d.revocations.flushRevocations)
	wire.GetGatewayIdentity.Handle(mux, d.getIdentity)

	metrics := prometheus.NewRegistry()
	metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	files, err := d.startGateway(metrics)
	if err != nil {
		return err
	}
	defer files.Close()
	d.files = files
	files.RegisterHandlers(mux)
	d.names = names.New(names.Config{
		Key: config.Cluster.Key, Files: files, Cluster: d.cluster, CacheBytes: config.CacheBytes / nameCacheShare, Metrics: metrics, Logger: config.Logger,
	})
	defer d.names.Close()
	d.dashboard = d.newDashboard(files, tlsConfig)
	wire.GetGatewayStatus.Handle(mux, d.dashboard.GetGatewayStatus)
	metrics.MustRegister(d.dashboard, newCertificateGauge(tlsConfig))
	endpoints := []endpoint{d.newEndpoint(d.newHTTPHandler(files, metrics), tlsConfig, httpListener)}
	if config.S3Address != "" {
		s3Listener, err := net.Listen("tcp", config.S3Address)
		if err != nil {
			return fmt.Errorf("S3 address: %w", err)
		}
		defer s3Listener.Close()
		endpoints = append(endpoints, d.newEndpoint(d.newS3Handler(files, metrics), tlsConfig, s3Listener))
	}
	return d.serve(ctx, endpoints, linkListener)
}

func (d *daemon) startGateway(metrics prometheus.Registerer) (*gateway.Gateway, error) {
	config := gateway.Config{
		Key: d.config.Cluster.Key, Peers: d.peers, Cluster: d.cluster, SpoolDirectory: filepath.Join(d.config.DataDirectory, "spool"),
		Address: d.config.AdvertiseAddress, GetGateway: d.getGateway, TombstonePath: filepath.Join(d.config.DataDirectory, "tombstones"),
		CacheDirectory: filepath.Join(d.config.DataDirectory, "cache"), CacheBytes: d.config.CacheBytes, DiskCacheBytes: d.config.DiskCacheBytes,
		MaxFileBytes: d.config.MaxFileBytes, SizeScale: d.config.SizeScale, Metrics: metrics, Logger: d.config.Logger,
		GetWitnessedTombstone:      func() *wire.TimedTombstone { return d.revocations.getEvidence().lastTombstone },
		GetWitnessedTombstoneTimes: func() []int64 { return d.revocations.getEvidence().tombstoneTimesMs },
		IsDiskConfirmed:            d.isDiskConfirmed, ReadsBeforeConfirmation: d.config.PublicRead,
		IsRemovalWitnessed: d.isRemovalWitnessed,
	}
	if d.config.PartitionCache && d.config.CacheBytes+d.config.DiskCacheBytes > 0 {
		config.GetCacheOwner = d.peers.GetOwnerGateway
	}
	return gateway.New(config)
}

func (d *daemon) serve(ctx context.Context, endpoints []endpoint, linkListener net.Listener) error {
	d.config.Logger.Info("gateway listening", "http_address", endpoints[0].listener.Addr().String(), "s3_address", d.config.S3Address,
		"link_address", d.config.AdvertiseAddress)
	group, ctx := errgroup.WithContext(ctx)
	// Draining requests need the peers, so the hub stops after the HTTP server.
	hubContext, stopHub := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error {
		if err := d.peers.Serve(hubContext, linkListener); hubContext.Err() == nil {
			return fmt.Errorf("serve link address: %w", cmp.Or(err, net.ErrClosed))
		}
		return nil
	})
	for _, current := range endpoints {
		group.Go(current.serve)
	}
	group.Go(func() error { d.keepRegistered(ctx); return nil })
	group.Go(func() error {
		if err := d.verifyAdvertisedAddress(ctx); err != nil {
			return err
		}
		d.removeAliases(ctx)
		return nil
	})
	group.Go(func() error { d.dashboard.Run(ctx); return nil })
	group.Go(func() error { d.revocations.run(ctx); return nil })
	group.Go(func() error { d.followPeerEvidence(ctx); return nil })
	group.Go(func() error { d.detectReadiness(ctx); return nil })
	<-ctx.Done()
	drainContext, cancel := context.WithTimeout(hubContext, drainTimeout)
	defer cancel()
	var draining sync.WaitGroup
	for _, current := range endpoints {
		draining.Go(func() {
			if current.server.Shutdown(drainContext) != nil {
				d.config.Logger.Warn("closed connections with unfinished requests", "drain_timeout", drainTimeout)
			}
		})
	}
	draining.Wait()
	stopHub()
	return group.Wait()
}

func (d *daemon) getGateway(address string) link.Caller { return d.pool.Get(address) }

// applyDirectory receives directories that may be old. They serve only to reach peers and other servers.
func (d *daemon) applyDirectory(directory *wire.Directory) {
	if d.config.onShardCount != nil {
		d.config.onShardCount(directory.GetSettings().GetShardCount())
	}
	d.peers.SetDirectory(directory)
	syncutil.Notify(d.directoryChanges)
}
