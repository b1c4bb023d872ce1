package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cliutil"
	"github.com/selwyn-commons/holdfast/internal/operator"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

func describeDanglingNames(report operator.NameReport) string {
	if report.DanglingNames == 0 {
		return ""
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%d names have no file; upload them again with 'put --resend', or delete them:\n", report.DanglingNames)
	for _, name := range report.FirstDanglingNames {
		fmt.Fprintf(&text, "  %q\n", name)
	}
	return text.String()
}

func newFsckCommand() *cobra.Command {
	var options operator.CheckOptions
	var checksNames bool
	command := newOperatorCommand(&cobra.Command{
		Use:   "fsck",
		Short: "List the files that are lost, unreachable, at risk or over the copy limit",
		Long: `Classify every file, and list one page of those with a problem. The counts and the exit code cover all files.

Exit codes: 0 no problem, 8 every file is readable but some have a problem, 9 a file or name is unreadable,
4 the check could not be completed.`,
	}, func(ctx context.Context, run *operatorRun) error {
		if options.Limit < 1 || options.Limit > operator.MaxFindings {
			return cliutil.UsageErrorf("--limit is %d; expected 1 to %d", options.Limit, operator.MaxFindings)
		}
		report, err := run.CheckFiles(ctx, options)
		if err == nil && checksNames {
			report.NameReport, err = run.CheckNames(ctx, false, report.Findings)
		}
		if err != nil {
			return err
		}
		if err := cliutil.PrintResult(run.command, report, describeCheck(report)); err != nil {
			return err
		}
		return getCheckError(report)
	})
	flags := command.Flags()
	flags.IntVar(&options.Limit, "limit", 1000, "most files to list")
	flags.Var(&options.After, "after", "list the files after an earlier run's next_cursor")
	flags.BoolVar(&options.Verify, "verify", false, "read back every copy on an online peer; bad copies stop counting")
	flags.BoolVar(&checksNames, "names", false, "also check that every S3 name has its file and reference, and name the listed files")
	return command
}

func describeCheck(report *operator.CheckReport) string {
	var text strings.Builder
	for _, finding := range report.Findings {
		fmt.Fprintf(&text, "%s  %s\n", finding.FileID, strings.Join(finding.Problems, ","))
		for _, name := range finding.Names {
			fmt.Fprintf(&text, "  %q\n", name)
		}
	}
	if report.NextCursor != "" {
		fmt.Fprintf(&text, "for the next page, pass --after %s\n", report.NextCursor)
	}
	fmt.Fprintf(&text, "%d files", report.FileCount)
	for _, problem := range operator.Problems {
		fmt.Fprintf(&text, ", %d %s", report.ProblemCounts[problem], problem)
	}
	text.WriteString("\n")
	if report.RecoveringShards > 0 {
		fmt.Fprintf(&text, "%d shards went back in time and may lack files; run holdfast recover\n", report.RecoveringShards)
	}
	if report.UnrecordedCopies > 0 {
		fmt.Fprintf(&text, "%d peers list at least %d copies that the catalog has no record of; run holdfast recover\n",
			len(report.UnrecordedPeers), report.UnrecordedCopies)
	}
	if report.UnreferencedNames > 0 {
		fmt.Fprintf(&text, "%d names lack their references; run holdfast recover\n", report.UnreferencedNames)
	}
	return text.String() + describeDanglingNames(report.NameReport)
}

func getCheckError(report *operator.CheckReport) error {
	if count := report.ProblemCounts[wire.ProblemLost] + report.ProblemCounts[wire.ProblemUnreachable] + report.DanglingNames; count > 0 {
		return cliutil.WithExitCode(cliutil.ExitUnreadable, fmt.Errorf("%d files or names cannot be read", count))
	}
	problemCount := report.UnreferencedNames + report.UnrecordedCopies + report.RecoveringShards
	for _, count := range report.ProblemCounts {
		problemCount += count
	}
	if problemCount > 0 {
		return cliutil.WithExitCode(cliutil.ExitDegraded, fmt.Errorf("every recorded file is readable, but there are %d problems", problemCount))
	}
	return nil
}
