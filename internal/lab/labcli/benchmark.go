package labcli

import (
	"os"
	"runtime"
	"runtime/debug"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/mainjob"
)

// generatorGCPercent is high because the generator's own collections would add to the latencies that it measures.
const generatorGCPercent = 400

// configureRuntime tunes the Go runtime of the generator and of the servers, which inherit its environment. If each of them
// assumed that it had every core, their idle threads would spin on the cores that the others need; see
// journal/main-job.md. GOMAXPROCS overrides the limit.
func configureRuntime() error { return configureRuntimeFor(1) }

// configureRuntimeFor divides the cores that four gateways would have among gatewayCount, if that is more.
func configureRuntimeFor(gatewayCount int) error {
	const minProcessorCount, processorDivisor = 4, 4
	debug.SetGCPercent(generatorGCPercent)
	if os.Getenv("GOMAXPROCS") != "" {
		return nil
	}
	available := runtime.GOMAXPROCS(0)
	count := min(available, max(available/processorDivisor, minProcessorCount))
	runtime.GOMAXPROCS(count)
	count = min(count, max(count*processorDivisor/gatewayCount, 2))
	return os.Setenv("GOMAXPROCS", strconv.Itoa(count))
}

func newBenchmarkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "benchmark",
		Short: "Run the main job: checked reads and uploads through replayed churn",
		Long: `Starts a local cluster, preloads files, and sends load while the trace is replayed. It samples acknowledgements and
peers' disks, and finally reads every acknowledged file through restarted gateways.

Exits with status 1 after any violation.`,
	}
	options, flags := mainjob.NewBenchmarkOptions(), command.Flags()
	flags.StringVar(&options.TraceDirectory, "trace", "", "directory of the trace (default: a trace generated from --seed)")
	flags.StringVar(&options.Replay.Directory, "directory", "", "new directory that keeps the cluster's data and logs (default: a temporary one)")
	flags.IntVar(&options.DiskScanCount, "disk-scans", options.DiskScanCount, "checks of the copy limit on peers' disks during churn; one more follows the audit")
	flags.DurationVar(&options.CacheWarmup, "cache-warmup", 0, "duration of unmeasured reads before the churn")
	flags.BoolVar(&options.SkipsAudit, "skip-audit", false, "do not restart the gateways and read every file at the end")
	flags.StringSliceVar(&options.Faults, "faults", nil, "faults to inject in turn: none, pause-peers (a third of them), kill-leader, kill-gateway, kill-servers (both) and restart-gateways")
	settingsFlags := addReplayFlags(flags, &options.Replay)
	addTrafficFlags(flags, &options.Load)

	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := completeReplayOptions(&options.Replay, settingsFlags, options.Load.MeanFileSize); err != nil {
			return err
		}
		if err := options.Validate(); err != nil {
			return cliutil.WithExitCode(cliutil.ExitUsage, err)
		}
		if err := configureRuntimeFor(options.Replay.GatewayCount); err != nil {
			return err
		}
		options.Logger = newProgressLogger(command)
		report, err := mainjob.Run(command.Context(), options)
		if err != nil {
			return err
		}
		if err := printReport(command, report); err != nil {
			return err
		}
		return report.Err()
	}
	return command
}
