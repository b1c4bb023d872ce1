package labcli

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/controlplane"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func newControlPlaneCommand() *cobra.Command {
	var options controlplane.Options
	command := &cobra.Command{
		Use:   "control-plane",
		Short: "Measure what many gateways and shards cost the coordinators and the peers (Linux)",
		Long: `Starts a cluster of real processes, and measures it in five phases: idle; while every gateway uses cached names of every shard;
with deletes as well; with one client that lists keys; and just after one coordinator is paused. It checks each answer. 256 gateways need about 30 GB of memory.`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "directory", "", "empty directory for the cluster, which is kept (default: a temporary one)")
	flags.StringVar(&options.Executable, "executable", "", "the holdfast program (default: beside this one, or on PATH)")
	flags.IntVar(&options.BasePort, "base-port", 0, "first of the cluster's ports (default: free ports)")
	flags.IntVar(&options.GatewayCount, "gateways", 16, "number of gateways")
	flags.IntVar(&options.CoordinatorCount, "coordinators", 3, "number of coordinators")
	flags.Uint32Var(&options.ShardCount, "shards", wire.NewArchiveSettings().ShardCount, "number of shards")
	flags.IntVar(&options.PeerCount, "peers", 200, "number of peers")
	flags.Float64Var(&options.DeletesPerSecond, "deletes", 10, "deletes each second, half by hash and half by name")
	flags.DurationVar(&options.PhaseDuration, "duration", 15*time.Second, "length of each phase")
	flags.DurationVar(&options.Warmup, "warmup", 3*time.Second, "time before each phase")

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := options.Validate(); err != nil {
			return cliutil.WithExitCode(cliutil.ExitUsage, err)
		}
		if options.Directory == "" {
			if options.Directory, err = os.MkdirTemp("", "holdfast-control-plane-"); err != nil {
				return err
			}
			defer os.RemoveAll(options.Directory)
		}
		options.Logger = newProgressLogger(command)
		report, err := controlplane.Run(command.Context(), options)
		if err != nil {
			return err
		}
		return printReport(command, report)
	}
	return command
}
