package catalog

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// volumeLogLength is the least number of changes that a full volumeLog keeps.
const volumeLogLength = 1 << 14

// volumeLog has the IDs of the volumes that were published last. It is not replicated.
type volumeLog struct {
	id uint64
	// droppedCount changes precede volumeIDs, whose elements never change.
	droppedCount uint64
	volumeIDs    []uint64
}

func newVolumeLog() volumeLog { return volumeLog{id: rand.Uint64() | 1} }

func (l *volumeLog) addChange(volumeID uint64) {
	if len(l.volumeIDs) == 2*volumeLogLength {
		l.droppedCount, l.volumeIDs = l.droppedCount+volumeLogLength, slices.Clone(l.volumeIDs[volumeLogLength:])
	}
	l.volumeIDs = append(l.volumeIDs, volumeID)
}

// ListChangedVolumes returns the page of at most limit volumes that follows cursor, which may be nil.
func (s *Shard) ListChangedVolumes(reader pebble.Reader, cursor *wire.VolumeCursor, limit int, isStable func(peerID uint64) bool) (*wire.ListChangedVolumesResponse, error) {
	// The count is read first, so that the volumes are at least as new.
	s.mutex.RLock()
	log, page := s.volumeLog, &wire.ListChangedVolumesResponse{Epoch: s.meta.GetEpoch(), DeleteCount: s.meta.GetDeleteCount()}
	s.mutex.RUnlock()
	changeCount := log.droppedCount + uint64(len(log.volumeIDs))
	page.IsReset = cursor == nil || cursor.LogId != log.id || cursor.ChangeCount < log.droppedCount || cursor.ChangeCount > changeCount
	if page.Cursor = proto.CloneOf(cursor); page.IsReset {
		page.Cursor = &wire.VolumeCursor{LogId: log.id, ChangeCount: changeCount, IsListing: true}
	}
	var volumeIDs []uint64
	if next := page.Cursor; next.IsListing {
		var err error
		if volumeIDs, err = ListVolumeIDs(reader, next.NextVolumeId, limit+1); err != nil {
			return nil, err
		}
		if next.IsListing = len(volumeIDs) > limit; next.IsListing {
			volumeIDs, next.NextVolumeId = volumeIDs[:limit], volumeIDs[limit]
		}
	} else {
		volumeIDs = log.volumeIDs[next.ChangeCount-log.droppedCount:]
		volumeIDs = volumeIDs[:min(len(volumeIDs), limit)]
		next.ChangeCount += uint64(len(volumeIDs))
		volumeIDs, page.IsComplete = slices.Compact(slices.Sorted(slices.Values(volumeIDs))), next.ChangeCount == changeCount
	}
	for _, volumeID := range volumeIDs {
		page.Volumes = append(page.Volumes, describeVolume(volumeID, s.GetVolume(volumeID), isStable))
	}
	return page, nil
}

func describeVolume(volumeID uint64, volume *Volume, isStable func(peerID uint64) bool) *wire.IndexedVolume {
	described := &wire.IndexedVolume{VolumeId: volumeID}
	if volume == nil {
		return described
	}
	described.LiveGenerations = []byte(volume.Live)
	for index := range volume.Holders {
		holder := &volume.Holders[index]
		described.Holders = append(described.Holders, &wire.IndexedHolder{
			PeerId: holder.PeerID, MissingGenerations: []byte(volume.Live.Subtract(volume.ListCopies(holder))), IsStable: isStable(holder.PeerID),
		})
	}
	return described
}

// ListVolumeFiles returns the manifest entries of the requested generations, in the request's order, and at most limit.
func (s *Shard) ListVolumeFiles(reader pebble.Reader, request *wire.ListVolumeFilesRequest, limit int) (*wire.ListVolumeFilesResponse, error) {
	response := &wire.ListVolumeFilesResponse{Epoch: s.GetMeta().GetEpoch()}
	iterator, err := pebbleutil.NewIterator(reader, &pebble.IterOptions{LowerBound: makeKey(prefixManifest), UpperBound: makeKey(prefixManifest + 1)})
	if err != nil {
		return nil, err
	}
	for _, requested := range request.Volumes {
		files := &wire.VolumeFiles{VolumeId: requested.VolumeId}
		if err = appendVolumeFiles(iterator, files, requested.Generations, limit); err != nil {
			break
		}
		response.Volumes, limit = append(response.Volumes, files), limit-len(files.Generations)
	}
	return response, errors.Join(err, iterator.Close())
}

func appendVolumeFiles(iterator *pebbleutil.Iterator, files *wire.VolumeFiles, encodedGenerations []byte, limit int) error {
	generations, err := seqset.Parse(encodedGenerations)
	if err != nil {
		return link.Errorf(link.CodeInvalid, "generations of volume %016x: %w", files.VolumeId, err)
	}
	if generations.IsEmpty() {
		return nil
	}
	entry, remainingCount := &wire.FileEntry{}, min(generations.Count(), int64(limit))
	for iterator.SeekGE(makeKey(prefixManifest, files.VolumeId, generations.GetMinimum())); remainingCount > 0 && iterator.Valid(); iterator.Next() {
		volumeID, generation := binary.BigEndian.Uint64(iterator.Key()[1:]), binary.BigEndian.Uint64(iterator.Key()[9:])
		if volumeID != files.VolumeId {
			break
		}
		if generations.Contains(generation) {
			if err := proto.Unmarshal(iterator.Value(), entry); err != nil {
				return err
			}
			files.FileKeys, files.Generations = append(files.FileKeys, wire.GetFileKey(entry.FileId)...), append(files.Generations, generation)
			files.SealedSizes, remainingCount = append(files.SealedSizes, entry.SealedSize), remainingCount-1
		}
	}
	return nil
}
