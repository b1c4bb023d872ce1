package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

// versionSequence ends after an error.
type versionSequence = iter.Seq2[client.Version, error]

func concatenateVersions(sequences ...versionSequence) versionSequence {
	return func(yield func(client.Version, error) bool) {
		for _, sequence := range sequences {
			for version, err := range sequence {
				if !yield(version, err) || err != nil {
					return
				}
			}
		}
	}
}

// listVersions iterates over the retained versions of the key with exactly that name, and of the keys under it.
func listVersions(ctx context.Context, archive *client.Client, name client.Name) versionSequence {
	return listVersionRecords(ctx, archive, name, false)
}

// listVersionRecords is listVersions with client.VersionListOptions.IsHistory.
func listVersionRecords(ctx context.Context, archive *client.Client, name client.Name, isHistory bool) versionSequence {
	underPrefix := archive.ListVersions(ctx, name.Bucket, client.VersionListOptions{Prefix: makePrefix(name).Key, IsHistory: isHistory})
	if isPrefix(name) {
		return underPrefix
	}
	return concatenateVersions(archive.ListVersions(ctx, name.Bucket, client.VersionListOptions{Key: name.Key, IsHistory: isHistory}), underPrefix)
}

// findDeletedKey returns a page with the deleted key of exactly that name, or an empty one.
func findDeletedKey(ctx context.Context, archive *client.Client, name client.Name) (client.VersionPage, error) {
	if isPrefix(name) {
		return client.VersionPage{}, nil
	}
	page, err := archive.ListDeletedPage(ctx, name.Bucket, client.ListOptions{Prefix: name.Key, Limit: 1})
	if errors.Is(err, client.ErrDenied) {
		return client.VersionPage{}, nil // The name may be the credential's prefix, which it can list only with its slash.
	}
	if len(page.Versions) == 0 || page.Versions[0].Key != name.Key {
		return client.VersionPage{}, err
	}
	return page, err
}

// checkNameExists tells a mistyped name from one that only has no versions.
func checkNameExists(ctx context.Context, archive *client.Client, name client.Name) error {
	if !isPrefix(name) {
		if _, err := findListedObject(ctx, archive, name); !errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
	page, err := archive.ListPage(ctx, name.Bucket, client.ListOptions{Prefix: makePrefix(name).Key, Limit: 1})
	if err == nil && len(page.Objects) == 0 && name.Key != "" {
		return fmt.Errorf("%w: %v is no current or deleted key or prefix", client.ErrNotFound, name)
	}
	return err
}

func newVersionsCommand() *cobra.Command {
	command := newClientCommand(&cobra.Command{
		Use:   "versions BUCKET[/KEY]",
		Short: "List the retained versions of a key, or of every key under a prefix",
		Long: `List the retained versions, each key's latest first. A line has the version's ID, whether and when it was deleted or
overwritten, its expiry, its size and its name. Pass the ID to undelete --version.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, command *cobra.Command, archive *client.Client, arguments []string) error {
		name, err := parseName(arguments[0])
		if err != nil {
			return err
		}
		versions, isEmpty := cliutil.NewJSONList[client.Version](command, "versions"), true
		defer versions.Close()
		for version, err := range listVersions(ctx, archive, name) {
			if err != nil {
				return err
			}
			if isEmpty = false; cliutil.IsJSON(command) {
				err = versions.PrintItems([]client.Version{version})
			} else {
				_, err = io.WriteString(command.OutOrStdout(), formatVersion(version))
			}
			if err != nil {
				return err
			}
		}
		if isEmpty {
			if err := checkNameExists(ctx, archive, name); err != nil {
				return err
			}
			command.PrintErrln("no retained versions")
		}
		return versions.Finish(map[string]any{})
	}, completeName)
	addIgnoredRecursiveFlag(command.Flags(), nil)
	return command
}

func formatVersion(version client.Version) string {
	event := "overwritten"
	if version.IsDeleted {
		event = "deleted"
	}
	return fmt.Sprintf("%s  %11s %s  expires %s  %8s  %s\n", version.VersionID, event, formatLocalTime(version.EndedAt),
		formatLocalTime(version.ExpiresAt), cliutil.FormatBytes(version.Size), cliutil.EscapeText(version.String()))
}

// deletedListing is one run of ls --deleted. It prints page by page.
type deletedListing struct {
	command     *cobra.Command
	archive     *client.Client
	isRecursive bool
	versions    *jsonListing[client.Version]
	entryCount  int
}

func listDeleted(ctx context.Context, command *cobra.Command, archive *client.Client, arguments []string, isRecursive bool) error {
	listing := &deletedListing{command: command, archive: archive, isRecursive: isRecursive, versions: newJSONListing[client.Version](command, "versions")}
	defer listing.versions.close()
	if len(arguments) == 0 {
		return listing.listBuckets(ctx)
	}
	name, err := parseName(arguments[0])
	if err == nil {
		err = listing.listKeys(ctx, name)
	}
	if err == nil && listing.entryCount == 0 {
		err = checkNameExists(ctx, archive, name)
	}
	if err != nil {
		return err
	}
	return listing.versions.finish()
}

func (l *deletedListing) listBuckets(ctx context.Context) error {
	buckets, err := l.archive.ListBucketsWithDeletedKeys(ctx)
	for index := 0; index < len(buckets) && err == nil; index++ {
		if l.isRecursive {
			err = l.listKeys(ctx, client.Name{Bucket: buckets[index]})
		} else if !cliutil.IsJSON(l.command) {
			_, err = fmt.Fprintf(l.command.OutOrStdout(), "%s/\n", cliutil.EscapeText(buckets[index]))
		}
	}
	switch {
	case err != nil:
		return err
	case l.isRecursive:
		return l.versions.finish()
	}
	return cliutil.PrintResult(l.command, client.BucketNames{Buckets: buckets}, "")
}

func (l *deletedListing) listKeys(ctx context.Context, name client.Name) error {
	options := client.ListOptions{Prefix: makePrefix(name).Key, Delimiter: "/"}
	if l.isRecursive {
		options.Delimiter = ""
	}
	page, err := findDeletedKey(ctx, l.archive, name)
	for hasMore := true; err == nil; hasMore = options.After != "" {
		if err := l.addPage(name.Bucket, page); err != nil || !hasMore {
			return err
		}
		page, err = l.archive.ListDeletedPage(ctx, name.Bucket, options)
		options.After = page.NextAfter
	}
	return err
}

func (l *deletedListing) addPage(bucket string, page client.VersionPage) error {
	if l.entryCount += len(page.Versions) + len(page.Prefixes); cliutil.IsJSON(l.command) {
		return l.versions.addPage(page.Versions, page.Prefixes)
	}
	rows := client.Page{Prefixes: page.Prefixes}
	for _, version := range page.Versions {
		version.ModTime = version.EndedAt // The date's column shows the delete.
		rows.Objects = append(rows.Objects, version.Object)
	}
	_, err := io.WriteString(l.command.OutOrStdout(), formatPage(bucket, rows))
	return err
}
