package catalog

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// An entry has sizeBits for the sealed size, and the rest of 64 bits for the generation. Other files are not indexed.
	sizeBits = 40
	// indexPageRecords bounds how long Fill keeps one view of the database.
	indexPageRecords = 4096
)

// LiveFile is a committed file, with a version of its volume in which it is live. The zero value is an absent file.
type LiveFile struct {
	Volume     *Volume
	Generation uint64
	SealedSize int64
	// DeleteCount is the number of the shard's deletes that Volume reflects.
	DeleteCount uint64
}

// Viewer gives access to a replica's database. *consensus.Group implements it.
type Viewer interface {
	View(read func(pebble.Reader) error) error
}

// FileIndex finds a shard's files in memory, and reads the database for those that it lacks.
//
// An entry says that a generation of a volume was issued to a file, which is true for good. It is used only while the
// published volume has that generation live, so no delete or later upload has to update the index.
type FileIndex struct {
	shard    *Shard
	database Viewer
	// budget is the number of entries that this and other indexes may still add.
	budget *atomic.Int64

	mutex sync.RWMutex
	// entries has no pointers, so the garbage collector does not scan it. It is nil in a closed index.
	entries map[indexKey]indexEntry
	// deleteCount is the number of deletes that RemoveDeleted has seen.
	deleteCount uint64
}

type indexKey [wire.FileKeyBytes]byte

func makeIndexKey(fileID []byte) indexKey { return indexKey(wire.GetFileKey(fileID)) }

// indexEntry consists of 32-bit words, so that no padding follows its key.
type indexEntry struct{ volumeID, generationAndSize [2]uint32 }

func splitWords(value uint64) [2]uint32 { return [2]uint32{uint32(value), uint32(value >> 32)} }
func joinWords(words [2]uint32) uint64  { return uint64(words[0]) | uint64(words[1])<<32 }

// NewFileIndex returns an empty index, which takes one unit of budget for each entry until it is closed.
func NewFileIndex(shard *Shard, database Viewer, budget *atomic.Int64) *FileIndex {
	return &FileIndex{
		shard: shard, database: database, budget: budget,
		entries: map[indexKey]indexEntry{}, deleteCount: shard.GetMeta().GetDeleteCount(),
	}
}

// Close frees the entries. Find still works.
func (x *FileIndex) Close() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.budget.Add(int64(len(x.entries)))
	x.entries = nil
}

// FindInMemory returns a file that the index has, without I/O. An absent result proves nothing.
func (x *FileIndex) FindInMemory(fileID *crypt.FileID) LiveFile {
	x.mutex.RLock()
	entry, ok := x.entries[makeIndexKey(fileID[:])]
	x.mutex.RUnlock()
	if !ok {
		return LiveFile{}
	}
	packed := joinWords(entry.generationAndSize)
	return x.shard.getLiveFile(joinWords(entry.volumeID), packed>>sizeBits, int64(packed%(1<<sizeBits)))
}

// Find returns a file as the replica has published it.
func (x *FileIndex) Find(fileID *crypt.FileID) (LiveFile, error) {
	if file := x.FindInMemory(fileID); file.Volume != nil {
		return file, nil
	}
	file, err := x.shard.FindFile(x.database, fileID)
	if file.Volume != nil {
		x.putEntry(fileID[:], file.Volume.ID, file.Generation, file.SealedSize)
	}
	return file, err
}

// FindFile is FileIndex.Find without an index.
func (s *Shard) FindFile(database Viewer, fileID *crypt.FileID) (file LiveFile, err error) {
	err = database.View(func(reader pebble.Reader) error {
		record, err := ReadFile(reader, fileID[:])
		if err == nil && record.State == catalogpb.FileRecord_STATE_COMMITTED {
			file = s.getLiveFile(record.VolumeId, record.Generation, record.SealedSize)
		}
		return err
	})
	return file, err
}

func (s *Shard) getLiveFile(volumeID, generation uint64, sealedSize int64) LiveFile {
	s.mutex.RLock()
	volume, meta := s.volumes.getVolume(volumeID), s.meta
	s.mutex.RUnlock()
	if volume == nil || !volume.Live.Contains(generation) {
		return LiveFile{}
	}
	return LiveFile{Volume: volume, Generation: generation, SealedSize: sealedSize, DeleteCount: meta.DeleteCount}
}

func (x *FileIndex) putEntry(fileID []byte, volumeID, generation uint64, sealedSize int64) {
	if generation>>(64-sizeBits) != 0 || sealedSize>>sizeBits != 0 || x.budget.Load() <= 0 {
		return
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if count := len(x.entries); x.entries != nil {
		x.entries[makeIndexKey(fileID)] = indexEntry{splitWords(volumeID), splitWords(generation<<sizeBits | uint64(sealedSize))}
		x.budget.Add(int64(count - len(x.entries)))
	}
}

// Fill adds the shard's committed files from database, until the budget is used or ctx ends. Find adds those committed later.
func (x *FileIndex) Fill(ctx context.Context, database Viewer) error {
	for start := makeKey(prefixFile); start != nil && x.budget.Load() > 0 && ctx.Err() == nil; {
		err := database.View(func(reader pebble.Reader) (err error) {
			start, err = x.fillPage(reader, start)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// fillPage returns the first key of the next page, or nil after the last page.
func (x *FileIndex) fillPage(reader pebble.Reader, start []byte) (next []byte, err error) {
	iterator, err := pebbleutil.NewIterator(reader, &pebble.IterOptions{LowerBound: start, UpperBound: makeKey(prefixFile + 1)})
	if err != nil {
		return nil, err
	}
	record, count := &catalogpb.FileRecord{}, 0
	for iterator.First(); iterator.Valid() && count < indexPageRecords && err == nil; iterator.Next() {
		if err = proto.Unmarshal(iterator.Value(), record); err == nil && record.State == catalogpb.FileRecord_STATE_COMMITTED {
			x.putEntry(iterator.Key(), record.VolumeId, record.Generation, record.SealedSize)
		}
		count++
	}
	if iterator.Valid() {
		next = append(next, iterator.Key()...)
	}
	return next, errors.Join(err, iterator.Close())
}

// RemoveDeleted frees the entries of the files that were deleted since the last call, as far as the log of deletes
// reaches. One goroutine at a time may call it.
func (x *FileIndex) RemoveDeleted() error {
	through := x.shard.GetMeta().GetDeleteCount()
	after := max(x.deleteCount, through-min(through, deleteLogLength/2))
	x.deleteCount = through
	return x.database.View(func(reader pebble.Reader) error {
		deleted, _, err := ListDeletes(reader, after, through)
		x.mutex.Lock()
		defer x.mutex.Unlock()
		count := len(x.entries)
		for _, file := range deleted {
			delete(x.entries, makeIndexKey(file.File.GetFileId()))
		}
		x.budget.Add(int64(count - len(x.entries)))
		return err
	})
}

// CountFiles returns the number of entries.
func (x *FileIndex) CountFiles() int {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return len(x.entries)
}
