package labcli

import (
	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/lab/repairrate"
)

func newRepairRateCommand() *cobra.Command {
	options := repairrate.NewDefaultOptions()
	command := &cobra.Command{
		Use:   "repair-rate",
		Short: "Measure one gateway's mass repair over emulated home links, and its reads meanwhile",
		Long: `Starts one coordinator, one gateway without caches, and peers that compute their full-size copies. It needs Linux and /dev/net/tun.
Every volume has four copies. Clients read random photos, first alone, and then while all volumes are repaired to six copies.`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "directory", "", "new directory for the logs and the nodes' data")
	flags.StringVar(&options.Executable, "executable", "", "the holdfast program (default: beside this one, or on PATH)")
	flags.IntVar(&options.PeerCount, "peers", options.PeerCount, "peers, each a process")
	flags.Float64Var(&options.UplinkMbits, "uplink", options.UplinkMbits, "each peer's uplink in Mbit/s")
	flags.Float64Var(&options.ReadRate, "read-rate", options.ReadRate, "reads a second")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "measured time of each phase")
	flags.DurationVar(&options.Warmup, "warmup", options.Warmup, "time from the repair's start to its measurement")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of the holders, the links and the reads")

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := options.Validate(); err != nil {
			return cliutil.UsageErrorf("%v", err)
		}
		if err := homelink.Isolate(); err != nil {
			return err
		}
		if options.Executable == "" {
			if options.Executable, err = localcluster.FindExecutable(); err != nil {
				return err
			}
		}
		options.Logger = newProgressLogger(command)
		report, err := repairrate.Run(command.Context(), options)
		if err != nil {
			return err
		}
		return printReport(command, report)
	}
	return command
}

func newRepairRatePeerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    repairrate.PeerCommandName + " CONFIG_FILE",
		Short:  "Run one peer of repair-rate",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return repairrate.ServePeer(command.Context(), arguments[0])
		},
	}
}
