package labcli

import (
	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/outages"
	"github.com/selwyn-commons/holdfast/internal/lab/simulate"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/policy"
)

func newOutagesCommand() *cobra.Command {
	options := outages.Options{Simulation: simulate.NewDefaultOptions()}
	var traceDirectory, plotPath string
	command := &cobra.Command{
		Use:   "outages --trace DIR",
		Short: "Simulate the loss of each time zone and of the largest ISPs",
		Long: `Takes all peers of one time zone or ISP offline at each of --outage-days, under --policy and under each baseline, and
reports the unreachable files, the recovery time and the lost files. Baselines run without the copy limit.`,
		Args: cobra.NoArgs,
	}
	flags, scenario := command.Flags(), &options.Simulation.Scenario
	flags.StringVar(&traceDirectory, "trace", "", "directory of the trace")
	flags.StringSliceVar(&options.Baselines, "baselines", []string{policy.NameCarbonite}, "policies to compare with")
	flags.IntVar(&options.ZoneCount, "zones", 6, "number of the largest time zones that fail, one at a time")
	flags.IntVar(&options.ISPCount, "isps", 3, "number of the largest ISPs that fail, one at a time")
	flags.Float64SliceVar(&scenario.OutageDays, "outage-days", []float64{21, 25.25, 29.5, 33.75}, "days since the trace's start at which an outage begins")
	flags.Float64Var(&options.ObservedDay, "observed-day", 0, "day of an earlier outage of the same peers, from which the policy can learn")
	flags.StringVar(&plotPath, "plot", "", "PNG file that receives the first outage of the largest time zone and of the largest ISP")
	addDisruptionFlags(flags, scenario)
	addSimulateFlags(flags, &options.Simulation)
	cliutil.RequireFlags(command, "trace")

	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := options.Validate(); err != nil {
			return cliutil.WithExitCode(cliutil.ExitUsage, err)
		}
		source, err := trace.Load(traceDirectory, options.Simulation.Seed)
		if err != nil {
			return err
		}
		report, err := outages.Run(command.Context(), source, options)
		if err != nil {
			return err
		}
		if err := printReport(command, report); err != nil || plotPath == "" {
			return err
		}
		return report.SavePlot(plotPath)
	}
	return command
}
