package labcli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/simulate"
)

func newCompareCommand() *cobra.Command {
	options := simulate.NewDefaultOptions()
	var traceDirectory, plotPath string
	command := &cobra.Command{
		Use:   "compare --trace DIR",
		Short: "Simulate every policy on a churn trace, and Carbonite with other floors and delays",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			source, err := prepareSimulation(command, &options, traceDirectory)
			if err != nil {
				return err
			}
			comparison, err := simulate.Compare(command.Context(), source, options)
			if err != nil {
				return err
			}
			if plotPath != "" {
				err = comparison.SavePlot(plotPath)
			}
			for _, run := range comparison.Runs {
				run.Hours = nil
			}
			return errors.Join(err, printReport(command, comparison))
		},
	}
	flags := command.Flags()
	flags.StringVar(&traceDirectory, "trace", "", "directory of the trace")
	flags.StringVar(&plotPath, "plot", "", "PNG file that receives the charts")
	addModelFlags(flags, &options)
	cliutil.RequireFlags(command, "trace")
	return command
}
