package catalog

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// ListDeadCopies returns a page of at most limit tombstones: of the requested recent deletes, then of the dead generations whose
// removal a holder has not confirmed, and then of the bounds of deletes by hash. A cursor is a key of one of those tables.
func (s *Shard) ListDeadCopies(reader pebble.Reader, request *wire.ListDeadCopiesRequest, limit int) (*wire.ListDeadCopiesResponse, error) {
	cursor, deleteCount := request.Cursor, s.GetMeta().DeleteCount
	if recentCount := min(request.RecentDeleteCount, deleteCount, deleteLogLength); len(cursor) == 0 && recentCount > 0 {
		cursor = makeKey(prefixDelete, deleteCount-recentCount)
	} else if len(cursor) == 0 {
		cursor = makeKey(prefixManifest, 0, 0)
	}
	page := &wire.ListDeadCopiesResponse{}
	switch {
	case cursor[0] == prefixDelete && len(cursor) == len(makeKey(prefixDelete, 0)):
		return page, s.listRecentDeletes(reader, binary.BigEndian.Uint64(cursor[1:]), limit, page)
	case cursor[0] == prefixManifest && len(cursor) == len(makeKey(prefixManifest, 0, 0)):
		err := s.listUnremoved(reader, binary.BigEndian.Uint64(cursor[1:]), binary.BigEndian.Uint64(cursor[9:]), limit, page)
		if err != nil || page.NextCursor != nil {
			return page, err
		}
		cursor = makeKey(prefixHashDelete)
	case cursor[0] != prefixHashDelete:
		return nil, link.Errorf(link.CodeInvalid, "cursor is %x; expected a next_cursor", cursor)
	}
	return page, s.listDeleteBounds(reader, cursor, limit, page)
}

func (s *Shard) listUnremoved(reader pebble.Reader, firstVolumeID, firstGeneration uint64, limit int, page *wire.ListDeadCopiesResponse) error {
	volumeIDs, err := ListVolumeIDs(reader, firstVolumeID, limit+1)
	if err != nil {
		return err
	}
	for index, volumeID := range volumeIDs {
		if index == limit {
			page.NextCursor = makeKey(prefixManifest, volumeID, 0)
			return nil
		}
		var unremoved seqset.Set
		if volume := s.GetVolume(volumeID); volume != nil {
			for _, holder := range volume.Holders {
				unremoved = unremoved.Union(holder.Unremoved)
			}
			unremoved = unremoved.Intersect(volume.ListDead())
		}
		for generation := range unremoved.All() {
			if volumeID == firstVolumeID && generation < firstGeneration {
				continue
			}
			if len(page.Tombstones) == limit {
				page.NextCursor = makeKey(prefixManifest, volumeID, generation)
				return nil
			}
			// The database can be a batch ahead of the volume, and have purged the entry.
			if entry, err := ReadManifestEntry(reader, volumeID, generation); err == nil {
				page.Tombstones = append(page.Tombstones, &wire.Tombstone{Epoch: s.GetMeta().Epoch, FileId: entry.FileId, VolumeId: volumeID, Generation: generation})
			} else if !errors.Is(err, pebble.ErrNotFound) {
				return err
			}
		}
	}
	return nil
}

func (s *Shard) listDeleteBounds(reader pebble.Reader, firstKey []byte, limit int, page *wire.ListDeadCopiesResponse) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: firstKey, UpperBound: makeKey(prefixHashDelete + 1)})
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
