package labcli

import (
	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/lab/merge"
)

func newMergeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "merge REPORT...",
		Short: "Merge the JSON reports of replay, load and usage from the machines of one run",
		Long:  "Merges the reports that the machines of one run printed with --json. Exits with status 1 if one has a violation.",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			report, err := merge.LoadReports(paths)
			if err != nil {
				return err
			}
			if err := printReport(command, report); err != nil || report.Load == nil {
				return err
			}
			return report.Load.Err()
		},
	}
}
