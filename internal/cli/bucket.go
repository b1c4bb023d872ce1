package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cliutil"
)

func newBucketCommand() *cobra.Command {
	define := func(use, summary string, change func(*client.Client, context.Context, string) error) *cobra.Command {
		return newClientCommand(&cobra.Command{Use: use, Short: summary, Args: cobra.ExactArgs(1)},
			func(ctx context.Context, command *cobra.Command, archive *client.Client, arguments []string) error {
				bucket := strings.TrimSuffix(strings.TrimPrefix(arguments[0], "s3://"), "/")
				if err := change(archive, ctx, bucket); err != nil {
					return err
				}
				return cliutil.PrintResult(command, map[string]string{"bucket": bucket}, "")
			}, completeName)
	}
	return newParentCommand("bucket", "Create and delete buckets",
		define("create BUCKET", "Create a bucket unless it exists", (*client.Client).CreateBucket),
		define("delete BUCKET", "Delete an empty bucket", (*client.Client).DeleteBucket))
}
