package names

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// MaxListEntries is the size of the largest page.
const MaxListEntries = 1000

// ListOptions selects a page of keys.
type ListOptions struct {
	Prefix string
	// Delimiter, if not empty, replaces the keys that contain it after Prefix by one entry for each common prefix.
	Delimiter string
	// After excludes the keys and common prefixes up to it. The next page starts after the last entry's Key.
	After string
	// Limit is the most entries, at most MaxListEntries.
	Limit int

	includesObjects bool
}

// Entry is an object, a retained version, a multipart upload or a common prefix.
type Entry struct {
	Key      string
	IsPrefix bool
	// ListUploads sets Upload and UploadID, and the other listings set Object.
	Object   *Object
	Upload   *Upload
	UploadID string
}

// Page holds entries in ascending order of their keys' bytes.
type Page struct {
	Entries     []Entry
	IsTruncated bool
}

// ListObjects returns a page of a bucket's keys, in a time that does not depend on the bucket's size.
func (s *Store) ListObjects(ctx context.Context, bucket string, options ListOptions) (Page, error) {
	if _, _, err := s.readBucket(ctx, bucket); err != nil {
		return Page{}, err
	}
	// No key contains NUL, so none lies between After and this.
	return s.listTable(ctx, wire.NameTable_NAME_TABLE_OBJECTS, bucket, options, options.After+"\x00", attachObject)
}

// attachObject also removes the version ID from the key of a retained version.
func attachObject(entry *Entry) proto.Message {
	entry.Key, _, _ = strings.Cut(entry.Key, "\x00")
	entry.Object = &Object{}
	return entry.Object
}

// ListUploads returns a page of a bucket's multipart uploads. afterUploadID, if not empty, includes the later uploads
// of the key options.After.
func (s *Store) ListUploads(ctx context.Context, bucket string, options ListOptions, afterUploadID string) (Page, error) {
	if _, _, err := s.readBucket(ctx, bucket); err != nil {
		return Page{}, err
	}
	start := options.After + "\x01"
	if afterUploadID != "" {
		start = options.After + "\x00" + afterUploadID + "\x00"
	}
	return s.listTable(ctx, wire.NameTable_NAME_TABLE_UPLOADS, bucket, options, start, func(entry *Entry) proto.Message {
		entry.Key, entry.UploadID, _ = strings.Cut(entry.Key, "\x00")
		entry.Upload = &Upload{}
		return entry.Upload
	})
}

func (s *Store) listTable(ctx context.Context, table wire.NameTable, bucket string, options ListOptions, start string,
	attachRecord func(*Entry) proto.Message,
) (page Page, err error) {
	shards, err := s.listShards(ctx)
	limit := min(options.Limit, MaxListEntries)
	if err != nil || limit <= 0 {
		return Page{}, err
	}
	request := &wire.ScanNamesRequest{
		Prefix: wire.MakeNameKey(table, bucket, options.Prefix), Start: wire.MakeNameKey(table, bucket, start), Delimiter: []byte(options.Delimiter),
		IncludesObjects: options.includesObjects,
	}
	if rest, ok := strings.CutPrefix(options.After, options.Prefix); ok && options.Delimiter != "" {
		// A marker at or under a common prefix sorts at or after it, so the whole prefix is excluded.
		if before, _, found := strings.Cut(rest, options.Delimiter); found {
			request.Start = wire.ComputePrefixEnd(wire.MakeNameKey(table, bucket, options.Prefix+before+options.Delimiter))
		}
	}
	// The extra entry shows whether the page is truncated.
	for hasMore, shardLimit := true, computeShardLimit(limit+1, shards); hasMore; {
		var rows []row
		if rows, hasMore, err = scanShards(ctx, shards, request, shardLimit); err != nil {
			return Page{}, err
		}
		for _, row := range rows {
			if page.IsTruncated = len(page.Entries) == limit; page.IsTruncated {
				return page, nil
			}
			entry := Entry{Key: string(row.key[len(bucket)+2:]), IsPrefix: len(row.value) == 0}
			if !entry.IsPrefix {
				if err := decodeRecord(row.value, attachRecord(&entry)); err != nil {
					return Page{}, err
				}
			}
			page.Entries = append(page.Entries, entry)
		}
		if hasMore {
			// A common prefix can be in every shard, so the next round follows the yield of this one.
			missingCount := limit + 1 - len(page.Entries)
			shardLimit = min(missingCount, max(computeShardLimit(missingCount, shards), shardLimit*missingCount/len(rows)*5/4))
			request.Start = rows[len(rows)-1].computeNextKey()
		}
	}
	return page, nil
}

// row is an entry of a scan. The value of a common prefix is empty.
type row struct{ key, value []byte }

func (r row) computeNextKey() []byte {
	if len(r.value) == 0 {
		return wire.ComputePrefixEnd(r.key)
	}
	return slices.Concat(r.key, []byte{0})
}

// scanShards merges a page of at most limit rows from each shard, up to the last key through which all pages are complete.
func scanShards(ctx context.Context, shards []*shard, request *wire.ScanNamesRequest, limit int) (rows []row, hasMore bool, err error) {
	pages := make([]*wire.ScanNamesResponse, len(shards))
	group, ctx := errgroup.WithContext(ctx)
	for index, shard := range shards {
		group.Go(func() (err error) {
			pages[index], err = shard.scanPage(ctx, &wire.ScanNamesRequest{
				Shard: shard.index, Prefix: request.Prefix, Start: request.Start, Delimiter: request.Delimiter, Limit: uint32(limit),
				IncludesObjects: request.IncludesObjects, SkipsPurgedVersions: true,
			})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, false, err
	}
	var lastKey []byte
	for _, page := range pages {
		if page.IsTruncated {
			if key := page.Keys[len(page.Keys)-1]; lastKey == nil || bytes.Compare(key, lastKey) < 0 {
				lastKey = key
			}
		}
	}
	for _, page := range pages {
		for index, key := range page.Keys {
			if lastKey == nil || bytes.Compare(key, lastKey) <= 0 {
				rows = append(rows, row{key, page.Values[index]})
			}
		}
	}
	slices.SortFunc(rows, func(a, b row) int { return bytes.Compare(a.key, b.key) })
	return slices.CompactFunc(rows, func(a, b row) bool { return bytes.Equal(a.key, b.key) }), lastKey != nil, nil
}

func (s *shard) scanPage(ctx context.Context, request *wire.ScanNamesRequest) (*wire.ScanNamesResponse, error) {
	return callShard(ctx, s, wire.ScanNames, request)
}

// scanRecords visits every record of one shard whose key has a prefix.
func scanRecords[Record any, Pointer interface {
	*Record
	proto.Message
}](ctx context.Context, shard *shard, prefix []byte, visit func(key []byte, record Pointer) error,
) error {
	return scanRequestedRecords(ctx, shard, &wire.ScanNamesRequest{Shard: shard.index, Prefix: prefix, Limit: MaxListEntries}, visit)
}

// scanRequestedRecords is scanRecords from the page of request.
func scanRequestedRecords[Record any, Pointer interface {
	*Record
	proto.Message
}](ctx context.Context, shard *shard, request *wire.ScanNamesRequest, visit func(key []byte, record Pointer) error,
) error {
	page, err := shard.scanPage(ctx, request)
	if err != nil {
		return err
	}
	return visitPages(ctx, shard, request, page, visit)
}

// visitPages is scanRequestedRecords for a caller that has the first page.
func visitPages[Record any, Pointer interface {
	*Record
	proto.Message
}](ctx context.Context, shard *shard, request *wire.ScanNamesRequest, page *wire.ScanNamesResponse, visit func(key []byte, record Pointer) error,
) (err error) {
	for err == nil {
		for index, key := range page.Keys {
			record := Pointer(new(Record))
			if err := decodeRecord(page.Values[index], record); err != nil {
				return err
			}
			if err := visit(key, record); err != nil {
				return err
			}
		}
		if !page.IsTruncated {
			return nil
		}
		request.Start = slices.Concat(page.Keys[len(page.Keys)-1], []byte{0})
		page, err = shard.scanPage(ctx, request)
	}
	return err
}
