package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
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
	text.WriteString("Delete an object with 'rm', and a retained version with 'rm --purge --version ID'. Without --version, a purge also ends the key's intact object and versions.\n")
	return text.String()
}

type fsckFlags struct {
	client.CheckOptions
	reportPath string
	waitTime   time.Duration
}

// checkFunction runs a check in the operator's session or at a gateway.
type checkFunction func(context.Context, client.CheckOptions) (*client.CheckReport, error)

func newFsckCommand() *cobra.Command {
	f := &fsckFlags{}
	command := newJobCommand(&cobra.Command{
		Use:   "fsck",
		Short: "List the files that are lost, unreachable, at risk or over the copy limit",
		Long: `Classify every file, a sample or a prefix, and list one page of those with a problem. The counts and the exit code
cover all checked files. The command needs the cluster file, or a token from 'holdfast credentials create --role audit'.
--verify of all files is a job of the servers. It continues without this command, and a later one follows it again.

Exit codes: 0 no problem, 8 every file is readable but some have a problem, 9 a file or name is unreadable,
3 no object has the prefix, 4 the check could not be completed.`,
		Example: `  holdfast fsck --cluster-file cluster-file.json --verify --sample 0.01
  holdfast fsck --cluster-file cluster-file.json --prefix photos/1970/ --report fixity.csv
  holdfast fsck --cluster-file cluster-file.json --job start --wait-for-holders 168h`,
	}, func(ctx context.Context, run *operatorRun) error {
		return f.runCheck(ctx, run.command, string(run.Authority.GetPublicKey()), run.RunCheck)
	}, func(ctx context.Context, command *cobra.Command, archive *client.Client, _ []string) error {
		f.OnProgress = func(line string) { command.PrintErrln(cliutil.EscapeText(line)) }
		return f.runCheck(ctx, command, archive.GetAccessKey(), archive.RunCheck)
	})
	flags := command.Flags()
	flags.IntVar(&f.Limit, "limit", client.DefaultFindingLimit, "most files to list")
	flags.StringVar(&f.After, "after", "", "list the files after an earlier run's next_cursor")
	flags.BoolVar(&f.Verify, "verify", false, "read back every copy on an online peer; bad copies stop counting")
	flags.StringVar(&f.Job, "job", "", "`ACTION` on the verification of all files, without waiting for its end: start, status or cancel")
	flags.DurationVar(&f.waitTime, "wait-for-holders", 0, "least time from its start for which a new verification of all files waits for offline holders")
	flags.BoolVar(&f.ChecksNames, "names", false, "also check that every S3 name has its file and reference, and name the listed files")
	flags.Float64Var(&f.SampleFraction, "sample", 0, "check a random `FRACTION` of the files, such as 0.01")
	flags.StringVar(&f.Prefix, "prefix", "", "check only the objects in `BUCKET[/PREFIX]`")
	flags.StringVar(&f.reportPath, "report", "", "write a fixity report to this CSV `FILE`, with a row for each checked object; implies --verify, and continues an interrupted report")
	return command
}

// validateFlags also refuses the zero values that CheckOptions takes for absent ones.
func (f *fsckFlags) validateFlags(command *cobra.Command) error {
	for _, name := range []string{"limit", "after", "sample", "prefix", "report", "job"} {
		if value := command.Flags().Lookup(name).Value.String(); command.Flags().Changed(name) && (value == "" || value == "0" && name != "report") {
			return cliutil.UsageErrorf("--%s is %q; expected another value, or no such flag", name, value)
		}
	}
	if err := f.Validate(); err != nil {
		return cliutil.UsageErrorf("--%w", err)
	}
	if err := new(operator.Cursor).Set(f.After); err != nil && f.After != "" {
		return cliutil.UsageErrorf("--after: %w", err)
	}
	return nil
}

func (f *fsckFlags) runCheck(ctx context.Context, command *cobra.Command, archiveID string, check checkFunction) (err error) {
	f.ReportsObjects, f.Verify, f.WaitSeconds = f.reportPath != "", f.Verify || f.Job != "", int64(f.waitTime.Seconds())
	f.Prefix = strings.TrimPrefix(f.Prefix, "s3://")
	if err := f.validateFlags(command); err != nil {
		return err
	}
	var report *client.CheckReport
	if f.ReportsObjects {
		report, err = writeFixityReport(ctx, check, f.CheckOptions, f.reportPath, archiveID, command.ErrOrStderr())
	} else {
		report, err = check(ctx, f.CheckOptions)
	}
	if err != nil {
		return err
	}
	if f.Job == client.JobStart || f.Job == client.JobCancel {
		return cliutil.PrintResult(command, report, describeVerification(report.Verification))
	}
	return cmp.Or(cliutil.PrintResult(command, report, describeCheck(report)), getCheckError(report))
}

// maxPrintedPeers bounds the text of a verification. The JSON has more.
const maxPrintedPeers = 20

// describeVerification returns "" for nil.
func describeVerification(job *client.VerificationReport) string {
	if job == nil {
		return ""
	}
	var text strings.Builder
	fmt.Fprintf(&text, "verification of %s, %s: %d copies verified (%s), %d bad, %d unread, %d pending (%s)\n", job.StartedAt.Format(time.RFC3339), job.State,
		job.VerifiedCopies, humanize.Bytes(uint64(job.VerifiedBytes)), job.BadCopies, job.UnreadCopies, job.PendingCopies, humanize.Bytes(uint64(job.PendingBytes)))
	if job.UnverifiedPeerCount > 0 {
		fmt.Fprintf(&text, "%d peers have copies that are not verified:\n", job.UnverifiedPeerCount)
	}
	for _, peer := range job.UnverifiedPeers[:min(len(job.UnverifiedPeers), maxPrintedPeers)] {
		fmt.Fprintf(&text, "  %q (%s): %d unread, %d pending\n", peer.Name, peer.State, peer.UnreadCopies, peer.PendingCopies)
	}
	if count := job.UnverifiedPeerCount - maxPrintedPeers; count > 0 {
		fmt.Fprintf(&text, "  and %d more\n", count)
	}
	return text.String()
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
	text.WriteString(describeVerification(report.Verification))
	if unread, unverified := report.ProblemCounts[wire.ProblemUnreadCopy], report.ProblemCounts[wire.ProblemUnverified]; unread+unverified > 0 {
		fmt.Fprintf(&text, "%d files have a copy whose read did not finish, and %d files have no verified copy; run the check again\n", unread, unverified)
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
	if job := report.Verification; job != nil && job.State != client.VerificationFinished {
		return cliutil.WithExitCode(cliutil.ExitUnavailable, fmt.Errorf("the verification is %s, with %d pending copies", job.State, job.PendingCopies))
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
