package catalog

import (
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// BulkShard describes a shard whose files are all committed and on every holder of their volumes.
type BulkShard struct {
	Shard                  uint32
	Directory              *wire.Directory
	FileCount, VolumeCount uint64
	// GetFile returns the file at an index in order of file ID, and its volume's index.
	GetFile func(index uint64) (file *wire.FileEntry, volumeIndex uint64)
	// ListVolumeFiles returns a volume's files, whose generations are 1, 2 and so on.
	ListVolumeFiles func(volumeIndex uint64) []*wire.FileEntry
	ListHolders     func(volumeIndex uint64) (peerIDs []uint64)
}

// GetVolumeID returns the ID of the volume at an index.
func (s *BulkShard) GetVolumeID(volumeIndex uint64) uint64 {
	return wire.MakeVolumeID(s.Shard, s.Directory.Epoch, volumeIndex+1)
}

// WriteRecords calls write, in key order, with the records that uploading the files would leave. write must not retain
// its arguments.
func (s *BulkShard) WriteRecords(write func(key, value []byte) error) (err error) {
	var value []byte
	put := func(key []byte, record proto.Message) {
		if err == nil {
			value, err = proto.MarshalOptions{}.MarshalAppend(value[:0], record)
		}
		if err == nil {
			err = write(key, value)
		}
	}
	for index := uint64(0); index < s.FileCount && err == nil; index++ {
		file, volumeIndex := s.GetFile(index)
		put(makeFileKey(file.FileId), &catalogpb.FileRecord{
			State: catalogpb.FileRecord_STATE_COMMITTED, VolumeId: s.GetVolumeID(volumeIndex),
			Generation: file.Generation, SealedSize: file.SealedSize, HasHashReference: true,
		})
	}
	meta := &catalogpb.ShardMeta{
		FormatVersion: FormatVersion, Shard: s.Shard, Epoch: s.Directory.Epoch, CatalogVersion: s.Directory.CatalogVersion,
		CopyLimit: uint32(s.Directory.Settings.GetCopyLimit()), NextVolumeCounter: s.VolumeCount + 1,
	}
	var volumes []*Volume
	for index := uint64(0); index < s.VolumeCount && err == nil; index++ {
		volume := &Volume{ID: s.GetVolumeID(index)}
		for _, peerID := range s.ListHolders(index) {
			volume.addHolder(peerID, HolderActive)
		}
		for _, file := range s.ListVolumeFiles(index) {
			put(makeKey(prefixManifest, volume.ID, file.Generation), file)
			volume.addBytes(file.SealedSize, 1)
			volume.LastGeneration++
		}
		// Each file took one command to begin and one to commit.
		volume.Version, volume.Live = 2*volume.LastGeneration+1, seqset.Range(1, volume.LastGeneration+1)
		meta.WrittenBytes += volume.LiveBytes * int64(len(volume.Holders))
		volumes = append(volumes, volume)
	}
	put(makeKey(prefixMeta), meta)
	for _, volume := range volumes {
		put(makeKey(prefixVolume, volume.ID), volume.encode())
	}
	return err
}
