package names

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// ListDeleted is ListObjects for the keys whose latest change was a delete, with the version that it retained. The bucket
// need not exist.
func (s *Store) ListDeleted(ctx context.Context, bucket string, options ListOptions) (Page, error) {
	if err := ValidateBucket(bucket); err != nil {
		return Page{}, err
	}
	return s.listTable(ctx, wire.NameTable_NAME_TABLE_DELETED, bucket, options, options.After+"\x00", attachObject)
}

// ListBucketsWithDeletedKeys returns the buckets for which ListDeleted has an entry, in ascending order.
func (s *Store) ListBucketsWithDeletedKeys(ctx context.Context) (buckets []string, err error) {
	shards, err := s.listShards(ctx)
	if err != nil {
		return nil, err
	}
	for request := (&wire.ScanNamesRequest{Prefix: wire.MakeNameKey(wire.NameTable_NAME_TABLE_DELETED)}); ; {
		rows, _, err := scanShards(ctx, shards, request, 1)
		if len(rows) == 0 {
			return buckets, err
		}
		bucket, _, _ := strings.Cut(string(rows[0].key[len(request.Prefix):]), "\x00")
		buckets, request.Start = append(buckets, bucket), wire.ComputePrefixEnd(wire.MakeNameKey(wire.NameTable_NAME_TABLE_DELETED, bucket, ""))
	}
}

// VersionListOptions selects a page of retained versions.
type VersionListOptions struct {
	// Key, if not empty, replaces Prefix by exactly that key.
	Key, Prefix string
	// After excludes the keys up to it. With AfterVersionID, the earlier versions of that key are included.
	After          string
	AfterVersionID *uint64
	// Limit is the most entries, at most MaxListEntries.
	Limit int
}

// ListVersions returns retained versions in ascending order of their keys, and the latest of each key first. The bucket
// need not exist.
func (s *Store) ListVersions(ctx context.Context, bucket string, options VersionListOptions) (Page, error) {
	if strings.ContainsRune(options.Key+options.Prefix+options.After, 0) {
		return Page{}, fmt.Errorf("%w: key, prefix or after contains NUL", ErrInvalidKey)
	}
	if err := ValidateBucket(bucket); err != nil {
		return Page{}, err
	}
	const table = wire.NameTable_NAME_TABLE_VERSIONS
	prefix, start := options.Prefix, options.After+"\x01"
	if options.Key != "" {
		prefix = options.Key + "\x00"
	}
	if id := options.AfterVersionID; id != nil {
		start = string(wire.MakeVersionKey(bucket, options.After, *id)[len(wire.MakeNameKey(table, bucket, "")):]) + "\x00"
	}
	return s.listTable(ctx, table, bucket, ListOptions{Prefix: prefix, Limit: options.Limit}, start, attachObject)
}

var errStopScan = errors.New("the scan has found its record")

// findVersion returns the latest retained version of a name that isMatch accepts, or nil.
func (s *shard) findVersion(ctx context.Context, name Name, isMatch func(*Object) bool) (found *Object, err error) {
	err = scanRecords(ctx, s, wire.MakeVersionPrefix(name.Bucket, name.Key), func(_ []byte, version *Object) error {
		if !isMatch(version) {
			return nil
		}
		found = version
		return errStopScan
	})
	if found != nil {
		return found, nil
	}
	return nil, err
}

// findLatestVersion returns nil if a name has no retained version.
func (s *shard) findLatestVersion(ctx context.Context, name Name) (*Object, error) {
	return s.findVersion(ctx, name, func(*Object) bool { return true })
}
