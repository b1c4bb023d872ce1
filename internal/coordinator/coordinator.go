// Package coordinator runs the coordinator role: its replicas of the root group and of catalog shards, its view of the
// peers, and the services of the groups that it leads.
package coordinator

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/background"
	"github.com/selwyn-commons/holdfast/internal/base/ballast"
	"github.com/selwyn-commons/holdfast/internal/base/batch"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/memorybudget"
	"github.com/selwyn-commons/holdfast/internal/cluster/lease"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/changeset"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/coordinator/shardleader"
	"github.com/selwyn-commons/holdfast/internal/coordinator/upgrade"
	"github.com/selwyn-commons/holdfast/internal/coordinator/verifyjob"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/selection"
	"github.com/selwyn-commons/holdfast/internal/protocol/compat"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxConcurrentRequests bounds the requests of one server's connection.
const maxConcurrentRequests = 1 << 14

// Config describes a coordinator.
type Config struct {
	DataDirectory string
	ListenAddress string
	// AdvertiseAddress identifies the coordinator in the directory. It defaults to ListenAddress.
	AdvertiseAddress string
	// Site, if not empty, names the servers that can fail together with this one.
	Site string
	// MetricsAddress, if not empty, serves /metrics and /healthz.
	MetricsAddress string
	Cluster        *identity.ClusterFile
	// TrustDisk lets the replicas cold-start without the log stores' confirmation that the disks are current.
	TrustDisk bool
	// IndexedFiles bounds the files that the coordinator keeps in memory for lookups. Zero reads each from disk.
	IndexedFiles int64
	// CacheBytes is consensus.Config.CacheBytes. The default follows from Memory.
	CacheBytes int64
	Memory     memorybudget.Budget
	Logger     *slog.Logger
}

type coordinator struct {
	config Config
	pool   *link.Pool
	host   *consensus.Host
	// forwardingPool is separate from pool, so that forwarded calls do not count against the limits of Raft's connections.
	forwardingPool *link.Pool
	// opened is closed once host is set. Groups can start leading before Open returns.
	opened          chan struct{}
	view            *presence.View
	changedPeers    *changeset.Set[uint64, struct{}]
	logStores       selection.Registry
	upgrader        *upgrade.Upgrader
	positionReports upgrade.ReportTable
	// fileLeases and nameLeases grant the leases of all shards in leaders.
	fileLeases, nameLeases *lease.Server
	absenceQueries         *batch.Batcher[absenceQuery, string]
	transferCapacities     *capacityTable
	// bootstrapMutex serializes Bootstrap calls.
	bootstrapMutex sync.Mutex
	// isBootstrapped is set if this process created its replicas, which then cannot be old.
	isBootstrapped atomic.Bool
	// indexBudget is the number of files that the indexes may still add.
	indexBudget atomic.Int64
	// exportBarriers has the shards whose views a backup is fixing.
	exportBarriers exportBarrierTable
	// verifications is nil unless this coordinator leads shard 0.
	verifications atomic.Pointer[verifyjob.Controller]
	// background runs all work that no client's read or change waits for.
	background *background.Class
	// unreachedGatewayCount is the greatest recent number of lost gateways, for wire.CoordinatorStatus.
	unreachedGatewayCount atomic.Uint32

	mutex sync.RWMutex
	// peer table is nil until the root replica has state. peerTableChanged is closed and replaced when it changes.
	peerTable        *loadedPeerTable
	peerTableChanged chan struct{}
	// leaders holds the shards that this coordinator serves as leader, by shard index.
	leaders map[uint32]*shardleader.Leader
	// indexes holds the file indexes of the shards that this coordinator leads. It is replaced, never modified.
	indexes map[uint32]*catalog.FileIndex
}

// Run serves until ctx ends or storage fails.
func Run(ctx context.Context, config Config) (err error) {
	if config.AdvertiseAddress == "" {
		config.AdvertiseAddress = config.ListenAddress
	}
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	if config.IndexedFiles < 0 {
		return fmt.Errorf("indexed-files is %d; expected 0 or more", config.IndexedFiles)
	}
	config.CacheBytes = cmp.Or(config.CacheBytes, consensus.ChooseCacheBytes(config.Memory))
	defer ballast.Reserve()()
	unlock, err := fsutil.LockDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, unlock()) }()
	if err := claimDataDirectory(config); err != nil {
		return err
	}

	authority := identity.NewAuthority(config.Cluster.Key)
	c := &coordinator{
		config: config, opened: make(chan struct{}),
		changedPeers: changeset.New[uint64, struct{}](), peerTableChanged: make(chan struct{}),
		leaders: map[uint32]*shardleader.Leader{}, background: background.NewClass(runtime.GOMAXPROCS(0)),
	}
	// A cold start asks outdated gateways for a log too.
	c.pool = compat.NewPool(authority, logstore.ReportMethod.ID)
	c.upgrader, c.absenceQueries = c.newUpgrader(), newAbsenceBatcher(network{c}.findGateway)
	c.transferCapacities = newCapacityTable(network{c}.findGateway)
	c.indexBudget.Store(config.IndexedFiles)
	defer c.pool.Close()
	c.forwardingPool = compat.NewPool(authority)
	defer c.forwardingPool.Close()
	c.view = presence.NewView(c.pool, func(peerID uint64) { c.changedPeers.Put(peerID, struct{}{}) })
	defer c.view.Close()
	mux := link.NewMux()
	c.fileLeases, c.nameLeases = lease.StartServer(lease.Files, mux, config.Logger), lease.StartServer(lease.Names, mux, config.Logger)
	defer c.fileLeases.Close()
	defer c.nameLeases.Close()
	c.registerRootMethods(mux)
	c.registerShardMethods(mux)
	c.registerOperatorMethods(mux)
	c.registerMonitorMethods(mux)
	c.registerLogStoreMethods(mux)
	c.registerUpgradeMethods(mux)
	wire.ForwardToLeader.HandleWithPayload(mux, c.forwardToLeader)
	c.host, err = consensus.Open(consensus.Config{
		Directory: filepath.Join(config.DataDirectory, groupsDirectoryName), Address: config.AdvertiseAddress, Pool: c.pool,
		Logger: config.Logger, CacheBytes: config.CacheBytes, TrustDisk: config.TrustDisk, NewStateMachine: newStateMachine, Lead: c.lead,
		ListPossibleStores: c.listPossibleStores,
		Background:         c.background,
		ListFilledStores:   c.listFilledStores,
		MayLackStores:      c.mayLackStores,
	}, mux)
	if err != nil {
		return err
	}
	close(c.opened)
	defer func() { err = errors.Join(err, c.host.Close()) }()
	return c.serve(ctx, authority, mux)
}

func newStateMachine(groupID uint32) consensus.StateMachine {
	if groupID == wire.RootGroup {
		return catalog.NewRoot()
	}
	return catalog.NewShard()
}

func (c *coordinator) serve(ctx context.Context, authority *identity.Authority, mux *link.Mux) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", c.config.ListenAddress)
	if err != nil {
		return err
	}
	c.config.Logger.Info("coordinator is listening", "address", listener.Addr().String())
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		return link.Serve(groupContext, listener, authority.NewServerTLS(), func(state tls.ConnectionState) (link.Options, error) {
			principal, err := authority.Identify(state)
			if err == nil && principal.Role != identity.RoleServer {
				err = link.Errorf(link.CodeDenied, "a coordinator accepts only the archive's servers; peers connect to gateways")
			}
			options := link.Options{Handler: mux, MaxConcurrentRequests: maxConcurrentRequests}
			if err == nil && compat.IsOutdated(state) {
				options.Handler = link.CallerFunc(c.refuseOutdatedCall)
			}
			return options, err
		})
	})
	group.Go(func() error { return c.followRoot(groupContext) })
	group.Go(func() error { return c.selectLogStores(groupContext) })
	group.Go(func() error { return c.saveModels(groupContext) })
	group.Go(func() error { return c.applyMemberships(groupContext) })
	if c.config.MetricsAddress != "" {
		group.Go(func() error { return c.serveMetrics(groupContext, mux) })
	}
	group.Go(func() error {
		select {
		case <-groupContext.Done():
			return nil
		case <-c.host.Done():
			return fmt.Errorf("catalog storage failed: %w", c.host.Err())
		}
	})
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}
