package labcli

import (
	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/throughput"
)

func newThroughputCommand() *cobra.Command {
	options := throughput.NewDefaultOptions()
	command := &cobra.Command{
		Use:   "throughput",
		Short: "Measure peak reads and uploads, beside SeaweedFS and MinIO",
		Long: `Starts each system on loopback with an empty directory, sends requests in a closed loop, and checks every body.
Small files have 16 KiB and large ones 1.5 MiB. The rivals need weed and minio on PATH.

To keep the client off the servers' cores:
  taskset -c 8-31 holdfast-lab throughput --server-cpus 0-7`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.Validate(); err != nil {
				return cliutil.WithExitCode(cliutil.ExitUsage, err)
			}
			options.Logger = newProgressLogger(command)
			report, err := throughput.Run(command.Context(), options)
			if err != nil {
				return err
			}
			return printReport(command, report)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Systems, "systems", options.Systems, "any of holdfast, holdfast-uncached, holdfast-target-3, seaweedfs and minio")
	flags.StringSliceVar(&options.APIs, "apis", options.APIs, "native (Holdfast's HTTP API, SeaweedFS's volume servers) and s3")
	flags.StringSliceVar(&options.Workloads, "workloads", options.Workloads, "any of get-small, get-large, put-small and put-large")
	flags.StringVar(&options.ServerCPUs, "server-cpus", "", "CPU list for all server processes, as taskset takes it (default: the client's)")
	flags.IntVar(&options.ConnectionCount, "connections", options.ConnectionCount, "concurrent requests")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "length of each measurement")
	flags.DurationVar(&options.Warmup, "warmup", options.Warmup, "untimed load before each measurement")
	flags.IntVar(&options.SmallFileCount, "small-files", options.SmallFileCount, "files that get-small reads")
	flags.IntVar(&options.LargeFileCount, "large-files", options.LargeFileCount, "files that get-large reads")
	flags.Float64Var(&options.ZipfExponent, "zipf-exponent", 0, "skew of the files' popularity; 0 is uniform")
	flags.IntVar(&options.PeerCount, "peers", options.PeerCount, "number of peers")
	flags.IntVar(&options.GatewayCount, "gateways", options.GatewayCount, "number of gateways")
	flags.Var((*cliutil.ByteSize)(&options.CacheBytes), "gateway-cache-bytes", "size of each gateway's cache")
	flags.StringArrayVar(&options.GatewayFlags, "gateway-flag", nil, "extra argument for each gateway; may be repeated")
	flags.StringArrayVar(&options.PeerFlags, "peer-flag", nil, "extra argument for each peer; may be repeated")
	flags.StringVar(&options.Executable, "executable", "", "path of the holdfast program (default: beside this program, or on PATH)")
	flags.StringVar(&options.Directory, "directory", "", "existing directory for the servers' temporary data (default: the system's)")
	flags.StringVar(&options.ProfileDirectory, "profile-directory", "", "directory for CPU profiles of a gateway, a coordinator and a peer")
	return command
}
