package gateway

// A load mark that was read from disk may be of an old disk. So each shard has a load time and a change time, which only a
// run that has loaded the shard advances, and the peers record the change times. A shard is old if both of its times
// precede a recorded one. Tombstones that reach the log in any other way, such as another shard's load, cannot hide that.

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// In the file, a time is a record like a load mark, with one of these prefixes. Its volume ID is the Unix time in ms.
const (
	loadTimePrefix   = "holdfast tombstone load time"
	changeTimePrefix = "holdfast tombstone change ms"
)

type shardTimeKey struct {
	prefix     string
	shardIndex uint32
}

// shardTimes has Unix times in ms.
type shardTimes map[shardTimeKey]int64

func (t shardTimes) getLatest(shardIndex uint32) int64 {
	return max(t[shardTimeKey{loadTimePrefix, shardIndex}], t[shardTimeKey{changeTimePrefix, shardIndex}])
}

// listRecords returns the records of the times that differ from stored, which may be nil.
func (t shardTimes) listRecords(stored shardTimes) (records []tombstoneRecord) {
	for key, timeMs := range t {
		if timeMs != stored[key] {
			id := crypt.FileID(binary.BigEndian.AppendUint32([]byte(key.prefix), key.shardIndex))
			records = append(records, tombstoneRecord{Key: tombstoneKey{FileID: id, VolumeID: uint64(timeMs)}})
		}
	}
	slices.SortFunc(records, func(a, b tombstoneRecord) int { return bytes.Compare(a.Key.FileID[:], b.Key.FileID[:]) })
	return records
}

func (r tombstoneRecord) parseShardTime() (key shardTimeKey, timeMs int64, isTime bool) {
	for _, prefix := range []string{loadTimePrefix, changeTimePrefix} {
		if r.Generation == 0 && string(r.Key.FileID[:len(prefix)]) == prefix {
			return shardTimeKey{prefix, binary.BigEndian.Uint32(r.Key.FileID[len(prefix):])}, int64(r.Key.VolumeID), true
		}
	}
	return shardTimeKey{}, 0, false
}

// advanceTime makes key's time the shard's latest, even if the clock went back. The caller holds l.mutex.
func (l *tombstoneLog) advanceTime(key shardTimeKey) {
	l.times[key] = max(time.Now().UnixMilli(), l.times.getLatest(key.shardIndex)+1, l.getWitnessedTime(key.shardIndex)+1)
}

// getWitnessedTime returns the latest change time of a shard that the peers have on record, or zero.
func (l *tombstoneLog) getWitnessedTime(shardIndex uint32) int64 {
	if l.getWitnessedTimes != nil {
		if timesMs := l.getWitnessedTimes(); int(shardIndex) < len(timesMs) {
			return timesMs[shardIndex]
		}
	}
	return 0
}

// noteLoad follows the addition of all of a shard's tombstones. The caller holds l.mutex.
func (l *tombstoneLog) noteLoad(shardIndex, shardCount uint32, mark uint64) {
	wasLoaded := l.loadedShards[shardIndex] && l.loadMarks[shardIndex] == mark
	l.loadedShards[shardIndex], l.loadMarks[shardIndex], l.loadedShardCount = true, mark, max(shardCount, 1)
	if wasLoaded && l.times.getLatest(shardIndex) >= l.getWitnessedTime(shardIndex) {
		return
	}
	l.advanceTime(shardTimeKey{loadTimePrefix, shardIndex})
	if slices.ContainsFunc(l.records[max(l.startIndex, l.firstIndex)-l.firstIndex:], func(record tombstoneRecord) bool {
		return wire.GetFileShard(record.Key.FileID, l.loadedShardCount) == shardIndex
	}) {
		l.changedShards[shardIndex] = true
	}
}

// noteChange follows the addition of a tombstone. The caller holds l.mutex.
func (l *tombstoneLog) noteChange(id crypt.FileID) {
	if shardIndex := wire.GetFileShard(id, max(l.loadedShardCount, 1)); l.loadedShards[shardIndex] {
		l.changedShards[shardIndex] = true
	}
}

// collectTimes advances the change times of the shards with new tombstones, and returns a copy of all times.
func (l *tombstoneLog) collectTimes() shardTimes {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for shardIndex := range l.changedShards {
		l.advanceTime(shardTimeKey{changeTimePrefix, shardIndex})
	}
	clear(l.changedShards)
	return maps.Clone(l.times)
}

// GetTombstoneTimes returns, by shard index, the change times on the gateway's disk. Those of an old disk are merely earlier.
func (g *Gateway) GetTombstoneTimes() (timesMs []int64) {
	l := g.tombstones
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for key, timeMs := range l.fileTimes {
		if key.prefix == changeTimePrefix && key.shardIndex < wire.MaxShardCount {
			timesMs = append(timesMs, make([]int64, max(int(key.shardIndex)+1-len(timesMs), 0))...)
			timesMs[key.shardIndex] = timeMs
		}
	}
	return timesMs
}

// tombstoneState says what a gateway knows about the completeness of a shard's tombstones.
type tombstoneState uint8

const (
	// tombstonesUnloaded means that the shard has no load mark.
	tombstonesUnloaded tombstoneState = iota
	// tombstonesLost means that the mark is from a disk which the peers show to be old.
	tombstonesLost
	// tombstonesUnconfirmed means that the mark is from a disk which may be old.
	tombstonesUnconfirmed
	// tombstonesSupplemented means that such a disk has gained the tombstones of a source that is probably complete. The mark
	// is not offered to other gateways, because it would return to a source that the peers later show to be old.
	tombstonesSupplemented
	// tombstonesConfirmed means that the mark is from a disk which the peers' quorum has confirmed.
	tombstonesConfirmed
	// tombstonesLoaded means that the shard was loaded since the gateway's start.
	tombstonesLoaded
)

func (s *shard) getTombstoneState() tombstoneState {
	g, l := s.gateway, s.gateway.tombstones
	if !s.hasLoadMark() {
		return tombstonesUnloaded
	}
	l.mutex.RLock()
	isLoaded, timeMs := l.loadedShards[s.index], l.times.getLatest(s.index)
	isSupplemented := l.supplementedMarks[s.index] != 0 && l.supplementedMarks[s.index] == l.loadMarks[s.index]
	l.mutex.RUnlock()
	if isLoaded {
		return tombstonesLoaded
	}
	// The quorum is read first, so that the records of its peers are compared.
	isConfirmed := g.isDiskConfirmed == nil || g.isDiskConfirmed()
	switch {
	case timeMs < l.getWitnessedTime(s.index) || g.lacksWitnessedTombstone(timeMs):
		return tombstonesLost
	case isConfirmed:
		return tombstonesConfirmed
	case isSupplemented:
		return tombstonesSupplemented
	}
	return tombstonesUnconfirmed
}

// HasUsableLoadMark reports whether some shard has a load mark that the peers do not show to be old.
func (g *Gateway) HasUsableLoadMark() bool {
	return slices.ContainsFunc(g.listStartedShards(), func(s *shard) bool { return s.getTombstoneState() >= tombstonesUnconfirmed })
}

// HasUnconfirmedLoadMark reports whether some shard's load mark is from the disk, which nothing has confirmed, supplemented or shown to be old.
func (g *Gateway) HasUnconfirmedLoadMark() bool {
	return slices.ContainsFunc(g.listStartedShards(), func(s *shard) bool { return s.getTombstoneState() == tombstonesUnconfirmed })
}

// NeedsStoredPeers reports whether some shard's load mark is from a disk that the stored recent peers have yet to confirm.
// A supplement does not end that, because it lasts only for this run.
func (g *Gateway) NeedsStoredPeers() bool {
	return slices.ContainsFunc(g.listStartedShards(), func(s *shard) bool {
		state := s.getTombstoneState()
		return state == tombstonesUnconfirmed || state == tombstonesSupplemented
	})
}
