package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/transfer"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// purgeNames follows the rules of removeNames for keys and prefixes, where a key exists while it has a retained version.
func (f *removeFlags) purgeNames(ctx context.Context, run *batchRun, name client.Name) error {
	isKey, err := hasObjectOrVersion(ctx, run.archive, name)
	if err != nil {
		return err
	}
	prefix := makePrefix(name)
	var keys []string
	if !isKey || f.isRecursive {
		keys, err = listKeysWithVersions(ctx, run.archive, prefix, isKey || !f.isRecursive)
	}
	switch {
	case err != nil:
		return err
	case len(keys) > 0 && isKey:
		return cliutil.UsageErrorf("%v is both a key and a prefix; pass %v for the prefix, or omit --recursive for the key", name, prefix)
	case len(keys) > 0 && !f.isRecursive:
		return cliutil.UsageErrorf("%v is a prefix; pass --recursive for every key under it", prefix)
	case isKey:
		keys = []string{name.Key}
	case len(keys) == 0:
		reportNoMatch(run, fmt.Sprintf("%v has no object or retained version%s", name, describeLookAlike(ctx, run.archive, name)))
	}
	purgeObject := run.archive.PurgeObject
	if run.options.IsDryRun {
		purgeObject = func(context.Context, client.Name) error { return nil }
	}
	if !f.isRecursive {
		if err := purgeObject(ctx, name); err != nil {
			return err
		}
		return run.printChange(name.String(), "purged", !isKey, name, "")
	}
	if len(keys) > 0 && f.needsConfirmation(run) {
		question := fmt.Sprintf("Purge %s in %v, with all retained versions? There is no undo.", english.Plural(len(keys), "key", ""), name)
		if err := confirmDeletion(ctx, run.command, question); err != nil {
			return err
		}
	}
	tasks := make([]transfer.Task, len(keys))
	for index, key := range keys {
		purged := client.Name{Bucket: name.Bucket, Key: key}
		tasks[index] = transfer.Task{Path: purged.String(), Run: func(ctx context.Context, _ func(int64)) (bool, error) { return false, purgeObject(ctx, purged) }}
	}
	return run.runTasks(ctx, tasks, "purged", name.String())
}

// hasObjectOrVersion returns false for a prefix.
func hasObjectOrVersion(ctx context.Context, archive *client.Client, name client.Name) (bool, error) {
	if isPrefix(name) {
		return false, nil
	}
	if _, err := archive.StatObject(ctx, name); !errors.Is(err, client.ErrNotFound) {
		return err == nil, err
	}
	page, err := archive.ListVersionPage(ctx, name.Bucket, client.VersionListOptions{Key: name.Key, Limit: 1})
	return len(page.Versions) > 0, err
}

// listKeysWithVersions returns the sorted keys under prefix that have an object or a retained version. With isSample it
// returns at most two.
func listKeysWithVersions(ctx context.Context, archive *client.Client, prefix client.Name, isSample bool) ([]string, error) {
	keys := map[string]bool{}
	// Objects come first, because a concurrent delete turns one into a version.
	for object, err := range archive.ListObjects(ctx, prefix) {
		if errors.Is(err, client.ErrNotFound) {
			break // Versions outlive their bucket.
		} else if err != nil {
			return nil, err
		}
		if keys[object.Key] = true; isSample {
			break
		}
	}
	for version, err := range archive.ListVersions(ctx, prefix.Bucket, client.VersionListOptions{Prefix: prefix.Key}) {
		if err != nil {
			return nil, err
		}
		if keys[version.Key] = true; isSample {
			break
		}
	}
	return slices.Sorted(maps.Keys(keys)), nil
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
