package catalog

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// newVersionedChange returns a put of the content with that number, or a delete for zero.
func newVersionedChange(key string, contentNumber int, retentionMs, clockMs int64) *wire.ChangeName {
	change := &wire.ChangeName{
		Kind: wire.ChangeName_KIND_DELETE, OperationId: wire.NewReference(0, time.UnixMilli(1000)), Bucket: "bucket", Key: key,
		FenceSequence: new(uint64(1 << 62)), RetentionMs: &retentionMs, ClockMs: clockMs, ProposedMs: 1000,
	}
	if contentNumber > 0 {
		fileID := makeFileID(contentNumber)
		change.Kind = wire.ChangeName_KIND_PUT
		change.Object = &wire.ObjectRecord{Reference: change.OperationId, FileId: fileID, Sha256: fileID, Size: int64(contentNumber)}
	}
	return change
}

func (s *testShard) applyChange(change *wire.ChangeName) *wire.NameResult {
	return s.execute(&wire.NameCommand{Command: &wire.NameCommand_ChangeName{ChangeName: change}}).Name
}

func (s *testShard) expireVersions(clockMs int64) *wire.NameResult {
	return s.execute(&wire.NameCommand{Command: &wire.NameCommand_ExpireVersions{ExpireVersions: &wire.ExpireVersions{ClockMs: clockMs}}}).Name
}

func countRecords[Record any, Pointer interface {
	*Record
	proto.Message
}](s *testShard, table wire.NameTable,
) (count int) {
	requireSuccess(s.t, scanRecords(s.db, byte(table), func([]byte, Pointer) error { count++; return nil }))
	return count
}

// modelVersion is an object or a retained version of versionModel.
type modelVersion struct {
	key           string
	id            uint64
	contentNumber int
	reference     []byte
	expiryMs      int64
}

// versionModel predicts the name tables of a shard.
type versionModel struct {
	current, deleted map[string]*modelVersion
	// retained is in the order of retention.
	retained   []*modelVersion
	references []*wire.FileReference
	clockMs    int64
	lastID     uint64
}

func (m *versionModel) purgeVersions(isPurged func(*modelVersion) bool) {
	m.retained = slices.DeleteFunc(m.retained, isPurged)
	maps.DeleteFunc(m.deleted, func(_ string, version *modelVersion) bool { return isPurged(version) })
}

func (m *versionModel) applyChange(t *testing.T, change *wire.ChangeName, result *wire.NameResult) {
	previous, contentNumber := m.current[change.Key], int(change.Object.GetSize())
	isEqual := previous != nil && previous.contentNumber == contentNumber
	delete(m.current, change.Key)
	if change.Object != nil {
		if isEqual && result.VersionId != previous.id || !isEqual && result.VersionId <= m.lastID {
			t.Fatalf("the version ID is %x after %x; the content is equal: %v", result.VersionId, m.lastID, isEqual)
		}
		m.lastID = max(m.lastID, result.VersionId)
		m.current[change.Key] = &modelVersion{key: change.Key, id: result.VersionId, contentNumber: contentNumber, reference: change.OperationId}
		delete(m.deleted, change.Key)
	}
	if change.IsPurge {
		m.purgeVersions(func(version *modelVersion) bool { return version.key == change.Key })
	} else if previous != nil && !isEqual && *change.RetentionMs > 0 {
		previous.expiryMs, m.retained = m.clockMs+*change.RetentionMs, append(m.retained, previous)
		if change.Object == nil {
			m.deleted[change.Key] = previous
		}
	}
}

func (m *versionModel) runRandomStep(t *testing.T, shard *testShard, random *rand.Rand) {
	m.clockMs += random.Int64N(5)
	change := newVersionedChange([]string{"a", "a/b", "b"}[random.IntN(3)], random.IntN(4), 40*random.Int64N(3), m.clockMs)
	change.ProposedMs = random.Int64N(1 << 42) // The wall clock jumps by decades.
	isAccepted := true
	switch action := random.IntN(20); {
	case action < 3:
		shard.expireVersions(m.clockMs)
		m.purgeVersions(func(version *modelVersion) bool { return version.expiryMs <= m.clockMs })
		return
	case action == 3 && len(m.retained) > 0:
		chosen := m.retained[random.IntN(len(m.retained))]
		name := &wire.VersionName{Bucket: "bucket", Key: chosen.key, VersionId: chosen.id}
		shard.execute(&wire.NameCommand{Command: &wire.NameCommand_PurgeVersions{PurgeVersions: &wire.PurgeVersions{Versions: []*wire.VersionName{name, name}}}})
		m.purgeVersions(func(version *modelVersion) bool { return version == chosen })
		change, isAccepted = newVersionedChange(chosen.key, chosen.contentNumber, 40, m.clockMs), false
		change.Restored = &wire.RestoredVersion{VersionId: chosen.id}
	case action < 7 && len(m.retained) > 0:
		index := random.IntN(len(m.retained))
		chosen := m.retained[index]
		change = newVersionedChange(chosen.key, chosen.contentNumber, 40, m.clockMs)
		change.Restored = &wire.RestoredVersion{VersionId: chosen.id, IsLatest: random.IntN(2) == 0}
		isAccepted = !change.Restored.IsLatest || !slices.ContainsFunc(m.retained[index+1:], func(later *modelVersion) bool { return later.key == chosen.key })
	case action < 10:
		change.IsPurge = change.Object == nil
	}
	result := shard.applyChange(change)
	if repeated := shard.applyChange(change); !proto.Equal(repeated, result) || (result.Status == wire.NameResult_STATUS_OK) != isAccepted {
		t.Fatalf("%v has the results %v and %v; expected acceptance: %v", change, result, repeated, isAccepted)
	}
	if change.Object != nil {
		m.references = append(m.references, &wire.FileReference{FileId: change.Object.FileId, Reference: change.OperationId})
	}
	if isAccepted {
		m.applyChange(t, change, result)
	}
	// A gateway removes the result's references from their files at once.
	if slices.ContainsFunc(result.References, m.isUsed) {
		t.Fatalf("%v returns a reference that is in use", change)
	}
}

func (m *versionModel) isUsed(entry *wire.FileReference) bool {
	return slices.ContainsFunc(slices.AppendSeq(slices.Clone(m.retained), maps.Values(m.current)), func(version *modelVersion) bool {
		return bytes.Equal(version.reference, entry.Reference)
	})
}

func (m *versionModel) checkTables(t *testing.T, shard *testShard) {
	var byteCount int64
	for _, version := range m.retained {
		record := &wire.ObjectRecord{}
		_, err := readRecord(shard.db, wire.MakeVersionKey("bucket", version.key, version.id), record)
		if byteCount += record.Size; err != nil || !bytes.Equal(record.Reference, version.reference) {
			t.Fatalf("version %+v has the record %v and the error %v", version, record, err)
		}
	}
	releasedCount := 0
	requireSuccess(t, scanRecords(shard.db, byte(wire.NameTable_NAME_TABLE_RELEASED), func(_ []byte, entry *wire.FileReference) error {
		if releasedCount++; m.isUsed(entry) {
			return fmt.Errorf("reference %x is released, but in use", entry.Reference)
		}
		return nil
	}))
	state, count := shard.GetMeta().Versions, len(m.retained)
	actual := []int{
		int(state.Count), countRecords[wire.ObjectRecord](shard, wire.NameTable_NAME_TABLE_VERSIONS), countRecords[wire.VersionName](shard, prefixExpiry),
		countRecords[wire.VersionName](shard, wire.NameTable_NAME_TABLE_FILE_VERSIONS), countRecords[wire.ObjectRecord](shard, wire.NameTable_NAME_TABLE_DELETED),
		int(state.Bytes), releasedCount,
	}
	if expected := []int{count, count, count, count, len(m.deleted), int(byteCount), len(m.references) - count - len(m.current)}; !slices.Equal(actual, expected) {
		t.Fatalf("the counts are %v; expected %v", actual, expected)
	}
}

func TestRetainedVersionsMatchModelWhileWallClockJumps(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			shard, random := openFencedShard(t).testShard, rand.New(rand.NewPCG(seed, 0))
			model := &versionModel{current: map[string]*modelVersion{}, deleted: map[string]*modelVersion{}}
			for range 300 {
				model.runRandomStep(t, shard, random)
				model.checkTables(t, shard)
			}
			sweep := &wire.AbortReferences{BeforeMs: 2000, References: model.references}
			aborted := shard.execute(&wire.NameCommand{Command: &wire.NameCommand_AbortReferences{AbortReferences: sweep}}).Name.References
			if unusedCount := len(model.references) - len(model.retained) - len(model.current); len(aborted) != unusedCount || slices.ContainsFunc(aborted, model.isUsed) {
				t.Fatalf("the sweep aborts %d references; expected the %d unused ones", len(aborted), unusedCount)
			}
		})
	}
}

func TestChangeOfEarlierReleaseKnowsNoVersions(t *testing.T) {
	shard := openFencedShard(t)
	for _, contentNumber := range []int{1, 0, 2, 3} {
		change := newVersionedChange("key", contentNumber, 0, 0)
		change.RetentionMs = nil
		shard.applyChange(change)
	}
	object := &wire.ObjectRecord{}
	shard.readInto(wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, "bucket", "key"), object)
	if releasedCount := countRecords[wire.FileReference](shard.testShard, wire.NameTable_NAME_TABLE_RELEASED); releasedCount != 2 ||
		shard.GetMeta().Versions != nil || object.VersionId != 0 || object.CurrentSinceMs != 0 {
		t.Fatalf("%d references are released, with the state %v and the object %v", releasedCount, shard.GetMeta().Versions, object)
	}
	shard.applyChange(newVersionedChange("key", 0, 10, 0))
	if !shard.readInto(wire.MakeVersionKey("bucket", "key", 0), object) || object.Size != 3 {
		t.Fatalf("the earlier release's object is not retained as version 0: %v", object)
	}
}

func TestOneCommandEndsBoundedNumberOfVersions(t *testing.T) {
	shard := openFencedShard(t)
	var ids []uint64
	for index := range 2*maxPurgedVersions + 11 {
		ids = append(ids, shard.applyChange(newVersionedChange("key", 1+index%2, 10, 0)).VersionId)
	}
	for range 2 {
		purge := newVersionedChange("key", 0, 0, 0)
		purge.IsPurge, purge.RequestKey = true, []byte("request")
		if id := shard.applyChange(purge).GetUnpurgedVersionId(); id != ids[maxPurgedVersions+9] {
			t.Fatalf("the purge leaves the versions up to %x; expected %x", id, ids[maxPurgedVersions+9])
		}
	}
	for _, expected := range []int{maxPurgedVersions, 10, 0} {
		if count := len(shard.expireVersions(10).References); count != expected {
			t.Fatalf("%d versions expired; expected %d", count, expected)
		}
	}
}

// BenchmarkExpireVersions reports the time for each of b.N versions, which must not grow with b.N.
func BenchmarkExpireVersions(b *testing.B) {
	shard := openTestShard(b)
	defer shard.close()
	shard.setBucket(1, wire.BucketRecord_STATE_ACTIVE)
	for index := range b.N {
		key := fmt.Sprintf("album/%09d.jpg", index)
		shard.applyChange(newVersionedChange(key, 1+index%255, 1, int64(index)))
		shard.applyChange(newVersionedChange(key, 0, 1, int64(index)))
	}
	b.ResetTimer()
	for shard.GetMeta().Versions.Count > 0 {
		shard.expireVersions(int64(b.N))
	}
}

func TestSuggestedVersionIDIsUsedOnlyInOrder(t *testing.T) {
	shard := openFencedShard(t).testShard
	putContent := func(contentNumber int, suggestedID uint64) uint64 {
		change := newVersionedChange("key", contentNumber, 1000, 0)
		change.ProposedMs, change.SuggestedVersionId = int64(1000*contentNumber), suggestedID
		return shard.applyChange(change).VersionId
	}
	if id := putContent(1, 500<<16); id != 500<<16 {
		t.Errorf("the first version has the ID %x; expected the suggested one", id)
	}
	if id := putContent(2, 400<<16); id != 2000<<16 {
		t.Errorf("a suggestion below the object's ID gave the ID %x", id)
	}
	if id := putContent(3, 9000<<16); id != 3000<<16 {
		t.Errorf("a suggestion in the future gave the ID %x", id)
	}
	markerID := shard.applyChange(newVersionedChange("key", 0, 1000, 0)).VersionId
	if id := putContent(4, markerID); id != 4000<<16 {
		t.Errorf("the suggestion of the delete marker's ID gave the ID %x", id)
	}
}
