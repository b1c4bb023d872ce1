package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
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

type fsckFlags struct {
	operator.ObjectCheckOptions
	checksNames bool
	reportPath  string
}

func newFsckCommand() *cobra.Command {
	f := &fsckFlags{}
	command := newOperatorCommand(&cobra.Command{
		Use:   "fsck",
		Short: "List the files that are lost, unreachable, at risk or over the copy limit",
		Long: `Classify every file, a sample or a prefix, and list one page of those with a problem. The counts and the exit code
cover all checked files.

Exit codes: 0 no problem, 8 every file is readable but some have a problem, 9 a file or name is unreadable,
3 no object has the prefix, 4 the check could not be completed.`,
		Example: `  holdfast fsck --cluster-file cluster-file.json --verify --sample 0.01
  holdfast fsck --cluster-file cluster-file.json --prefix photos/1970/ --report fixity.csv`,
	}, func(ctx context.Context, run *operatorRun) error {
		if err := f.validateFlags(run.command); err != nil {
			return err
		}
		report, err := f.runCheck(ctx, run)
		if err != nil {
			return err
		}
		if err := cliutil.PrintResult(run.command, report, describeCheck(report)); err != nil {
			return err
		}
		return getCheckError(report)
	})
	flags := command.Flags()
	flags.IntVar(&f.Limit, "limit", 1000, "most files to list")
	flags.Var(&f.After, "after", "list the files after an earlier run's next_cursor")
	flags.BoolVar(&f.Verify, "verify", false, "read back every copy on an online peer; bad copies stop counting")
	flags.BoolVar(&f.checksNames, "names", false, "also check that every S3 name has its file and reference, and name the listed files")
	flags.Float64Var(&f.SampleFraction, "sample", 0, "check a random `FRACTION` of the files, such as 0.01")
	flags.StringVar(&f.Prefix, "prefix", "", "check only the objects in `BUCKET[/PREFIX]`")
	flags.StringVar(&f.reportPath, "report", "", "write a fixity report to this CSV `FILE`, with a row for each checked object; implies --verify")
	return command
}

func (f *fsckFlags) isByName() bool { return f.Prefix != "" || f.reportPath != "" }

func (f *fsckFlags) validateFlags(command *cobra.Command) error {
	isSet := command.Flags().Changed
	isFractionValid := f.SampleFraction > 0 && f.SampleFraction <= 1
	switch {
	case f.Limit < 1 || f.Limit > operator.MaxFindings:
		return cliutil.UsageErrorf("--limit is %d; expected 1 to %d", f.Limit, operator.MaxFindings)
	case isSet("sample") && !isFractionValid:
		return cliutil.UsageErrorf("--sample is %v; expected more than 0 and at most 1", f.SampleFraction)
	case isSet("prefix") && (f.Prefix == "" || f.Prefix[0] == '/'):
		return cliutil.UsageErrorf("--prefix is %q; expected BUCKET or BUCKET/PREFIX", f.Prefix)
	case isSet("report") && f.reportPath == "":
		return cliutil.UsageErrorf("--report is empty; expected a file path")
	case isSet("after") && (f.isByName() || isSet("sample")):
		return cliutil.UsageErrorf("--after cannot be combined with --sample, --prefix or --report")
	case f.checksNames && f.isByName():
		return cliutil.UsageErrorf("--names cannot be combined with --prefix or --report, which name the files already")
	}
	return nil
}

func (f *fsckFlags) runCheck(ctx context.Context, run *operatorRun) (*operator.CheckReport, error) {
	switch {
	case f.reportPath != "":
		return writeFixityReport(ctx, run, f.ObjectCheckOptions, f.reportPath)
	case f.Prefix != "":
		return run.CheckObjects(ctx, f.ObjectCheckOptions)
	}
	report, err := run.CheckFiles(ctx, f.CheckOptions)
	if err == nil && f.checksNames {
		report.NameReport, err = run.CheckNames(ctx, false, report.Findings)
	}
	return report, err
}

func describeCheck(report *operator.CheckReport) string {
	var text strings.Builder
	for _, finding := range report.Findings {
		fmt.Fprintf(&text, "%s  %s\n", finding.FileID, strings.Join(finding.Problems, ","))
		for _, name := range finding.Names {
			fmt.Fprintf(&text, "  %q\n", name)
		}
		var holders []string
		for _, holder := range finding.AbsentHolders {
			holders = append(holders, fmt.Sprintf("%q (%s)", holder.Name, holder.State))
		}
		if len(holders) > 0 {
			fmt.Fprintf(&text, "  absent holders: %s\n", strings.Join(holders, ", "))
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
	if count := report.ProblemCounts[wire.ProblemUnreadCopy]; count > 0 {
		fmt.Fprintf(&text, "%d files have a copy whose read did not finish, and %d of them no verified copy; run the check again\n",
			count, report.ProblemCounts[wire.ProblemUnverified])
	}
	if report.RecoveringShards > 0 {
		fmt.Fprintf(&text, "%d shards may lack files since an accepted loss; run holdfast recover, and at last with --finish\n", report.RecoveringShards)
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
	if count := report.ProblemCounts[wire.ProblemUnverified]; count > 0 {
		return cliutil.WithExitCode(cliutil.ExitUnavailable, fmt.Errorf("no copy of %d files could be verified", count))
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
