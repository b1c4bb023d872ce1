package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func describeBackup(summary operator.BackupSummary) string {
	return fmt.Sprintf("backup of %s: %d shards, %s of records\n",
		summary.Created.Format(time.RFC3339), summary.ShardCount, cliutil.FormatBytes(summary.RecordBytes))
}

func newBackupCommand() *cobra.Command {
	return newOperatorCommand(&cobra.Command{
		Use:   "backup FILE",
		Short: "Save the catalog, names and directory to a file while serving",
		Long: `Save every record of the coordinators to FILE. An earlier backup at FILE is replaced only by a complete one.
The backup contains neither the files' bytes nor the cluster key. Keep a copy of the cluster file elsewhere.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, run *operatorRun) error {
		path := run.arguments[0]
		if info, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) && (err != nil || !operator.IsReplaceable(path, info)) {
			return cliutil.WithExitCode(cliutil.ExitConflict, errors.Join(fmt.Errorf("%s exists and is not a backup; choose another path", path), err))
		}
		summary, err := run.Backup(ctx, path)
		if err != nil {
			return err
		}
		run.command.PrintErrf("The backup does not contain the cluster key. Keep a copy of %s in another location: "+
			"without it, neither this backup nor any file can be read.\n", run.clusterFilePath)
		return cliutil.PrintResult(run.command, summary, describeBackup(summary))
	})
}

type restoreFlags struct {
	coordinatorAddresses  []string
	hasNoBackup, isDryRun bool
	waitTimeout           time.Duration
	settings              *cliutil.SettingsFlags
}

func newRestoreCommand() *cobra.Command {
	f := &restoreFlags{}
	command := newOperatorCommand(&cobra.Command{
		Use:   "restore {FILE | --no-backup --shards N}",
		Short: "Create the cluster again on empty coordinators",
		Long: `Create the cluster again after its coordinators were lost. Stop every old coordinator for good, start
coordinators with empty data directories, run restore, and then run recover.

With a backup, only --replicas can change, and --target, --spare and --floor can rise. With --no-backup, pass the lost
cluster's latest settings; --shards must be equal. Copies above the restored --target plus --spare are removed.`,
		Args: cobra.MaximumNArgs(1),
	}, f.runRestore)
	flags := command.Flags()
	flags.StringSliceVar(&f.coordinatorAddresses, "coordinators", nil, "advertised host:port of each new coordinator (default: the cluster file's)")
	flags.BoolVar(&f.hasNoBackup, "no-backup", false, "create an empty catalog for recover to fill, and print a new token")
	flags.BoolVar(&f.isDryRun, "dry-run", false, "only verify FILE; contact no coordinator")
	flags.DurationVar(&f.waitTimeout, "wait", 30*time.Minute, "how long to wait for the coordinators")
	f.settings = cliutil.AddSettingsFlags(flags, wire.NewDefaultSettings())
	command.MarkFlagsMutuallyExclusive("no-backup", "dry-run")
	return command
}

func (f *restoreFlags) runRestore(ctx context.Context, run *operatorRun) error {
	if f.coordinatorAddresses == nil {
		f.coordinatorAddresses = run.ClusterFile.CoordinatorAddresses
	}
	if err := checkDialAddresses("--coordinators", f.coordinatorAddresses...); err != nil {
		return err
	}
	switch {
	case f.hasNoBackup == (len(run.arguments) == 1):
		return cliutil.UsageErrorf("expected either a backup FILE or --no-backup")
	case f.hasNoBackup:
		return f.restoreWithoutBackup(ctx, run)
	}
	backup, err := operator.OpenBackup(run.arguments[0], run.ClusterFile.Key)
	if err != nil {
		return err
	}
	defer backup.Close()
	directory, err := backup.MakeDirectory(f.coordinatorAddresses, func(settings *wire.Settings) error {
		settings.ReplicaCount = min(settings.ReplicaCount, wire.ChooseReplicaCount(len(f.coordinatorAddresses)))
		return f.settings.ApplyToExisting(settings)
	})
	if err != nil {
		return cliutil.WithExitCode(cliutil.ExitUsage, err)
	}
	if f.isDryRun {
		run.command.PrintErrln("The backup is intact. Nothing was restored.")
	} else {
		if err := f.createCluster(ctx, run, directory, backup); err != nil {
			return err
		}
		run.command.PrintErrln("Credentials are those of the backup, without the ones that a gateway knows to be revoked. Check them with 'holdfast credentials list'.")
		for _, bucket := range backup.ClosedBuckets {
			run.command.PrintErrf("Bucket %s was public, and is closed. To open it again, run 'holdfast bucket set %[1]s --public-read'.\n", bucket)
		}
	}
	result := map[string]any{"backup": backup.Summary, "restored": !f.isDryRun, "closed_buckets": append([]string{}, backup.ClosedBuckets...)}
	return cliutil.PrintResult(run.command, result, describeBackup(backup.Summary))
}

func (f *restoreFlags) restoreWithoutBackup(ctx context.Context, run *operatorRun) error {
	if !run.command.Flags().Changed("shards") {
		return cliutil.UsageErrorf("--no-backup requires --shards, equal to the lost cluster's; the default of init is %d", wire.NewDefaultSettings().ShardCount)
	}
	settings := wire.NewDefaultSettings()
	settings.ReplicaCount = wire.ChooseReplicaCount(len(f.coordinatorAddresses))
	if err := f.settings.Apply(settings); err != nil {
		return err
	}
	credential := &wire.Credential{AccessKey: identity.NewAccessKey(), Name: "restored"}
	directory, err := wire.NewDirectory(f.coordinatorAddresses, settings, credential)
	if err != nil {
		return cliutil.WithExitCode(cliutil.ExitUsage, err)
	}
	if err := f.createCluster(ctx, run, directory, nil); err != nil {
		return err
	}
	run.command.PrintErrln("Earlier credentials are lost, and so are the revocations that no gateway knows. The new credential is:")
	return printCredential(run, credential)
}

func (f *restoreFlags) createCluster(ctx context.Context, run *operatorRun, directory *wire.Directory, backup *operator.Backup) error {
	if err := run.Restore(ctx, directory, backup, f.waitTimeout); err != nil {
		return err
	}
	if !slices.Equal(run.ClusterFile.CoordinatorAddresses, f.coordinatorAddresses) {
		if err := run.saveCoordinators(f.coordinatorAddresses); err != nil {
			return err
		}
		run.command.PrintErrf("The coordinators have new addresses. Copy the updated %s to each gateway, and restart the gateways.\n", run.clusterFilePath)
	}
	run.command.PrintErrln("Run 'holdfast recover' next. Until then, files that the catalog lacks are not found.")
	return nil
}
