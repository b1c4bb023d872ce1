package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func newSettingsCommand() *cobra.Command {
	show := newOperatorCommand(&cobra.Command{Use: "show", Short: "Print the numbers of copies and replicas, the retention and the quotas"}, func(ctx context.Context, run *operatorRun) error {
		directory, err := run.GetCurrentDirectory(ctx)
		if err != nil {
			return err
		}
		return printSettings(run.command, directory)
	})
	return newParentCommand("settings", "Show or change the numbers of copies and replicas, the retention and the quotas",
		show, newRaiseCommand(), newReplicasCommand(), newRetentionCommand(), newQuotaCommand(), newTrialCommand())
}

func newRaiseCommand() *cobra.Command {
	var target, spare, floor uint32
	command := newOperatorCommand(&cobra.Command{
		Use:   "raise",
		Short: "Raise target, spare or floor on a running cluster",
		Long: `Raise target, spare or floor. They cannot be lowered again.

A higher target applies to later uploads. Stored files also gain copies, up to the new target, whenever they are
below floor. At a high floor, each added copy sends most of the archive over the peers' uplinks within days.`,
		Example: "  holdfast settings raise --cluster-file cluster-file.json --target 10 --floor 8",
	}, func(ctx context.Context, run *operatorRun) error {
		getIfSet := func(name string, value *uint32) *uint32 {
			if run.command.Flags().Changed(name) {
				return value
			}
			return nil
		}
		request := &wire.Redundancy{Target: getIfSet("target", &target), Spare: getIfSet("spare", &spare), Floor: getIfSet("floor", &floor)}
		if request.Target == nil && request.Spare == nil && request.Floor == nil {
			return cliutil.UsageErrorf("expected at least one of --target, --spare and --floor")
		}
		directory, err := run.UpdateDirectory(ctx, &wire.UpdateDirectoryRequest{RaiseRedundancy: request})
		if err != nil {
			return err
		}
		return printSettings(run.command, directory)
	})
	command.Flags().Uint32Var(&target, "target", 0, "copies written by an upload")
	command.Flags().Uint32Var(&spare, "spare", 0, "copies that repair may add beyond the target")
	command.Flags().Uint32Var(&floor, "floor", 0, "reachable copies below which repair may start")
	return command
}

func newReplicasCommand() *cobra.Command {
	var waitTimeout time.Duration
	command := newOperatorCommand(&cobra.Command{
		Use:   "replicas {1 | 3 | 5 | default}",
		Short: "Set how many coordinators keep each shard",
		Long: `Set how many coordinators keep each shard, and wait until the replicas have moved. The cluster keeps serving.

By default the number follows the coordinators: it is the largest of 1, 3 and 5 that they allow.`,
		Example: "  holdfast settings replicas --cluster-file cluster-file.json 3",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, run *operatorRun) error {
		count, isValid := map[string]uint32{"default": 0, "1": 1, "3": 3, "5": 5}[run.arguments[0]]
		if !isValid {
			return cliutil.UsageErrorf("replicas is %q; expected 1, 3, 5 or default", run.arguments[0])
		}
		directory, err := run.SetReplicaCount(ctx, count, waitTimeout)
		if err != nil {
			return err
		}
		return printSettings(run.command, directory)
	})
	command.Flags().DurationVar(&waitTimeout, "wait", time.Hour, "how long to wait for the replicas to move")
	return command
}

func newRetentionCommand() *cobra.Command {
	var bucket string
	command := newOperatorCommand(&cobra.Command{
		Use:   "retention {DURATION | default}",
		Short: "Set how long deleted and overwritten objects are kept",
		Long: `Set the retention of the cluster, or of one bucket. 0s keeps nothing. A bucket's default is the cluster's retention.

The change applies to later deletes and overwrites. Retained versions keep their expiry.`,
		Example: "  holdfast settings retention --cluster-file cluster-file.json --bucket originals 1y",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, run *operatorRun) error {
		change := &wire.RetentionChange{Bucket: trimBucket(bucket)}
		// An empty --bucket, as from an unset shell variable, must not stand for the whole cluster.
		if err := names.ValidateBucket(change.Bucket); err != nil && run.command.Flags().Changed("bucket") {
			return cliutil.UsageErrorf("--bucket: %w", err)
		}
		if run.arguments[0] != "default" {
			var retention cliutil.Retention
			if err := retention.Set(run.arguments[0]); err != nil {
				return cliutil.WithExitCode(cliutil.ExitUsage, err)
			}
			change.RetentionMs = new(time.Duration(retention).Milliseconds())
		}
		directory, err := run.UpdateDirectory(ctx, &wire.UpdateDirectoryRequest{SetRetention: change})
		if err != nil {
			return err
		}
		if pending := run.WaitForGateways(ctx, directory); len(pending) > 0 {
			run.command.PrintErrf("the gateways %v have not confirmed the retention; they apply it once they reach a coordinator that has it\n", pending)
		}
		return printSettings(run.command, directory)
	})
	command.Flags().StringVar(&bucket, "bucket", "", "change only this bucket, which need not exist yet (default: the cluster)")
	return command
}

func printSettings(command *cobra.Command, directory *wire.Directory) error {
	settings, bucketSeconds := directory.Settings, map[string]float64{}
	var text strings.Builder
	fmt.Fprintf(&text, "target %d, spare %d, floor %d\nretention %v\n", settings.Target, settings.Spare, settings.Floor, cliutil.Retention(settings.GetRetention()))
	for _, bucket := range slices.Sorted(maps.Keys(directory.BucketRetentionMs)) {
		bucketSeconds[bucket] = directory.GetRetention(bucket).Seconds()
		fmt.Fprintf(&text, "retention %v in bucket %s\n", cliutil.Retention(directory.GetRetention(bucket)), bucket)
	}
	quotaBytes := map[string]int64{}
	for _, bucket := range slices.Sorted(maps.Keys(directory.BucketQuotaBytes)) {
		quotaBytes[bucket] = directory.BucketQuotaBytes[bucket]
		fmt.Fprintf(&text, "quota %v in bucket %s\n", cliutil.ByteSize(quotaBytes[bucket]), bucket)
	}
	if fmt.Fprintf(&text, "replicas %d", settings.ReplicaCount); settings.ReplicasFollowCoordinators {
		text.WriteString(", following the coordinators")
	}
	text.WriteString("\n")
	if settings.GetIsTrial() {
		text.WriteString("trial cluster\n")
	}
	return cliutil.PrintResult(command, map[string]any{
		"target": settings.Target, "spare": settings.Spare, "floor": settings.Floor, "trial": settings.GetIsTrial(),
		"replicas": settings.ReplicaCount, "replicas_follow_coordinators": settings.ReplicasFollowCoordinators,
		"retention_s": settings.GetRetention().Seconds(), "bucket_retention_s": bucketSeconds, "bucket_quota_bytes": quotaBytes,
	}, text.String())
}
