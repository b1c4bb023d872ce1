package labcli

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/lab/siteloss"
)

func newSitesCommand() *cobra.Command {
	options := siteloss.NewDefaultOptions()
	command := &cobra.Command{
		Use:   "sites --directory DIR",
		Short: "Measure a cluster under load while each of its three sites fails in turn",
		Long: `Runs three sites behind emulated links, and applies each fault to each site. A fault begins once the status shows the
last one repaired. A fifth of the peers leave meanwhile. It needs Linux, /dev/net/tun and iproute2, and root for power-loss.

Faults:
  cut-off      no packet enters or leaves the site
  partition    only the other sites lose it; clients and peers still reach its gateways
  power-loss   its servers end without closing a connection, and lose their unsynced writes
  empty-disks  the same, and they return with empty data directories

Exits with status 1 after a violation, as load does.`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.Var((*cliutil.Path)(&options.Directory), "directory", "new directory for the nodes' data and logs")
	flags.StringVar(&options.Executable, "executable", "", "path of the holdfast program (default: beside this program, or on PATH)")
	flags.StringSliceVar(&options.Faults, "faults", options.Faults, "faults to apply, in this order")
	flags.DurationVar(&options.Outage, "outage", options.Outage, "duration of each fault")
	flags.DurationVar(&options.RoundTrip, "round-trip", options.RoundTrip, "round trip between two sites")
	flags.IntVar(&options.ServerCount, "servers", options.ServerCount, "coordinators in each site, and gateways")
	flags.IntVar(&options.ShardCount, "shards", options.ShardCount, "number of catalog shards")
	flags.IntVar(&options.ReplicaCount, "replicas", options.ReplicaCount, "replicas of each shard")
	flags.IntVar(&options.PeerCount, "peers", options.PeerCount, "number of peers")
	flags.BoolVar(&options.OmitsSites, "without-site-flag", false, "start the servers without --site, for comparison")
	flags.Float64Var(&options.Load.ReadRate, "read-rate", options.Load.ReadRate, "reads per second, half of them by name")
	flags.Float64Var(&options.Load.UploadRate, "upload-rate", options.Load.UploadRate, "uploads per second, half of them by name")
	flags.Uint64Var(&options.Load.Seed, "seed", options.Load.Seed, "seed of sizes, arrival times and popularity")
	cliutil.RequireFlags(command, "directory")

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := options.Validate(); err != nil {
			return cliutil.UsageErrorf("%v", err)
		}
		if options.Executable == "" {
			if options.Executable, err = localcluster.FindExecutable(); err != nil {
				return err
			}
		}
		if err := homelink.Isolate(); err != nil {
			return err
		}
		options.Logger = newProgressLogger(command)
		report, err := siteloss.Run(command.Context(), options)
		if err != nil {
			return err
		}
		return cmp.Or(printReport(command, report), report.Load.Err())
	}
	return command
}
