package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cliutil"
)

func formatLocalTime(value time.Time) string { return value.Local().Format(time.DateTime) }

func newListCommand() *cobra.Command {
	var isRecursive bool
	command := newClientCommand(&cobra.Command{
		Use: "ls [BUCKET[/PREFIX]]", Short: "List buckets or keys", Args: cobra.MaximumNArgs(1),
	}, func(ctx context.Context, command *cobra.Command, archive *client.Client, arguments []string) error {
		if len(arguments) == 0 {
			return listBuckets(ctx, command, archive)
		}
		name, err := parseName(arguments[0])
		if err != nil {
			return err
		}
		return listKeys(ctx, command, archive, name, isRecursive)
	}, completeName)
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "include every key under the prefix")
	return command
}

func listBuckets(ctx context.Context, command *cobra.Command, archive *client.Client) error {
	buckets, err := archive.ListBuckets(ctx)
	if err != nil {
		return err
	}
	var text strings.Builder
	for _, bucket := range buckets {
		fmt.Fprintf(&text, "%s  %s/\n", formatLocalTime(bucket.CreatedAt), cliutil.EscapeText(bucket.Name))
	}
	return cliutil.PrintResult(command, client.BucketList{Buckets: buckets}, text.String())
}

// listKeys shows the object with exactly that name and the keys under it. Text is printed page by page.
func listKeys(ctx context.Context, command *cobra.Command, archive *client.Client, name client.Name, isRecursive bool) error {
	result, entryCount := client.Page{Objects: []client.Object{}, Prefixes: []string{}}, 0
	addPage := func(page client.Page) (err error) {
		if entryCount += len(page.Objects) + len(page.Prefixes); cliutil.IsJSON(command) {
			result.Objects, result.Prefixes = append(result.Objects, page.Objects...), append(result.Prefixes, page.Prefixes...)
		} else {
			_, err = io.WriteString(command.OutOrStdout(), formatPage(name.Bucket, page))
		}
		return err
	}
	if !isPrefix(name) {
		object, err := archive.StatObject(ctx, name)
		if err == nil {
			err = addPage(client.Page{Objects: []client.Object{object}})
		}
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
	options := client.ListOptions{Prefix: makePrefix(name).Key, Delimiter: "/"}
	if isRecursive {
		options.Delimiter = ""
	}
	for hasMore := true; hasMore; hasMore = options.After != "" {
		page, err := archive.ListPage(ctx, name.Bucket, options)
		if err == nil {
			err = addPage(page)
		}
		if err != nil {
			return err
		}
		options.After = page.NextAfter
	}
	if entryCount == 0 && name.Key != "" {
		return fmt.Errorf("%w: %v is no key or prefix", client.ErrNotFound, name)
	}
	return cliutil.PrintResult(command, result, "")
}

// formatPage merges a page's objects and prefixes in the order of their keys.
func formatPage(bucket string, page client.Page) string {
	var text strings.Builder
	for objects, prefixes := page.Objects, page.Prefixes; len(objects)+len(prefixes) > 0; {
		var date, size, key string
		if len(prefixes) == 0 || (len(objects) > 0 && objects[0].Key < prefixes[0]) {
			date, size, key, objects = formatLocalTime(objects[0].GetModTime()), cliutil.FormatBytes(objects[0].Size), objects[0].Key, objects[1:]
		} else {
			key, prefixes = prefixes[0], prefixes[1:]
		}
		fmt.Fprintf(&text, "%19s  %8s  %s/%s\n", date, size, bucket, cliutil.EscapeText(key))
	}
	return text.String()
}

func newStatCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use: "stat {SHA256 | BUCKET/KEY}", Short: "Show a file's size, hash and copies", Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, command *cobra.Command, archive *client.Client, arguments []string) (err error) {
		var object client.Object
		if isHash(arguments[0]) {
			object.File, err = archive.Stat(ctx, arguments[0])
		} else if object.Name, err = parseKey(arguments[0]); err == nil {
			object, err = archive.StatObject(ctx, object.Name)
		}
		if err != nil {
			return err
		}
		copies, err := archive.ListCopies(ctx, object.SHA256)
		if err != nil {
			return err
		}
		text := fmt.Sprintf("Size:    %d (%s)\nSHA-256: %s\n%s", object.Size, cliutil.FormatBytes(object.Size), object.SHA256, formatCopies(copies))
		if object.Key == "" {
			return cliutil.PrintResult(command, struct {
				client.File
				client.CopyList
			}{object.File, copies}, text)
		}
		return cliutil.PrintResult(command, struct {
			client.Object
			client.CopyList
		}{object, copies}, fmt.Sprintf("Name:    %s\nType:    %s\nMtime:   %s\nStored:  %s\n%s", cliutil.EscapeText(object.String()),
			cliutil.EscapeText(object.ContentType), formatLocalTime(object.GetModTime()), formatLocalTime(object.StoredAt), text))
	}, completeName)
}

func newLinkCommand() *cobra.Command {
	var options client.LinkOptions
	command := newClientCommand(&cobra.Command{
		Use:   "link BUCKET/KEY",
		Short: "Print a presigned URL for a browser",
		Long:  "Print a presigned URL. Anyone who has it can read the key until it expires or your credential is revoked.",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, command *cobra.Command, archive *client.Client, arguments []string) error {
		if options.Lifetime < time.Second || options.Lifetime > client.MaxLinkLifetime {
			return cliutil.UsageErrorf("--lifetime is %v; expected 1s to %v", options.Lifetime, client.MaxLinkLifetime)
		}
		name, err := parseKey(arguments[0])
		if err != nil {
			return err
		}
		link, err := archive.CreateLink(ctx, name, options)
		if err != nil {
			return err
		}
		return cliutil.PrintResult(command, link, link.URL+"\n")
	}, completeName)
	command.Flags().DurationVar(&options.Lifetime, "lifetime", client.DefaultLinkLifetime, "time until the link expires, at most 168h")
	command.Flags().StringVar(&options.Endpoint, "s3-endpoint", "", "public URL of the S3 endpoint (default: the gateway's host and S3 port)")
	return command
}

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
