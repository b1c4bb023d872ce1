package cli

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/text/unicode/norm"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/transfer"
)

// privatePrefixFlags are the flags of bucket set that change the private prefixes.
type privatePrefixFlags struct{ added, removed []string }

func (f *privatePrefixFlags) register(command *cobra.Command) {
	command.Flags().StringArrayVar(&f.added, "private-prefix", nil,
		"add a directory or key that --public-read does not open, such as backups/; may be repeated; '' removes all of them")
	command.Flags().StringArrayVar(&f.removed, "remove-private-prefix", nil, "let --public-read open this private prefix again; may be repeated")
}

func (f *privatePrefixFlags) apply(ctx context.Context, command *cobra.Command, archive *client.Client, bucket string) (client.PrivateSettings, error) {
	// A script's unset variable must not publish anything beside the prefixes that it names.
	switch hasEmptyValue := slices.Contains(f.added, "") || slices.Contains(f.removed, ""); {
	case hasEmptyValue && len(f.added) == 1 && len(f.removed) == 0:
		return archive.SetPrivatePrefixes(ctx, bucket, nil)
	case hasEmptyValue:
		return client.PrivateSettings{}, cliutil.UsageErrorf("a private prefix is empty; only --private-prefix '' by itself removes all of them")
	}
	for _, prefix := range f.added {
		if err := checkAddedPrefix(ctx, command, archive, client.Name{Bucket: bucket, Key: prefix}); err != nil {
			return client.PrivateSettings{}, err
		}
	}
	if err := f.checkRemovedPrefixes(ctx, archive, bucket); err != nil {
		return client.PrivateSettings{}, err
	}
	return archive.ChangePrivatePrefixes(ctx, bucket, f.added, f.removed)
}

// checkAddedPrefix reports a prefix that covers no key, because a mistyped one leaves the intended keys public.
func checkAddedPrefix(ctx context.Context, command *cobra.Command, archive *client.Client, name client.Name) error {
	switch hasKey, err := coversAnyKey(ctx, archive, name); {
	case err != nil || hasKey:
		return err
	case strings.HasPrefix(strings.TrimPrefix(name.Key, "s3://"), name.Bucket+"/"):
		return cliutil.UsageErrorf("--private-prefix is %s, which starts with the bucket's name and has no key; "+
			"expected a directory or key without its bucket", name.Key)
	case strings.Contains(name.Key, ","):
		return cliutil.UsageErrorf("--private-prefix is %s, which has a comma and no key; "+
			"repeat the flag for each directory, or first store a key under this one", name.Key)
	}
	command.PrintErrf("warning: no key starts with %s yet\n", cliutil.EscapeText(makePrefix(name).String()))
	return nil
}

// coversAnyKey reports whether name is an object or a directory with one, in any Unicode spelling.
func coversAnyKey(ctx context.Context, archive *client.Client, name client.Name) (bool, error) {
	prefix, err := transfer.FindSpelling(ctx, archive, makePrefix(name))
	if err != nil {
		return false, err
	}
	if first, err := findFirstObject(ctx, archive, prefix); first != nil || err != nil {
		return first != nil, err
	}
	name.Key = strings.TrimSuffix(name.Key, "/")
	if name, err = transfer.FindSpelling(ctx, archive, name); err == nil {
		_, err = archive.StatObject(ctx, name)
	}
	if errors.Is(err, client.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

func (f *privatePrefixFlags) checkRemovedPrefixes(ctx context.Context, archive *client.Client, bucket string) error {
	if len(f.removed) == 0 {
		return nil
	}
	buckets, err := archive.ListBuckets(ctx)
	index := slices.IndexFunc(buckets, func(listed client.Bucket) bool { return listed.Name == bucket })
	if index < 0 {
		return err // The change itself reports an unknown bucket.
	}
	stored := buckets[index].PrivatePrefixes
	for _, prefix := range f.removed {
		normalized := norm.NFC.String(strings.TrimSuffix(prefix, "/") + "/")
		if !slices.ContainsFunc(stored, func(other string) bool { return norm.NFC.String(other) == normalized }) {
			return cliutil.UsageErrorf("--remove-private-prefix is %q; expected one of the private prefixes of %s, which are %q", prefix, bucket, stored)
		}
	}
	return nil
}
