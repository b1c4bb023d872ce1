package labcli

import (
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/lab/load"
	"github.com/selwyn-commons/holdfast/internal/lab/partition"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
)

func newLoadCommand() *cobra.Command {
	options := load.NewDefaultOptions()
	var manifestPath string
	var phases load.Phases
	command := &cobra.Command{
		Use:   "load --cluster DIR/cluster.json",
		Short: "Send open-loop reads and uploads to a cluster and check every answer",
		Long: `Uploads --files fresh files, then sends reads and uploads at fixed rates. Latency is measured from each request's
scheduled time. A read misses when it fails or takes longer than 1 s plus 2 s per MB.

Exits with status 1 after a violation: wrong or truncated bytes, 404 for an acknowledged file, or a wrong acknowledgement.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if manifestPath != "" {
				if err := applyManifest(command, manifestPath, &options); err != nil {
					return err
				}
			} else {
				options.Token = os.Getenv("HOLDFAST_TOKEN")
			}
			options.Logger = newProgressLogger(command)
			return runLoad(command, options, phases)
		},
	}
	flags := command.Flags()
	flags.StringVar(&manifestPath, "cluster", "", "path of the cluster's cluster.json")
	addTrafficFlags(flags, &options)
	flags.DurationVar(&options.Duration, "duration", options.Duration, "real time for which requests are sent, after the preload")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of sizes, arrival times and popularity; content is always fresh")
	flags.Float64Var(&options.TimeScale, "time-scale", 1, "trace seconds per real second, for the report's hours; a local replay supplies its own")
	flags.StringSliceVar(&options.Gateways, "gateway", nil, "gateway URLs, instead of --cluster; the token is $HOLDFAST_TOKEN")
	addSliceFlags(flags, &options.Slice, &options.StartTime, "files and rates")
	flags.DurationVar(&options.HealthInterval, "health-interval", 0, "time between health checks that take failed gateways out of rotation; 0 disables them")
	flags.BoolVar(&options.BalancesLoad, "least-busy", false, "send each request to the gateway with the fewest in flight, instead of to each in turn")
	flags.StringVar(&phases.PopulationPath, "population", "", "file that keeps the uploaded files between runs; when it exists, nothing is preloaded")
	flags.BoolVar(&phases.RunsAudit, "audit", false, "read every acknowledged file after the run")
	command.MarkFlagsOneRequired("cluster", "gateway")
	command.MarkFlagsMutuallyExclusive("cluster", "gateway")
	return command
}

func applyManifest(command *cobra.Command, path string, options *load.Options) error {
	manifest, err := localcluster.LoadManifest(path)
	if err != nil {
		return err
	}
	options.Gateways, options.Token = manifest.Gateways, manifest.Token
	if !command.Flags().Changed("time-scale") {
		options.TimeScale, err = replay.LoadTimeScale(filepath.Dir(path))
	}
	return err
}

// addSliceFlags adds the flags of a run on several machines. items names what the slices divide.
func addSliceFlags(flags *pflag.FlagSet, slice *partition.Slice, startTime *time.Time, items string) {
	flags.Var(slice, "slice", "this machine's part of the "+items+", such as 0/8")
	flags.TimeVar(startTime, "start-time", time.Time{}, []string{time.RFC3339}, "RFC 3339 time at which every slice starts (default: at once)")
}

func addTrafficFlags(flags *pflag.FlagSet, options *load.Options) {
	flags.IntVar(&options.FileCount, "files", options.FileCount, "files uploaded before the measurement")
	flags.Var((*cliutil.ByteSize)(&options.MeanFileSize), "mean-file-size", "mean of the log-normal file sizes")
	flags.BoolVar(&options.FixedSize, "fixed-size", options.FixedSize, "give every file the mean size")
	flags.Float64Var(&options.SizeScale, "size-scale", 1, "factor by which files are smaller than those whose read deadlines apply")
	flags.Float64Var(&options.ZipfExponent, "zipf", options.ZipfExponent, "exponent of file popularity; 0 is uniform")
	flags.Float64Var(&options.ReadRate, "read-rate", options.ReadRate, "reads per second")
	flags.Float64Var(&options.UploadRate, "upload-rate", options.UploadRate, "uploads per second")
	flags.Float64Var(&options.DeleteRate, "delete-rate", 0, "deletes per second, of uniformly chosen files")
	flags.Float64Var(&options.NameShare, "name-share", 0, "share of the files that are uploaded, read and deleted by name")
	flags.IntVar(&options.BulkConcurrency, "bulk-concurrency", options.BulkConcurrency, "concurrent requests of the preload and the audit")
	flags.DurationVar(&options.Drain, "drain", 0, "time for which reads may continue after the last one was sent; 0 is no limit")
	flags.IntVar(&options.MaxInFlight, "max-in-flight", options.MaxInFlight, "concurrent reads, and concurrent uploads, beyond which a request fails")
}

func runLoad(command *cobra.Command, options load.Options, phases load.Phases) error {
	generator, err := load.NewGenerator(options)
	if err != nil {
		return cliutil.WithExitCode(cliutil.ExitUsage, err)
	}
	defer generator.CloseIdleConnections()
	ctx := command.Context()
	result, err := generator.RunPhases(ctx, phases)
	if err != nil {
		return err
	}
	// An interrupted run still reports the requests that it sent.
	if err := printReport(command, result); err != nil {
		return err
	}
	if err := result.Err(); err != nil {
		return err
	}
	return ctx.Err()
}
