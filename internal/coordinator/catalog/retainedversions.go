package catalog

// Retained versions. A version keeps the reference that it had as an object, so its file's shard sees no change, and the
// sweep finds the reference in use. Only endVersion releases it. An undelete is a put with a reference of its own, and
// only removeVersion makes a version the object again. A key's object has a higher ID than its retained versions.

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const prefixExpiry = 'E' // expiry on the retention clock in ms, reference -> wire.VersionName

// maxPurgedVersions bounds the versions that one purge of a key, or one ExpireVersions, removes.
const maxPurgedVersions = 256

func makeExpiryKey(version *wire.ObjectRecord) []byte {
	return slices.Concat(makeKey(prefixExpiry, uint64(version.Retention.ExpiryClockMs)), version.Reference)
}

func makeFileVersionKey(version *wire.ObjectRecord) []byte {
	return slices.Concat(wire.MakeNameKey(wire.NameTable_NAME_TABLE_FILE_VERSIONS), version.FileId, version.Reference)
}

func makeDeletedKey(bucket, key string) []byte {
	return wire.MakeNameKey(wire.NameTable_NAME_TABLE_DELETED, bucket, key)
}

// raiseRetentionClock returns the shard's state, which it creates if needed.
func (t *shardTransaction) raiseRetentionClock(clockMs int64) *wire.VersionState {
	if t.meta.Versions == nil {
		t.meta.Versions = &wire.VersionState{}
	}
	t.meta.Versions.ClockMs = max(t.meta.Versions.ClockMs, clockMs)
	return t.meta.Versions
}

// updateVersions applies the rules of versions to a change that replaces current, which may be nil. It reports whether
// it has retained current, whose reference then stays in use.
func (t *shardTransaction) updateVersions(change *wire.ChangeName, current *wire.ObjectRecord, result *wire.NameResult) (isRetained bool) {
	if change.RetentionMs == nil || !change.IsObjectChange() {
		return false
	}
	state, next := t.raiseRetentionClock(change.ClockMs), change.Object
	isEquivalent := current.IsEquivalent(next)
	switch {
	case change.IsPurge:
		t.purgeKey(change, result)
		return false
	case change.KeepsVersion(current):
		next.VersionId, next.CurrentSinceMs, result.VersionId = current.VersionId, current.GetStartMs(), current.VersionId
		return false
	case next != nil:
		result.VersionId = t.chooseVersionID(change, current)
		next.VersionId, next.CurrentSinceMs = result.VersionId, change.ProposedMs
		if deletedKey := makeDeletedKey(change.Bucket, change.Key); current == nil && state.HasExpiries() && t.readObject(deletedKey) != nil {
			t.remove(deletedKey)
		}
		if t.consumesVersion(change) {
			t.consumeVersion(&wire.VersionName{Bucket: change.Bucket, Key: change.Key, VersionId: change.Restored.VersionId},
				&wire.ConsumeVersion{Successor: &wire.VersionName{Bucket: change.Bucket, Key: change.Key, VersionId: next.VersionId}}, result)
		}
	}
	if current == nil {
		return false
	}
	var markers []*wire.DeleteMarker
	if next == nil {
		markers = t.newDeleteMarkers(current, change.ProposedMs)
		// Only the delete of a move's source names a reference.
		markers[0].IsDeletion = t.hasCatalogVersion5() && len(change.Condition.GetReference()) == 0
	}
	isRetained = *change.RetentionMs > 0
	if isRetained {
		t.retainVersion(change, current, markers, isEquivalent)
		t.addPendingMove(current.Reference, change.PendingMove)
	}
	if next == nil && (isRetained || t.passDeleteMarkers(change.Bucket, change.Key, markers)) {
		result.VersionId = markers[0].VersionId
	}
	return isRetained
}

// chooseVersionID implements wire.ChangeName.SuggestedVersionId for the successor of current, which may be nil.
func (t *shardTransaction) chooseVersionID(change *wire.ChangeName, current *wire.ObjectRecord) uint64 {
	issuedID, suggestedID := t.issueVersionID(change.ProposedMs), change.SuggestedVersionId
	if suggestedID == 0 || suggestedID > issuedID || t.openChangeLog(false).isPurged(change, suggestedID) {
		return issuedID
	}
	if current == nil {
		current = t.findVersion(change.Bucket, change.Key, math.MaxUint64)
	}
	markers := current.GetRetention().GetDeleteMarkers()
	if suggestedID <= current.GetVersionId() || len(markers) > 0 && suggestedID <= markers[0].VersionId {
		return issuedID
	}
	return suggestedID
}

// maxProposalSkewMs bounds the correction of orderProposal, so that a clock that was far ahead dates no later change. It is an apply rule.
const maxProposalSkewMs = 1000

// orderProposal dates a change no earlier than the one before it. A leader can stamp concurrent changes in another order than it proposes
// them, and the periods of a key's versions would then overlap.
func (t *shardTransaction) orderProposal(change *wire.ChangeName) {
	if lastMs := int64(t.meta.Versions.GetLastVersionId() >> 16); t.hasCatalogVersion5() && lastMs-change.ProposedMs <= maxProposalSkewMs {
		change.ProposedMs = max(change.ProposedMs, lastMs)
	}
}

// issueVersionID puts the time in an ID, so that it is not issued again after the restore of a backup.
func (t *shardTransaction) issueVersionID(timeMs int64) uint64 {
	state := t.raiseRetentionClock(0)
	state.LastVersionId = max(state.LastVersionId+1, uint64(max(timeMs, 0))<<16)
	return state.LastVersionId
}

func (t *shardTransaction) retainVersion(change *wire.ChangeName, version *wire.ObjectRecord, markers []*wire.DeleteMarker, isRepeated bool) {
	version.Retention = &wire.VersionRetention{
		EndedMs: change.ProposedMs, IsDeleted: change.Object == nil, RetentionMs: *change.RetentionMs, DeleteMarkers: markers, IsRepeated: isRepeated,
	}
	if t.addVersion(change.Bucket, change.Key, version); version.Retention.IsDeleted {
		t.write(makeDeletedKey(change.Bucket, change.Key), version)
	}
}

// addVersion starts the retention of a version, and writes it with its index entries.
func (t *shardTransaction) addVersion(bucket, key string, version *wire.ObjectRecord) {
	state, name := t.meta.Versions, &wire.VersionName{Bucket: bucket, Key: key, VersionId: version.VersionId}
	version.Retention.ExpiryClockMs = state.ClockMs + version.Retention.RetentionMs
	t.write(wire.MakeVersionKey(name.Bucket, name.Key, name.VersionId), version)
	t.write(makeExpiryKey(version), name)
	t.write(makeFileVersionKey(version), name)
	t.updateNameIndex(name.MakeFileName(), nil, version)
	t.scheduleExpiry(version.Retention.ExpiryClockMs)
	state.Count++
	state.Bytes += version.Size
}

// scheduleExpiry precedes the count of a new entry in the index by expiry.
func (t *shardTransaction) scheduleExpiry(expiryMs int64) {
	if state := t.meta.Versions; !state.HasExpiries() || expiryMs < state.NextExpiryClockMs {
		state.NextExpiryClockMs = expiryMs
	}
}

// hasRestoredVersion reports whether the condition of wire.RestoredVersion holds, or change has none.
func (t *shardTransaction) hasRestoredVersion(change *wire.ChangeName) bool {
	if change.Restored == nil {
		return true
	}
	restored := change.Restored
	key := wire.MakeVersionKey(change.Bucket, change.Key, restored.VersionId)
	if restored.HistoryId != 0 && t.hasCatalogVersion5() {
		key = wire.MakeHistoryKey(change.Bucket, change.Key, restored.HistoryId)
	}
	return t.readObject(key) != nil &&
		(!restored.IsLatest || t.findVersion(change.Bucket, change.Key, math.MaxUint64).GetVersionId() <= max(restored.VersionId, restored.SkippedVersionId))
}

// purgeKey purges the latest maxPurgedVersions of a change's key.
func (t *shardTransaction) purgeKey(change *wire.ChangeName, result *wire.NameResult) {
	t.purgeHistory(change.Bucket, change.Key, nil)
	if unpurged := t.purgeVersionsUpTo(&wire.VersionName{Bucket: change.Bucket, Key: change.Key, VersionId: math.MaxUint64}, result); unpurged != nil {
		result.UnpurgedVersionId = &unpurged.VersionId
		t.schedulePurge(unpurged)
	}
}

// purgeVersionsUpTo purges a key's latest maxPurgedVersions up to latest. It returns the bound of those that it leaves, or nil.
func (t *shardTransaction) purgeVersionsUpTo(latest *wire.VersionName, result *wire.NameResult) *wire.VersionName {
	page, err := ScanNames(t.batch, &wire.ScanNamesRequest{
		Prefix: wire.MakeVersionPrefix(latest.Bucket, latest.Key), Start: wire.MakeVersionKey(latest.Bucket, latest.Key, latest.VersionId), Limit: maxPurgedVersions,
	})
	t.fail(err)
	name := &wire.VersionName{Bucket: latest.Bucket, Key: latest.Key}
	for _, key := range page.Keys {
		name.VersionId = wire.GetVersionID(key)
		t.purgeVersion(name, result)
	}
	if !page.IsTruncated {
		return nil
	}
	name.VersionId--
	return name
}

// purgeVersion is expireVersion, and also removes the version's history records.
func (t *shardTransaction) purgeVersion(name *wire.VersionName, result *wire.NameResult) {
	t.purgeHistory(name.Bucket, name.Key, &name.VersionId)
	t.expireVersion(name, result)
}

// expireVersion does nothing if the version is not retained. A deleted key stays listed while it has an earlier version.
func (t *shardTransaction) expireVersion(name *wire.VersionName, result *wire.NameResult) {
	version := t.readObject(wire.MakeVersionKey(name.Bucket, name.Key, name.VersionId))
	if version == nil {
		return
	}
	markers, deleted := version.Retention.DeleteMarkers, t.readObject(makeDeletedKey(name.Bucket, name.Key))
	isListed := t.hasCatalogVersion5() && len(markers) > 0 && deleted != nil && deleted.VersionId == version.VersionId
	if isListed {
		markers[0].IsDeletion = true // An earlier release has not set it.
	}
	if t.endVersion(name, version, result); isListed {
		t.listDeletedKey(name.Bucket, name.Key)
	}
}

func (t *shardTransaction) endVersion(name *wire.VersionName, version *wire.ObjectRecord, result *wire.NameResult) {
	t.dropVersion(name, version)
	t.passDeleteMarkers(name.Bucket, name.Key, version.Retention.DeleteMarkers)
	t.endObject(version, result)
}

// endObject releases the reference of an object or a version, and returns it to the gateway.
func (t *shardTransaction) endObject(object *wire.ObjectRecord, result *wire.NameResult) {
	t.releaseReference(object, result)
	result.References = append(result.References, &wire.FileReference{FileId: object.FileId, Reference: object.Reference})
}

// dropVersion is the inverse of retainVersion. The version's reference stays in use.
func (t *shardTransaction) dropVersion(name *wire.VersionName, version *wire.ObjectRecord) {
	deletedKey := makeDeletedKey(name.Bucket, name.Key)
	t.remove(wire.MakeVersionKey(name.Bucket, name.Key, name.VersionId))
	t.remove(makeExpiryKey(version))
	t.remove(makeFileVersionKey(version))
	t.removePendingMove(version.Reference)
	t.updateNameIndex(name.MakeFileName(), version, nil)
	if deleted := t.readObject(deletedKey); deleted != nil && deleted.VersionId == version.VersionId {
		t.remove(deletedKey)
	}
	t.meta.Versions.Count--
	t.meta.Versions.Bytes -= version.Size
}

func (t *shardTransaction) expireVersions(clockMs int64, result *wire.NameResult) {
	state := t.raiseRetentionClock(clockMs)
	// The lower bound skips the storage engine's tombstones of the versions that expired earlier.
	iterator, err := pebbleutil.NewIterator(t.batch, &pebble.IterOptions{
		LowerBound: makeKey(prefixExpiry, uint64(state.NextExpiryClockMs)), UpperBound: makeKey(prefixExpiry + 1),
	})
	if t.fail(err); err != nil {
		return
	}
	var expired []*wire.VersionName
	var expiryKeys [][]byte
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		state.NextExpiryClockMs = int64(binary.BigEndian.Uint64(iterator.Key()[1:]))
		if state.NextExpiryClockMs > state.ClockMs || len(expired) == maxPurgedVersions {
			break
		}
		name := &wire.VersionName{}
		t.fail(proto.Unmarshal(iterator.Value(), name))
		// A purge is the last entry of its command, and may need further ones.
		if expired, expiryKeys = append(expired, name), append(expiryKeys, slices.Clone(iterator.Key())); name.IsPurge {
			break
		}
	}
	t.fail(iterator.Close())
	for index, name := range expired {
		switch {
		case name.IsHistory:
			t.expireHistory(expiryKeys[index], name)
		case name.IsPurge:
			t.resumePurge(expiryKeys[index], name, result)
		default:
			t.expireVersion(name, result)
		}
	}
	for _, entry := range result.References {
		t.markExpired(entry.FileId, entry.Reference)
	}
}
