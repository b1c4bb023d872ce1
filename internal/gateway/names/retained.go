package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// ListDeleted is ListObjects for the keys whose latest change was a delete, with the version that it retained or that version's
// history record. The bucket need not exist.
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

// VersionListOptions selects a page of versions.
type VersionListOptions struct {
	// Key, if not empty, replaces Prefix by exactly that key.
	Key, Prefix string
	// Delimiter is that of ListOptions. It needs an empty Key.
	Delimiter string
	// After excludes the keys up to it. With AfterVersionID, the earlier versions of that key are included.
	After          string
	AfterVersionID *uint64
	// Limit is the most entries, at most MaxListEntries.
	Limit int
	// IncludesObjects also lists the current objects, which have no Retention.
	IncludesObjects bool
	// IsHistory lists the history records instead. AfterVersionID is then a HistoryId.
	IsHistory bool
}

// ListVersions returns retained versions in ascending order of their keys, and the latest of each key first. The bucket
// need not exist.
func (s *Store) ListVersions(ctx context.Context, bucket string, options VersionListOptions) (Page, error) {
	if strings.ContainsRune(options.Key+options.Prefix+options.Delimiter+options.After, 0) {
		return Page{}, fmt.Errorf("%w: key, prefix, delimiter or after contains NUL", ErrInvalidKey)
	}
	if err := ValidateBucket(bucket); err != nil {
		return Page{}, err
	}
	table := wire.NameTable_NAME_TABLE_VERSIONS
	if options.IsHistory {
		if _, err := s.listShards(ctx); err != nil || !s.hasCatalogVersion5() {
			return Page{}, err
		}
		table = wire.NameTable_NAME_TABLE_HISTORY
	}
	prefix, start := options.Prefix, options.After+"\x01"
	if options.Key != "" {
		prefix = options.Key + "\x00"
	}
	if id := options.AfterVersionID; id != nil {
		start = string(wire.MakeVersionKey(bucket, options.After, *id)[len(wire.MakeNameKey(table, bucket, "")):]) + "\x00"
	}
	listOptions := ListOptions{Prefix: prefix, Delimiter: options.Delimiter, After: options.After, Limit: options.Limit, includesObjects: options.IncludesObjects}
	return s.listTable(ctx, table, bucket, listOptions, start, attachObject)
}

// StatVersion returns the object or retained version with an ID, or fails with ErrNoVersion or ErrDeleteMarker. For nil it is Stat.
func (s *Store) StatVersion(ctx context.Context, name Name, versionID *uint64) (*Object, error) {
	if versionID == nil {
		return s.Stat(ctx, name)
	}
	shard, err := s.findShard(ctx, name)
	if err = cmp.Or(err, checkAccess(ctx, auth.ActionRead, name)); err != nil {
		return nil, err
	}
	version, err := shard.readVersion(ctx, name, *versionID)
	switch {
	case err != nil:
		return nil, err
	case version != nil && version.VersionId == *versionID:
		return version, nil
	case version.FindDeleteMarker(*versionID) >= 0:
		return nil, fmt.Errorf("%w: %s of %v", ErrDeleteMarker, wire.FormatVersionID(*versionID), name)
	}
	return nil, s.explainAbsence(ctx, shard, name.Bucket, fmt.Errorf("%w of %v has the ID %s", ErrNoVersion, name, wire.FormatVersionID(*versionID)))
}

// FindDeleteMarker returns the delete marker that is a name's latest version, or nil.
func (s *Store) FindDeleteMarker(ctx context.Context, name Name) (*wire.DeleteMarker, error) {
	shard, err := s.findShard(ctx, name)
	if err != nil {
		return nil, err
	}
	latest, err := shard.readVersion(ctx, name, math.MaxUint64)
	if markers := latest.GetRetention().GetDeleteMarkers(); len(markers) > 0 {
		return markers[0], nil
	}
	return nil, err
}

// DeleteCurrentVersion is AddDeleteMarker for the object with an ID. If the name has another object or none, it fails with refusal.
func (s *Store) DeleteCurrentVersion(ctx context.Context, name Name, versionID uint64, refusal error) (markerID uint64, err error) {
	change := newDeleteChange(name, nil)
	change.RequestKey = computeChangeKey(ctx, change, versionID)
	result, err := s.deleteName(ctx, change, func() error {
		object, err := s.Stat(ctx, name)
		if errors.Is(err, ErrNoObject) || err == nil && object.VersionId != versionID {
			return refusal
		}
		return err
	})
	return result.GetVersionId(), err
}

// RemoveVersion deletes the object, retained version or delete marker with an ID for good, as wire.ChangeName.RemovedVersionId
// describes. It succeeds if there is none.
func (s *Store) RemoveVersion(ctx context.Context, name Name, versionID uint64) (isDeleteMarker bool, err error) {
	change := newDeleteChange(name, nil)
	change.RemovedVersionId = &versionID
	shard, err := s.findShard(ctx, name)
	if err = cmp.Or(err, checkChangeAccess(ctx, change)); err != nil {
		return false, err
	}
	// The removal of a delete marker ends no content.
	version, err := shard.readVersion(ctx, name, versionID)
	if err == nil && version.FindDeleteMarker(versionID) < 0 {
		err = s.finishMovesBeforePurge(ctx, shard, name)
	}
	if err != nil {
		return false, err
	}
	// Beside the removal of many earlier versions, the number of attempts has no useful limit.
	for count, startedAt := 0, time.Now(); count < maxAttempts || time.Since(startedAt) < callTimeout; count++ {
		attempt := proto.CloneOf(change)
		if attempt.Held, err = s.holdLatestVersion(ctx, shard, name, versionID); err != nil {
			return false, err
		}
		result, err := s.deleteName(ctx, attempt, nil)
		isRefused := errors.Is(err, errVersionNotHeld)
		if s.releaseHold(ctx, shard, attempt.Held, err == nil || isRefused); !isRefused {
			return result.GetVersionId() != 0, err
		}
	}
	return false, newContentionError(name)
}

func (s *shard) newVersionScan(name Name, limit uint32) *wire.ScanNamesRequest {
	return &wire.ScanNamesRequest{Shard: s.index, Prefix: wire.MakeVersionPrefix(name.Bucket, name.Key), IncludesObjects: true, SkipsPurgedVersions: true, Limit: limit}
}

var errStopScan = errors.New("the scan has found its record")

// findRecord returns the first object record from the page of request on that isSelected accepts, or nil.
func (s *shard) findRecord(ctx context.Context, request *wire.ScanNamesRequest, isSelected func(*Object) bool) (found *Object, err error) {
	err = scanRequestedRecords(ctx, s, request, func(_ []byte, record *Object) error {
		if !isSelected(record) {
			return nil
		}
		found = record
		return errStopScan
	})
	if found != nil {
		return found, nil
	}
	return nil, err
}

// readVersion returns a name's object or retained version with the highest ID up to maxID, or nil.
func (s *shard) readVersion(ctx context.Context, name Name, maxID uint64) (*Object, error) {
	request := s.newVersionScan(name, 1)
	request.Start = wire.MakeVersionKey(name.Bucket, name.Key, maxID)
	page, err := s.scanPage(ctx, request)
	if len(page.GetValues()) == 0 {
		return nil, err
	}
	version := &Object{}
	return version, decodeRecord(page.Values[0], version)
}
