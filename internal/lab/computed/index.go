package computed

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/lab/numbered"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A row has a file's number, and the bytes 4 to 7 of its ID. The bytes before those select the shard.
	rowSize = 8
	// The file starts with each shard's file count, and continues with the shards' rows in order of position.
	countSize = 4
	// idBatchSize is the number of file IDs that WriteIndex keeps at a time.
	idBatchSize = 1 << 18
)

// IndexConfig describes the files of an archive, and the index file from which a machine's peers find them.
type IndexConfig struct {
	Path                                   string
	Key                                    crypt.Key
	FileCount, ShardCount, VolumesPerShard uint32
	MeanFileSize                           int64
}

func getFingerprint(id *crypt.FileID) uint32 { return binary.BigEndian.Uint32(id[4:]) }

// WriteIndex creates the index file. It needs 8 bytes of memory and of disk for each file.
func WriteIndex(ctx context.Context, config IndexConfig) error {
	files, ids := numbered.NewFiles(config.MeanFileSize), make([]crypt.FileID, min(idBatchSize, config.FileCount))
	rowsByShard, meanCount := make([][]byte, config.ShardCount), float64(config.FileCount/config.ShardCount)
	for shard := range rowsByShard {
		// Six standard deviations make a reallocation unlikely.
		rowsByShard[shard] = make([]byte, 0, rowSize*int(meanCount+6*math.Sqrt(meanCount)))
	}
	for first := uint32(0); first < config.FileCount; first += idBatchSize {
		if err := ctx.Err(); err != nil {
			return err
		}
		batch := ids[:min(idBatchSize, config.FileCount-first)]
		VisitInParallel(len(batch), func(index int) {
			batch[index] = config.Key.ComputeFileID(files.ComputeHash(first + uint32(index)))
		})
		for index := range batch {
			rows := &rowsByShard[wire.GetFileShard(batch[index], config.ShardCount)]
			*rows = binary.BigEndian.AppendUint32(*rows, first+uint32(index))
			*rows = binary.BigEndian.AppendUint32(*rows, getFingerprint(&batch[index]))
		}
	}
	var counts []byte
	for _, rows := range rowsByShard {
		counts = binary.BigEndian.AppendUint32(counts, uint32(len(rows)/rowSize))
	}
	file, err := os.Create(config.Path)
	if err != nil {
		return err
	}
	for _, part := range append([][]byte{counts}, rowsByShard...) {
		if _, err = file.Write(part); err != nil {
			break
		}
	}
	return errors.Join(err, file.Close())
}

// Index reads an index file. It keeps no row in memory, so the processes of a machine share the page cache's.
type Index struct {
	file   *os.File
	key    crypt.Key
	epoch  uint32
	files  *numbered.Files
	shards []indexedShard
}

type indexedShard struct {
	ShardLayout
	offset int64
}

// OpenIndex opens the file that WriteIndex has written for config. The caller must call Close.
func OpenIndex(config IndexConfig) (*Index, error) {
	file, err := os.Open(config.Path)
	if err != nil {
		return nil, err
	}
	index := &Index{file: file, key: config.Key, epoch: DeriveEpoch(config.Key), files: numbered.NewFiles(config.MeanFileSize)}
	if err := index.readShards(config); err != nil {
		return nil, errors.Join(fmt.Errorf("open index %s: %w", config.Path, err), file.Close())
	}
	return index, nil
}

func (x *Index) readShards(config IndexConfig) error {
	counts := make([]byte, countSize*config.ShardCount)
	if _, err := x.file.ReadAt(counts, 0); err != nil {
		return err
	}
	offset := int64(len(counts))
	for shard := range config.ShardCount {
		fileCount := uint64(binary.BigEndian.Uint32(counts[countSize*shard:]))
		x.shards = append(x.shards, indexedShard{NewShardLayout(fileCount, uint64(config.VolumesPerShard)), offset})
		offset += rowSize * int64(fileCount)
	}
	info, err := x.file.Stat()
	if err != nil {
		return err
	}
	if expected := int64(len(counts)) + rowSize*int64(config.FileCount); offset != expected || info.Size() != expected {
		return fmt.Errorf("size is %d, and the shards' counts need %d; expected %d", info.Size(), offset, expected)
	}
	return nil
}

// Close closes the file.
func (x *Index) Close() error { return x.file.Close() }

// GetVolumeID returns the ID of a shard's volume.
func (x *Index) GetVolumeID(shard uint32, volumeIndex uint64) uint64 {
	return wire.MakeVolumeID(shard, x.epoch, volumeIndex+1)
}

// hasVolume is false for the volumes of later uploads.
func (x *Index) hasVolume(volumeID uint64) bool {
	shard := wire.GetVolumeShard(volumeID)
	return int(shard) < len(x.shards) && volumeID-x.GetVolumeID(shard, 0) < x.shards[shard].VolumeCount
}

// volumeRows has the rows of one volume, in order of generation.
type volumeRows []byte

func (r volumeRows) countFiles() uint64 { return uint64(len(r) / rowSize) }

func (r volumeRows) getNumber(generation uint64) uint32 {
	return binary.BigEndian.Uint32(r[(generation-1)*rowSize:])
}

func (r volumeRows) getFingerprint(generation uint64) uint32 {
	return binary.BigEndian.Uint32(r[(generation-1)*rowSize+4:])
}

// readRows requires hasVolume.
func (x *Index) readRows(volumeID uint64) (volumeRows, error) {
	shard := wire.GetVolumeShard(volumeID)
	first, end := x.shards[shard].GetPositions(volumeID - x.GetVolumeID(shard, 0))
	rows := make(volumeRows, rowSize*(end-first))
	_, err := x.file.ReadAt(rows, x.shards[shard].offset+rowSize*int64(first))
	return rows, err
}

// indexedFile is one file of a volume.
type indexedFile struct {
	id         crypt.FileID
	number     uint32
	generation uint64
	sealedSize int64
}

func (f *indexedFile) makeEntry() *wire.FileEntry {
	return &wire.FileEntry{FileId: f.id[:], Generation: f.generation, SealedSize: f.sealedSize}
}

func (x *Index) getSealedSize(rows volumeRows, generation uint64) int64 {
	return crypt.ComputeSealedSize(x.files.GetSize(rows.getNumber(generation)))
}

func (x *Index) computeFile(rows volumeRows, generation uint64) *indexedFile {
	number := rows.getNumber(generation)
	return &indexedFile{x.key.ComputeFileID(x.files.ComputeHash(number)), number, generation, x.getSealedSize(rows, generation)}
}

// findFile returns nil unless the volume has a file with id.
func (x *Index) findFile(rows volumeRows, id crypt.FileID) *indexedFile {
	for generation, fingerprint := uint64(1), getFingerprint(&id); generation <= rows.countFiles(); generation++ {
		if rows.getFingerprint(generation) == fingerprint {
			if file := x.computeFile(rows, generation); file.id == id {
				return file
			}
		}
	}
	return nil
}

// sealRange returns a range of the bytes that an upload of file would have stored, shortened to their end. The result may be
// passed to bufferpool.Put.
func (x *Index) sealRange(file *indexedFile, offset, length int64) []byte {
	end := min(offset+length, file.sealedSize)
	if offset >= end {
		return nil
	}
	size := x.files.GetSize(file.number)
	chunks := crypt.ChunkRange{First: offset / crypt.SealedChunkSize, End: (end-1)/crypt.SealedChunkSize + 1}
	plain := bufferpool.Get(int(chunks.GetPlainLength(size)))
	defer bufferpool.Put(plain)
	x.files.ReadContent(plain, file.number, chunks.GetPlainOffset())
	sealed := x.key.NewFileCipher(file.id, size).Seal(bufferpool.Get(int(chunks.GetSealedLength(size)))[:0], plain, chunks.First)
	return sealed[offset-chunks.GetSealedOffset() : end-chunks.GetSealedOffset()]
}
