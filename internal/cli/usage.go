package cli

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func newUsageCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "du [BUCKET[/PREFIX]]",
		Short: "Show how much each bucket, one bucket or a prefix holds",
		Long: `Count the objects, the retained versions and the parts of unfinished uploads, and sum their sizes. Equal content counts
once for each name. Buckets have counters, so they take no time. A prefix is listed, and its parts are left out.`,
		Args: cobra.MaximumNArgs(1),
	}, func(ctx context.Context, command *cobra.Command, archive *client.Client, arguments []string) error {
		if len(arguments) == 0 {
			buckets, err := archive.ListUsage(ctx)
			if err != nil {
				return err
			}
			return cliutil.PrintResult(command, client.UsageList{Buckets: buckets}, formatUsage("", buckets...))
		}
		name, err := parseName(arguments[0])
		if err != nil {
			return err
		}
		usage := client.BucketUsage{Bucket: name.Bucket}
		if name.Key == "" {
			usage, err = archive.GetUsage(ctx, name.Bucket)
		} else {
			usage.Usage, err = sumPrefix(ctx, archive, name)
		}
		if err != nil {
			return err
		}
		return cliutil.PrintResult(command, usage, formatUsage(name.Key, usage))
	}, completeName)
}

// sumPrefix covers the key with exactly that name and the keys under it.
func sumPrefix(ctx context.Context, archive *client.Client, name client.Name) (usage client.Usage, err error) {
	for object, err := range listKeyAndPrefix(ctx, archive, name) {
		if err != nil {
			return usage, err
		}
		usage.ObjectCount, usage.ObjectBytes = usage.ObjectCount+1, usage.ObjectBytes+object.Size
	}
	for version, err := range listVersions(ctx, archive, name) {
		if err != nil {
			return usage, err
		}
		usage.VersionCount, usage.VersionBytes = usage.VersionCount+1, usage.VersionBytes+version.Size
	}
	if usage.TotalBytes = usage.ObjectBytes + usage.VersionBytes; usage.ObjectCount+usage.VersionCount == 0 {
		return usage, newAbsentNameError(ctx, archive, name)
	}
	return usage, nil
}

// listKeyAndPrefix iterates over the object with exactly that name, and those under it. It ends after an error.
func listKeyAndPrefix(ctx context.Context, archive *client.Client, name client.Name) iter.Seq2[client.Object, error] {
	return func(yield func(client.Object, error) bool) {
		if !isPrefix(name) {
			if object, err := findListedObject(ctx, archive, name); !errors.Is(err, client.ErrNotFound) && (!yield(object, err) || err != nil) {
				return
			}
		}
		archive.ListObjects(ctx, makePrefix(name))(yield)
	}
}

func formatUsage(key string, buckets ...client.BucketUsage) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "OBJECTS\tSIZE\tVERSIONS\tSIZE\tPARTS\tSIZE\tTOTAL\tQUOTA\t  NAME")
	for _, usage := range buckets {
		quota := "-"
		if usage.QuotaBytes != nil {
			quota = cliutil.FormatBytes(*usage.QuotaBytes)
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%s\t%d\t%s\t%s\t%s\t  %s/%s\n", usage.ObjectCount, cliutil.FormatBytes(usage.ObjectBytes),
			usage.VersionCount, cliutil.FormatBytes(usage.VersionBytes), usage.PartCount, cliutil.FormatBytes(usage.PartBytes),
			cliutil.FormatBytes(usage.TotalBytes), quota, cliutil.EscapeText(usage.Bucket), cliutil.EscapeText(key))
	}
	_ = table.Flush() // A strings.Builder does not fail.
	return text.String()
}

func newQuotaCommand() *cobra.Command {
	var bucket string
	command := newOperatorCommand(&cobra.Command{
		Use:   "quota {SIZE | none}",
		Short: "Limit the size of a bucket",
		Long: `Refuse the writes that would take a bucket past SIZE. Its objects, retained versions and unfinished uploads count, as in
holdfast du. Nothing is deleted from a bucket that is larger already.`,
		Example: "  holdfast settings quota --cluster-file cluster-file.json --bucket donations 500GB",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, run *operatorRun) error {
		change := &wire.QuotaChange{Bucket: trimBucket(bucket)}
		if err := names.ValidateBucket(change.Bucket); err != nil {
			return cliutil.UsageErrorf("--bucket: %w", err)
		}
		if run.arguments[0] != "none" {
			change.QuotaBytes = new(int64)
			if err := (*cliutil.ByteSize)(change.QuotaBytes).Set(run.arguments[0]); err != nil {
				return cliutil.WithExitCode(cliutil.ExitUsage, err)
			}
		}
		directory, err := run.UpdateDirectory(ctx, &wire.UpdateDirectoryRequest{SetQuota: change})
		if err != nil {
			return err
		}
		if pending := run.WaitForGateways(ctx, directory); len(pending) > 0 {
			run.command.PrintErrf("the gateways %v have not confirmed the quota; they apply it once they reach a coordinator that has it\n", pending)
		}
		return printSettings(run.command, directory)
	})
	command.Flags().StringVar(&bucket, "bucket", "", "the bucket, which need not exist yet")
	cliutil.RequireFlags(command, "bucket")
	return command
}
