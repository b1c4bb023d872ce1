package catalog

// A history record says that a key had a version for a period, after another version has taken over its content: by a move, by an
// undelete that consumed it, or by the removal of what covered it. It has no reference, so it is charged no bytes, and keeps no
// content from a purge. It expires when the version would have. All of this needs catalog version 5.

import (
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// writeHistory records the period of a retained version of name's key, and returns the record.
func (t *shardTransaction) writeHistory(name *wire.VersionName, version *wire.ObjectRecord, successor *wire.VersionName) *wire.ObjectRecord {
	record, id := proto.CloneOf(version), t.issueVersionID(0)
	record.Reference, record.Retention.DeleteMarkers, record.Retention.HistoryId, record.Retention.Successor = nil, nil, id, successor
	t.write(wire.MakeHistoryKey(name.Bucket, name.Key, id), record)
	t.scheduleExpiry(record.Retention.ExpiryClockMs)
	t.write(binary.BigEndian.AppendUint64(makeKey(prefixExpiry, uint64(record.Retention.ExpiryClockMs)), id),
		&wire.VersionName{Bucket: name.Bucket, Key: name.Key, VersionId: id, IsHistory: true})
	t.meta.Versions.HistoryCount++
	return record
}

// expireHistory takes an entry of the index by expiry, whose record may have been purged.
func (t *shardTransaction) expireHistory(expiryKey []byte, name *wire.VersionName) {
	t.remove(expiryKey)
	t.remove(wire.MakeHistoryKey(name.Bucket, name.Key, name.VersionId))
	t.meta.Versions.HistoryCount--
}

// visitHistory calls visit, which may remove the record, for each of a key's history records, the latest first.
func (t *shardTransaction) visitHistory(bucket, key string, visit func(recordKey []byte, record *wire.ObjectRecord)) {
	request := &wire.ScanNamesRequest{Prefix: wire.MakeHistoryPrefix(bucket, key), Limit: maxScanEntries}
	for isTruncated := t.meta.Versions.GetHistoryCount() > 0; isTruncated && t.err == nil; {
		page, err := ScanNames(t.batch, request)
		t.fail(err)
		for index, recordKey := range page.Keys {
			record := &wire.ObjectRecord{}
			t.fail(proto.Unmarshal(page.Values[index], record))
			visit(recordKey, record)
			request.Start = append(recordKey, 0)
		}
		isTruncated = page.IsTruncated
	}
}

// findLatestHistory returns the history record of a key's latest version after earlier, or nil. earlier may be nil.
func (t *shardTransaction) findLatestHistory(bucket, key string, earlier *wire.ObjectRecord) (latest *wire.ObjectRecord) {
	t.visitHistory(bucket, key, func(_ []byte, record *wire.ObjectRecord) {
		if earlier == nil || record.VersionId > earlier.VersionId {
			earlier, latest = record, record
		}
	})
	return latest
}

// purgeHistory removes a key's history records of one version, or all of them for nil.
func (t *shardTransaction) purgeHistory(bucket, key string, versionID *uint64) {
	if t.meta.Versions.GetHistoryCount() == 0 {
		return
	}
	isPurged := func(record *wire.ObjectRecord) bool { return versionID == nil || record.VersionId == *versionID }
	if prefix := wire.MakeHistoryPrefix(bucket, key); versionID == nil && t.scanNames(prefix, maxScanEntries).IsTruncated {
		t.fail(t.batch.DeleteRange(prefix, wire.ComputePrefixEnd(prefix), nil))
	} else {
		t.visitHistory(bucket, key, func(recordKey []byte, record *wire.ObjectRecord) {
			if isPurged(record) {
				t.remove(recordKey)
			}
		})
	}
}

// consumeVersion replaces an existing retained version by a history record, or by nothing if command.Successor is nil.
func (t *shardTransaction) consumeVersion(name *wire.VersionName, command *wire.ConsumeVersion, result *wire.NameResult) {
	version := t.readObject(wire.MakeVersionKey(name.Bucket, name.Key, name.VersionId))
	if command.Successor != nil {
		version.Retention.MovedGeneration = command.MovedGeneration
		t.writeHistory(name, version, command.Successor)
	}
	t.endVersion(name, version, result)
}

// consumeVersionOnce is the only way in which a later step of a move ends a version.
func (t *shardTransaction) consumeVersionOnce(command *wire.ConsumeVersion) *wire.NameResult {
	log := t.openChangeLog(true)
	if first := log.findRequest(command.RequestKey); first != nil {
		return first
	}
	log.recordRequest(command.RequestKey, &wire.NameResult{})
	result, name := &wire.NameResult{}, &wire.VersionName{}
	if t.read(wire.MakeFileKey(wire.NameTable_NAME_TABLE_FILE_VERSIONS, command.FileId, command.Reference), name) &&
		t.readObject(wire.MakeVersionKey(name.Bucket, name.Key, name.VersionId)).GetRestorationId() <= command.ObservedId {
		t.consumeVersion(name, command, result)
	}
	return result
}

// consumesVersion reports whether a put that creates a new version consumes the one that it restores.
func (t *shardTransaction) consumesVersion(change *wire.ChangeName) bool {
	return t.hasCatalogVersion5() && change.Restored.GetIsConsumed() && change.Restored.HistoryId == 0
}
