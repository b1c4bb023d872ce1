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
		Short: "Measure peak reads and uploads, beside SeaweedFS, MinIO and nginx",
		Long: `Starts each system on loopback with an empty directory, sends requests in a closed loop, and checks every body.
With --load-factors, it then offers multiples of that rate in an open loop. The rivals need weed, minio or nginx on PATH.

Systems:
  holdfast           reads from the gateway's memory
  holdfast-disk      reads from its disk cache
  holdfast-uncached  reads from the peers
  holdfast-target-3  writes three copies
  nginx              reads from the proxy_cache of one process
  nginx-storing      reads from an origin, and stores each response
  nginx-uncached     reads from an origin
  seaweedfs, minio   support only --protocols http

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
	flags.StringSliceVar(&options.Systems, "systems", options.Systems, "systems to measure")
	flags.StringSliceVar(&options.APIs, "apis", options.APIs, "native (Holdfast's HTTP API, SeaweedFS's volume servers) and s3")
	flags.StringSliceVar(&options.Workloads, "workloads", options.Workloads, "any of get-small, get-large, put-small and put-large")
	flags.StringSliceVar(&options.Protocols, "protocols", options.Protocols, "any of http, https (HTTP/1.1) and h2 (HTTP/2 for reads)")
	flags.StringVar(&options.GatewayCPUs, "gateway-cpus", "", "CPU list for the gateways and nginx's proxy (default: --server-cpus)")
	flags.StringVar(&options.ServerCPUs, "server-cpus", "", "CPU list for all server processes, as taskset takes it (default: the client's)")
	flags.IntVar(&options.ConnectionCount, "connections", options.ConnectionCount, "concurrent requests")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "length of each measurement")
	flags.DurationVar(&options.Warmup, "warmup", options.Warmup, "untimed load before each measurement")
	flags.IntVar(&options.SmallFileCount, "small-files", options.SmallFileCount, "files that get-small reads")
	flags.IntVar(&options.LargeFileCount, "large-files", options.LargeFileCount, "files that get-large reads")
	flags.Float64SliceVar(&options.LoadFactors, "load-factors", nil, "multiples of the peak rate to offer afterwards, with Poisson arrivals and no retries")
	flags.Float64Var(&options.PeakRate, "peak-rate", 0, "requests per second that --load-factors multiplies (default: measured)")
	flags.Var((*cliutil.ByteSize)(&options.SmallFileBytes), "small-file-bytes", "size of a small file")
	flags.Var((*cliutil.ByteSize)(&options.LargeFileBytes), "large-file-bytes", "size of a large file")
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
