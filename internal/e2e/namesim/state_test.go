package namesim

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// content identifies one of the few files of a run.
type content int

const contentCount = 3

// contentBytes has two parts and their concatenation.
var contentBytes = [contentCount][]byte{[]byte("aaaaaaaaaa"), []byte("bbbbbbbbbb"), []byte("aaaaaaaaaabbbbbbbbbb")}

func (c content) String() string { return [contentCount]string{"A", "B", "AB"}[c] }

func (c content) computeHash() [32]byte { return sha256.Sum256(contentBytes[c]) }

func (c content) getSize() int64 { return int64(len(contentBytes[c])) }

// findContent returns -1 for the hash of other bytes.
func findContent(hash []byte) content {
	return content(slices.IndexFunc(contentBytes[:], func(data []byte) bool { return sha256.Sum256(data) == [32]byte(hash) }))
}

var fileIDs = func() (ids [contentCount][32]byte) {
	for c := range content(contentCount) {
		ids[c] = clusterKey.ComputeFileID(c.computeHash())
	}
	return ids
}()

const (
	retainingBucket = "retaining"
	expiringBucket  = "expiring"
	plainBucket     = "plain"
	quotaBucket     = "quota"
	quotaBytes      = 45
)

var retentions = map[string]time.Duration{retainingBucket: 24 * time.Hour, expiringBucket: 20 * time.Second, plainBucket: 0, quotaBucket: 24 * time.Hour}

type recordKind string

const (
	kindObject  recordKind = "object"
	kindVersion recordKind = "version"
	kindPart    recordKind = "part"
)

// record is an entry of a client's listing.
type record struct {
	kind recordKind
	name names.Name
	// id is a version ID or a part number.
	id       uint64
	uploadID string
	content  content
	// tag is the entity tag, which differs for each upload. A copy, a move and an undelete keep it.
	tag string
	// endedAt is when a retained version was deleted or overwritten.
	endedAt time.Time
}

func formatName(name names.Name) string { return name.Bucket + "/" + name.Key }

func (r record) String() string {
	return fmt.Sprintf("%s %s=%v(%s)", r.kind, formatName(r.name), r.content, r.tag)
}

// state is what clients would see of the whole cluster at one instant. It is immutable.
type state struct {
	records []record
	// isStored means that a lookup by hash finds the content.
	isStored [contentCount]bool
	// blockingShards has a bit for each shard that lists a takedown of the content which is not lifted.
	blockingShards [contentCount]uint32
}

func (s *state) isBlocked(c content) bool { return s.blockingShards[c] != 0 }

func (s *state) hasRecord(isSelected func(record) bool) bool {
	return slices.ContainsFunc(s.records, isSelected)
}

func (s *state) hasContent(c content) bool {
	return s.hasRecord(func(r record) bool { return r.content == c })
}

// findObject returns nil if name has no object.
func (s *state) findObject(name names.Name) *record {
	if index := slices.IndexFunc(s.records, func(r record) bool { return r.kind == kindObject && r.name == name }); index >= 0 {
		return &s.records[index]
	}
	return nil
}

// readState returns previous with the present state of the replica's shard. It reads only what listings and lookups return.
func (r *replica) readState(previous *state) *state {
	shardCount, next := r.directory.Settings.ShardCount, *previous
	next.records = slices.DeleteFunc(slices.Clone(previous.records), func(entry record) bool {
		return wire.GetNameShard(entry.name.Bucket, entry.name.Key, shardCount) == r.index
	})
	scanTable := func(prefix []byte) *wire.ScanNamesResponse {
		page, err := catalog.ScanNames(r.batch, &wire.ScanNamesRequest{Prefix: prefix, Limit: names.MaxListEntries, SkipsPurgedVersions: true})
		r.require(err)
		return page
	}
	addRecords := func(kind recordKind, prefix []byte, upload *wire.FileName) {
		page := scanTable(prefix)
		for index, key := range page.Keys {
			object, name := &wire.ObjectRecord{}, upload
			r.require(proto.Unmarshal(page.Values[index], object))
			added := record{kind: kind, id: object.VersionId, content: findContent(object.Sha256), tag: object.EntityTag}
			if kind == kindPart {
				added.id, added.uploadID = uint64(key[len(key)-1]), upload.UploadId
			} else {
				fields := bytes.SplitN(key[1:], []byte{0}, 3)
				name = &wire.FileName{Bucket: string(fields[0]), Key: string(fields[1])}
			}
			if added.name = (names.Name{Bucket: name.Bucket, Key: name.Key}); kind == kindVersion {
				added.endedAt = time.UnixMilli(object.Retention.EndedMs)
			}
			next.records = append(next.records, added)
		}
	}
	addRecords(kindObject, wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS), nil)
	addRecords(kindVersion, wire.MakeNameKey(wire.NameTable_NAME_TABLE_VERSIONS), nil)
	for _, key := range scanTable(wire.MakeNameKey(wire.NameTable_NAME_TABLE_UPLOADS)).Keys {
		upload := wire.ParseRecordKey(key)
		addRecords(kindPart, wire.MakeNameKey(wire.NameTable_NAME_TABLE_PARTS, upload.UploadId), upload)
	}
	for c, id := range fileIDs {
		takedown, err := catalog.ReadTakedown(r.batch, id[:])
		r.require(err)
		if next.blockingShards[c] &^= 1 << r.index; takedown.GetTakedown().IsBlocking() {
			next.blockingShards[c] |= 1 << r.index
		}
		if wire.GetFileShard(id, shardCount) == r.index {
			file, err := catalog.ReadFile(r.batch, id[:])
			r.require(err)
			next.isStored[c] = file.State == catalogpb.FileRecord_STATE_COMMITTED
		}
	}
	return &next
}
