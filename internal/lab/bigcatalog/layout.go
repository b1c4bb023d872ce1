// Package bigcatalog fills coordinators with a catalog of generated records, and measures lookups and commits on it.
//
// Without FillOptions.Archive, no generated record has content, and the volumes' holders are peers that never connect.
package bigcatalog

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/lab/computed"
	"github.com/selwyn-commons/holdfast/internal/lab/numbered"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const maxFilesPerVolume = 16384

// Size describes a generated catalog. Each shard gets an equal part of the volumes, rounded down.
type Size struct{ RecordCount, VolumeCount, PeerCount uint64 }

// Validate returns an error that names the first parameter that is out of range.
func (s Size) Validate(settings *wire.Settings) error {
	switch {
	case s.VolumeCount < uint64(settings.ShardCount) || s.VolumeCount > s.RecordCount:
		return fmt.Errorf("volumes is %d; expected from the %d shards to the %d records", s.VolumeCount, settings.ShardCount, s.RecordCount)
	case s.RecordCount > min(numbered.MaxFileCount, s.VolumeCount*maxFilesPerVolume):
		return fmt.Errorf("records is %d; expected at most %d, and %d for each volume", s.RecordCount, numbered.MaxFileCount, maxFilesPerVolume)
	case s.PeerCount < uint64(settings.Target):
		return fmt.Errorf("peers is %d; expected at least the target of %d", s.PeerCount, settings.Target)
	}
	return nil
}

// GetFirstFileID returns the ID of the first of a shard's generated files.
func (s Size) GetFirstFileID(key crypt.Key, shardCount, shard uint32) crypt.FileID {
	files := generateFiles(key, nil, s.RecordCount, shardCount)
	return files.ids[files.numbersByShard[shard][0]]
}

// shardLayout computes any record of one shard from its index.
type shardLayout struct {
	catalog.BulkShard
	files   *fileTable
	volumes computed.ShardLayout
	// positions has each file's index in files.numbersByShard, in order of file ID.
	positions []uint32
	peerCount uint64
}

func newShardLayout(size Size, files *fileTable, directory *wire.Directory, shard uint32) *shardLayout {
	numbers := files.numbersByShard[shard]
	l := &shardLayout{
		files: files, positions: files.sortByID(numbers), peerCount: size.PeerCount,
		volumes: computed.NewShardLayout(uint64(len(numbers)), size.VolumeCount/uint64(directory.Settings.ShardCount)),
	}
	l.BulkShard = catalog.BulkShard{
		Shard: shard, Directory: directory, FileCount: l.volumes.FileCount, VolumeCount: l.volumes.VolumeCount,
		GetFile: l.getFile, ListVolumeFiles: l.listVolumeFiles, ListHolders: l.listHolders,
	}
	return l
}

// getNumber returns the number of the file at an index in order of file ID.
func (l *shardLayout) getNumber(index uint64) uint32 {
	return l.files.numbersByShard[l.Shard][l.positions[index]]
}

func (l *shardLayout) makeEntry(number uint32, generation uint64) *wire.FileEntry {
	sealedSize := crypt.ComputeSealedSize(l.files.computeSize(number))
	return &wire.FileEntry{FileId: l.files.ids[number][:], Generation: generation, SealedSize: sealedSize}
}

func (l *shardLayout) getFile(index uint64) (file *wire.FileEntry, volumeIndex uint64) {
	volumeIndex, generation := l.volumes.FindVolume(uint64(l.positions[index]))
	return l.makeEntry(l.getNumber(index), generation), volumeIndex
}

func (l *shardLayout) listVolumeFiles(volumeIndex uint64) (files []*wire.FileEntry) {
	first, end := l.volumes.GetPositions(volumeIndex)
	for index, number := range l.files.numbersByShard[l.Shard][first:end] {
		files = append(files, l.makeEntry(number, uint64(index)+1))
	}
	return files
}

func (l *shardLayout) listHolders(volumeIndex uint64) (peerIDs []uint64) {
	random := rand.New(rand.NewPCG(uint64(l.Shard), volumeIndex))
	for len(peerIDs) < int(l.Directory.Settings.Target) {
		// The odd factor spreads the IDs over 64 bits, as real ones are.
		if peerID := (random.Uint64N(l.peerCount) + 1) * 0x9e37_79b9_7f4a_7c15; !slices.Contains(peerIDs, peerID) {
			peerIDs = append(peerIDs, peerID)
		}
	}
	return peerIDs
}
