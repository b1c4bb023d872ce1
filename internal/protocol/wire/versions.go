package wire

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

var (
	// ReleaseReferences asks a gateway to remove a shard's released references from their files.
	ReleaseReferences = link.Method[ShardRequest, Empty]{ID: 400, Name: "ReleaseReferences"}
	// InspectDelete is served by the leader of the file's shard.
	InspectDelete = link.Method[InspectDeleteRequest, InspectDeleteResponse]{ID: 401, Name: "InspectDelete"}
	// FindRequest is served by the leader of the shard that has recorded the request.
	FindRequest = link.Method[FindRequestRequest, NameResult]{ID: 402, Name: "FindRequest"}
	// FinishMoves asks a gateway to take the last step of a shard's pending moves.
	FinishMoves = link.Method[ShardRequest, Empty]{ID: 403, Name: "FinishMoves"}
)

const versionIDDigits = 16

// FormatVersionID returns the form of ObjectRecord.VersionId that clients see. It sorts as the number does.
func FormatVersionID(id uint64) string { return fmt.Sprintf("%0*x", versionIDDigits, id) }

// ParseVersionID is the inverse of FormatVersionID, and also accepts upper case.
func ParseVersionID(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != versionIDDigits {
		return 0, fmt.Errorf("version is %.40q; expected %d hexadecimal digits", text, versionIDDigits)
	}
	return id, nil
}

// MakeVersionPrefix returns the prefix of a key's retained versions.
func MakeVersionPrefix(bucket, key string) []byte {
	return MakeNameKey(NameTable_NAME_TABLE_VERSIONS, bucket, key, "")
}

// MakeVersionKey returns a key of NAME_TABLE_VERSIONS.
func MakeVersionKey(bucket, key string, versionID uint64) []byte {
	return binary.BigEndian.AppendUint64(MakeVersionPrefix(bucket, key), ^versionID)
}

// MakeHistoryPrefix returns the prefix of a key's history records.
func MakeHistoryPrefix(bucket, key string) []byte {
	return MakeNameKey(NameTable_NAME_TABLE_HISTORY, bucket, key, "")
}

// MakeHistoryKey returns a key of NAME_TABLE_HISTORY.
func MakeHistoryKey(bucket, key string, historyID uint64) []byte {
	return binary.BigEndian.AppendUint64(MakeHistoryPrefix(bucket, key), ^historyID)
}

// HasExpiries reports whether the shard has a retained version, a history record or an unfinished purge.
func (s *VersionState) HasExpiries() bool {
	return s.GetCount() > 0 || s.GetHistoryCount() > 0 || s.GetUnfinishedPurgeCount() > 0
}

// GetVersionID returns the ID in a key of NAME_TABLE_VERSIONS.
func GetVersionID(versionKey []byte) uint64 {
	return ^binary.BigEndian.Uint64(versionKey[len(versionKey)-8:])
}

// IsEquivalent reports whether both objects exist and have equal content, headers and tags, so that replacing one by the other
// loses nothing. The catalog's state machine calls it, so stored logs need its result to stay as it is.
func (o *ObjectRecord) IsEquivalent(other *ObjectRecord) bool {
	return o != nil && other != nil && bytes.Equal(o.Sha256, other.Sha256) && o.hasHeaders(other.Headers) && other.hasHeaders(o.Headers) &&
		o.HasEqualTags(other)
}

// HasEqualTags reports whether both objects have the same tags.
func (o *ObjectRecord) HasEqualTags(other *ObjectRecord) bool {
	return slices.EqualFunc(o.Tags, other.Tags, func(first, second *Tag) bool { return first.Key == second.Key && first.Value == second.Value })
}

// FindDeleteMarker returns the index of a retained version's delete marker with an ID, or -1.
func (o *ObjectRecord) FindDeleteMarker(versionID uint64) int {
	return slices.IndexFunc(o.GetRetention().GetDeleteMarkers(), func(marker *DeleteMarker) bool { return marker.VersionId == versionID })
}

func (o *ObjectRecord) hasHeaders(headers []*ObjectHeader) bool {
	for _, header := range headers {
		if !slices.ContainsFunc(o.Headers, func(own *ObjectHeader) bool { return own.Name == header.Name && bytes.Equal(own.Value, header.Value) }) {
			return false
		}
	}
	return true
}

// GetStartMs returns the Unix time at which the version became current. For an object of an earlier release it may be too early.
func (o *ObjectRecord) GetStartMs() int64 {
	if o.CurrentSinceMs != 0 {
		return o.CurrentSinceMs
	}
	return max(o.ModifiedMs, o.CommittedMs)
}

// GetWrittenMs returns the Unix time at which the name was last written. ModifiedMs is the start of that write, which can be days earlier.
func (o *ObjectRecord) GetWrittenMs() int64 { return max(o.ModifiedMs, o.GetStartMs()) }

// WasCurrentAt reports whether an object or retained version was its key's current version at a Unix time.
func (o *ObjectRecord) WasCurrentAt(timeMs int64) bool {
	return o.GetStartMs() <= timeMs && (o.Retention == nil || timeMs < o.Retention.EndedMs)
}

// KeepsVersion reports whether a put leaves its key with the version ID of current, which may be nil.
func (c *ChangeName) KeepsVersion(current *ObjectRecord) bool {
	return c.SetsOnlyTags || current.IsEquivalent(c.Object) && !c.IsNewVersion
}

// ComputeGrowth returns the bytes that the put of an object or a part over current, which may be nil, adds to its bucket's usage. It
// ignores the parts that a completion ends. The catalog's state machine calls it.
func (c *ChangeName) ComputeGrowth(current *ObjectRecord) int64 {
	if c.IsObjectChange() && c.KeepsVersion(current) {
		return 0
	}
	growthBytes := c.Object.Size
	if c.Share != nil || c.Restored.GetIsConsumed() {
		growthBytes = 0
	}
	if (!c.IsObjectChange() || c.GetRetentionMs() == 0) && (current.GetShare() == nil || bytes.Equal(current.Share.Reference, c.LastShareReference)) {
		growthBytes -= current.GetSize()
	}
	return growthBytes
}
