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

// bucketSetResult has only the settings that the command has changed.
type bucketSetResult struct {
	Bucket string `json:"bucket"`
	*client.BucketSettings
	*client.CORSSettings
	*client.PrivateSettings
}

func (r bucketSetResult) formatText() (text string) {
	switch {
	case r.BucketSettings == nil:
	case r.PublicRead:
		text = fmt.Sprintf("%[1]s is public: anyone can read /v1/buckets/%[1]s/objects/KEY on a gateway, and /%[1]s/KEY on its S3 endpoint\n", r.Bucket)
	default:
		text = r.Bucket + " is private, except on a gateway that runs with --public-read; caches keep their copies until they expire\n"
	}
	switch {
	case r.PrivateSettings == nil:
	case len(r.Prefixes) == 0:
		text += r.Bucket + " has no private prefix\n"
	default:
		text += fmt.Sprintf("these keys of %s, and all under them, need a credential or a link, even while the bucket is public:\n", r.Bucket)
		for _, prefix := range r.Prefixes {
			text += "  " + cliutil.EscapeText(strings.TrimSuffix(prefix, "/")) + "\n"
		}
	}
	switch {
	case r.CORSSettings == nil:
	case len(r.Origins) == 0:
		text += r.Bucket + " has no CORS rules\n"
	default:
		text += fmt.Sprintf("pages of %s can use %s with a link, a signature or a token\n", strings.Join(r.Origins, ", "), r.Bucket)
	}
	return text
}

func (r *bucketSetResult) setPublicRead(ctx context.Context, archive *client.Client, settings client.BucketSettings) error {
	stored, err := archive.SetBucketSettings(ctx, r.Bucket, settings)
	r.BucketSettings = &stored
	return err
}

func newBucketSetCommand() *cobra.Command {
	isPublic, maxAge := false, client.DefaultMaxAge
	var origins []string
	var prefixes privatePrefixFlags
	command := newClientCommand(&cobra.Command{
		Use:   "set BUCKET [--public-read[=false]] [--private-prefix PREFIX] [--remove-private-prefix PREFIX] [--cors-origin URL]",
		Short: "Open or close a bucket to anonymous reads by name, or to the pages of other sites",
		Long: `Open or close a bucket to anonymous reads by name, or to the pages of other sites. Listing it always needs a credential.
Every gateway applies the change before the command returns. Browsers and proxies keep what they have cached until it expires.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, command *cobra.Command, archive *client.Client, arguments []string) error {
		setsPublicRead, setsOrigins := command.Flags().Changed("public-read"), command.Flags().Changed("cors-origin")
		setsPrefixes := len(prefixes.added)+len(prefixes.removed) > 0
		switch {
		case !setsPublicRead && !setsOrigins && !setsPrefixes:
			return cliutil.UsageErrorf("pass --public-read, --public-read=false, --private-prefix, --remove-private-prefix or --cors-origin")
		case !isPublic && command.Flags().Changed("max-age"):
			return cliutil.UsageErrorf("--max-age needs --public-read")
		case maxAge < 0 || maxAge > client.MaxAgeLimit:
			return cliutil.UsageErrorf("--max-age is %v; expected 0s to %v", maxAge, client.MaxAgeLimit)
		}
		result := bucketSetResult{Bucket: trimBucket(arguments[0])}
		// The origins go first, because only the gateway validates them.
		if setsOrigins {
			stored, err := archive.SetCORSOrigins(ctx, result.Bucket, origins)
			if result.CORSSettings = &stored; err != nil {
				return err
			}
		}
		// Whatever restricts access goes first, so that nothing is readable between the two calls that was not before or after.
		if setsPublicRead && !isPublic {
			if err := result.setPublicRead(ctx, archive, client.BucketSettings{}); err != nil {
				return err
			}
		}
		if setsPrefixes {
			stored, err := prefixes.apply(ctx, command, archive, result.Bucket)
			if result.PrivateSettings = &stored; err != nil {
				return err
			}
		}
		if isPublic {
			if err := result.setPublicRead(ctx, archive, client.BucketSettings{PublicRead: true, MaxAgeSeconds: int(maxAge.Seconds())}); err != nil {
				return err
			}
		}
		return cliutil.PrintResult(command, result, result.formatText())
	}, completeName)
	command.Flags().BoolVar(&isPublic, "public-read", false, "let anyone read the bucket's objects by name")
	command.Flags().Var((*cliutil.Duration)(&maxAge), "max-age", "time for which browsers and proxies may cache an object, at most 365d")
	prefixes.register(command)
	command.Flags().StringSliceVar(&origins, "cors-origin", nil,
		"site whose pages may use links and upload, such as https://www.example.org; may be repeated; replaces the CORS rules, and '' removes them")
	return command
}
