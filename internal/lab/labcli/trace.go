package labcli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
)

func newTraceCommand() *cobra.Command {
	command := &cobra.Command{Use: "trace", Short: "Work with churn traces"}
	command.AddCommand(newTraceGenerateCommand())
	return command
}

func newTraceGenerateCommand() *cobra.Command {
	options := trace.GenerateOptions{PeerCount: 1000, Days: 30, Seed: 1}
	var outputDirectory string
	command := &cobra.Command{
		Use:   "generate --output-directory DIR",
		Short: "Generate a trace with the archive's daily churn",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.Validate(); err != nil {
				return cliutil.WithExitCode(cliutil.ExitUsage, err)
			}
			generated := trace.Generate(options)
			if err := generated.Save(outputDirectory); err != nil {
				return err
			}
			text := fmt.Sprintf("Wrote %d peers over %d days to %s\n", len(generated.Peers), options.Days, outputDirectory)
			return cliutil.PrintResult(command, generated.ComputeStatistics(), text)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.PeerCount, "peers", options.PeerCount, "members at any time; turnover adds more")
	flags.IntVar(&options.Days, "days", options.Days, "length of the trace")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of the generator")
	flags.BoolVar(&options.HasTrueLabels, "true-labels", false, "declare every peer's true time zone and ISP; by default 4% are missing and 2% wrong")
	flags.StringVar(&options.Uplinks, "uplinks", trace.UplinksTiered, "uplink population: tiered (5 to 500 Mbit/s, median 20) or slow (log-normal, median 15)")
	flags.Float64Var(&options.HabitChangeShare, "habit-change-share", 0, "fraction of peers that get a new routine within one week")
	flags.IntVar(&options.HabitChangeDay, "habit-change-day", 21, "first day of that week")
	flags.Float64Var(&options.AbsenceReduction, "absence-reduction", 0, "fraction by which routine absences are shortened; 0.35 puts 70% of the members online")
	flags.Float64Var(&options.IrregularAbsenceReduction, "irregular-absence-reduction", 0, "further such fraction for the peers without a daily habit")
	flags.Float64Var(&options.LifetimeShape, "lifetime-shape", 0, "Weibull shape of memberships, heavy-tailed below 1 (default: exponential)")
	flags.Float64Var(&options.CappedShare, "capped-share", 0, "fraction of peers with a monthly traffic cap of 200 GB to 1 TB")
	flags.Float64Var(&options.QuietHoursShare, "quiet-hours-share", 0, "fraction of peers that are offline from 18:00 to 23:00")
	flags.StringVar(&outputDirectory, "output-directory", "", "directory that receives peers.csv and sessions.csv")
	cliutil.RequireFlags(command, "output-directory")
	return command
}
