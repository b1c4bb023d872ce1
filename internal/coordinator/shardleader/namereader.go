package shardleader

import (
	"hash/maphash"
	"math/rand/v2"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/cluster/lease"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxListedNames is the number of revoked names that the leader keeps for a gateway that has not acknowledged them.
	maxListedNames = 1024
	// A filter takes filterCapacityFactor times the names that its gateway can cache, within the two limits. So the names that
	// a reset drops add at most a quarter to the gateway's lookups.
	filterCapacityFactor = 4
	minFilterCapacity    = 1 << 10
	maxFilterCapacity    = 1 << 20
	// With filterBitsPerKey and two bits set for each key, a full filter has 1.4% false positives.
	filterBitsPerKey = 16
)

var nameKeySeed = maphash.MakeSeed()

func hashNameKey(key []byte) uint64 { return maphash.Bytes(nameKeySeed, key) }

// nameReader is what one gateway may have cached of a shard's names, and the sequence of names that are revoked there.
type nameReader struct {
	// hasPolled is set by each poll, and cleared by each sweep of the readers.
	hasPolled bool
	// cursor is the end of the sequence, and of revokedNames.
	cursor       lease.Cursor
	revokedNames []*wire.RevokedName
	// resetCount is the position at which the gateway drops all names, or 0. Before it, the gateway may have any key.
	resetCount uint64
	// filter is a Bloom filter of the keys that were read since resetCount. It is nil without any.
	filter             []uint64
	keyCount, capacity int
}

func newNameReader(cacheCapacity uint64) *nameReader {
	capacity := max(filterCapacityFactor*min(cacheCapacity, maxFilterCapacity/filterCapacityFactor), minFilterCapacity)
	return &nameReader{cursor: lease.Cursor{ID: rand.Uint64() | 1}, capacity: int(capacity)}
}

// reset revokes every name.
func (r *nameReader) reset() {
	r.cursor.Count++
	r.resetCount, r.revokedNames, r.filter, r.keyCount = r.cursor.Count, nil, nil, 0
}

func (r *nameReader) listFilterBits(hash uint64) [2]uint64 {
	bitCount := uint64(64 * len(r.filter))
	return [2]uint64{(hash >> 32) % bitCount, (hash & (1<<32 - 1)) % bitCount}
}

func (r *nameReader) mayHaveKey(hash uint64) bool {
	if r.filter == nil {
		return false
	}
	bits := r.listFilterBits(hash)
	return (r.filter[bits[0]/64]>>(bits[0]%64))&(r.filter[bits[1]/64]>>(bits[1]%64))&1 == 1
}

// addKeys resets a full filter first, so that all of keys are in the filter of the resulting cursor.
func (r *nameReader) addKeys(keys [][]byte) {
	if r.keyCount >= r.capacity {
		r.reset()
	}
	if r.filter == nil {
		r.filter = make([]uint64, r.capacity*filterBitsPerKey/64)
	}
	for _, key := range keys {
		if hash := hashNameKey(key); !r.mayHaveKey(hash) {
			r.keyCount++
			for _, bit := range r.listFilterBits(hash) {
				r.filter[bit/64] |= 1 << (bit % 64)
			}
		}
	}
}

func (r *nameReader) addRevocation(name *wire.RevokedName) {
	if len(r.revokedNames) == maxListedNames {
		r.reset()
		return
	}
	r.cursor.Count++
	r.revokedNames = append(r.revokedNames, name)
}

// listRevocations also forgets the names up to after, which the gateway has acknowledged.
func (r *nameReader) listRevocations(after lease.Cursor) *wire.LeaseUpdate {
	update := &wire.LeaseUpdate{CursorId: r.cursor.ID, CursorCount: r.cursor.Count}
	missingCount := r.cursor.Count - after.Count
	if update.DropAll = after.ID != r.cursor.ID || missingCount > uint64(len(r.revokedNames)); !update.DropAll {
		r.revokedNames = slices.Clone(r.revokedNames[len(r.revokedNames)-int(missingCount):])
		update.Names = r.revokedNames
	}
	return update
}
