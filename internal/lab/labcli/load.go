package labcli

import (
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/selwyn-commons/holdfast/internal/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/load"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
	"github.com/selwyn-commons/holdfast/internal/localcluster"
)

// loadResult is the output of the load command.
type loadResult struct {
	Preload load.PreloadReport `json:"preload"`
	Audit   *load.AuditReport  `json:"audit,omitempty"`
	*load.Report
}

func newLoadCommand() *cobra.Command {
	options := load.NewDefaultOptions()
	var (
		manifestPath string
		runsAudit    bool
	)
	command := &cobra.Command{
		Use:   "load --cluster DIR/cluster.json",
		Short: "Send open-loop reads and uploads to a cluster and check every answer",
		Long: `Uploads --files fresh files, then sends reads and uploads at fixed rates. Latency is measured from each request's
scheduled time. A read misses when it fails or takes longer than 1 s plus 2 s per MB.

Exits with status 1 after a violation: wrong or truncated bytes, 404 for an acknowledged file, or a wrong acknowledgement.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			manifest, err := localcluster.LoadManifest(manifestPath)
			if err != nil {
				return err
			}
			if !command.Flags().Changed("time-scale") {
				if options.TimeScale, err = replay.LoadTimeScale(filepath.Dir(manifestPath)); err != nil {
					return err
				}
			}
			options.Gateways, options.Token, options.Logger = manifest.Gateways, manifest.Token, newProgressLogger(command)
			return runLoad(command, options, runsAudit)
		},
	}
	flags := command.Flags()
	flags.StringVar(&manifestPath, "cluster", "", "path of the cluster's cluster.json")
	addTrafficFlags(flags, &options)
	flags.DurationVar(&options.Duration, "duration", options.Duration, "real time for which requests are sent, after the preload")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of sizes, arrival times and popularity; content is always fresh")
	flags.Float64Var(&options.TimeScale, "time-scale", 0, "trace seconds per real second, for the report's hours (default: the replay's, or 1)")
	flags.BoolVar(&runsAudit, "audit", false, "read every acknowledged file after the run")
	cobra.CheckErr(command.MarkFlagRequired("cluster"))
	return command
}

func addTrafficFlags(flags *pflag.FlagSet, options *load.Options) {
	flags.IntVar(&options.FileCount, "files", options.FileCount, "files uploaded before the measurement")
	flags.Var((*cliutil.ByteSize)(&options.MeanFileSize), "mean-file-size", "mean of the log-normal file sizes")
	flags.BoolVar(&options.FixedSize, "fixed-size", options.FixedSize, "give every file the mean size")
	flags.Float64Var(&options.ZipfExponent, "zipf", options.ZipfExponent, "exponent of file popularity; 0 is uniform")
	flags.Float64Var(&options.ReadRate, "read-rate", options.ReadRate, "reads per second")
	flags.Float64Var(&options.UploadRate, "upload-rate", options.UploadRate, "uploads per second")
	flags.IntVar(&options.MaxInFlight, "max-in-flight", options.MaxInFlight, "concurrent reads, and concurrent uploads, beyond which a request fails")
}

func runLoad(command *cobra.Command, options load.Options, runsAudit bool) error {
	generator, err := load.NewGenerator(options)
	if err != nil {
		return cliutil.WithExitCode(cliutil.ExitUsage, err)
	}
	defer generator.CloseIdleConnections()
	ctx := command.Context()
	var result loadResult
	if result.Preload, err = generator.Preload(ctx); err != nil {
		return err
	}
	if result.Report, err = generator.Run(ctx); err != nil {
		return err
	}
	if runsAudit && ctx.Err() == nil {
		audit, err := generator.Audit(ctx)
		if err != nil {
			return err
		}
		result.Audit, result.Violations = &audit, generator.GetViolations()
	}
	// An interrupted run still reports the requests that it sent.
	if err := printReport(command, &result); err != nil {
		return err
	}
	if err := result.Err(); err != nil {
		return err
	}
	return ctx.Err()
}
