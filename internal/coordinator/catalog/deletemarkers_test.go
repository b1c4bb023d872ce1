package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// stackEntry is a version, or a delete marker if contentNumber is zero.
type stackEntry struct {
	key           string
	id            uint64
	contentNumber int
	tag           string
}

// listStack returns the entries of every key that starts with prefix, from pages of one row.
func (s *testShard) listStack(prefix string) (entries []stackEntry) {
	request := &wire.ScanNamesRequest{Prefix: wire.MakeNameKey(wire.NameTable_NAME_TABLE_VERSIONS, "bucket", prefix), IncludesObjects: true, Limit: 1}
	for {
		page, err := ScanNames(s.db, request)
		if requireSuccess(s.t, err); len(page.Keys) == 0 {
			return entries
		}
		version, key := &wire.ObjectRecord{}, strings.Split(string(page.Keys[0]), "\x00")[1]
		requireSuccess(s.t, proto.Unmarshal(page.Values[0], version))
		for _, marker := range version.Retention.GetDeleteMarkers() {
			entries = append(entries, stackEntry{key: key, id: marker.VersionId})
		}
		entry := stackEntry{key: key, id: version.VersionId, contentNumber: int(version.Size)}
		if len(version.Tags) > 0 {
			entry.tag = version.Tags[0].Value
		}
		entries, request.Start = append(entries, entry), append(page.Keys[0], 0)
	}
}

// changeStack applies a random change to the shard, and returns the stack that S3 has after it, the latest entry first.
func changeStack(shard *fencedShard, random *rand.Rand, key string, stack []stackEntry) []stackEntry {
	hasObject, retentionMs := len(stack) > 0 && stack[0].contentNumber > 0, min(random.Int64N(5), 1)
	switch action := random.IntN(10); {
	case action < 3 && len(stack) > 0:
		index, change := random.IntN(random.IntN(len(stack))+1), newVersionedChange(key, 0, 1, 0)
		change.RemovedVersionId = new(stack[index].id)
		if result := shard.applyChange(change); (result.VersionId == stack[index].id) != (stack[index].contentNumber == 0) {
			shard.t.Fatalf("the removal of %+v returns %v", stack[index], result)
		}
		return slices.Delete(stack, index, index+1)
	case action == 3 && hasObject:
		object, change := &wire.ObjectRecord{}, newVersionedChange(key, stack[0].contentNumber, 1, 0)
		shard.readInto(makeObjectKey(change), object)
		stack[0].tag = fmt.Sprint(random.IntN(100))
		change.SetsOnlyTags, change.Condition, change.Object.Tags = true, &wire.NameCondition{Reference: object.Reference}, []*wire.Tag{{Key: "k", Value: stack[0].tag}}
		shard.applyChange(change)
		return stack
	default:
		contentNumber := random.IntN(3)
		change := newVersionedChange(key, contentNumber, retentionMs, 0)
		change.IsNewVersion = true
		result := shard.applyChange(change)
		if !hasObject && contentNumber == 0 {
			return stack
		} else if hasObject && retentionMs == 0 {
			stack = stack[1:]
		}
		return slices.Insert(stack, 0, stackEntry{key: key, id: result.VersionId, contentNumber: contentNumber})
	}
}

func TestVersionsAndDeleteMarkersFormTheStackOfS3(t *testing.T) {
	keys := []string{"a", "a/b", "b"}
	for seed := range uint64(10) {
		shard, random, stacks := openFencedShard(t), rand.New(rand.NewPCG(seed, 1)), make([][]stackEntry, len(keys))
		for step := range 200 {
			index := random.IntN(len(keys))
			stack := changeStack(shard, random, keys[index], stacks[index])
			for len(stack) > 0 && stack[len(stack)-1].contentNumber == 0 {
				stack = stack[:len(stack)-1]
			}
			stacks[index] = stack
			for prefix, expected := range map[string][]stackEntry{"": slices.Concat(stacks...), "a/": stacks[1], keys[index] + "\x00": stack} {
				if actual := shard.listStack(prefix); !slices.Equal(actual, expected) {
					t.Fatalf("seed %d, step %d: the prefix %q has %v; expected %v", seed, step, prefix, actual, expected)
				}
			}
			object, expectedNumber := &wire.ObjectRecord{}, 0
			if len(stack) > 0 {
				expectedNumber = stack[0].contentNumber
			}
			if shard.readInto(wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, "bucket", keys[index]), object); int(object.Size) != expectedNumber || object.Retention != nil {
				t.Fatalf("seed %d, step %d: the object is %v; expected the top of %v", seed, step, object, stack)
			}
			versionCount := len(slices.DeleteFunc(slices.Concat(stacks...), func(entry stackEntry) bool { return entry.contentNumber == 0 }))
			retainedCount := versionCount - countRecords[wire.ObjectRecord](shard.testShard, wire.NameTable_NAME_TABLE_OBJECTS)
			actual := []int{countRecords[wire.Empty](shard.testShard, prefixNamed), int(shard.GetMeta().Versions.Count), countRecords[wire.VersionName](shard.testShard, prefixExpiry)}
			if expected := []int{versionCount, retainedCount, retainedCount}; !slices.Equal(actual, expected) {
				t.Fatalf("seed %d, step %d: the counts of references, versions and expiries are %v; expected %v", seed, step, actual, expected)
			}
		}
	}
}

func TestTakedownLeavesDeleteMarkerAboveEarlierVersion(t *testing.T) {
	shard := openFencedShard(t)
	shard.extendNameIndex()
	shard.applyChange(newVersionedChange("key", 2, 1, 0))
	shard.applyChange(newVersionedChange("key", 1, 1, 0))
	shard.setTakedown(1, wire.Takedown_STAGE_STARTED)
	shard.removeBlockedNames(true)
	if stack := shard.listStack(""); len(stack) != 2 || stack[0].contentNumber != 0 || stack[1].contentNumber != 2 {
		t.Errorf("the stack is %v; expected a marker above content 2", stack)
	}
}
