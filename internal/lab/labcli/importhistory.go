package labcli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
)

func newImportHistoryCommand() *cobra.Command {
	options := replay.NewDefaultOptions()
	var traceDirectory string
	command := &cobra.Command{
		Use:   "import-history --trace DIR --cluster-file FILE",
		Short: "Prepare a new cluster on several machines for the slices of a replay",
		Long:  "Stops the cluster's policy time at the end of the warm-up, and imports every peer's history. Give each replay the same flags.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.Validate(); err != nil {
				return cliutil.WithExitCode(cliutil.ExitUsage, err)
			}
			source, err := trace.Load(traceDirectory, options.Seed)
			if err != nil {
				return err
			}
			options.Logger = newProgressLogger(command)
			report, err := replay.ImportHistory(command.Context(), source, options)
			if err != nil {
				return err
			}
			return cliutil.PrintResult(command, map[string]int{"peers": report.PeerCount, "peers_online_at_start": report.OnlineAtStartCount},
				fmt.Sprintf("Imported the history of %d peers; %d are online at its end\n", report.PeerCount, report.OnlineAtStartCount))
		},
	}
	flags := command.Flags()
	flags.StringVar(&traceDirectory, "trace", "", "directory of the trace")
	flags.StringVar(&options.ClusterFile, "cluster-file", "", "cluster file of the running servers")
	addPlanFlags(flags, &options)
	cliutil.RequireFlags(command, "trace", "cluster-file")
	return command
}
