package catalog

// After a restore with another shard count, a file's copies can be in a volume that its shard cannot record. The shard
// keeps them as unconfirmed copies, so that the file is not called absent, and gateways search the peers for it.

import (
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxCountedWrongShardFiles bounds the work of CountWrongShardCopies.
const maxCountedWrongShardFiles = 4096

var errCountComplete = errors.New("the count has reached its limit")

// CountWrongShardCopies adds to counts, by peer ID, the copies in other shards' volumes of files that are not committed.
func CountWrongShardCopies(reader pebble.Reader, shard uint32, counts map[uint64]int64) error {
	fileCount := 0
	err := scanRecords(reader, prefixUnrecorded, func(key []byte, stored *wire.RecoverVolumeRequest) error {
		records := selectWrongShardRecords(stored, shard)
		if len(records) == 0 {
			return nil
		}
		if file, err := ReadFile(reader, key[1:]); err != nil || file.State == catalogpb.FileRecord_STATE_COMMITTED {
			return err
		}
		for _, record := range records {
			for _, copies := range record.Copies {
				counts[copies.PeerId]++
			}
		}
		if fileCount++; fileCount == maxCountedWrongShardFiles {
			return errCountComplete
		}
		return nil
	})
	if errors.Is(err, errCountComplete) {
		return nil
	}
	return err
}

// ListWrongShardCopies returns a file's records of other shards' volumes, one for each generation.
func ListWrongShardCopies(reader pebble.Reader, shard uint32, fileID []byte) ([]*wire.RecoverVolumeRequest, error) {
	stored := &wire.RecoverVolumeRequest{}
	if found, err := readRecord(reader, makeIDKey(prefixUnrecorded, fileID), stored); !found || err != nil {
		return nil, err
	}
	return selectWrongShardRecords(stored, shard), nil
}

// GetRestoreBase returns a generation that every shard skipped at the last restore. Unless a clock was ahead, it is above
// those of the lost history too, so no file has it.
func GetRestoreBase(meta *catalogpb.ShardMeta) uint64 {
	if meta.RestoreTimeMs == 0 {
		return 0
	}
	return min(computeGenerationBase(time.UnixMilli(meta.RestoreTimeMs))+generationsPerSecond, meta.GenerationBase)
}

func selectWrongShardRecords(stored *wire.RecoverVolumeRequest, shard uint32) []*wire.RecoverVolumeRequest {
	return slices.DeleteFunc(splitGenerations(stored), func(record *wire.RecoverVolumeRequest) bool {
		return wire.GetVolumeShard(record.VolumeId) == shard
	})
}
