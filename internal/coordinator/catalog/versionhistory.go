package catalog

// A history record says that a key had a version for a period, after another version has taken over its content: by a move, by an
// undelete that consumed it, or by the removal of what covered it. It has no reference, so it is charged no bytes, and keeps no
// content from a purge. It expires when the version would have. All of this needs catalog version 5.

import (
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// writeHistory records the period of a retained version of name's key.
func (t *shardTransaction) writeHistory(name *wire.VersionName, version *wire.ObjectRecord, successor *wire.VersionName) {
	record, id := proto.CloneOf(version), t.issueVersionID(0)
	record.Reference, record.Retention.DeleteMarkers, record.Retention.HistoryId, record.Retention.Successor = nil, nil, id, successor
	t.write(wire.MakeHistoryKey(name.Bucket, name.Key, id), record)
	t.scheduleExpiry(record.Retention.ExpiryClockMs)
	t.write(binary.BigEndian.AppendUint64(makeKey(prefixExpiry, uint64(record.Retention.ExpiryClockMs)), id),
		&wire.VersionName{Bucket: name.Bucket, Key: name.Key, VersionId: id, IsHistory: true})
	t.meta.Versions.HistoryCount++
}

// expireHistory takes an entry of the index by expiry, whose record may have been purged.
func (t *shardTransaction) expireHistory(expiryKey []byte, name *wire.VersionName) {
	t.remove(expiryKey)
	t.remove(wire.MakeHistoryKey(name.Bucket, name.Key, name.VersionId))
	t.meta.Versions.HistoryCount--
}

// purgeHistory removes a key's history records of one version, or all of them for nil.
func (t *shardTransaction) purgeHistory(bucket, key string, versionID *uint64) {
	if t.meta.Versions.GetHistoryCount() == 0 {
		return
	}
	request := &wire.ScanNamesRequest{Prefix: wire.MakeHistoryPrefix(bucket, key), Limit: maxScanEntries}
	for isTruncated := true; isTruncated && t.err == nil; {
		page, err := ScanNames(t.batch, request)
		if t.fail(err); page.IsTruncated && versionID == nil {
			t.fail(t.batch.DeleteRange(request.Prefix, wire.ComputePrefixEnd(request.Prefix), nil))
			return
		}
		for index, recordKey := range page.Keys {
			record := &wire.ObjectRecord{}
			if t.fail(proto.Unmarshal(page.Values[index], record)); versionID == nil || record.VersionId == *versionID {
				t.remove(recordKey)
			}
			request.Start = append(recordKey, 0)
		}
		isTruncated = page.IsTruncated
	}
}

// consumeVersion replaces an existing retained version by a history record, or by nothing if successor is nil.
func (t *shardTransaction) consumeVersion(name, successor *wire.VersionName, result *wire.NameResult) {
	version := t.readObject(wire.MakeVersionKey(name.Bucket, name.Key, name.VersionId))
	if successor != nil {
		t.writeHistory(name, version, successor)
	}
	t.endVersion(name, version, result)
}

func (t *shardTransaction) consumeVersionOnce(command *wire.ConsumeVersion) *wire.NameResult {
	log := t.openChangeLog(true)
	if first := log.findRequest(command.RequestKey); first != nil {
		return first
	}
	log.recordRequest(command.RequestKey, &wire.NameResult{})
	result, name := &wire.NameResult{}, &wire.VersionName{}
	if t.read(wire.MakeFileKey(wire.NameTable_NAME_TABLE_FILE_VERSIONS, command.FileId, command.Reference), name) {
		t.consumeVersion(name, command.Successor, result)
	}
	return result
}

// consumesVersion reports whether a put that creates a new version consumes the one that it restores.
func (t *shardTransaction) consumesVersion(change *wire.ChangeName) bool {
	return t.hasCatalogVersion5() && change.Restored.GetIsConsumed() && change.Restored.HistoryId == 0
}
