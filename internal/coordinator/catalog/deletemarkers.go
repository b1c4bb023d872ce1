package catalog

// The S3 view of a key is a stack of versions and delete markers. A marker is stored in the record of the latest retained
// version before it, so it has no row or expiry of its own, and ends when it has no earlier version left to hide.

import (
	"bytes"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxDeleteMarkers bounds the consecutive markers of a key. The earliest ones are dropped.
const maxDeleteMarkers = 16

// newDeleteMarkers returns the one marker of a delete. Every end of an object without a successor needs it, except in removeVersion.
func (t *shardTransaction) newDeleteMarkers(ended *wire.ObjectRecord, timeMs int64) []*wire.DeleteMarker {
	return []*wire.DeleteMarker{{VersionId: t.issueVersionID(timeMs), CreatedMs: t.computeMarkerDate(ended, timeMs)}}
}

// computeMarkerDate dates a marker after the object that it ends, because S3 clients order both by their dates.
func (t *shardTransaction) computeMarkerDate(ended *wire.ObjectRecord, timeMs int64) int64 {
	if t.hasCatalogVersion5() {
		return max(timeMs, ended.ModifiedMs+1)
	}
	return timeMs
}

// listDeletedKey lists a key without an object among the deleted keys, if its latest entry is the marker of a client's delete.
func (t *shardTransaction) listDeletedKey(bucket, key string) {
	latest := t.findVersion(bucket, key, math.MaxUint64)
	if markers := latest.GetRetention().GetDeleteMarkers(); len(markers) > 0 && markers[0].IsDeletion {
		t.write(makeDeletedKey(bucket, key), latest)
	}
}

// findVersion returns the key's retained version with the highest ID up to maxID, or nil.
func (t *shardTransaction) findVersion(bucket, key string, maxID uint64) *wire.ObjectRecord {
	if t.meta.Versions.GetCount() == 0 {
		return nil
	}
	page, err := ScanNames(t.batch, &wire.ScanNamesRequest{Prefix: wire.MakeVersionPrefix(bucket, key), Start: wire.MakeVersionKey(bucket, key, maxID), Limit: 1})
	if t.fail(err); len(page.Values) == 0 {
		return nil
	}
	version := &wire.ObjectRecord{}
	t.fail(proto.Unmarshal(page.Values[0], version))
	return version
}

// setDeleteMarkers rewrites a retained version, and its copy among the deleted keys.
func (t *shardTransaction) setDeleteMarkers(bucket, key string, version *wire.ObjectRecord, markers []*wire.DeleteMarker) {
	version.Retention.DeleteMarkers = markers[:min(len(markers), maxDeleteMarkers)]
	t.write(wire.MakeVersionKey(bucket, key, version.VersionId), version)
	if deleted := t.readObject(makeDeletedKey(bucket, key)); deleted != nil && deleted.VersionId == version.VersionId {
		t.write(makeDeletedKey(bucket, key), version)
	}
}

// passDeleteMarkers stores the markers of a version that is not retained with the version before it, and reports whether there is one.
func (t *shardTransaction) passDeleteMarkers(bucket, key string, markers []*wire.DeleteMarker) bool {
	if len(markers) == 0 {
		return false
	}
	earlier := t.findVersion(bucket, key, markers[0].VersionId)
	if earlier != nil {
		t.setDeleteMarkers(bucket, key, earlier, slices.Concat(markers, earlier.Retention.DeleteMarkers))
	}
	return earlier != nil
}

// removeVersion implements wire.ChangeName.RemovedVersionId. current is the key's object, or nil.
func (t *shardTransaction) removeVersion(change *wire.ChangeName, current *wire.ObjectRecord, log *changeLog, result *wire.NameResult) wire.NameResult_Status {
	id, objectKey := *change.RemovedVersionId, makeObjectKey(change)
	if log.isChangedInSilence(objectKey, change, current) {
		return wire.NameResult_STATUS_CHANGED_IN_SILENCE
	}
	if t.uncoversUnheldVersion(change, current, log) {
		return wire.NameResult_STATUS_VERSION_NOT_HELD
	}
	switch version := t.findVersion(change.Bucket, change.Key, id); {
	case current != nil && current.VersionId == id:
		log.recordChange(objectKey, change, result, max(current.ModifiedMs, current.EarlierModifiedMs))
		t.endObject(current, result)
		t.purgeHistory(change.Bucket, change.Key, &id)
		t.replaceObject(describeChangedName(change), current, nil, change.ProposedMs)
		result.HasReplaced = true
		t.uncoverVersion(change, log)
	case version != nil && version.VersionId == id:
		t.purgeVersion(&wire.VersionName{Bucket: change.Bucket, Key: change.Key, VersionId: id}, result)
	case version.FindDeleteMarker(id) >= 0:
		index := version.FindDeleteMarker(id)
		log.recordChange(objectKey, change, result, 0)
		t.setDeleteMarkers(change.Bucket, change.Key, version, slices.Delete(version.Retention.DeleteMarkers, index, index+1))
		if result.VersionId = id; current == nil {
			t.uncoverVersion(change, log)
		}
	default:
		t.purgeHistory(change.Bucket, change.Key, &id)
	}
	return wire.NameResult_STATUS_OK
}

// uncoversUnheldVersion implements wire.ChangeName.Held. current is the key's object, or nil.
func (t *shardTransaction) uncoversUnheldVersion(change *wire.ChangeName, current *wire.ObjectRecord, log *changeLog) bool {
	if change.Held == nil || !t.hasCatalogVersion5() {
		return false
	}
	latest, held := t.findVersion(change.Bucket, change.Key, math.MaxUint64), change.Held
	var coveringIDs []uint64
	if current != nil {
		coveringIDs = append(coveringIDs, current.VersionId)
	}
	for _, marker := range latest.GetRetention().GetDeleteMarkers() {
		coveringIDs = append(coveringIDs, marker.VersionId)
	}
	return latest != nil && !log.isPurged(change, latest.VersionId) && slices.Equal(coveringIDs, []uint64{*change.RemovedVersionId}) &&
		(!bytes.Equal(held.FileId, latest.FileId) || len(held.Reference) != wire.ReferenceSize || t.isAborted(held.Reference))
}

// uncoverVersion gives a key without an object the state of its latest retained version.
func (t *shardTransaction) uncoverVersion(change *wire.ChangeName, log *changeLog) {
	switch version := t.findVersion(change.Bucket, change.Key, math.MaxUint64); {
	case version == nil:
	case log.isPurged(change, version.VersionId):
	case len(version.Retention.DeleteMarkers) == 0:
		name := &wire.VersionName{Bucket: change.Bucket, Key: change.Key, VersionId: version.VersionId}
		if t.dropVersion(name, version); t.hasCatalogVersion5() {
			// The version was not current in between.
			version.RestorationId = t.writeHistory(name, version, name).Retention.HistoryId
			version.CurrentSinceMs = change.ProposedMs
		}
		// A later version may have been served under any date from this version's until now.
		version.Retention, version.EarlierModifiedMs, version.CommittedMs = nil, max(version.ModifiedMs, version.EarlierModifiedMs), change.ProposedMs
		t.replaceObject(describeChangedName(change), nil, version, change.ProposedMs)
	case version.Retention.IsDeleted || version.Retention.DeleteMarkers[0].IsDeletion:
		t.write(makeDeletedKey(change.Bucket, change.Key), version)
	}
}
