package catalog

import (
	"encoding/binary"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (s *testShard) View(read func(pebble.Reader) error) error { return read(s.db) }

func newTestIndex(shard *testShard, limit int64) (*FileIndex, *atomic.Int64) {
	budget := &atomic.Int64{}
	budget.Store(limit)
	return NewFileIndex(shard.Shard, shard, budget), budget
}

func TestIndexAgreesWithRecords(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const fileCount = 4
		shard := openTestShard(t)
		defer shard.close()
		limit := rapid.Int64Range(0, fileCount).Draw(t, "limit")
		index, budget := newTestIndex(shard, limit)
		drawID := func(t *rapid.T) []byte { return makeFileID(rapid.IntRange(1, fileCount).Draw(t, "file")) }
		t.Repeat(map[string]func(*rapid.T){
			"begin": func(t *rapid.T) {
				size := rapid.SampledFrom([]int64{16, 1<<sizeBits - 1, 1 << sizeBits}).Draw(t, "size")
				shard.execute(&catalogpb.BeginUpload{FileId: drawID(t), SealedSize: size, VolumeId: 1 << 60, PeerIds: []uint64{1, 2, 3}})
			},
			"upload": func(t *rapid.T) { shard.upload(drawID(t), rapid.Uint64Range(1, 2).Draw(t, "volume"), "") },
			"delete": func(t *rapid.T) { shard.execute(&catalogpb.RemoveReference{FileId: drawID(t)}) },
			"fill":   func(t *rapid.T) { requireSuccess(t, index.Fill(t.Context(), index.database)) },
			"sweep":  func(t *rapid.T) { requireSuccess(t, index.RemoveDeleted()) },
			"find": func(t *rapid.T) {
				id := crypt.FileID(drawID(t))
				record, err := ReadFile(shard.db, id[:])
				requireSuccess(t, err)
				var expected LiveFile
				if record.State == catalogpb.FileRecord_STATE_COMMITTED {
					expected = LiveFile{shard.GetVolume(record.VolumeId), record.Generation, record.SealedSize, shard.GetMeta().DeleteCount}
				}
				if actual, err := index.Find(&id); err != nil || actual != expected {
					t.Fatalf("Find returned %+v, %v; expected %+v", actual, err, expected)
				}
			},
			"": func(t *rapid.T) {
				if count := int64(index.CountFiles()); count > limit || count+budget.Load() != limit {
					t.Fatalf("the index has %d files and a budget of %d; the limit is %d", count, budget.Load(), limit)
				}
			},
		})
		if index.Close(); budget.Load() != limit {
			t.Fatalf("the budget is %d after Close; expected %d", budget.Load(), limit)
		}
	})
}

func TestIndexFillsEveryPageAndFreesDeletedFiles(t *testing.T) {
	const fileCount = 2*indexPageRecords + 1
	makeID := func(number uint64) (id crypt.FileID) {
		binary.BigEndian.PutUint64(id[len(id)-8:], number)
		return id
	}
	makeEntry := func(number uint64) *wire.FileEntry {
		id := makeID(number)
		return &wire.FileEntry{FileId: id[:], Generation: number + 1, SealedSize: 100}
	}
	shard := openTestShard(t)
	defer shard.close()
	bulk := BulkShard{
		Directory: &wire.Directory{Epoch: 1, Settings: wire.NewDefaultSettings()}, FileCount: fileCount, VolumeCount: 1,
		GetFile:     func(number uint64) (*wire.FileEntry, uint64) { return makeEntry(number), 0 },
		ListHolders: func(uint64) []uint64 { return []uint64{1, 2, 3} },
		ListVolumeFiles: func(uint64) (files []*wire.FileEntry) {
			for number := range uint64(fileCount) {
				files = append(files, makeEntry(number))
			}
			return files
		},
	}
	requireSuccess(t, bulk.WriteRecords(func(key, value []byte) error { return shard.db.Set(key, value, pebble.NoSync) }))
	requireSuccess(t, shard.Load(shard.db))
	index, _ := newTestIndex(shard, fileCount)
	requireSuccess(t, index.Fill(t.Context(), index.database))
	for number := range uint64(fileCount) {
		if file := index.FindInMemory(new(makeID(number))); file.Generation != number+1 {
			t.Fatalf("file %d is %+v in memory; expected generation %d", number, file, number+1)
		}
	}
	shard.execute(&catalogpb.RemoveReference{FileId: makeEntry(7).FileId})
	if requireSuccess(t, index.RemoveDeleted()); index.CountFiles() != fileCount-1 {
		t.Errorf("the index has %d files after a delete; expected %d", index.CountFiles(), fileCount-1)
	}
}
