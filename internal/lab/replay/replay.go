package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/lab/partition"
	"github.com/selwyn-commons/holdfast/internal/lab/remote"
	"github.com/selwyn-commons/holdfast/internal/lab/swarm"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	manifestInterval = 250 * time.Millisecond
	rootCallTimeout  = time.Minute
)

// Replay is a running cluster whose peers follow a trace.
type Replay struct {
	options Options
	driver  *churnDriver
	cluster *localcluster.Cluster
	// servers is nil unless Options.ClusterFile is set.
	servers *remote.Servers
	// swarm is nil if each peer has its own process.
	swarm *swarm.Swarm
	meter *peerMeter
	// origin is the policy time of trace time 0.
	origin time.Time
}

// Start starts the servers, imports the warm-up, and starts the peers that are online at its end.
// It returns when uploads are accepted, with policy time stopped. The caller must call Stop.
func Start(ctx context.Context, source *trace.Trace, options Options) (*Replay, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.ClusterFile != "" {
		return startSlice(ctx, source, options)
	}
	p, err := buildPlan(source, &options)
	if err != nil {
		return nil, err
	}
	if options.Executable == "" {
		if options.Executable, err = localcluster.FindExecutable(); err != nil {
			return nil, err
		}
	}
	if err := createDirectory(&options); err != nil {
		return nil, err
	}
	r := &Replay{options: options, origin: computePolicyOrigin(time.Now())}
	r.driver = newChurnDriver(p, &r.options)
	clusterOptions := localcluster.Options{
		Directory: options.Directory, Executable: options.Executable, BasePort: options.BasePort,
		GatewayCount: options.GatewayCount, CoordinatorCount: options.CoordinatorCount, Settings: options.Settings,
		GatewayCacheBytes: cmp.Or(options.GatewayCacheBytes, localcluster.NoGatewayCache), PublicRead: options.PublicRead, Logger: options.Logger,
		GatewayDiskCacheBytes: options.GatewayDiskCacheBytes,
		Peers:                 p.listPeerOptions(), PeerDelay: options.PeerDelay, SizeScale: options.SizeScale, IgnoresDiskSize: true,
		BeforePeers: func(ctx context.Context, cluster *localcluster.Cluster) error {
			return r.importWarmup(ctx, cluster.Client(), cluster.GetPeerID)
		},
	}
	report := r.BuildReport()
	options.Logger.Info("starting cluster", "peers", report.PeerCount, "online", report.OnlineAtStartCount, "directory", options.Directory)
	if err := r.startCluster(clusterOptions, func(options localcluster.Options) (*localcluster.Cluster, error) {
		return localcluster.Start(ctx, options)
	}); err != nil {
		return nil, err
	}
	r.meter = &peerMeter{plan: p, cluster: r.cluster, client: r.cluster.Client(), pool: r.cluster.GetPool(), getPeerID: r.cluster.GetPeerID}
	return r, nil
}

// startCluster calls start with options that run the peers in a swarm, if the replay has one.
func (r *Replay) startCluster(options localcluster.Options, start func(localcluster.Options) (*localcluster.Cluster, error)) (err error) {
	if r.options.PeersPerProcess > 1 {
		if r.swarm, err = swarm.New(len(options.Peers), r.options.PeersPerProcess); err != nil {
			return err
		}
		options.StartPeer = r.swarm.StartPeer
		r.prepareSwarm()
	}
	if r.cluster, err = start(options); err != nil && r.swarm != nil {
		r.swarm.Close()
	}
	if r.driver.nodes = r.cluster; r.options.Archive != nil {
		r.driver.nodes = archiveNodes{r.cluster, r}
	}
	return err
}

func (p *plan) listPeerOptions() (peers []localcluster.PeerOptions) {
	for _, peer := range p.peers {
		peers = append(peers, localcluster.PeerOptions{Spec: peer.spec, Stopped: !peer.onlineAtStart})
	}
	return peers
}

// importWarmup stops policy time at the end of the warm-up before it imports the history, which is then in the past.
func (r *Replay) importWarmup(ctx context.Context, client *clusterclient.Client, getPeerID func(name string) uint64) error {
	start := time.Now()
	if err := r.setClockScale(ctx, client, 0, start); err != nil {
		return err
	}
	p := r.driver.plan
	peerIDs := make([]uint64, len(p.peers))
	for index, peer := range p.peers {
		peerIDs[index] = getPeerID(peer.spec.Name)
	}
	for _, request := range splitHistory(p.buildHistory(r.origin, peerIDs)) {
		callContext, cancel := context.WithTimeout(ctx, rootCallTimeout)
		_, err := wire.ImportHistory.Call(callContext, client.GetLeader(wire.RootGroup), request)
		cancel()
		if err != nil {
			return fmt.Errorf("import warm-up history: %w", err)
		}
	}
	r.options.Logger.Info("imported warm-up history", "days", r.options.WarmupDays, "duration", time.Since(start).Round(time.Millisecond))
	return nil
}

// setClockScale changes the rate of trace time at now, which may be in the future. The first slice tells the cluster.
func (r *Replay) setClockScale(ctx context.Context, client *clusterclient.Client, scale float64, now time.Time) error {
	clock := &wire.Clock{RealMs: now.UnixMilli(), PolicyMs: r.origin.Add(r.driver.setScale(scale, now)).UnixMilli(), Scale: scale}
	if r.options.Slice.Index > 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rootCallTimeout)
	defer cancel()
	if _, err := wire.UpdateDirectory.Call(ctx, client.GetLeader(wire.RootGroup), &wire.UpdateDirectoryRequest{Clock: clock}); err != nil {
		return fmt.Errorf("set policy clock to scale %v: %w", scale, err)
	}
	return nil
}

// Run replays the window and returns at its end, with policy time running in real time.
func (r *Replay) Run(ctx context.Context) error {
	if err := partition.CheckStartTime(r.options.StartTime); err != nil {
		return err
	}
	start := cmp.Or(r.options.StartTime, time.Now())
	if err := r.setClockScale(ctx, r.getClient(), r.options.TimeScale, start); err != nil {
		return err
	}
	if err := sleepUntil(ctx, start); err != nil {
		return err
	}
	defer r.meter.startMeasurement(ctx)()
	r.options.Logger.Info("churn started", "duration", r.GetRealDuration().Round(time.Second))
	result := make(chan error, 1)
	go func() { result <- r.driver.runWindow(ctx, start) }()
	ticker := time.NewTicker(manifestInterval)
	defer ticker.Stop()
	var writtenVersion uint64
	for {
		select {
		case err := <-result:
			if err != nil {
				return err
			}
			return r.setClockScale(ctx, r.getClient(), 1, time.Now())
		case <-ticker.C:
			if version := r.driver.getProcessVersion(); version != writtenVersion && r.swarm == nil { // The pid of a swarm's peer cannot end that peer alone.
				if err := r.cluster.WriteManifest(); err != nil {
					r.options.Logger.Warn("cannot update cluster.json", "error", err)
					continue
				}
				writtenVersion = version
			}
		}
	}
}

// Finish starts every peer that has not left permanently, so that the files can be audited.
func (r *Replay) Finish() error {
	return errors.Join(r.driver.startReturningPeers(), r.cluster.WriteManifest())
}

// Stop ends every process.
func (r *Replay) Stop() {
	if r.swarm != nil {
		r.swarm.Close() // That is faster than ending each peer.
	}
	r.cluster.Stop()
	if r.servers != nil {
		r.servers.Close()
	}
}

func (r *Replay) getClient() *clusterclient.Client {
	if r.servers != nil {
		return r.servers.Client
	}
	return r.cluster.Client()
}

// GetCluster returns the cluster. Only the Replay may start and stop its peers.
func (r *Replay) GetCluster() *localcluster.Cluster { return r.cluster }

// GetRealDuration returns the time that Run takes.
func (r *Replay) GetRealDuration() time.Duration {
	return r.options.ConvertToRealDuration(r.driver.plan.end - r.driver.plan.start)
}

// ListPeers returns the current status of every peer, always in the same order.
func (r *Replay) ListPeers() []PeerStatus {
	dataDirectories := map[string]string{}
	for _, node := range r.cluster.Manifest().Nodes {
		dataDirectories[node.Name] = node.DataDirectory
	}
	statuses := r.driver.listPeerStatuses()
	for index := range statuses {
		statuses[index].DataDirectory = dataDirectories[statuses[index].Name]
	}
	return statuses
}

// CountRunningPeers returns the number of peers that the trace has online now.
func (r *Replay) CountRunningPeers() int { return r.driver.countRunningPeers() }

// BuildReport describes the replay so far.
func (r *Replay) BuildReport() Report {
	report := r.driver.buildReport()
	if r.meter != nil {
		report.Shares, report.Usage = r.meter.getResults()
	}
	return report
}
