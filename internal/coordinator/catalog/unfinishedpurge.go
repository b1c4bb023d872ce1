package catalog

// One command purges at most maxPurgedVersions of a key, and its gateway purges the rest. They count as absent from that command on:
// wire.RecentChange.PurgedVersionId has their highest ID, and each later version gets a higher one. An entry in the index by expiry
// finishes the purge if the gateway does not, long before that record ends. All of this needs catalog version 5.

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// purgeResumptionDelay lets the gateway finish first, because it removes the versions' references before it answers. It is an apply rule.
const purgeResumptionDelay = 10 * time.Second

// schedulePurge has expireVersions purge a key's versions up to latest.
func (t *shardTransaction) schedulePurge(latest *wire.VersionName) {
	if !t.hasCatalogVersion5() {
		return
	}
	expiryMs := t.meta.Versions.ClockMs + purgeResumptionDelay.Milliseconds()
	t.scheduleExpiry(expiryMs)
	t.write(binary.BigEndian.AppendUint64(makeKey(prefixExpiry, uint64(expiryMs)), t.issueVersionID(0)),
		&wire.VersionName{Bucket: latest.Bucket, Key: latest.Key, VersionId: latest.VersionId, IsPurge: true})
	t.meta.Versions.UnfinishedPurgeCount++
}

// resumePurge takes an entry of schedulePurge, and removes it with the last of its versions.
func (t *shardTransaction) resumePurge(expiryKey []byte, latest *wire.VersionName, result *wire.NameResult) {
	if t.purgeVersionsUpTo(latest, result) == nil {
		t.remove(expiryKey)
		t.meta.Versions.UnfinishedPurgeCount--
	}
}

func hasUnfinishedPurge(reader pebble.Reader) (bool, error) {
	meta := &catalogpb.ShardMeta{}
	_, err := readRecord(reader, makeKey(prefixMeta), meta)
	return meta.Versions.GetUnfinishedPurgeCount() > 0, err
}

// isPurgedRecord takes a record of the table of versions or of deleted keys.
func isPurgedRecord(reader pebble.Reader, key, value []byte) (bool, error) {
	name, recent, version := wire.ParseRecordKey(key), &wire.RecentChange{}, &wire.ObjectRecord{}
	hash := sha256.Sum256(wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, name.Bucket, name.Key))
	if _, err := readPeriodRecord(reader, prefixRecentChange, hash[:], recent); err != nil || recent.PurgedVersionId == 0 {
		return false, err
	}
	err := proto.Unmarshal(value, version)
	return version.Retention != nil && version.VersionId <= recent.PurgedVersionId, err
}
