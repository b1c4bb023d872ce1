package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cliutil"
	"github.com/selwyn-commons/holdfast/internal/operator"
)

func newRecoverCommand() *cobra.Command {
	var minCopies int
	command := newOperatorCommand(&cobra.Command{
		Use:   "recover",
		Short: "Rebuild file records from the peers' packs after a restore",
		Long: `Record the files that the online peers have and the restored catalog lacks, and delete those that the peers'
tombstones cover. A gateway reads and verifies each file first. Run it again as more peers come online.

Exit code 8 means that something was left unrecorded; its copies are kept.`,
	}, func(ctx context.Context, run *operatorRun) error {
		if minCopies < 1 {
			return cliutil.UsageErrorf("--min-copies is %d; expected at least 1", minCopies)
		}
		report, err := run.Recover(ctx, minCopies)
		if err != nil {
			return err
		}
		if err := cliutil.PrintResult(run.command, report, describeRecovery(report)); err != nil || report.IsComplete() {
			return err
		}
		return cliutil.WithExitCode(cliutil.ExitDegraded, errors.New("the recovery is incomplete"))
	})
	command.Flags().IntVar(&minCopies, "min-copies", 2, "peers that must list a file; with 1, a single peer can bring back a deleted file")
	return command
}

func describeRecovery(report *operator.RecoveryReport) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d files recovered and %d deleted, from %d volumes on %d peers\n", report.RecoveredFiles, report.DeletedFiles, report.Volumes, report.PeersListed)
	for _, line := range []struct {
		count   int64
		meaning string
	}{
		{report.PeersFailed, "peers failed to list their packs; run recover again"},
		{report.UnconfirmedFiles, "files are on too few online peers; run recover again later, or with --min-copies 1"},
		{report.UnverifiedFiles, "files could not be read back and verified"},
		{report.DuplicateFiles, "files are recorded in another volume; these extra copies are outside the copy limit"},
		{report.WrongShardFiles, "files belong to no shard; restore again with the lost cluster's --shards"},
		{report.UnreferencedNames, "names were given their missing references"},
	} {
		if line.count > 0 {
			fmt.Fprintf(&text, "%d %s\n", line.count, line.meaning)
		}
	}
	return text.String() + describeDanglingNames(report.NameReport)
}
