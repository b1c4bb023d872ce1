package gateway

// Deletes await only registered gateways. So a shard's tombstones are complete only after a load that began during the
// gateway's current registration, from the shard's leader or from a gateway whose own are complete. A load mark records
// that. An empty disk and a damaged file have none, and those of another address or registration do not match.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// In the file, a load mark is a record of generation 0, which covers no file. Its file ID is loadMarkPrefix and the
// shard's index (4 bytes), and its volume ID is the mark.
const loadMarkPrefix = "holdfast tombstone load mark"

// computeLoadMark returns the mark of the registration that address has in directory, or zero if it has none.
func computeLoadMark(directory *wire.Directory, address string) uint64 {
	id, isCommitted := directory.GetRegistrationID(address)
	if !isCommitted {
		return 0
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %d %s", id, directory.GetSettings().GetShardCount(), address))
	return max(binary.BigEndian.Uint64(digest[:]), 1)
}

// loadStart is the gateway's state at the start of a load.
type loadStart struct {
	directory               *wire.Directory
	mark, invalidationCount uint64
}

func (g *Gateway) beginLoad() loadStart {
	// The count is read first, so that an invalidation which follows the directory cancels the load.
	g.tombstones.mutex.RLock()
	invalidationCount := g.tombstones.invalidationCount
	g.tombstones.mutex.RUnlock()
	directory := g.cluster.GetDirectory()
	return loadStart{directory, computeLoadMark(directory, g.address), invalidationCount}
}

// markLoaded follows the addition of all of a shard's tombstones. It has no effect if the registration has changed since start.
func (g *Gateway) markLoaded(shardIndex uint32, start loadStart) {
	if start.mark == 0 || start.mark != computeLoadMark(g.cluster.GetDirectory(), g.address) {
		return
	}
	l := g.tombstones
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if start.invalidationCount == l.invalidationCount {
		l.noteLoad(shardIndex, start.directory.GetSettings().GetShardCount(), start.mark)
		syncutil.Notify(g.tombstonesChanged)
	}
}

// supplementMark follows the addition of a shard's tombstones from a source that is probably complete. Unlike markLoaded, it
// advances no time, so a later peer can still show that the disk is old.
func (g *Gateway) supplementMark(shardIndex uint32, start loadStart) {
	l := g.tombstones
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if start.invalidationCount == l.invalidationCount {
		l.supplementedMarks[shardIndex] = start.mark
	}
}

// hasLoadMark reports whether the shard's tombstones were loaded during the gateway's current registration.
func (s *shard) hasLoadMark() bool {
	l, expected := s.gateway.tombstones, computeLoadMark(s.gateway.cluster.GetDirectory(), s.gateway.address)
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return expected != 0 && l.loadMarks[s.index] == expected
}

// listStartedShards returns nil until the gateway has a directory.
func (g *Gateway) listStartedShards() []*shard {
	if shards := g.shards.Load(); shards != nil {
		return *shards
	}
	return nil
}

// hasAllLoadMarks reports whether every shard's tombstones were loaded during the gateway's current registration.
func (g *Gateway) hasAllLoadMarks() bool {
	shards := g.listStartedShards()
	return len(shards) > 0 && !slices.ContainsFunc(shards, func(s *shard) bool { return !s.hasLoadMark() })
}

// HasStoredLoadMarks reports whether every shard's current load mark and load time are on disk. It is false during a write of the file.
func (g *Gateway) HasStoredLoadMarks() bool {
	l := g.tombstones
	if !g.hasAllLoadMarks() || !l.fileMutex.TryLock() {
		return false
	}
	defer l.fileMutex.Unlock()
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for key, timeMs := range l.times {
		if key.prefix == loadTimePrefix && l.fileTimes[key] != timeMs {
			return false
		}
	}
	return maps.Equal(l.fileLoadMarks, l.loadMarks)
}

// LoadMissingTombstones starts the loads that a new registration needs, which would otherwise follow the next renewal of each lease.
func (g *Gateway) LoadMissingTombstones() {
	for _, s := range g.listStartedShards() {
		if s.needsLoad() {
			syncutil.Notify(s.renewed)
		}
	}
}

// needsLoad reports whether the shard lacks a load mark that a load would give it.
func (s *shard) needsLoad() bool {
	_, isCommitted := s.gateway.cluster.GetDirectory().GetRegistrationID(s.gateway.address)
	return isCommitted && !s.hasLoadMark()
}

// InvalidateTombstones removes every load mark, also from the disk. It precedes the gateway's own registration, which has
// no ID before catalog version 3. It takes effect in memory even if it returns an error.
func (g *Gateway) InvalidateTombstones() error {
	l := g.tombstones
	l.mutex.Lock()
	l.invalidationCount++
	clear(l.loadMarks)
	clear(l.loadedShards)
	clear(l.supplementedMarks)
	l.mutex.Unlock()
	return l.syncFile()
}

func (l *tombstoneLog) copyLoadMarks() map[uint32]uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return maps.Clone(l.loadMarks)
}

func appendLoadMarks(data []byte, marks map[uint32]uint64) []byte {
	for _, shardIndex := range slices.Sorted(maps.Keys(marks)) {
		id := crypt.FileID(binary.BigEndian.AppendUint32([]byte(loadMarkPrefix), shardIndex))
		data = appendTombstones(data, tombstoneRecord{Key: tombstoneKey{FileID: id, VolumeID: marks[shardIndex]}})
	}
	return data
}

func (r tombstoneRecord) parseLoadMark() (shardIndex uint32, mark uint64, isMark bool) {
	suffix, hasPrefix := bytes.CutPrefix(r.Key.FileID[:], []byte(loadMarkPrefix))
	return binary.BigEndian.Uint32(suffix), r.Key.VolumeID, hasPrefix && r.Generation == 0
}
