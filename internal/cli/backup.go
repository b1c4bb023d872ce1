package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
)

func describeBackup(summary operator.BackupSummary) string {
	return fmt.Sprintf("backup of %s: %d shards, %s of records\n",
		summary.Created.Format(time.RFC3339), summary.ShardCount, cliutil.FormatBytes(summary.RecordBytes))
}

func newBackupCommand() *cobra.Command {
	return newJobCommand(&cobra.Command{
		Use:   "backup FILE",
		Short: "Save the catalog, names and directory to a file while serving",
		Long: `Save every record of the coordinators to FILE. An earlier backup at FILE is replaced only by a complete one.
The backup is encrypted, and contains neither the files' bytes nor the cluster key. Keep a copy of the cluster file elsewhere.

The command needs the cluster file, or a token from 'holdfast credentials create --role backup', which cannot decrypt the backup.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, run *operatorRun) error {
		return saveBackup(ctx, run.command, run.arguments[0], run.clusterFilePath, run.WriteBackup)
	}, func(ctx context.Context, command *cobra.Command, archive *client.Client, arguments []string) error {
		return saveBackup(ctx, command, arguments[0], "the cluster file", archive.WriteBackup)
	})
}

func saveBackup(ctx context.Context, command *cobra.Command, path, clusterFile string, write func(context.Context, io.Writer) (client.BackupSummary, error)) error {
	if info, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) && (err != nil || !operator.IsReplaceable(path, info)) {
		return cliutil.WithExitCode(cliutil.ExitConflict, errors.Join(fmt.Errorf("%s exists and is not a backup; choose another path", path), err))
	}
	summary, err := operator.SaveBackup(ctx, path, write)
	if err != nil {
		return err
	}
	command.PrintErrf("The backup does not contain the cluster key. Keep a copy of %s in another location: "+
		"without it, neither this backup nor any file can be read.\n", clusterFile)
	return cliutil.PrintResult(command, summary, describeBackup(summary))
}
