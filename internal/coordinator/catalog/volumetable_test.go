package catalog

import (
	"maps"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

func (s *Shard) listVolumes() map[uint64]*Volume {
	volumes := map[uint64]*Volume{}
	for id := range s.volumes.byID {
		volumes[id] = s.GetVolume(id)
	}
	return volumes
}

func isEqualVolume(a, b *Volume) bool { return a.ID == b.ID && proto.Equal(a.encode(), b.encode()) }

func TestFollowerWithEncodedVolumesEqualsLeader(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		leader, follower := openTestShard(t), openTestShard(t)
		defer leader.close()
		defer follower.close()
		leader.WatchVolumes(func(uint64, *Volume) {})
		for range 60 {
			follower.setWatched(rapid.IntRange(0, 4).Draw(t, "role") == 0)
			command := drawCommand(t, leader)
			expected, actual := leader.execute(command), follower.execute(command)
			if (expected.Err == nil) != (actual.Err == nil) || !maps.EqualFunc(leader.listVolumes(), follower.listVolumes(), isEqualVolume) {
				t.Fatalf("after %v, the follower has %v and the leader %v", command, follower.listVolumes(), leader.listVolumes())
			}
		}
		follower.setWatched(false)
		var peerIDs [2][]uint64
		leader.VisitHolders(func(peerID uint64) { peerIDs[0] = append(peerIDs[0], peerID) })
		follower.VisitHolders(func(peerID uint64) { peerIDs[1] = append(peerIDs[1], peerID) })
		slices.Sort(peerIDs[0])
		if slices.Sort(peerIDs[1]); !slices.Equal(peerIDs[0], peerIDs[1]) {
			t.Fatalf("the holders are %v on the leader and on the follower; expected equal ones", peerIDs)
		}
	})
}

// A field that the record lacked would be lost on followers only.
func TestEncodingKeepsEveryFieldOfVolume(t *testing.T) {
	var fillValue func(value reflect.Value)
	fillValue = func(value reflect.Value) {
		switch value.Kind() { //nolint:exhaustive // Any other kind fails the test.
		case reflect.Struct:
			for index := range value.NumField() {
				fillValue(value.Field(index))
			}
		case reflect.Slice:
			// The generated messages are in the record as they are.
			if value.Type().Elem().Kind() != reflect.Pointer {
				value.Set(reflect.MakeSlice(value.Type(), 1, 1))
				fillValue(value.Index(0))
			}
		case reflect.String:
			value.SetString(string(seqset.Of(1)))
		case reflect.Bool:
			value.SetBool(true)
		default:
			value.Set(reflect.ValueOf(1).Convert(value.Type()))
		}
	}
	volume := &Volume{}
	fillValue(reflect.ValueOf(volume).Elem())
	table := volumeTable{byID: map[uint64]storedVolume{volume.ID: encodeRecord(volume.encode())}}
	if decoded := table.getVolume(volume.ID); !reflect.DeepEqual(decoded, volume) {
		t.Errorf("the volume is %+v after encoding; expected %+v", decoded, volume)
	}
}

func TestOnlyWatchedVolumesStayDecoded(t *testing.T) {
	const volumeCount, maxEncodedBytes = 20_000, 300
	readHeapBytes := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	shard, emptyBytes := NewShard(), readHeapBytes()
	shard.volumes.byID = map[uint64]storedVolume{}
	for id := range uint64(volumeCount) {
		volume := &Volume{ID: id, Version: 400, LastGeneration: 170, Live: seqset.Range(1, 171), LiveBytes: 256e6, FileBytes: 255e6}
		for placement := range uint32(9) {
			volume.Holders = append(volume.Holders, Holder{PeerID: ^id, Placement: placement + 1})
		}
		shard.volumes.putVolume(id, volume)
	}
	requireEncoded := func() {
		t.Helper()
		if size := (readHeapBytes() - emptyBytes) / volumeCount; size > maxEncodedBytes {
			t.Errorf("a follower's volume takes %d bytes; expected at most %d", size, maxEncodedBytes)
		}
	}
	requireEncoded()
	volumes, stop := shard.WatchVolumes(func(uint64, *Volume) {})
	if len(volumes) != volumeCount || slices.ContainsFunc(volumes, func(volume *Volume) bool { return shard.GetVolume(volume.ID) != volume }) {
		t.Errorf("the watcher has %d volumes; expected %d, at the addresses that GetVolume returns", len(volumes), volumeCount)
	}
	stop()
	requireEncoded()
	runtime.KeepAlive(shard)
}
