package labcli

import (
	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/simulate"
)

func newGroupsCommand() *cobra.Command {
	options := simulate.NewDefaultOptions()
	var traceDirectory string
	command := &cobra.Command{
		Use:   "groups --trace DIR",
		Short: "Measure how well the policy learns churn groups",
		Long: `Takes the trace's labels as the truth, removes or corrupts some, and lets the policy observe the trace. Reports the
precision and recall of the zones and networks at the end, over all pairs of members.`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&traceDirectory, "trace", "", "directory of the trace")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of every random choice")
	addScenarioFlags(flags, &options.Scenario)
	cliutil.RequireFlags(command, "trace")

	command.RunE = func(command *cobra.Command, _ []string) error {
		source, err := prepareSimulation(command, &options, traceDirectory)
		if err != nil {
			return err
		}
		report, err := simulate.MeasureGroups(command.Context(), source, options)
		if err != nil {
			return err
		}
		return printReport(command, report)
	}
	return command
}
