package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
)

func newRecoverCommand() *cobra.Command {
	var options operator.RecoveryOptions
	var listPath string
	command := newOperatorCommand(&cobra.Command{
		Use:   "recover",
		Short: "Record the files that the peers have and that an accepted loss left out of the catalog",
		Long: `After restore --accept-loss, record the files that the online peers have and the catalog lacks, unless a client has
deleted them since. A gateway reads and verifies each file first. Run it again as more peers come online.

A hash that the catalog lacks and no online peer has gets 503 until a run with --finish, and then 404.
Exit code 8 means that something was left unrecorded; its copies are kept.`,
	}, func(ctx context.Context, run *operatorRun) error {
		if options.MinCopies < 1 {
			return cliutil.UsageErrorf("--min-copies is %d; expected at least 1", options.MinCopies)
		}
		if options.IsForced && !options.Finishes {
			return cliutil.UsageErrorf("--force requires --finish")
		}
		report, err := recoverWithList(ctx, run, options, listPath)
		if err != nil {
			return err
		}
		if err := cliutil.PrintResult(run.command, report, describeRecovery(report)); err != nil || report.IsComplete() && report.DanglingNames == 0 {
			return err
		}
		if options.Finishes && !report.IsFinished {
			return cliutil.WithExitCode(cliutil.ExitDegraded, errors.New("the run is incomplete, so the recovery has not ended; repeat it, or add --force"))
		}
		return cliutil.WithExitCode(cliutil.ExitDegraded, errors.New("the run is incomplete"))
	})
	flags := command.Flags()
	flags.BoolVar(&options.Finishes, "finish", false, "end the recovery after a complete run, so that unknown hashes get 404 even if an offline peer has them")
	flags.BoolVar(&options.IsForced, "force", false, "with --finish, end the recovery after an incomplete run too")
	flags.BoolVar(&options.ForgetsLostFiles, "forget-lost", false, "first remove the records of the files from before the loss that fsck reports as lost; no copy is removed")
	flags.IntVar(&options.MinCopies, "min-copies", 1, "online peers that must have a file; with 1, a single peer can bring back a file that was deleted before the restore")
	flags.StringVar(&listPath, "file-list", "", "append the SHA-256, size and file ID of each file that any run has recovered to this `FILE`; the report lists this run's first 1,000")
	flags.Bool("ignore-expired-peers", false, "")
	_ = flags.MarkDeprecated("ignore-expired-peers", "only --finish ends a recovery") // It fails only for an unknown flag.
	return command
}

func formatRecoveredFile(file operator.RecoveredFile) string {
	return fmt.Sprintf("%s %d %s\n", cmp.Or(file.SHA256, "-"), file.Size, file.FileID)
}

// recoverWithList appends the recovered files to listPath, unless that is empty.
func recoverWithList(ctx context.Context, run *operatorRun, options operator.RecoveryOptions, listPath string) (*operator.RecoveryReport, error) {
	if listPath == "" {
		return run.Recover(ctx, options)
	}
	list, err := openRecoveredFileList(listPath)
	if err != nil {
		return nil, fmt.Errorf("--file-list: %w", err)
	}
	options.OnFile = list.addFile
	report, err := run.Recover(ctx, options)
	return report, errors.Join(err, list.file.Close())
}

func describeRecovery(report *operator.RecoveryReport) string {
	var text strings.Builder
	for _, file := range report.FirstRecoveredFiles {
		text.WriteString(formatRecoveredFile(file))
	}
	fmt.Fprintf(&text, "%d files recovered from %d volumes on %d peers\n", report.RecoveredFiles, report.Volumes, report.PeersListed)
	for _, line := range []struct {
		count   int64
		meaning string
	}{
		{report.ForgottenFiles, "lost files were removed from the catalog"},
		{report.RemovedCopies, "unrecorded copies of deleted or recorded content were removed"},
		{report.ReplacedFiles, "files were uploaded again, because peers that removed them in the lost time refuse a new copy"},
		{report.PurgedNames, "former names of moved objects were removed, because their content was deleted in the lost time"},
		{report.AwaitedPeers, "known peers may have more files; run recover again when they are online"},
		{report.PeersFailed, "peers failed a listing, a read or a removal; run recover again"},
		{report.UnconfirmedFiles, "files are on fewer than --min-copies online peers"},
		{report.UnverifiedFiles, "files could not be read back and verified"},
		{report.DuplicateFiles, "files keep unrecorded copies until their recorded generations have enough; run recover again later"},
		{report.BlockedFiles, "files are blocked by takedowns from before the loss; lift or repeat each, and run recover again"},
		{report.SuspendedTakedowns, "takedowns from before the loss block recorded files or names; lift or repeat each, and run recover again"},
		{report.UnreferencedNames, "names were given their missing references"},
	} {
		if line.count > 0 {
			fmt.Fprintf(&text, "%d %s\n", line.count, line.meaning)
		}
	}
	if !report.IsFinished {
		text.WriteString("Unknown hashes get 503 until 'holdfast recover --finish'.\n")
	}
	return text.String() + describeDanglingNames(report.NameReport)
}
