package labcli

import (
	"os"
	"os/signal"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/lab/load"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func newReplayCommand() *cobra.Command {
	options := replay.NewDefaultOptions()
	options.BasePort = localcluster.DefaultBasePort
	var (
		traceDirectory string
		waitsForSignal bool
	)
	command := &cobra.Command{
		Use:   "replay --trace DIR --directory DIR",
		Short: "Run a local cluster whose peer processes follow a churn trace",
		Long: `Starts a local cluster, writes DIR/cluster.json, imports the warm-up days as history, and then starts and ends peer
processes as the trace says. Half of the departures are silent. When the hours end, it starts every peer that has not
left permanently, prints its report, and runs until SIGINT or SIGTERM.

With --cluster-file, it runs only its --slice of the peers against servers on other machines, and takes their settings.`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&traceDirectory, "trace", "", "directory of the trace")
	flags.StringVar(&options.Directory, "directory", "", "new directory for the cluster's data and cluster.json")
	flags.BoolVar(&options.PublicRead, "public-read", false, "allow reads without a token")
	flags.BoolVar(&waitsForSignal, "wait-for-signal", false, "start churn at SIGUSR1, so that files can be loaded first")
	flags.StringVar(&options.ClusterFile, "cluster-file", "", "cluster file of running servers, after import-history; only peers are then started")
	addSliceFlags(flags, &options.Slice, &options.StartTime, "peers")
	settingsFlags := addReplayFlags(flags, &options)
	command.MarkFlagsMutuallyExclusive("start-time", "wait-for-signal")
	cliutil.RequireFlags(command, "trace", "directory")

	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := completeReplayOptions(&options, settingsFlags, load.DefaultMeanFileSize); err != nil {
			return err
		}
		options.Logger = newProgressLogger(command)
		var startSignals chan os.Signal
		if waitsForSignal {
			// The handler is installed before cluster.json appears, which tells a script that it may send the signal.
			startSignals = make(chan os.Signal, 1)
			if err := notifyStartSignal(startSignals); err != nil {
				return err
			}
			defer signal.Stop(startSignals)
		}
		source, err := trace.Load(traceDirectory, options.Seed)
		if err != nil {
			return err
		}
		return runReplay(command, source, options, startSignals)
	}
	return command
}

// addPlanFlags adds the flags that select the peers and their history.
func addPlanFlags(flags *pflag.FlagSet, options *replay.Options) {
	flags.IntVar(&options.PeerCount, "peers", options.PeerCount, "peers, chosen from the members during the replayed hours; 0 selects all")
	flags.Float64Var(&options.WarmupDays, "warmup-days", options.WarmupDays, "days at the trace's start that are imported as history")
	flags.Float64Var(&options.Hours, "hours", options.Hours, "trace hours replayed after the warm-up; 0 selects the rest of the trace")
	flags.Float64Var(&options.UplinkScale, "uplink-scale", options.UplinkScale, "factor applied to every peer's uplink limit")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of every random choice but file content")
}

func addReplayFlags(flags *pflag.FlagSet, options *replay.Options) *cliutil.SettingsFlags {
	addPlanFlags(flags, options)
	flags.Float64Var(&options.TimeScale, "time-scale", options.TimeScale, "trace seconds per real second")
	flags.IntVar(&options.PeersPerProcess, "peers-per-process", 1, "peers that share each process; above 1 they run this program's peer code (Linux)")
	flags.DurationVar(&options.PeerDelay, "peer-delay", 0, "delay that is added to each round trip between a gateway and a peer")
	flags.IntVar(&options.BasePort, "base-port", options.BasePort, "first of the cluster's ports; 0 selects free ports")
	flags.IntVar(&options.GatewayCount, "gateways", options.GatewayCount, "number of gateways")
	flags.IntVar(&options.CoordinatorCount, "coordinators", options.CoordinatorCount, "number of coordinators")
	flags.Var((*cliutil.ByteSize)(&options.GatewayCacheBytes), "gateway-cache-bytes", "size of each gateway's cache in memory; 0 also disables the disk cache")
	flags.BoolFunc("no-disk-cache", "disable the gateways' disk caches, which have room for every scaled file", func(text string) error {
		isDisabled, err := strconv.ParseBool(text)
		if isDisabled {
			options.GatewayDiskCacheBytes = localcluster.NoGatewayCache
		}
		return err
	})
	flags.StringVar(&options.Settings.Policy, "policy", "holdfast", "placement and repair policy")
	flags.StringVar(&options.Executable, "executable", "", "path of the holdfast program (default: beside this program, or on PATH)")
	settingsFlags := cliutil.AddSettingsFlags(flags, options.Settings)
	volumeFlag := flags.Lookup("max-volume-bytes")
	volumeFlag.DefValue = "0"
	volumeFlag.Usage += " (default: 256MiB times the mean file size over 1.5MB)"
	return settingsFlags
}

// completeReplayOptions sets the defaults that depend on other flags, and returns a usage error for invalid values.
func completeReplayOptions(options *replay.Options, settingsFlags *cliutil.SettingsFlags, meanFileSize int64) error {
	options.Settings.ReplicaCount = wire.ChooseReplicaCount(options.CoordinatorCount)
	options.Settings.MaxVolumeBytes = replay.ScaleVolumeBytes(meanFileSize)
	if err := settingsFlags.Apply(options.Settings); err != nil {
		return err
	}
	return cliutil.WithExitCode(cliutil.ExitUsage, options.Validate())
}

// runReplay treats SIGINT and SIGTERM as a normal end once the cluster is up. A nil startSignals starts churn at once.
func runReplay(command *cobra.Command, source *trace.Trace, options replay.Options, startSignals <-chan os.Signal) error {
	ctx := command.Context()
	running, err := replay.Start(ctx, source, options)
	if err != nil {
		return err
	}
	defer running.Stop()
	if startSignals != nil {
		options.Logger.Info("cluster is ready; send SIGUSR1 to start churn", "pid", os.Getpid())
		select {
		case <-startSignals:
		case <-ctx.Done():
		}
	}
	if err = running.Run(ctx); err == nil {
		err = running.Finish()
	}
	if err != nil && ctx.Err() == nil {
		return err
	}
	report := running.BuildReport()
	if err := printReport(command, &report); err != nil {
		return err
	}
	if ctx.Err() == nil {
		options.Logger.Info("churn ended; the cluster runs until SIGINT or SIGTERM")
		<-ctx.Done()
	}
	return nil
}
