// Package computed serves a peer's copies of numbered files without a disk.
//
// The cluster key determines a file's ID and its shard. Each shard's files, in order of number, are divided into volumes of
// equal file counts. All types are safe for concurrent use.
package computed

import (
	"encoding/binary"
	"runtime"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// DeriveEpoch returns the epoch of a generated catalog, which is also the tag in its volumes' IDs.
func DeriveEpoch(key crypt.Key) uint32 {
	seed := key.Derive("generated catalog epoch", nil)
	return 1 + binary.BigEndian.Uint32(seed[:])%wire.MaxEpoch
}

// ShardLayout divides a shard's files into volumes. A file's position is its rank by number within the shard.
type ShardLayout struct{ FileCount, VolumeCount uint64 }

// NewShardLayout returns a layout with volumeCount volumes, or with one for each file if the shard has fewer files.
func NewShardLayout(fileCount, volumeCount uint64) ShardLayout {
	return ShardLayout{FileCount: fileCount, VolumeCount: min(volumeCount, fileCount)}
}

// GetPositions returns the positions of a volume's files, from first to before end. The first has generation 1.
func (l ShardLayout) GetPositions(volumeIndex uint64) (first, end uint64) {
	return volumeIndex * l.FileCount / l.VolumeCount, (volumeIndex + 1) * l.FileCount / l.VolumeCount
}

// FindVolume returns the volume and the generation of the file at a position.
func (l ShardLayout) FindVolume(position uint64) (volumeIndex, generation uint64) {
	volumeIndex = ((position+1)*l.VolumeCount - 1) / l.FileCount
	first, _ := l.GetPositions(volumeIndex)
	return volumeIndex, position - first + 1
}

// VisitInParallel calls visit for each index below count, on all cores.
func VisitInParallel(count int, visit func(index int)) {
	var workers sync.WaitGroup
	workerCount := int64(runtime.GOMAXPROCS(0))
	for worker := range workerCount {
		workers.Go(func() {
			for index := int64(count) * worker / workerCount; index < int64(count)*(worker+1)/workerCount; index++ {
				visit(int(index))
			}
		})
	}
	workers.Wait()
}
