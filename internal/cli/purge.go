package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// purgeNames follows the rules of removeNames for keys and prefixes, where a key exists while it has a retained version.
func (f *removeFlags) purgeNames(ctx context.Context, run *batchRun, name client.Name) error {
	isKey, err := hasObjectOrVersion(ctx, run.archive, name)
	if err != nil {
		return err
	}
	prefix := makePrefix(name)
	hasKeys := false
	if !isKey || f.isRecursive {
		for _, err = range listKeysWithVersions(ctx, run.archive, prefix) {
			hasKeys = true
			break
		}
	}
	keys := listKeysWithVersions(ctx, run.archive, prefix)
	switch {
	case err != nil:
		return err
	case hasKeys && isKey:
		return cliutil.UsageErrorf("%v is both a key and a prefix; pass %v for the prefix, or omit --recursive for the key", name, prefix)
	case hasKeys && !f.isRecursive:
		return cliutil.UsageErrorf("%v is a prefix; pass --recursive for every key under it", prefix)
	case isKey:
		keys = func(yield func(string, error) bool) { yield(name.Key, nil) }
	case !hasKeys:
		keys = func(func(string, error) bool) {}
		reportNoMatch(run, fmt.Sprintf("%v has no object or retained version%s", name, describeLookAlike(ctx, run.archive, name)))
	}
	if f.isRecursive {
		return f.removeKeys(ctx, run, name, keys, func(keyCount string) (string, error) {
			return fmt.Sprintf("Purge %s in %v, with all retained versions? There is no undo.", keyCount, name), nil
		})
	}
	if !run.options.IsDryRun {
		if err := run.archive.PurgeObject(ctx, name); err != nil {
			return err
		}
	}
	return run.printChange(name.String(), "purged", !isKey, name, "")
}

// hasObjectOrVersion returns false for a prefix.
func hasObjectOrVersion(ctx context.Context, archive *client.Client, name client.Name) (bool, error) {
	if isPrefix(name) {
		return false, nil
	}
	if _, err := archive.StatObject(ctx, name); !errors.Is(err, client.ErrNotFound) {
		return err == nil, err
	}
	for _, isHistory := range []bool{false, true} {
		if page, err := archive.ListVersionPage(ctx, name.Bucket, client.VersionListOptions{Key: name.Key, Limit: 1, IsHistory: isHistory}); len(page.Versions) > 0 || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// listKeysWithVersions iterates in ascending order over the keys under prefix that have an object, a retained version or a history record.
func listKeysWithVersions(ctx context.Context, archive *client.Client, prefix client.Name) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for after, hasMore := "", true; hasMore; hasMore = after != "" {
			keys, nextAfter, err := listKeyPage(ctx, archive, prefix, after)
			if err != nil {
				yield("", err)
				return
			}
			for _, key := range keys {
				if !yield(key, nil) {
					return
				}
			}
			after = nextAfter
		}
	}
}

// listKeyPage returns a page of listKeysWithVersions. nextAfter is empty on the last one.
func listKeyPage(ctx context.Context, archive *client.Client, prefix client.Name, after string) (keys []string, nextAfter string, err error) {
	// Objects come first, because a concurrent delete turns one into a version. Versions outlive their bucket.
	objects, err := archive.ListPage(ctx, prefix.Bucket, client.ListOptions{Prefix: prefix.Key, After: after})
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return nil, "", err
	}
	for _, object := range objects.Objects {
		keys = append(keys, object.Key)
	}
	nextAfter = objects.NextAfter
	for _, isHistory := range []bool{false, true} {
		versions, err := archive.ListVersionPage(ctx, prefix.Bucket, client.VersionListOptions{Prefix: prefix.Key, After: after, IsHistory: isHistory})
		if err != nil {
			return nil, "", err
		}
		for _, version := range versions.Versions {
			keys = append(keys, version.Key)
		}
		if nextAfter = cmp.Or(nextAfter, versions.NextAfter); versions.NextAfter != "" {
			nextAfter = min(nextAfter, versions.NextAfter)
		}
	}
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return nextAfter != "" && key > nextAfter }), nextAfter, nil
}

func (f *removeFlags) purgeVersion(ctx context.Context, run *batchRun) error {
	if !f.isPurge || f.isRecursive {
		return cliutil.UsageErrorf("--version needs --purge, and cannot be combined with --recursive")
	}
	name, nameErr := parseKey(run.arguments[0])
	_, versionErr := wire.ParseVersionID(f.versionID)
	if err := cmp.Or(nameErr, versionErr); err != nil {
		return cliutil.WithExitCode(cliutil.ExitUsage, err)
	}
	// A mistyped ID must not pass for a purge.
	for version, err := range run.archive.ListVersions(ctx, name.Bucket, client.VersionListOptions{Key: name.Key}) {
		if err == nil && !strings.EqualFold(version.VersionID, f.versionID) {
			continue
		}
		if err == nil && !run.options.IsDryRun {
			err = run.archive.PurgeVersion(ctx, name, f.versionID)
		}
		if err != nil {
			return err
		}
		return run.printChange(fmt.Sprintf("version %s of %v", version.VersionID, name), "purged", false, version, "")
	}
	return fmt.Errorf("%w: %v has no retained version %s", client.ErrNotFound, name, f.versionID)
}
