package pack

import (
	"bytes"
	"math"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// index is the state that a pack's records add up to.
type index struct {
	// entries has one record per file, sorted by file ID. Its kinds are kindCopy, kindDamaged and kindRemoved.
	entries          []record
	placement        uint32
	droppedPlacement uint32
	hasDrop          bool
}

func isValidGeneration(generation uint64) bool {
	return generation >= 1 && generation < seqset.MaxValue
}

// hasExtent reports whether an entry refers to stored bytes, intact or not.
func hasExtent(entry record) bool { return entry.kind == kindCopy || entry.kind == kindDamaged }

func compareFileIDs(left, right record) int { return bytes.Compare(left.fileID[:], right.fileID[:]) }

// mergeRecord returns the entry that results from a record, and false if the record is obsolete.
// The zero entry stands for an unknown file.
func mergeRecord(entry, r record) (record, bool) {
	switch {
	case r.kind == kindDamaged || r.kind == kindVerified:
		if !hasExtent(entry) || entry.generation != r.generation || entry.offset != r.offset {
			return entry, false
		}
		entry.kind, entry.placement = kindCopy, max(entry.placement, r.placement)
		if r.kind == kindDamaged {
			entry.kind = kindDamaged
		}
		return entry, true
	case r.generation > entry.generation:
	case r.generation < entry.generation,
		entry.kind == kindRemoved && r.getLastPlacement() <= entry.getLastPlacement(),
		r.kind == kindRemoved && r.getLastPlacement() < entry.getLastPlacement():
		return entry, false
	case r.kind == kindCopy:
		// A delayed write must not expose the copy to a delayed removal.
		r.placement = max(r.placement, entry.placement)
	}
	return r, true
}

// getLastPlacement returns the placement that wrote a copy, or the highest one to which a tombstone applies.
func (r record) getLastPlacement() uint32 {
	if r.kind == kindRemoved && r.placement == 0 {
		return math.MaxUint32
	}
	return r.placement
}

// buildIndex has the result of applying records in order, but sorts once instead of inserting each. It overwrites records.
func buildIndex(records []record) index {
	result := index{entries: records[:0]}
	for _, r := range records {
		if r.kind == kindDrop {
			result.entries = mergeRecords(result.entries)
		}
		if result.applyFences(r); r.kind <= kindRemoved {
			result.entries = append(result.entries, r)
		}
	}
	result.entries = slices.Clone(mergeRecords(result.entries))
	return result
}

// mergeRecords reduces file records, in place, to sorted entries.
func mergeRecords(records []record) []record {
	slices.SortStableFunc(records, compareFileIDs)
	merged := records[:0]
	for _, r := range records {
		if last := len(merged) - 1; last >= 0 && merged[last].fileID == r.fileID {
			merged[last], _ = mergeRecord(merged[last], r)
		} else if entry, ok := mergeRecord(record{}, r); ok {
			merged = append(merged, entry)
		}
	}
	return merged
}

func (x *index) applyFences(r record) {
	if r.kind != kindRemoved { // Tombstones outlive the drop that resets the placement.
		x.placement = max(x.placement, r.placement)
	}
	if r.kind == kindDrop {
		x.entries, x.placement = slices.DeleteFunc(x.entries, hasExtent), 0
	}
	if r.kind == kindDrop || (r.kind == kindFence && r.size != 0) {
		x.droppedPlacement, x.hasDrop = max(x.droppedPlacement, uint32(r.generation)), true
	}
}

// applyRecord returns the entry that the file had before, and false if the record is obsolete.
func (x *index) applyRecord(r record) (previous record, ok bool) {
	if x.applyFences(r); r.kind > kindRemoved {
		return record{}, true
	}
	position, found := slices.BinarySearchFunc(x.entries, r, compareFileIDs)
	if found {
		previous = x.entries[position]
		x.entries[position], ok = mergeRecord(previous, r)
		return previous, ok
	}
	entry, ok := mergeRecord(record{}, r)
	if ok {
		x.entries = slices.Insert(x.entries, position, entry)
	}
	return record{}, ok
}

// findEntry returns the zero record for an unknown file.
func (x *index) findEntry(fileID crypt.FileID) record {
	if position, found := slices.BinarySearchFunc(x.entries, record{fileID: fileID}, compareFileIDs); found {
		return x.entries[position]
	}
	return record{}
}

func (x *index) isDropped(placement uint32) bool { return x.hasDrop && placement <= x.droppedPlacement }

// makeFenceRecord returns a record that preserves the placement fences. Its size is 1 if a placement was dropped.
func (x *index) makeFenceRecord() record {
	fence := record{kind: kindFence, placement: x.placement, generation: uint64(x.droppedPlacement)}
	if x.hasDrop {
		fence.size = 1
	}
	return fence
}

func (x *index) selectEntries(kind recordKind) (entries []record) {
	for _, entry := range x.entries {
		if entry.kind == kind {
			entries = append(entries, entry)
		}
	}
	return entries
}
