package replay

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/lab/remote"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
)

// connectServers returns a replay of all peers, without processes, whose settings are those of the servers.
func connectServers(ctx context.Context, source *trace.Trace, options Options) (*Replay, error) {
	servers, err := remote.Connect(ctx, options.ClusterFile, options.Logger)
	if err != nil {
		return nil, err
	}
	options.Settings = servers.Directory.Settings
	p, err := buildPlan(source, &options)
	if err != nil {
		servers.Close()
		return nil, err
	}
	r := &Replay{options: options, servers: servers}
	r.driver = newChurnDriver(p, &r.options)
	return r, nil
}

// ImportHistory prepares the new cluster of options.ClusterFile for the slices of a replay: it stops policy time at the
// end of the warm-up, and imports every peer's history. options.Logger must be set.
func ImportHistory(ctx context.Context, source *trace.Trace, options Options) (Report, error) {
	r, err := connectServers(ctx, source, options)
	if err != nil {
		return Report{}, err
	}
	defer r.servers.Close()
	if r.servers.Directory.Clock != nil {
		return Report{}, errors.New("the cluster already has a replay's clock; a replay needs a new cluster")
	}
	r.origin = computePolicyOrigin(time.Now())
	return r.BuildReport(), r.importWarmup(ctx, r.servers.Client, r.servers.GetPeerID)
}

// startSlice starts the slice's peers that are online at the end of the warm-up. It does not wait for them to connect.
func startSlice(ctx context.Context, source *trace.Trace, options Options) (*Replay, error) {
	r, err := connectServers(ctx, source, options)
	if err != nil {
		return nil, err
	}
	if err := r.startSlicePeers(ctx); err != nil {
		r.servers.Close()
		return nil, err
	}
	return r, nil
}

func (r *Replay) startSlicePeers(ctx context.Context) (err error) {
	p, directory := r.driver.plan, r.servers.Directory
	// The first slice sets the running clock in advance, but that too starts at the end of the warm-up.
	r.origin = time.UnixMilli(directory.Clock.GetPolicyMs()).Add(-p.start)
	if directory.Clock == nil || computePolicyOrigin(r.origin.Add(-time.Second)).Sub(r.origin).Abs() > time.Millisecond {
		return fmt.Errorf("the cluster's policy time is not at the end of %v warm-up days; run import-history on a new cluster first", r.options.WarmupDays)
	}
	p.filterPeers(r.options.Slice)
	r.driver = newChurnDriver(p, &r.options)
	if err := createDirectory(&r.options); err != nil {
		return err
	}
	gatewayAddresses := directory.GatewayAddresses
	if r.options.Archive != nil {
		gatewayAddresses = r.options.Archive.GatewayAddresses
	}
	r.options.Logger.Info("starting peers", "peers", len(p.peers), "directory", r.options.Directory)
	err = r.startCluster(localcluster.Options{
		Directory: r.options.Directory, Executable: r.options.Executable, Peers: p.listPeerOptions(), Logger: r.options.Logger,
		PeerDelay: r.options.PeerDelay, IgnoresDiskSize: true,
	}, func(options localcluster.Options) (*localcluster.Cluster, error) {
		return localcluster.StartPeers(ctx, options, r.servers.Authority, gatewayAddresses)
	})
	r.meter = &peerMeter{plan: p, cluster: r.cluster, client: r.servers.Client, pool: r.servers.Pool, getPeerID: r.servers.GetPeerID}
	return err
}
