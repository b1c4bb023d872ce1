// Package bigcatalog fills coordinators with a catalog of generated records, and measures lookups and commits on it.
//
// No generated record has stored content, and the volumes' holders are peers that never connect.
package bigcatalog

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// permutationFactor is a prime above every file count, so multiplying by it permutes the indexes.
	permutationFactor = 4_294_967_291
	maxRecordCount    = 2_000_000_000
	maxFilesPerVolume = 16384
)

// Size describes a generated catalog. Each shard gets an equal part, rounded down.
type Size struct{ RecordCount, VolumeCount, PeerCount uint64 }

// Validate returns an error that names the first parameter that is out of range.
func (s Size) Validate(settings *wire.Settings) error {
	switch {
	case s.VolumeCount < uint64(settings.ShardCount) || s.VolumeCount > s.RecordCount:
		return fmt.Errorf("volumes is %d; expected from the %d shards to the %d records", s.VolumeCount, settings.ShardCount, s.RecordCount)
	case s.RecordCount > min(maxRecordCount, s.VolumeCount*maxFilesPerVolume):
		return fmt.Errorf("records is %d; expected at most %d, and %d for each volume", s.RecordCount, maxRecordCount, maxFilesPerVolume)
	case s.PeerCount < uint64(settings.Target):
		return fmt.Errorf("peers is %d; expected at least the target of %d", s.PeerCount, settings.Target)
	}
	return nil
}

// GetFirstFileID returns the lowest ID of a shard's generated files.
func (s Size) GetFirstFileID(key crypt.Key, shardCount, shard uint32) crypt.FileID {
	files := generateFiles(key, s.RecordCount, shardCount)
	return files.ids[files.numbersByShard[shard][0]]
}

// shardLayout computes any record of one shard from its index.
type shardLayout struct {
	catalog.BulkShard
	files         *fileTable
	peerCount     uint64
	inverseFactor uint64
}

func newShardLayout(size Size, files *fileTable, directory *wire.Directory, shard uint32) *shardLayout {
	shardCount := uint64(directory.Settings.ShardCount)
	l := &shardLayout{files: files, peerCount: size.PeerCount}
	l.BulkShard = catalog.BulkShard{
		Shard: shard, Directory: directory, FileCount: size.RecordCount / shardCount, VolumeCount: size.VolumeCount / shardCount,
		GetFile: l.getFile, ListVolumeFiles: l.listVolumeFiles, ListHolders: l.listHolders,
	}
	l.inverseFactor = new(big.Int).ModInverse(big.NewInt(permutationFactor), new(big.Int).SetUint64(l.FileCount)).Uint64()
	return l
}

func (l *shardLayout) getFile(index uint64) (file *wire.FileEntry, volumeIndex uint64) {
	id, position := &l.files.ids[l.files.numbersByShard[l.Shard][index]], index*permutationFactor%l.FileCount
	return &wire.FileEntry{FileId: id[:], Generation: position/l.VolumeCount + 1, SealedSize: crypt.ComputeSealedSize(computeSize(id))}, position % l.VolumeCount
}

func (l *shardLayout) listVolumeFiles(volumeIndex uint64) (files []*wire.FileEntry) {
	for position := volumeIndex; position < l.FileCount; position += l.VolumeCount {
		file, _ := l.getFile(position * l.inverseFactor % l.FileCount)
		files = append(files, file)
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
