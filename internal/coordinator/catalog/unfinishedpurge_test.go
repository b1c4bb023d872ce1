package catalog

import (
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func setLongRetention(change *wire.ChangeName) {
	change.RetentionMs = new(100 * purgeResumptionDelay.Milliseconds())
}

// beginLargePurge sends only the first command of a purge that needs three. It returns the highest ID that is left.
func (s *fencedShard) beginLargePurge(isDeleted bool) uint64 {
	for index := range 2*maxPurgedVersions + 10 {
		s.changeAt(100+int64(index), 1+index%2, setLongRetention)
	}
	if isDeleted {
		s.changeAt(1000, 0, setLongRetention)
	}
	return *s.changeAt(1000, 0, func(change *wire.ChangeName) { change.IsPurge = true }).UnpurgedVersionId
}

func (s *fencedShard) scanUnpurgedKeys(table wire.NameTable, delimiter string) [][]byte {
	page, err := ScanNames(s.db, &wire.ScanNamesRequest{
		Prefix: wire.MakeNameKey(table, "bucket", ""), Delimiter: []byte(delimiter), Limit: maxScanEntries, SkipsPurgedVersions: true,
		IncludesObjects: table == wire.NameTable_NAME_TABLE_VERSIONS,
	})
	requireSuccess(s.t, err)
	return page.Keys
}

func TestScansSkipVersionsOfUnfinishedPurge(t *testing.T) {
	shard := openVersion5Shard(t)
	shard.beginLargePurge(true)
	tables := []wire.NameTable{wire.NameTable_NAME_TABLE_VERSIONS, wire.NameTable_NAME_TABLE_DELETED}
	for _, table := range tables {
		if keys := slices.Concat(shard.scanUnpurgedKeys(table, ""), shard.scanUnpurgedKeys(table, "e")); len(keys) > 0 {
			t.Errorf("%v has %d records and common prefixes; expected none", table, len(keys))
		}
	}
	for _, key := range []string{"ke", "key\x01", "key/later"} {
		shard.changeAt(2000, 3, func(change *wire.ChangeName) { change.Key = key })
		shard.changeAt(2000, 0, func(change *wire.ChangeName) { change.Key = key })
	}
	for _, expectedCount := range []int{3, 4} {
		for _, table := range tables {
			if keys := shard.scanUnpurgedKeys(table, ""); len(keys) != expectedCount {
				t.Errorf("%v has %d records; expected %d", table, len(keys), expectedCount)
			}
		}
		shard.changeAt(2000, 3, nil)
		shard.changeAt(2000, 0, nil)
	}
}

func TestExpiryFinishesPurgeAndKeepsLaterVersions(t *testing.T) {
	shard := openVersion5Shard(t)
	unpurgedID := shard.beginLargePurge(false)
	// A completion that began before the purged versions were written suggests such an ID.
	laterID := shard.changeAt(2000, 3, func(change *wire.ChangeName) { change.SuggestedVersionId = unpurgedID }).VersionId
	if laterID <= unpurgedID {
		t.Errorf("the version after the purge has the ID %x; expected one above %x", laterID, unpurgedID)
	}
	shard.changeAt(2000, 4, setLongRetention)
	state := shard.GetMeta().Versions
	for _, expectedCount := range []int{maxPurgedVersions, 9, 0} {
		if count := len(shard.expireVersions(state.ClockMs + purgeResumptionDelay.Milliseconds()).References); count != expectedCount {
			t.Fatalf("the expiry ended %d versions; expected %d", count, expectedCount)
		}
	}
	if state = shard.GetMeta().Versions; state.Count != 1 || state.UnfinishedPurgeCount != 0 || !shard.readInto(wire.MakeVersionKey("bucket", "key", laterID), &wire.ObjectRecord{}) {
		t.Errorf("the state is {%v}; expected only the version %x", state, laterID)
	}
}

func TestRemovalNeedsNoHoldOfPurgedVersion(t *testing.T) {
	shard := openVersion5Shard(t)
	shard.beginLargePurge(false)
	removal := shard.newChange(wire.ChangeName_KIND_DELETE)
	removal.RetentionMs, removal.RemovedVersionId, removal.Held = new(int64(1000)), &shard.changeAt(2000, 3, nil).VersionId, &wire.FileReference{}
	removal.FenceSequence = new(uint64(1 << 62))
	shard.requireStatus(removal, wire.NameResult_STATUS_OK)
}
