package wire

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"time"
)

// ReferenceSize is the length of a name's reference to a file: its creation time in Unix milliseconds (8 bytes), the
// index of the name's shard (2 bytes), and 14 random bytes. Integers are big-endian, so references sort by age.
const ReferenceSize = 24

// The ages at which a sweep ends something. They are apply rules.
const (
	// ReferenceTimeout is that of a reference without a name. Safety does not depend on it.
	ReferenceTimeout = time.Hour
	// UploadTimeout is that of a multipart upload's latest part.
	UploadTimeout = 7 * 24 * time.Hour
	// FeedRetention is that of an entry of the change feed.
	FeedRetention = 30 * 24 * time.Hour
)

// NewReference returns a unique reference for a name in a shard.
func NewReference(nameShard uint32, now time.Time) []byte {
	reference := makeReference(nameShard, now)
	_, _ = rand.Read(reference[10:]) // It never fails.
	return reference
}

// MakeUndoReference returns the reference of a version that an accepted loss creates for a lost move. All replicas derive the same.
func MakeUndoReference(nameShard uint32, now time.Time, version *VersionName) []byte {
	reference, digest := makeReference(nameShard, now), sha256.Sum256(MakeVersionKey(version.Bucket, version.Key, version.VersionId))
	copy(reference[10:], digest[:])
	return reference
}

// MakeUndoneMoveKey returns a key of NameTable_NAME_TABLE_UNDONE_MOVES.
func MakeUndoneMoveKey(reference []byte) []byte {
	return append(MakeNameKey(NameTable_NAME_TABLE_UNDONE_MOVES), reference...)
}

func makeReference(nameShard uint32, now time.Time) []byte {
	reference := make([]byte, ReferenceSize)
	binary.BigEndian.PutUint64(reference, uint64(now.UnixMilli()))
	binary.BigEndian.PutUint16(reference[8:], uint16(nameShard))
	return reference
}

// GetReferenceTime returns the creation time of a reference in Unix milliseconds.
func GetReferenceTime(reference []byte) int64 { return int64(binary.BigEndian.Uint64(reference)) }

// GetReferenceShard returns the index of the shard in which a reference's name is committed or aborted.
func GetReferenceShard(reference []byte) uint32 {
	return uint32(binary.BigEndian.Uint16(reference[8:]))
}

// MakeNameKey returns a key of a name table: the table's byte, then the fields with NUL between them.
func MakeNameKey(table NameTable, fields ...string) []byte {
	size := 1
	for _, field := range fields {
		size += len(field) + 1
	}
	key := append(make([]byte, 0, size), byte(table))
	for index, field := range fields {
		if index > 0 {
			key = append(key, 0)
		}
		key = append(key, field...)
	}
	return key
}

// MakePartKey returns the key of a part of a multipart upload.
func MakePartKey(uploadID string, partNumber uint32) []byte {
	return binary.BigEndian.AppendUint16(MakeNameKey(NameTable_NAME_TABLE_PARTS, uploadID), uint16(partNumber))
}

// ComputePrefixEnd returns the smallest key above all keys with a prefix. The first byte of prefix is below 0xff.
func ComputePrefixEnd(prefix []byte) []byte {
	length := len(prefix)
	for prefix[length-1] == 0xff {
		length--
	}
	return append(prefix[:length-1:length-1], prefix[length-1]+1)
}

// IsObjectChange reports whether c replaces or deletes an object. The other kinds change only a multipart upload.
func (c *ChangeName) IsObjectChange() bool {
	return c.GetKind() == ChangeName_KIND_PUT || c.GetKind() == ChangeName_KIND_DELETE
}

// MaxFoundNames bounds FoundNames.Names.
const MaxFoundNames = 100
