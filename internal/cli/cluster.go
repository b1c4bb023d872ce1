package cli

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/base/memorybudget"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/gateway/gatewayd"
)

// maxLocalPeerCount keeps the launcher, which has a thread per node, below the Go runtime's limit of 10,000 threads.
const maxLocalPeerCount = 9000

const (
	localGatewayCacheBytes = 256 << 20
	// minLocalServerBytes is the least budget of each server. A budget is a limit, so their sum may exceed the machine's memory.
	minLocalServerBytes = 2 << 30
)

type clusterUpFlags struct {
	directory                  string
	peerCount                  int
	gatewayCount               int
	coordinatorCount           int
	siteCount                  int
	basePort                   int
	cacheBytes, diskCacheBytes cliutil.ByteSize
	publicRead                 bool
	settings                   *cliutil.SettingsFlags
}

func newClusterCommand() *cobra.Command {
	f := &clusterUpFlags{cacheBytes: localGatewayCacheBytes, diskCacheBytes: gatewayd.DefaultDiskCacheBytes}
	up := &cobra.Command{
		Use:   "up",
		Short: "Run a whole cluster on this machine",
		Long: `Run a cluster on loopback, each node as its own process, until SIGINT or SIGTERM.
DIR/cluster.json appears when uploads are accepted. Running the command again reopens the same data.`,
		Example: "  holdfast cluster up --directory trial --peers 50",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return f.runCluster(command) },
	}
	flags := up.Flags()
	flags.Var((*cliutil.Path)(&f.directory), "directory", "directory for all of the cluster's data and logs")
	flags.IntVar(&f.peerCount, "peers", localcluster.DefaultPeerCount, "number of peers")
	flags.IntVar(&f.gatewayCount, "gateways", 1, "number of gateways")
	flags.IntVar(&f.coordinatorCount, "coordinators", 1, "number of coordinators")
	flags.IntVar(&f.siteCount, "sites", 0, "number of sites, each with consecutive gateways and coordinators, by default one of each (default: none)")
	flags.IntVar(&f.basePort, "base-port", localcluster.DefaultBasePort, "first of the cluster's ports; 0 selects free ports")
	flags.Var(&f.cacheBytes, "gateway-cache-bytes", "size of each gateway's cache in memory; 0 also disables the disk cache, unless its size is given")
	flags.Var(&f.diskCacheBytes, "gateway-disk-cache-bytes", "size of each gateway's cache on disk; 0 disables it")
	flags.BoolVar(&f.publicRead, "public-read", false, "allow file reads without a token")
	f.settings = cliutil.AddSettingsFlags(flags, localcluster.NewDefaultSettings(1))
	cliutil.RequireFlags(up, "directory")
	return newParentCommand("cluster", "Run a local cluster", up)
}

// buildOptions applies the given flags to the stored cluster's options, or all flags for a new cluster.
func (f *clusterUpFlags) buildOptions(command *cobra.Command) (localcluster.Options, error) {
	options, isStored, err := localcluster.LoadOptions(f.directory)
	switch {
	case err != nil:
		return options, err
	case f.peerCount < 0 || f.peerCount > maxLocalPeerCount:
		return options, cliutil.UsageErrorf("--peers is %d; expected 0 to %d", f.peerCount, maxLocalPeerCount)
	case f.gatewayCount < 1 || f.coordinatorCount < 1:
		return options, cliutil.UsageErrorf("--gateways is %d and --coordinators is %d; expected at least 1 of each", f.gatewayCount, f.coordinatorCount)
	}
	for name, count := range map[string]*int{"gateways": &f.gatewayCount, "coordinators": &f.coordinatorCount} {
		if !command.Flags().Changed(name) {
			*count = max(*count, f.siteCount)
		}
	}
	applies := func(flagName string) bool { return !isStored || command.Flags().Changed(flagName) }
	if applies("peers") {
		peers := localcluster.GeneratePeers(f.peerCount)
		copy(peers, options.Peers)
		options.Peers = peers
	}
	if applies("gateways") {
		options.GatewayCount = f.gatewayCount
	}
	if applies("coordinators") {
		options.CoordinatorCount = f.coordinatorCount
	}
	if applies("sites") {
		options.SiteCount = f.siteCount
	}
	if applies("base-port") {
		options.BasePort = f.basePort
	}
	if !isStored {
		options.Settings = localcluster.NewDefaultSettings(f.coordinatorCount)
		if err := cliutil.ApplyRetentionVariable(options.Settings); err != nil {
			return options, err
		}
	}
	options.PublicRead = f.publicRead
	options.ServerMemoryBytes = max(memorybudget.Detect().GetShare(int64(options.GatewayCount+options.CoordinatorCount)), minLocalServerBytes)
	if options.GatewayCacheBytes = int64(f.cacheBytes); f.cacheBytes == 0 {
		options.GatewayCacheBytes = -1
	}
	if options.GatewayDiskCacheBytes = 0; command.Flags().Changed("gateway-disk-cache-bytes") {
		options.GatewayDiskCacheBytes = cmp.Or(int64(f.diskCacheBytes), localcluster.NoGatewayCache)
	}
	if isStored {
		return options, f.settings.ApplyToExisting(options.Settings)
	}
	return options, f.settings.Apply(options.Settings)
}

func (f *clusterUpFlags) runCluster(command *cobra.Command) error {
	options, err := f.buildOptions(command)
	if err != nil {
		return err
	}
	if options.Executable, err = os.Executable(); err != nil {
		return err
	}
	options.Logger = cliutil.NewLogger(command, slog.LevelInfo)
	ctx := command.Context()
	cluster, err := localcluster.Start(ctx, options)
	switch {
	case errors.Is(err, localcluster.ErrConflict):
		return cliutil.WithExitCode(cliutil.ExitConflict, err)
	case errors.Is(err, localcluster.ErrInvalidOptions):
		return cliutil.WithExitCode(cliutil.ExitUsage, err)
	case err != nil:
		return err
	}
	defer cluster.Stop()
	path, gateways := cluster.GetManifestPath(), cluster.Manifest().Gateways
	err = cliutil.PrintResult(command, map[string]any{"cluster": path, "gateways": gateways, "peer_count": len(options.Peers)},
		fmt.Sprintf("The cluster is running at %s with %d peers. Press Ctrl-C to stop it.\nTo store a file: holdfast put --cluster %s FILE\n",
			gateways[0], len(options.Peers), path))
	if err == nil {
		<-ctx.Done()
		options.Logger.Info("stopping all nodes")
	}
	return err
}
