package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func newBucketCommand() *cobra.Command {
	define := func(use, summary string, change func(*client.Client, context.Context, string) error) *cobra.Command {
		return newClientCommand(&cobra.Command{Use: use, Short: summary, Args: cobra.ExactArgs(1)},
			func(ctx context.Context, command *cobra.Command, archive *client.Client, arguments []string) error {
				bucket := trimBucket(arguments[0])
				if err := change(archive, ctx, bucket); err != nil {
					return err
				}
				return cliutil.PrintResult(command, map[string]string{"bucket": bucket}, "")
			}, completeName)
	}
	return newParentCommand("bucket", "Create, publish and delete buckets", newBucketSetCommand(),
		define("create BUCKET", "Create a bucket unless it exists", (*client.Client).CreateBucket),
		define("delete BUCKET", "Delete an empty bucket", (*client.Client).DeleteBucket))
}

func trimBucket(argument string) string {
	return strings.TrimSuffix(strings.TrimPrefix(argument, "s3://"), "/")
}

func newBucketSetCommand() *cobra.Command {
	isPublic, maxAge := false, client.DefaultMaxAge
	command := newClientCommand(&cobra.Command{
		Use:   "set BUCKET --public-read[=false]",
		Short: "Open or close a bucket to anonymous reads by name",
		Long: `Open or close a bucket to anonymous reads by name. Listing it always needs a credential.
Every gateway applies the change before the command returns. Browsers and proxies keep what they have cached until it expires.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, command *cobra.Command, archive *client.Client, arguments []string) error {
		switch {
		case !command.Flags().Changed("public-read"):
			return cliutil.UsageErrorf("pass --public-read or --public-read=false")
		case !isPublic && command.Flags().Changed("max-age"):
			return cliutil.UsageErrorf("--max-age does not apply with --public-read=false")
		case maxAge < 0 || maxAge > client.MaxAgeLimit:
			return cliutil.UsageErrorf("--max-age is %v; expected 0s to %v", maxAge, client.MaxAgeLimit)
		}
		bucket := trimBucket(arguments[0])
		settings, err := archive.SetBucketSettings(ctx, bucket, client.BucketSettings{PublicRead: isPublic, MaxAgeSeconds: int(maxAge.Seconds())})
		if err != nil {
			return err
		}
		text := bucket + " is private, except on a gateway that runs with --public-read; caches keep their copies until they expire\n"
		if isPublic {
			text = fmt.Sprintf("%[1]s is public: anyone can read /v1/buckets/%[1]s/objects/KEY on a gateway, and /%[1]s/KEY on its S3 endpoint\n", bucket)
		}
		return cliutil.PrintResult(command, struct {
			Bucket string `json:"bucket"`
			client.BucketSettings
		}{bucket, settings}, text)
	}, completeName)
	command.Flags().BoolVar(&isPublic, "public-read", false, "let anyone read the bucket's objects by name")
	command.Flags().Var((*cliutil.Duration)(&maxAge), "max-age", "time for which browsers and proxies may cache an object, at most 365d")
	return command
}
