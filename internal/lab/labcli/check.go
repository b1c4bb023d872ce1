package labcli

import (
	"context"
	"errors"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/check"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func newCheckCommand() *cobra.Command {
	options := check.NewDefaultOptions()
	var moduleDirectory string
	command := &cobra.Command{
		Use:   "check",
		Short: "Run local clusters under seeded faults and check every promise",
		Long: `Runs one local cluster per seed under load and faults, records every request and the peers' disks, and checks the
record against the promises. Needs Linux. Exits with status 1 after a violation, and keeps that seed's directory.

The subcommands do the same in parts, for a cluster on other machines.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Logger, options.SkewsClocks = newProgressLogger(command), moduleDirectory != ""
			if err := options.Validate(); err != nil {
				return cliutil.WithExitCode(cliutil.ExitUsage, err)
			}
			if options.Directory == "" {
				if options.Directory, err = os.MkdirTemp("", "holdfast-check-"); err != nil {
					return err
				}
				defer os.Remove(options.Directory) // It stays if a seed was kept.
			}
			if options.SkewsClocks {
				buildDirectory, err := os.MkdirTemp("", "holdfast-build-")
				if err != nil {
					return err
				}
				defer os.RemoveAll(buildDirectory)
				if options.Executable, err = check.BuildSkewableExecutable(moduleDirectory, buildDirectory); err != nil {
					return err
				}
			}
			// The clients and samplers allocate much and keep little.
			debug.SetGCPercent(400)
			report, err := check.RunCampaign(command.Context(), options)
			return errors.Join(err, printReport(command, report), report.Err())
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "directory", "", "directory for each seed's cluster and history (default: a temporary one)")
	flags.BoolVar(&options.KeepsAll, "keep", false, "also keep the directories of seeds that pass")
	flags.Uint64Var(&options.FirstSeed, "seed", options.FirstSeed, "first seed")
	flags.IntVar(&options.SeedCount, "seeds", options.SeedCount, "number of consecutive seeds")
	flags.IntVar(&options.ConfigurationIndex, "configuration", options.ConfigurationIndex, "index of the cluster configuration; if negative, each seed selects one")
	flags.IntVar(&options.BasePort, "base-port", 0, "first of 32 ports for each cluster that runs at once (default: free ports)")
	flags.StringVar(&options.Executable, "executable", "", "the holdfast program to check (default: the one beside this program)")
	flags.IntVar(&options.Parallelism, "parallel", options.Parallelism, "clusters that run at once")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "least time for which each seed starts faults")
	flags.Int64Var(&options.MinOperations, "operations", 0, "least number of requests per seed")
	flags.StringSliceVar(&options.Scenarios, "faults", nil, "only these faults, as KIND or KIND:TARGET (default: all)")
	flags.BoolVar(&options.HasSites, "sites", false, "run three sites of two coordinators and two gateways, and fail each whole site in turn")
	flags.BoolVar(&options.HasMedia, "media", false, "add full-size photos and videos with downloads, ranges and players, and shrink the caches")
	flags.BoolVar(&options.PrefersUncachedReads, "uncached", false, "send most reads to the gateway that has no cache")
	flags.Var((*cliutil.ByteRate)(&options.MinUplink), "uplink", "uplink limit of the slowest third of the peers; the others get twice or four times that; 0 is unlimited")
	flags.BoolVar(&options.UsesLoopDisks, "loop-disks", false, "mount an ext4 image per node, and add power loss and full and stalled disks; needs root")
	flags.BoolVar(&options.FailsReads, "read-errors", false, "add read errors on peers' disks; needs strace and the right to trace the peers")
	flags.StringVar(&moduleDirectory, "clock-skew-source", "", "add clock skew, with a holdfast built from the source in this directory; needs go")
	flags.DurationVar(&options.ConvergenceTimeout, "convergence-timeout", options.ConvergenceTimeout, "how long after the last fault the audit may keep failing")
	addRateFlags(flags, &options.ReadRate, &options.WriteRate)
	addRecoveryTimeFlag(flags, &options.RecoveryTime)
	command.MarkFlagsMutuallyExclusive("executable", "clock-skew-source")
	command.MarkFlagsMutuallyExclusive("sites", "faults")
	command.AddCommand(newCheckClientCommand(), newCheckSampleCommand(), newCheckVerifyCommand())
	return command
}

func addRateFlags(flags *pflag.FlagSet, readRate, writeRate *float64) {
	defaults := check.NewDefaultOptions()
	flags.Float64Var(readRate, "read-rate", defaults.ReadRate, "most reads per second and cluster")
	flags.Float64Var(writeRate, "write-rate", defaults.WriteRate, "most uploads and deletes per second and cluster")
}

func addRecoveryTimeFlag(flags *pflag.FlagSet, recoveryTime *time.Duration) {
	flags.DurationVar(recoveryTime, "recovery-time", check.DefaultRecoveryTime, "how long after a fault its nodes may still be reconnecting")
}

func newCheckClientCommand() *cobra.Command {
	var (
		options                           check.WorkloadOptions
		clusterFilePath, historyDirectory string
		duration, auditDelay              time.Duration
	)
	command := &cobra.Command{
		Use:   "client --gateway URL,URL --cluster-file FILE --history-directory DIR",
		Short: "Record load against a running cluster, then audit every file",
		Long: `Sends and records requests for --duration, waits --audit-delay, and reads every file from every gateway. The token
comes from HOLDFAST_TOKEN. The history calls the gateways gateway-0, gateway-1 and so on, in the order of --gateway.
End all faults well before the audit, and keep the samplers running until after it.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.Token = os.Getenv("HOLDFAST_TOKEN"); options.Token == "" {
				return cliutil.UsageErrorf("HOLDFAST_TOKEN is empty; expected a read-write token")
			}
			if !(options.ReadRate > 0 && options.WriteRate > 0) || len(options.Gateways) == 0 {
				return cliutil.UsageErrorf("--read-rate is %v, --write-rate %v and --gateway %q; expected positive rates and a gateway", options.ReadRate, options.WriteRate, options.Gateways)
			}
			options.S3.AccessKey, options.S3.SecretKey = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
			if len(options.S3.Endpoints) > 0 && (options.S3.AccessKey == "" || options.S3.SecretKey == "") {
				return cliutil.UsageErrorf("AWS_ACCESS_KEY_ID or AWS_SECRET_ACCESS_KEY is empty; --s3-endpoint needs read-write keys")
			}
			clusterFile, err := identity.LoadClusterFile(clusterFilePath)
			if err != nil {
				return err
			}
			if options.Key = clusterFile.Key; options.Seed == 0 {
				options.Seed = uint64(time.Now().UnixNano())
			}
			recorder, err := check.NewRecorder(historyDirectory)
			if err != nil {
				return err
			}
			check.NewWorkload(recorder, options).RunAndAudit(command.Context(), duration, auditDelay)
			return errors.Join(recorder.Close(), command.Context().Err())
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Gateways, "gateway", nil, "base URLs of all gateways")
	flags.StringSliceVar(&options.S3.Endpoints, "s3-endpoint", nil, "add listings and multipart uploads at these URLs, with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	flags.StringVar(&clusterFilePath, "cluster-file", "", "the file that 'holdfast init' wrote; its key maps content to file IDs")
	flags.StringVar(&historyDirectory, "history-directory", "", "directory that receives a new history file")
	flags.DurationVar(&duration, "duration", time.Minute, "how long to send requests")
	flags.DurationVar(&auditDelay, "audit-delay", 20*time.Second, "pause between the load and the audit")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the content, which must be new to the cluster (default: the time)")
	addRateFlags(flags, &options.ReadRate, &options.WriteRate)
	cliutil.RequireFlags(command, "gateway", "cluster-file", "history-directory")
	return command
}

func newCheckSampleCommand() *cobra.Command {
	var (
		name, historyDirectory string
		labels                 check.Peer
		duration               time.Duration
	)
	command := &cobra.Command{
		Use:   "sample DATA_DIRECTORY --name NAME --time-zone ZONE --isp ISP --history-directory DIR",
		Short: "Record the copies on one peer's disk until SIGINT or SIGTERM",
		Long:  "Run one sampler beside every peer, with that peer's name and labels. Start it again after its machine restarts.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			recorder, err := check.NewRecorder(historyDirectory)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), duration)
			defer cancel()
			var group sync.WaitGroup
			group.Go(func() { check.RecordStalls(ctx, recorder, name) })
			err = check.NewSampler(recorder, name, labels, arguments[0]).Run(ctx)
			group.Wait()
			return errors.Join(err, recorder.Close())
		},
	}
	flags := command.Flags()
	flags.StringVar(&name, "name", "", "the peer's name")
	flags.StringVar(&labels.TimeZone, "time-zone", "", "the peer's declared time zone, spelled the same for all peers in it")
	flags.StringVar(&labels.Network, "isp", "", "the peer's declared internet provider")
	flags.StringVar(&historyDirectory, "history-directory", "", "directory that receives a new history file")
	flags.DurationVar(&duration, "duration", 24*time.Hour, "longest time to sample")
	cliutil.RequireFlags(command, "name", "time-zone", "isp", "history-directory")
	return command
}

func newCheckVerifyCommand() *cobra.Command {
	var options check.VerifyOptions
	defaults := wire.NewDefaultSettings()
	command := &cobra.Command{
		Use:   "verify DIRECTORY...",
		Short: "Merge saved histories and check them against every promise",
		Long: `Reads every *.history and faults.jsonl file below the directories. Each line of faults.jsonl describes an externally
injected fault, with Unix times from before its injection to after its nodes were started again:

  {"kind": "partition", "nodes": ["gateway-0", "peer-3"], "start": 1800000000.0, "end": 1800000012.5}

A name that is neither a sampled peer nor a gateway is a coordinator. Without "nodes", the fault hit every node.
The settings flags apply to a history that does not record its cluster's settings.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			history, err := check.LoadHistory(directories...)
			if err != nil {
				return err
			}
			report, err := check.Verify(history, options)
			if err != nil {
				return err
			}
			return errors.Join(printReport(command, report), report.Err())
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.Settings.Target, "target", int(defaults.Target), "the cluster's target")
	flags.IntVar(&options.Settings.Spare, "spare", int(defaults.Spare), "the cluster's spare")
	flags.IntVar(&options.Settings.Floor, "floor", int(defaults.Floor), "the cluster's floor")
	flags.DurationVar(&options.Settings.DepartureTimeout, "departure-timeout", defaults.GetDepartureTimeout(), "the cluster's departure timeout")
	flags.IntVar(&options.Settings.Quorum, "quorum", 1, "number of coordinators that a commit needs; the true value makes the rules stricter")
	flags.DurationVar(&options.ClockError, "clock-error", 0, "largest difference between the recording machines' clocks")
	flags.StringVar(&options.ExplainedFile, "explain", "", "also print the history of the file whose ID starts with this text")
	addRecoveryTimeFlag(flags, &options.RecoveryTime)
	return command
}
