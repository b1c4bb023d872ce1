package names

import (
	"context"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxPrivatePrefixCount bounds the comparisons of an anonymous read.
const maxPrivatePrefixCount = 16

// PrivatePrefixChange edits the directories and objects of a bucket that SetPublicRead does not open.
type PrivatePrefixChange struct {
	Added, Removed []string
	// RemovesOthers removes every prefix that Added lacks.
	RemovesOthers bool
}

// ChangePrivatePrefixes applies change in one step. It returns the bucket's prefixes, each with a final slash, once every
// gateway applies them.
func (s *Store) ChangePrivatePrefixes(ctx context.Context, bucket string, change PrivatePrefixChange) (prefixes []string, err error) {
	if change.Added, err = parsePrivatePrefixes(bucket, change.Added); err != nil {
		return nil, err
	}
	if change.Removed, err = parsePrivatePrefixes(bucket, change.Removed); err != nil {
		return nil, err
	}
	edit := func(stored *wire.BucketSettings) (err error) {
		prefixes, err = change.apply(stored.PrivatePrefixes)
		stored.PrivatePrefixes = prefixes
		return err
	}
	summary := []any{"added_private_prefixes", change.Added, "removed_private_prefixes", change.Removed}
	if change.RemovesOthers {
		summary = []any{"private_prefixes", change.Added}
	}
	if err := s.editSettings(ctx, bucket, edit, summary...); err != nil {
		return nil, err
	}
	return prefixes, waitForSnapshotExpiry(ctx)
}

// apply requires the results of parsePrivatePrefixes in c.
func (c PrivatePrefixChange) apply(stored []string) ([]string, error) {
	prefixes := []string{}
	for _, prefix := range stored {
		if !c.RemovesOthers && !containsSpelling(c.Removed, prefix) {
			prefixes = append(prefixes, prefix)
		}
	}
	for _, prefix := range c.Added {
		if containsSpelling(c.Removed, prefix) {
			return nil, fmt.Errorf("%w: the private prefix %q is both added and removed", ErrInvalidKey, prefix)
		}
		if !containsSpelling(prefixes, prefix) {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes, checkPrivatePrefixCount(len(prefixes))
}

func checkPrivatePrefixCount(count int) error {
	if count > maxPrivatePrefixCount {
		return fmt.Errorf("%w: there would be %d private prefixes; the limit is %d", ErrInvalidKey, count, maxPrivatePrefixCount)
	}
	return nil
}

// containsSpelling reports whether prefixes has prefix in any Unicode normalization form.
func containsSpelling(prefixes []string, prefix string) bool {
	prefix = norm.NFC.String(prefix)
	return slices.ContainsFunc(prefixes, func(other string) bool { return norm.NFC.String(other) == prefix })
}

// parsePrivatePrefixes returns each path with a final slash.
func parsePrivatePrefixes(bucket string, paths []string) ([]string, error) {
	if err := checkPrivatePrefixCount(len(paths)); err != nil {
		return nil, err
	}
	prefixes := make([]string, len(paths))
	for index, path := range paths {
		if err := (Name{bucket, path}).Validate(); err != nil {
			return nil, fmt.Errorf("private prefix %d: %w", index+1, err)
		}
		// Such a prefix would protect none of the keys that its operator means.
		if path = strings.TrimSuffix(path, "/"); !fs.ValidPath(path) || path == "." || strings.Contains(path, "*") {
			return nil, fmt.Errorf("%w: the private prefix is %q; expected a directory or a key in the bucket, such as drafts/, "+
				"without '*', '.', '..' or a leading slash", ErrInvalidKey, paths[index])
		}
		prefixes[index] = path + "/"
	}
	return prefixes, nil
}
