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
	// Names is nil if the files were uploaded by hash.
	Names *BulkNames
}

// BulkNames describes the names of a BulkShard, in a catalog where each file has one.
type BulkNames struct {
	Bucket string
	// IndexesByFileID has the index of each of the shard's objects, in order of file ID.
	IndexesByFileID []uint32
	// GetObject returns one of the shard's objects. Keys, references and version IDs ascend with index. The record is valid until the next call.
	GetObject func(index uint32) (key string, object *wire.ObjectRecord)
	// GetFileReference returns the reference of the file at an index of BulkShard.GetFile.
	GetFileReference func(index uint64) []byte
}

// recordWriter encodes records, and keeps the first error.
type recordWriter struct {
	write func(key, value []byte) error
	value []byte
	err   error
}

func (w *recordWriter) put(key []byte, record proto.Message) {
	if w.err == nil {
		w.value, w.err = proto.MarshalOptions{}.MarshalAppend(w.value[:0], record)
	}
	if w.err == nil {
		w.err = w.write(key, w.value)
	}
}

// GetVolumeID returns the ID of the volume at an index.
func (s *BulkShard) GetVolumeID(volumeIndex uint64) uint64 {
	return wire.MakeVolumeID(s.Shard, s.Directory.Epoch, volumeIndex+1)
}

// WriteRecords calls write, in key order, with the records that uploading the files would leave after a few hours. write
// must not retain its arguments.
func (s *BulkShard) WriteRecords(write func(key, value []byte) error) error {
	w := &recordWriter{write: write}
	meta := &catalogpb.ShardMeta{
		FormatVersion: FormatVersion, Shard: s.Shard, Epoch: s.Directory.Epoch, CatalogVersion: s.Directory.CatalogVersion,
		CopyLimit: uint32(s.Directory.Settings.GetCopyLimit()), NextVolumeCounter: s.VolumeCount + 1,
	}
	record := &catalogpb.FileRecord{State: catalogpb.FileRecord_STATE_COMMITTED, HasHashReference: s.Names == nil}
	if s.Names != nil {
		s.Names.writeRecords(w, meta)
		record.NameReferenceCount, record.ReferenceVersion = 1, 1
	}
	for index := uint64(0); index < s.FileCount && w.err == nil; index++ {
		file, volumeIndex := s.GetFile(index)
		record.VolumeId, record.Generation, record.SealedSize = s.GetVolumeID(volumeIndex), file.Generation, file.SealedSize
		w.put(makeFileKey(file.FileId), record)
	}
	volumes := s.writeManifests(w, meta)
	w.put(makeKey(prefixMeta), meta)
	for index := uint64(0); s.Names != nil && index < s.FileCount && w.err == nil; index++ {
		file, _ := s.GetFile(index)
		w.put(makeReferenceKey(file.FileId, s.Names.GetFileReference(index)), nil)
	}
	for _, volume := range volumes {
		w.put(makeKey(prefixVolume, volume.ID), volume.encode())
	}
	return w.err
}

func (s *BulkShard) writeManifests(w *recordWriter, meta *catalogpb.ShardMeta) (volumes []*Volume) {
	for index := uint64(0); index < s.VolumeCount && w.err == nil; index++ {
		volume := &Volume{ID: s.GetVolumeID(index)}
		for _, peerID := range s.ListHolders(index) {
			volume.addHolder(peerID, HolderActive)
		}
		for _, file := range s.ListVolumeFiles(index) {
			w.put(makeKey(prefixManifest, volume.ID, file.Generation), file)
			volume.addBytes(file.SealedSize, 1)
			volume.LastGeneration++
		}
		// Each file took one command to begin and one to commit.
		volume.Version, volume.Live = 2*volume.LastGeneration+1, seqset.Range(1, volume.LastGeneration+1)
		meta.WrittenBytes += volume.LiveBytes * int64(len(volume.Holders))
		volumes = append(volumes, volume)
	}
	return volumes
}

// writeRecords writes the name tables, whose keys precede the others, and sets their fields of meta.
func (n *BulkNames) writeRecords(w *recordWriter, meta *catalogpb.ShardMeta) {
	count, name := uint32(len(n.IndexesByFileID)), &wire.FileName{Kind: wire.FileName_KIND_OBJECT, Bucket: n.Bucket}
	visitObjects := func(firstIndex uint32, visit func(index uint32, key string, object *wire.ObjectRecord)) {
		for index := firstIndex; index < count && w.err == nil; index++ {
			key, object := n.GetObject(index)
			visit(index, key, object)
		}
	}
	for position := uint32(0); position < count && w.err == nil; position++ {
		var object *wire.ObjectRecord
		name.Key, object = n.GetObject(n.IndexesByFileID[position])
		w.put(makeFileNameKey(object.FileId, name), name)
	}
	w.put(wire.MakeNameKey(wire.NameTable_NAME_TABLE_BUCKETS, n.Bucket), &wire.BucketRecord{State: wire.BucketRecord_STATE_ACTIVE, Version: 1, CreatedMs: 1})
	firstChange := count - min(count, maxFeedEntries)
	visitObjects(firstChange, func(index uint32, key string, object *wire.ObjectRecord) {
		w.put(makeKey(prefixFeed, uint64(index)), &wire.ObjectChange{TimeMs: object.CurrentSinceMs, Bucket: n.Bucket, Key: key, New: describeChangedVersion(object)})
	})
	visitObjects(0, func(_ uint32, _ string, object *wire.ObjectRecord) {
		w.put(makeIDKey(prefixNamed, object.Reference), nil)
	})
	usage, versions := &wire.BucketUsage{}, &wire.VersionState{}
	visitObjects(0, func(_ uint32, key string, object *wire.ObjectRecord) {
		w.put(wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, n.Bucket, key), object)
		usage.AddRecord(wire.FileName_KIND_OBJECT, object.Size, 1)
		versions.LastVersionId = object.VersionId
	})
	if count > 0 {
		w.put(wire.MakeNameKey(wire.NameTable_NAME_TABLE_USAGE, n.Bucket), usage)
		meta.Feed, meta.Versions = &wire.FeedRange{First: uint64(firstChange), Next: uint64(count)}, versions
	}
	w.put(makeIndexStateKey(), &wire.NameIndexState{IsComplete: true})
}
