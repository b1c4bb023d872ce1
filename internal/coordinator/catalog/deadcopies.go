package catalog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// deadCopyIndex has, by volume ID, the dead generations whose removal a holder has not confirmed. It omits the volumes without any.
type deadCopyIndex map[uint64]seqset.Set

// putVolume takes nil for a purged volume.
func (x deadCopyIndex) putVolume(id uint64, volume *Volume) {
	var unremoved seqset.Set
	for index := 0; volume != nil && index < len(volume.Holders); index++ {
		unremoved = unremoved.Union(volume.Holders[index].Unremoved)
	}
	if !unremoved.IsEmpty() {
		unremoved = unremoved.Intersect(volume.ListDead())
	}
	if unremoved.IsEmpty() {
		delete(x, id)
	} else {
		x[id] = unremoved
	}
}

// deadCopyBytesPerEntry is the share of a page's bytes that each unit of its limit adds.
const deadCopyBytesPerEntry = 128

// ListDeadCopies returns a page of at most limit entries: the tombstones of the requested recent deletes, then the volumes with dead generations whose
// removal a holder has not confirmed, the bounds of deletes by hash, and then those of takedowns. A cursor is a key of one of those tables.
func (s *Shard) ListDeadCopies(reader pebble.Reader, request *wire.ListDeadCopiesRequest, limit int) (*wire.ListDeadCopiesResponse, error) {
	cursor, deleteCount := request.Cursor, s.GetMeta().DeleteCount
	if recentCount := min(request.RecentDeleteCount, deleteCount, deleteLogLength); len(cursor) == 0 && recentCount > 0 {
		cursor = makeKey(prefixDelete, deleteCount-recentCount)
	} else if len(cursor) == 0 {
		cursor = makeKey(prefixVolume, 0)
	}
	page := &wire.ListDeadCopiesResponse{}
	switch {
	case cursor[0] == prefixDelete && len(cursor) == len(makeKey(prefixDelete, 0)):
		return page, s.listRecentDeletes(reader, binary.BigEndian.Uint64(cursor[1:]), limit, page)
	case cursor[0] == prefixVolume && len(cursor) == len(makeKey(prefixVolume, 0)):
		if s.listUnremoved(binary.BigEndian.Uint64(cursor[1:]), limit, page); page.NextCursor != nil {
			return page, nil
		}
		cursor = makeKey(prefixHashDelete)
	case cursor[0] == byte(wire.NameTable_NAME_TABLE_TAKEDOWNS):
		return page, s.listBlockTombstones(reader, cursor, limit, page)
	case cursor[0] != prefixHashDelete:
		return nil, link.Errorf(link.CodeInvalid, "cursor is %x; expected a next_cursor", cursor)
	}
	limit -= len(page.VolumeIds)
	if err := s.listDeleteBounds(reader, cursor, limit, page); err != nil || page.NextCursor != nil {
		return page, err
	}
	return page, s.listBlockTombstones(reader, makeTakedownKey(nil), limit-len(page.Tombstones), page)
}

func (s *Shard) listUnremoved(firstVolumeID uint64, limit int, page *wire.ListDeadCopiesResponse) {
	type entry struct {
		volumeID    uint64
		generations seqset.Set
	}
	// During a recovery, any peer may keep a copy of a generation that was dead at the loss.
	dead := s.listAllReopenable(firstVolumeID)
	s.mutex.RLock()
	for volumeID, generations := range s.deadCopies {
		if volumeID >= firstVolumeID {
			dead[volumeID] = dead[volumeID].Union(generations)
		}
	}
	s.mutex.RUnlock()
	entries := make([]entry, 0, len(dead))
	for volumeID, generations := range dead {
		entries = append(entries, entry{volumeID, generations})
	}
	slices.SortFunc(entries, func(left, right entry) int { return cmp.Compare(left.volumeID, right.volumeID) })
	byteCount := 0
	for index, next := range entries {
		if index == limit || byteCount > limit*deadCopyBytesPerEntry {
			page.NextCursor = makeKey(prefixVolume, next.volumeID)
			return
		}
		page.VolumeIds, page.DeadGenerations = append(page.VolumeIds, next.volumeID), append(page.DeadGenerations, []byte(next.generations))
		byteCount += len(next.generations)
	}
}

func (s *Shard) listDeleteBounds(reader pebble.Reader, firstKey []byte, limit int, page *wire.ListDeadCopiesResponse) error {
	iterator, err := pebbleutil.NewIterator(reader, &pebble.IterOptions{LowerBound: firstKey, UpperBound: makeKey(prefixHashDelete + 1)})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil && len(page.Tombstones) < limit; iterator.Next() {
		record := &catalogpb.HashDeleteRecord{}
		err = proto.Unmarshal(iterator.Value(), record)
		if bound := makeDeleteBound(record); bound != nil {
			page.Tombstones = append(page.Tombstones, &wire.Tombstone{
				Epoch: s.GetMeta().Epoch | wire.DeleteBoundFlag, FileId: slices.Clone(iterator.Key()[1:]), Generation: bound.Generation,
			})
		}
	}
	if iterator.Valid() {
		page.NextCursor = slices.Clone(iterator.Key())
	}
	return errors.Join(err, iterator.Close())
}
