package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func formatLocalTime(value time.Time) string { return value.Local().Format(time.DateTime) }

func newListCommand() *cobra.Command {
	var isRecursive, isDeleted bool
	command := newClientCommand(&cobra.Command{
		Use: "ls [BUCKET[/PREFIX]]", Short: "List buckets or keys", Args: cobra.MaximumNArgs(1),
	}, func(ctx context.Context, command *cobra.Command, archive *client.Client, arguments []string) error {
		if isDeleted {
			return listDeleted(ctx, command, archive, arguments, isRecursive)
		}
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
	command.Flags().BoolVar(&isDeleted, "deleted", false, "list the deleted keys that undelete can bring back, with the times of their deletes")
	return command
}

func listBuckets(ctx context.Context, command *cobra.Command, archive *client.Client) error {
	buckets, err := archive.ListBuckets(ctx)
	if err != nil {
		return err
	}
	var text strings.Builder
	for _, bucket := range buckets {
		suffix := ""
		if bucket.PublicRead && len(bucket.PrivatePrefixes) > 0 {
			suffix = "  (public, except " + cliutil.EscapeText(strings.Join(bucket.PrivatePrefixes, ", ")) + ")"
		} else if bucket.PublicRead {
			suffix = "  (public)"
		}
		fmt.Fprintf(&text, "%s  %s/%s\n", formatLocalTime(bucket.CreatedAt), cliutil.EscapeText(bucket.Name), suffix)
	}
	return cliutil.PrintResult(command, client.BucketList{Buckets: buckets}, text.String())
}

// findListedObject is StatObject, also for a credential that may list names but not read them.
func findListedObject(ctx context.Context, archive *client.Client, name client.Name) (client.Object, error) {
	object, err := archive.StatObject(ctx, name)
	if !errors.Is(err, client.ErrDenied) {
		return object, err
	}
	page, err := archive.ListPage(ctx, name.Bucket, client.ListOptions{Prefix: name.Key, Limit: 1})
	if len(page.Objects) == 0 || page.Objects[0].Key != name.Key {
		return object, cmp.Or(err, client.ErrNotFound)
	}
	return page.Objects[0], nil
}

// listKeys shows the object with exactly that name and the keys under it. It prints page by page.
func listKeys(ctx context.Context, command *cobra.Command, archive *client.Client, name client.Name, isRecursive bool) error {
	objects, entryCount := newJSONListing[client.Object](command, "objects"), 0
	defer objects.close()
	addPage := func(page client.Page) (err error) {
		if entryCount += len(page.Objects) + len(page.Prefixes); cliutil.IsJSON(command) {
			err = objects.addPage(page.Objects, page.Prefixes)
		} else {
			_, err = io.WriteString(command.OutOrStdout(), formatPage(name.Bucket, page))
		}
		return err
	}
	if !isPrefix(name) {
		object, err := findListedObject(ctx, archive, name)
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
		return newAbsentNameError(ctx, archive, name)
	}
	return objects.finish()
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
