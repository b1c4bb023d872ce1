package labcli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/evaluate"
)

func newEvaluateCommand() *cobra.Command {
	options := evaluate.NewDefaultOptions()
	command := &cobra.Command{
		Use:   "evaluate",
		Short: "Measure the policy against its targets and Carbonite, on generated traces",
		Long: `Simulates Holdfast, and Carbonite with and without the copy limit, on each combination of scenario, disaster and
population. Scenarios of a year or more report their last quarter; copies written and files lost cover the whole run.
The defaults take about two CPU-hours.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.Validate(); err != nil {
				return cliutil.WithExitCode(cliutil.ExitUsage, err)
			}
			options.Model.Logger = newProgressLogger(command)
			report, err := evaluate.Run(command.Context(), options)
			if err != nil {
				return err
			}
			return printReport(command, report)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Scenarios, "scenarios", options.Scenarios, "scenarios to run")
	flags.StringSliceVar(&options.Populations, "populations", options.Populations, "some of "+strings.Join(evaluate.ListPopulations(), ", "))
	flags.StringSliceVar(&options.Disasters, "disasters", options.Disasters, "events late in the run, one run each: "+strings.Join(evaluate.ListDisasters(), ", "))
	flags.StringSliceVar(&options.Baselines, "baselines", options.Baselines, `baselines to run, or "" for none`)
	flags.IntVar(&options.BaselineFloor, "baseline-floor", options.BaselineFloor, "reachable copies below which a baseline repairs")
	flags.DurationVar(&options.BaselineRepairDelay, "baseline-repair-delay", 0, "time below that floor before a baseline repairs")
	flags.Float64Var(&options.StorageScale, "storage-scale", options.StorageScale, "factor for the archive's size and every quota; running time is about proportional to it")
	flags.IntVar(&options.PeerCount, "peers", 0, "members of each trace (default: 4,000 for 60 days, and 1,000 for years)")
	flags.IntVar(&options.SeedCount, "seed-count", options.SeedCount, "traces for each scenario, disaster and population")
	flags.IntVar(&options.SeedOffset, "seed-offset", 0, "seeds to skip, for traces that no earlier evaluation has used")
	flags.BoolVar(&options.UsesTuningSeeds, "tuning", false, "generate traces from seed 101 instead of 11; use it whenever a result guides a change")
	addModelFlags(flags, &options.Model)
	return command
}
