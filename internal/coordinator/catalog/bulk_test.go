package catalog

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestBulkShardHasTheRecordsOfUploads(t *testing.T) {
	const fileCount = 3
	shard := openShardWithFeed(t)
	shard.extendNameIndex()
	bulk := BulkShard{
		Directory: &wire.Directory{Epoch: 1, Settings: wire.NewDefaultSettings()}, FileCount: fileCount, VolumeCount: 1,
		ListHolders: func(uint64) []uint64 { return []uint64{1, 2, 3} },
	}
	var files []*wire.FileEntry
	var objects []*wire.ObjectRecord
	for index := range fileCount {
		change := newVersionedChange(fmt.Sprint(index), index+1, 100, 0)
		file := shard.upload(change.Object.FileId, bulk.GetVolumeID(0), string(change.Object.Reference))
		shard.applyChange(change)
		object := &wire.ObjectRecord{}
		_, err := readRecord(shard.db, makeObjectKey(change), object)
		requireSuccess(t, err)
		files, objects = append(files, &wire.FileEntry{FileId: object.FileId, Generation: file.Generation, SealedSize: file.SealedSize}), append(objects, object)
	}
	bulk.GetFile = func(index uint64) (*wire.FileEntry, uint64) { return files[index], 0 }
	bulk.ListVolumeFiles = func(uint64) []*wire.FileEntry { return files }
	bulk.Names = &BulkNames{
		Bucket: "bucket", IndexesByFileID: []uint32{0, 1, 2},
		GetObject:        func(index uint32) (string, *wire.ObjectRecord) { return fmt.Sprint(index), objects[index] },
		GetFileReference: func(index uint64) []byte { return objects[index].Reference },
	}

	// The first tables expire within hours, and the values of the others depend on the shard's history.
	const temporaryTables, historyTables = "JKLVX", "Bmv"
	addRecord := func(records map[string]string, key, value []byte) {
		if slices.Contains([]byte(historyTables), key[0]) {
			value = nil
		}
		if !slices.Contains([]byte(temporaryTables), key[0]) {
			records[string(key)] = string(value)
		}
	}
	expected, actual := map[string]string{}, map[string]string{}
	iterator, err := pebbleutil.NewIterator(shard.db, nil)
	requireSuccess(t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		addRecord(expected, iterator.Key(), iterator.Value())
	}
	requireSuccess(t, iterator.Close())
	requireSuccess(t, bulk.WriteRecords(func(key, value []byte) error { addRecord(actual, key, value); return nil }))
	if !maps.Equal(actual, expected) {
		t.Errorf("the records are\n%q\nexpected\n%q", actual, expected)
	}
}
