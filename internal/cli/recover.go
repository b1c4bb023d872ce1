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
		Short: "Rebuild file records from the peers' packs after a restore or a start from old disks",
		Long: `Record the files that the online peers have and the catalog has lost, merge duplicates, and delete the files that the
peers' tombstones cover. A gateway reads and verifies each file first. Run it again as more peers come online.

Exit code 8 means that something was left unrecorded; its copies are kept.`,
	}, func(ctx context.Context, run *operatorRun) error {
		if options.MinCopies < 1 {
			return cliutil.UsageErrorf("--min-copies is %d; expected at least 1", options.MinCopies)
		}
		report, err := recoverWithList(ctx, run, options, listPath)
		if err != nil {
			return err
		}
		if err := cliutil.PrintResult(run.command, report, describeRecovery(report)); err != nil || report.IsComplete() {
			return err
		}
		return cliutil.WithExitCode(cliutil.ExitDegraded, errors.New("the recovery is incomplete"))
	})
	command.Flags().IntVar(&options.MinCopies, "min-copies", 2, "peers that must list a file; with 1, a single peer can bring back a deleted file")
	command.Flags().StringVar(&listPath, "file-list", "", "append the SHA-256, size and file ID of each file that any run has recovered to this `FILE`; the report lists this run's first 1,000")
	command.Flags().BoolVar(&options.IgnoresExpiredPeers, "ignore-expired-peers", false, "answer 404 for absent hashes although expired peers may have forgotten files")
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
	for _, file := range report.FirstKeptFiles {
		text.WriteString("kept " + formatRecoveredFile(file))
	}
	fmt.Fprintf(&text, "%d files recovered and %d deleted, from %d volumes on %d peers\n", report.RecoveredFiles, report.DeletedFiles, report.Volumes, report.PeersListed)
	for _, line := range []struct {
		count   int64
		meaning string
	}{
		{report.KeptFiles, "files have tombstones, but are kept because no online peer proves the delete, or they may have been stored again; delete those that you no longer need"},
		{report.MergedFiles, "duplicates were merged"},
		{report.AwaitedPeers, "peers are not inventoried, so absent hashes get 503; run recover again when they return, or with --ignore-expired-peers once they have expired"},
		{report.PeersFailed, "peers failed to list their packs; run recover again"},
		{report.UnconfirmedFiles, "files are on too few online peers; run recover again later, or with --min-copies 1"},
		{report.UnverifiedFiles, "files could not be read back and verified"},
		{report.DuplicateFiles, "duplicates could not be merged yet, and are outside the copy limit; run recover again later"},
		{report.WrongShardFiles, "files belong to no shard; restore again with the lost cluster's --shards"},
		{report.UnreferencedNames, "names were given their missing references"},
	} {
		if line.count > 0 {
			fmt.Fprintf(&text, "%d %s\n", line.count, line.meaning)
		}
	}
	return text.String() + describeDanglingNames(report.NameReport)
}
