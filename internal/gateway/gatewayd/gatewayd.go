// Package gatewayd runs the gateway role: it connects the peer hub, the coordinator client, the read and upload paths
// and the HTTP API.
//
// A gateway takes no credentials and no tombstones from its data directory. That holds a log store, a cached directory, for
// the addresses of the other servers, and cached segments, spooled bodies and chart samples.
package gatewayd

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/ballast"
	"github.com/selwyn-commons/holdfast/internal/base/fdtable"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/hugepages"
	"github.com/selwyn-commons/holdfast/internal/base/memorybudget"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/cluster/datadirectory"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpapi"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpserver"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/dashboard"
	"github.com/selwyn-commons/holdfast/internal/gateway/hub"
	"github.com/selwyn-commons/holdfast/internal/gateway/locate"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/gateway/reachability"
	"github.com/selwyn-commons/holdfast/internal/gateway/readproxy"
	"github.com/selwyn-commons/holdfast/internal/gateway/redirect"
	"github.com/selwyn-commons/holdfast/internal/logstore/storehost"
	"github.com/selwyn-commons/holdfast/internal/protocol/compat"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// CacheDivisor and LocationIndexDivisor divide the memory budget into the defaults of Config.CacheBytes and
	// Config.LocationIndexBytes. With the buffers of repair, they leave a quarter of Go's memory limit to connections and requests.
	CacheDivisor, LocationIndexDivisor = 16, 3
	repairBufferDivisor                = 8
	// DefaultDiskCacheBytes is the default of --disk-cache-bytes.
	DefaultDiskCacheBytes = 16 << 30
	// DefaultMaxFileBytes is the largest upload when Config.MaxFileBytes is zero.
	DefaultMaxFileBytes = gateway.DefaultMaxFileBytes

	spoolDirectoryName = "spool"
	directoryFileName  = "directory"
	// Names are cached in a further one part in nameCacheShare of Config.CacheBytes.
	nameCacheShare = 16
	// Lookups of names may hold one part in waitingLookupShare of a port's connections, so that reads by hash outlast an outage.
	waitingLookupShare = 2
)

// Config configures a gateway.
type Config struct {
	DataDirectory string
	// LinkAddress is the listen address for peers and other servers.
	LinkAddress string
	// AdvertiseAddress is the host:port that they dial, and the gateway's identity. The default is LinkAddress.
	AdvertiseAddress string
	// Site, if not empty, names the servers that can fail together with this one.
	Site        string
	HTTPAddress string
	// PublicURL is redirect.Config.PublicURL. It saves most of the bytes between gateways, but is empty by default because only the
	// operator knows it. Set it if browsers can reach each gateway; see journal/redirects.md.
	PublicURL string
	// S3Address, if not empty, is the listen address of the S3 endpoint.
	S3Address string
	// S3Domains is s3api.Config.Domains.
	S3Domains []string
	// TLSCertificateFile and TLSKeyFile, in PEM format, enable HTTPS. Replaced files take effect within a minute.
	TLSCertificateFile string
	TLSKeyFile         string
	Cluster            *identity.ClusterFile
	// CacheBytes and DiskCacheBytes are the sizes of the caches in memory and on disk. Zero disables each.
	CacheBytes, DiskCacheBytes int64
	// LocationIndexBytes is gateway.Config.LocationIndexBytes.
	LocationIndexBytes int64
	Memory             memorybudget.Budget
	// PartitionCache caches each block on one gateway, so that the caches add up. Without it, no byte passes between
	// gateways, and peers send more. Turn it off only if each cache holds the popular files; see journal/gateway-topology.md.
	PartitionCache bool
	MaxFileBytes   int64
	PublicRead     bool
	// TrustDisk serves reads with the cached directory's credentials, and without tombstones, until the catalog confirms the
	// gateway. It is off because that can serve deleted files and accept revoked credentials. Turn it on for one start if the catalog
	// has no quorum and no gateway kept running; see journal/gateway-confirmation.md.
	TrustDisk bool
	// OpenSession, if not nil, lets tokens run the operator's jobs. Each job closes its session.
	OpenSession func(*identity.ClusterFile, *slog.Logger) httpapi.OperatorSession
	// PeerSendDelay is hub.Config.PeerSendDelay.
	PeerSendDelay time.Duration
	// SizeScale is gateway.Config.SizeScale.
	SizeScale float64
	Logger    *slog.Logger

	// onShardCount, if not nil, receives the shard count of each directory.
	onShardCount func(shardCount uint32)
}

// GetShareAfterCache returns one part in divisor of the memory budget, less what CacheBytes takes beyond its default.
func (c *Config) GetShareAfterCache(divisor int64) int64 {
	return c.Memory.DeductCache(c.CacheBytes, CacheDivisor).GetShare(divisor)
}

// daemon holds the components of a running gateway.
type daemon struct {
	config       Config
	logStore     *storehost.Host
	pool         *link.Pool
	keyring      *auth.Keyring
	peers        *hub.Hub
	names        *names.Store
	cluster      *clusterclient.Client
	dashboard    *dashboard.Dashboard
	files        *gateway.Gateway
	registrar    *registrar
	resources    *wire.GatewayResources
	proxy        *readproxy.Proxy
	proxiedReads *readproxy.Server
	redirects    *redirect.Router
	reachability *reachability.Monitor
	drain        drainState
	instanceID   uint64
	isReady      atomic.Bool
	// isAddressVerified is set once this gateway has answered at its advertised address.
	isAddressVerified atomic.Bool
}

// Run serves until ctx ends, then drains its requests and returns nil. It needs no coordinator to start.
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
	// Another cluster's directory would look like a later history to the coordinators.
	_, statErr := os.Stat(filepath.Join(config.DataDirectory, directoryFileName))
	if err := datadirectory.ClaimDirectory(config.DataDirectory, config.Cluster.Key, statErr == nil); err != nil {
		return err
	}
	if err := preventDowngrade(filepath.Join(config.DataDirectory, spoolDirectoryName)); err != nil {
		return err
	}
	fdtable.Reserve()
	defer ballast.Reserve()()
	hugepages.AdviseHeap()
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
	pool := compat.NewGatewayPool(authority)
	defer pool.Close()
	mux := link.NewMux()
	var startedFiles atomic.Pointer[gateway.Gateway]
	computeRequiredMemory := func() int64 {
		if files := startedFiles.Load(); files != nil {
			return files.ComputeRequiredMemory(config.Memory)
		}
		return memorybudget.ComputeRequiredBytes()
	}
	logStore, err := storehost.Start(storehost.Config{
		Memory: config.Memory, ComputeRequiredMemory: computeRequiredMemory,
		DataDirectory: config.DataDirectory, AdvertiseAddress: config.AdvertiseAddress, Site: config.Site,
		Cluster: config.Cluster, Logger: config.Logger,
	}, pool, mux)
	if err != nil {
		return err
	}
	defer logStore.Close()
	d := &daemon{
		config: config, pool: pool, logStore: logStore, keyring: auth.NewKeyring(authority), instanceID: rand.Uint64() | 1,
		registrar: newRegistrar(config), proxiedReads: readproxy.NewServer(config.Logger),
	}
	if d.resources, err = identifyResources(config.DataDirectory, linkListener.Addr()); err != nil {
		config.Logger.Warn("the data directory has no ID, so a restart after a crash may count as a replacement", "error", err)
	}
	d.peers = hub.New(hub.Config{
		UseInvitation: d.useInvitation,
		Authority:     authority, Pool: pool, AdvertiseAddress: config.AdvertiseAddress, ServerMux: mux, Logger: config.Logger,
		PeerSendDelay: config.PeerSendDelay, IsDirectoryConfirmed: d.registrar.isConfirmed, LastSeenPath: filepath.Join(config.DataDirectory, "last-seen.json"),
		ServerProtocols: map[string]func(net.Conn){readproxy.ServerName: d.proxiedReads.AddConnection}, IsHealthy: func() bool { return d.checkHealth() == nil },
		IsRefusingReads: func() bool { return d.files.IsRefusingReads() },
	})
	d.cluster = clusterclient.New(clusterclient.Options{
		Pool: pool, CoordinatorAddresses: config.Cluster.CoordinatorAddresses,
		CachePath: filepath.Join(config.DataDirectory, directoryFileName), Logger: config.Logger,
		OnDirectory: d.applyDirectory, AsksGateways: true,
	})
	defer d.cluster.Close()
	accessKeys := &accessKeyChecker{getDirectory: d.cluster.GetDirectory, root: d.cluster.GetLeader(wire.RootGroup)}
	d.keyring.ConfirmAbsence = func(accessKey string) bool { return accessKeys.confirmAbsence(ctx, accessKey) }
	wire.GetConfirmedDirectory.Handle(mux, d.registrar.serveConfirmedDirectory)
	wire.GetStoredDirectory.Handle(mux, d.getStoredDirectory)
	wire.AnnounceCoordinators.Handle(mux, d.watchAnnouncedCoordinators)
	wire.ReadStoredPosition.Handle(mux, d.readStoredPosition)
	wire.GetGatewayIdentity.Handle(mux, d.getIdentity)
	d.registerUpdateHandlers(mux)

	metrics := prometheus.NewRegistry()
	metrics.MustRegister(logStore, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	metrics.MustRegister(config.Memory.NewCollector(computeRequiredMemory))
	d.redirects = d.newRedirectRouter(metrics)
	files, err := d.startGateway(metrics)
	if err != nil {
		return err
	}
	defer files.Close()
	d.files = files
	startedFiles.Store(files)
	files.RegisterHandlers(mux)
	d.reachability = d.newReachabilityMonitor()
	logStore.SetGatewayCheck(d.checkHealth)
	wire.GetReachability.Handle(mux, d.reachability.ServeRequest)
	d.registrar.start(func(directory *wire.Directory, registration locate.Registration) {
		files.SetRegistration(registration)
		d.keyring.SetDirectory(directory)
	})
	defer d.registrar.stop()
	d.proxy = readproxy.New(readproxy.Config{
		Address: config.AdvertiseAddress, PublicRead: config.PublicRead, TLS: authority.NewClientTLS(),
		IsConfirmed: files.IsConfirmed, GetDirectory: d.cluster.GetDirectory, GetGateway: d.getGateway, Logger: config.Logger,
	})
	defer d.proxy.Close()
	d.names = names.New(names.Config{
		Key: config.Cluster.Key, Files: files, Cluster: d.cluster, CacheBytes: config.CacheBytes / nameCacheShare, Metrics: metrics, Logger: config.Logger,
		MaxWaitingLookups: httpserver.GetConnectionLimit() / waitingLookupShare,
	})
	defer d.names.Close()
	d.names.RegisterHandlers(mux)
	d.dashboard = d.newDashboard(files, tlsConfig)
	wire.GetGatewayStatus.Handle(mux, d.dashboard.GetGatewayStatus)
	wire.GetOverview.HandleWithPayload(mux, d.dashboard.ServeOverview)
	metrics.MustRegister(d.dashboard, newCertificateGauge(tlsConfig))
	api := d.newHTTPHandler(files, metrics)
	acceptAll := func(*http.Request) bool { return true }
	apiHandler := d.wrapReads(readproxy.EndpointAPI, d.dashboard.Wrap(api), httpapi.IsArchivePath, httpapi.IsFileRead)
	apiHandler = d.redirects.ServeTickets(d.addRedirects(readproxy.EndpointAPI, d.addFileBrowser(apiHandler), httpapi.IsFileRead))
	apiRefusals := files.GetReadMeter().Wrap(http.HandlerFunc(api.ServeRefusal), httpapi.IsFileRead)
	endpoints := []endpoint{
		d.newEndpoint(d.routeHealthChecks(apiHandler, api, acceptAll, false), d.routeHealthChecks(apiRefusals, api, acceptAll, false), tlsConfig, httpListener),
		{serve: d.proxiedReads.Serve, shutdown: d.proxiedReads.Shutdown},
	}
	if config.S3Address != "" {
		s3Listener, err := net.Listen("tcp", config.S3Address)
		if err != nil {
			return fmt.Errorf("S3 address: %w", err)
		}
		defer s3Listener.Close()
		handler := d.newS3Handler(files, metrics)
		s3Handler := d.addRedirects(readproxy.EndpointS3, d.wrapReads(readproxy.EndpointS3, handler, acceptAll, handler.IsFileRead), handler.IsFileRead)
		s3Refusals := files.GetReadMeter().Wrap(http.HandlerFunc(handler.ServeRefusal), handler.IsFileRead)
		addHealthChecks := func(next http.Handler) http.Handler {
			return d.routeHealthChecks(next, api, handler.IsAnonymousListing, true)
		}
		endpoints = append(endpoints, d.newEndpoint(addHealthChecks(s3Handler), addHealthChecks(s3Refusals), tlsConfig, s3Listener))
	}
	config.Logger.Info("gateway listening", "http_address", httpListener.Addr().String(), "s3_address", config.S3Address, "link_address", config.AdvertiseAddress)
	return d.serve(ctx, endpoints, linkListener)
}

func (d *daemon) startGateway(metrics prometheus.Registerer) (*gateway.Gateway, error) {
	config := gateway.Config{
		Key: d.config.Cluster.Key, Peers: d.peers, Cluster: d.cluster, SpoolDirectory: filepath.Join(d.config.DataDirectory, spoolDirectoryName),
		Address: d.config.AdvertiseAddress, GetGateway: d.getGateway, OfferRedirect: d.redirects.Offer,
		CacheDirectory: filepath.Join(d.config.DataDirectory, "cache"), CacheBytes: d.config.CacheBytes, DiskCacheBytes: d.config.DiskCacheBytes,
		LocationIndexBytes: d.config.LocationIndexBytes, MaxFileBytes: d.config.MaxFileBytes, SizeScale: d.config.SizeScale, Metrics: metrics, Logger: d.config.Logger,
	}
	if d.config.PartitionCache && d.config.CacheBytes+d.config.DiskCacheBytes > 0 {
		config.GetCacheOwner = d.peers.GetOwnerGateway
	}
	config.Resources, config.RepairBufferBytes = d.resources, d.config.GetShareAfterCache(repairBufferDivisor)
	return gateway.New(config)
}

func (d *daemon) serve(ctx context.Context, endpoints []endpoint, linkListener net.Listener) error {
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
	group.Go(func() error { return d.claimAdvertisedAddress(ctx) })
	group.Go(func() error { d.dashboard.Run(ctx); return nil })
	group.Go(func() error { d.reachability.Run(ctx); return nil })
	group.Go(func() error { d.detectReadiness(ctx); return nil })
	<-ctx.Done()
	d.stopServing(hubContext, endpoints)
	stopHub()
	return group.Wait()
}

func (d *daemon) getGateway(address string) link.Caller { return d.pool.Get(address) }

// applyDirectory receives directories that may be old. Only the registrar passes one on to the checks of clients' requests.
func (d *daemon) applyDirectory(directory *wire.Directory) {
	if d.config.onShardCount != nil {
		d.config.onShardCount(directory.GetSettings().GetShardCount())
	}
	d.peers.SetDirectory(directory)
	d.logStore.AddCoordinators(directory.CoordinatorAddresses)
	d.registrar.applyDirectory(directory)
}

func (d *daemon) getStoredDirectory(context.Context, *wire.Empty) (*wire.Directory, error) {
	if directory := d.cluster.GetDirectory(); directory != nil {
		return directory, nil
	}
	return nil, link.Errorf(link.CodeUnavailable, "gateway %s has no directory yet", d.config.AdvertiseAddress)
}

func (d *daemon) watchAnnouncedCoordinators(_ context.Context, request *wire.AnnounceCoordinatorsRequest) (*wire.Empty, error) {
	d.cluster.WatchCoordinators(request.CoordinatorAddresses)
	return &wire.Empty{}, nil
}
