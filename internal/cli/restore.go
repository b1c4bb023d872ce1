package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/cli/rolecli"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

type restoreFlags struct {
	operator.LossOptions
	acceptsLoss, hasNoBackup bool
	settings                 *cliutil.SettingsFlags
}

func newRestoreCommand() *cobra.Command {
	f := &restoreFlags{}
	command := newOperatorCommand(&cobra.Command{
		Use:   "restore [--accept-loss] [FILE]",
		Short: "Start the catalog again after its coordinators were lost",
		Long: `Start coordinators with empty data directories, and run restore. It takes the catalog from the log stores, loses
nothing, and can be repeated. It changes nothing unless enough stores answer.

With --accept-loss it continues from the most complete history that it can reach: that of a log store, a coordinator or
the backup FILE. Later changes are undone, deletes included. It suspends every credential, prints a new one, and closes
the public buckets. Run recover afterwards. If two histories conflict, choose one with --only-from. If a group has no
history, pass the lost cluster's --shards, and its other settings if that is the root group.

Otherwise only --replicas can change, and --target, --spare and --floor can rise.`,
		Args: cobra.MaximumNArgs(1),
	}, f.runRestore)
	flags := command.Flags()
	flags.StringSliceVar(&f.Coordinators, "coordinators", nil, "advertised host:port of each new coordinator (default: the cluster file's)")
	flags.StringSliceVar(&f.LogStores, "log-stores", nil, "link address of a gateway or log store; restore finds the others through it")
	flags.BoolVar(&f.acceptsLoss, "accept-loss", false, "continue from an incomplete history, or from none")
	flags.StringSliceVar(&f.OnlySources, "only-from", nil,
		"with --accept-loss, discard the histories that do not continue that of each `SOURCE`, in order: \"backup\", \"servers\", or a server's address")
	flags.BoolVar(&f.AllowsUnconfirmedShards, "unconfirmed-shards", false, "with no history left, accept a --shards that the online peers have too few files to confirm")
	flags.BoolVar(&f.IsDryRun, "dry-run", false, "print each group's source, and change nothing; with FILE and without --accept-loss, only verify FILE")
	flags.DurationVar(&f.WaitTimeout, "wait", 30*time.Minute, "how long to wait for the coordinators")
	flags.BoolVar(&f.hasNoBackup, "no-backup", false, "")
	_ = flags.MarkDeprecated("no-backup", "omit FILE instead") // It fails only for an unknown flag.
	f.settings = cliutil.AddSettingsFlags(flags, wire.NewDefaultSettings())
	return command
}

func (f *restoreFlags) checkFlags(hasFile bool) error {
	switch {
	case f.hasNoBackup && hasFile:
		return cliutil.UsageErrorf("expected either a backup FILE or --no-backup")
	case len(f.OnlySources) > 0 && !f.acceptsLoss:
		return cliutil.UsageErrorf("--only-from requires --accept-loss")
	case slices.Contains(f.OnlySources, operator.SourceBackup) && !hasFile:
		return cliutil.UsageErrorf("--only-from has %q; expected a backup FILE", operator.SourceBackup)
	case len(f.Coordinators) == 0:
		return cliutil.UsageErrorf("--coordinators is empty; expected at least one address")
	}
	return errors.Join(rolecli.CheckDialAddresses("--coordinators", f.Coordinators...), rolecli.CheckDialAddresses("--log-stores", f.LogStores...),
		rolecli.CheckDialAddresses("--only-from", f.listChosenAddresses()...))
}

func (f *restoreFlags) listChosenAddresses() []string {
	return slices.DeleteFunc(slices.Clone(f.OnlySources), func(source string) bool { return source == operator.SourceBackup || source == operator.AnyServer })
}

func (f *restoreFlags) runRestore(ctx context.Context, run *operatorRun) (err error) {
	if f.Coordinators == nil {
		f.Coordinators = run.ClusterFile.CoordinatorAddresses
	}
	if err := f.checkFlags(len(run.arguments) == 1); err != nil {
		return err
	}
	result := map[string]any{"restored": !f.IsDryRun, "accepted_loss": f.acceptsLoss, "closed_buckets": []string{}}
	if len(run.arguments) == 1 {
		if f.BackupFile, err = operator.OpenBackup(run.arguments[0], run.ClusterFile.Key); err != nil {
			return err
		}
		defer f.BackupFile.Close()
		if result["backup"] = f.BackupFile.Summary; f.IsDryRun && !f.acceptsLoss {
			run.command.PrintErrln("The backup is intact. Nothing was restored.")
			return cliutil.PrintResult(run.command, result, describeBackup(f.BackupFile.Summary))
		}
	}
	report, err := f.restoreCatalog(ctx, run)
	if err != nil {
		return err
	}
	result["groups"], result["closed_buckets"] = report.Groups, append([]string{}, report.ClosedBuckets...)
	text := describeSources(report.Groups)
	if report.AbsentNameCount > 0 {
		result["absent_names"], result["first_absent_names"] = report.AbsentNameCount, report.FirstAbsentNames
		run.command.PrintErrf("%d of the backup's names are absent, as listed above. They may have been deleted or moved since. "+
			"To get one back, run 'holdfast cp SHA256 BUCKET/KEY'.\n", report.AbsentNameCount)
	}
	switch {
	case f.IsDryRun:
		run.command.PrintErrln("Nothing was restored.")
		return cliutil.PrintResult(run.command, result, text)
	case f.acceptsLoss:
		credential, credentialText := describeSecrets(run, f.Credential)
		maps.Copy(result, credential)
		result["suspended_credentials"], text = len(report.Directory.SuspendedCredentials), text+credentialText
		printLossAdvice(run.command, report)
	default:
		run.command.PrintErrln("The log stores had every change, so no backup was used, and 'holdfast recover' is not needed.")
	}
	// The result has the only copy of a new credential, so it is printed even if the cluster file cannot be saved.
	return errors.Join(publishCoordinators(ctx, run, report), cliutil.PrintResult(run.command, result, text))
}

func (f *restoreFlags) restoreCatalog(ctx context.Context, run *operatorRun) (*operator.RestoreReport, error) {
	if f.EditSettings = f.settings.ApplyToExisting; !f.acceptsLoss {
		return run.Restore(ctx, f.RestoreOptions)
	}
	f.LogStores = append(f.LogStores, f.listChosenAddresses()...)
	if run.command.Flags().Changed("shards") {
		f.Settings = wire.NewDefaultSettings()
		f.Settings.ReplicaCount = wire.ChooseReplicaCount(len(f.Coordinators))
		if err := cmp.Or(applyTrialVariable(f.Settings), cliutil.ApplyRetentionVariable(f.Settings), f.settings.Apply(f.Settings)); err != nil {
			return nil, err
		}
	}
	f.Credential = &wire.Credential{AccessKey: identity.NewAccessKey(), Name: "restored"}
	return run.AcceptLoss(ctx, f.LossOptions)
}

// publishCoordinators gives the restored coordinators' addresses to the running gateways and the cluster file.
func publishCoordinators(ctx context.Context, run *operatorRun, report *operator.RestoreReport) error {
	pending := run.AnnounceRestore(ctx, report)
	addresses := report.Directory.CoordinatorAddresses
	if slices.Equal(run.ClusterFile.CoordinatorAddresses, addresses) {
		return nil
	}
	run.ClusterFile.LogStoreAddresses = report.LogStores
	if err := run.saveCoordinators(addresses); err != nil {
		return err
	}
	run.command.PrintErrf("The coordinators have new addresses. Copy the updated %s to each server.\n", run.clusterFilePath)
	if len(pending) > 0 {
		run.command.PrintErrf("The gateways %v did not answer. Start them with that file.\n", pending)
	}
	return nil
}

func describeSources(sources []operator.GroupSource) string {
	var text strings.Builder
	for _, source := range sources {
		fmt.Fprintf(&text, "group %d: %s\n", source.GroupID, source.Describe())
	}
	return text.String()
}

func printLossAdvice(command *cobra.Command, report *operator.RestoreReport) {
	command.PrintErrln("Changes after each group's last known time are undone, deletes and revocations included.")
	for _, bucket := range report.ClosedBuckets {
		command.PrintErrf("Bucket %s was public, and is closed. To open it again, run 'holdfast bucket set %[1]s --public-read'.\n", bucket)
	}
	if count := len(report.Directory.SuspendedCredentials); count > 0 {
		command.PrintErrf("%d credentials are suspended. See 'holdfast credentials list', and then 'credentials revoke' or 'credentials resume'.\n", count)
	}
	command.PrintErrln("Run 'holdfast recover' next. The output has a new credential.")
}
