// Package labcli defines the commands of holdfast-lab, one per file. Each parses flags and calls a package of the lab.
package labcli

import (
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/base/buildinfo"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

// NewRootCommand returns the holdfast-lab command.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:     "holdfast-lab",
		Short:   "Measure Holdfast under churn and load",
		Version: buildinfo.GetVersion(),
	}
	cliutil.AddJSONFlag(root)
	root.AddCommand(
		newArchiveCommand(),
		newBenchmarkCommand(),
		newCatalogCommand(),
		newCheckCommand(),
		newCompareCommand(),
		newControlPlaneCommand(),
		newDemoCommand(),
		newEvaluateCommand(),
		newGroupsCommand(),
		newHouseholdCommand(),
		newImportHistoryCommand(),
		newLoadCommand(),
		newMergeCommand(),
		newOutagesCommand(),
		newReferenceCommand(),
		newRepairRateCommand(),
		newRepairRatePeerCommand(),
		newReplayCommand(),
		newSimulateCommand(),
		newSitesCommand(),
		newSwarmHostCommand(),
		newThroughputCommand(),
		newTraceCommand(),
		newUsageCommand(),
		newValidateCommand(),
	)
	return root
}

// newProgressLogger writes to standard error, with the elapsed time instead of the date, and no level on information.
func newProgressLogger(command *cobra.Command) *slog.Logger {
	start := time.Now()
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			switch {
			case attribute.Key == slog.TimeKey:
				return slog.Duration("elapsed", time.Since(start).Round(time.Second))
			case attribute.Key == slog.LevelKey && attribute.Value.String() == slog.LevelInfo.String():
				return slog.Attr{}
			}
			return attribute
		},
	}))
}

type summaryWriter interface {
	WriteSummary(io.Writer) error
}

// printReport prints report as JSON under --json, and its summary otherwise.
func printReport(command *cobra.Command, report summaryWriter) error {
	if cliutil.IsJSON(command) {
		return cliutil.PrintJSON(command, report)
	}
	return report.WriteSummary(command.OutOrStdout())
}
