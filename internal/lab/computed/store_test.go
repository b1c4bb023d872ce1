package computed

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/peer"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// testFile is a generated file, as a gateway would seal it.
type testFile struct {
	volumeID uint64
	entry    *wire.FileEntry
	sealed   []byte
}

type fixture struct {
	t      *testing.T
	config IndexConfig
	index  *Index
	files  []testFile
	log    bytes.Buffer
}

// newFixture derives the files' IDs and volumes without the index.
func newFixture(t *testing.T, fileCount uint32, meanSize int64) *fixture {
	f := &fixture{t: t, config: IndexConfig{
		Path: filepath.Join(t.TempDir(), "index"), Key: crypt.Key{1}, FileCount: fileCount, ShardCount: 2, VolumesPerShard: 2, MeanFileSize: meanSize,
	}}
	testutil.RequireNoError(t, WriteIndex(t.Context(), f.config))
	var err error
	f.index, err = OpenIndex(f.config)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, f.index.Close()) })
	var filesByShard [2][]testFile
	for number := range fileCount {
		data := make([]byte, f.index.files.GetSize(number))
		f.index.files.ReadContent(data, number, 0)
		id := f.config.Key.ComputeFileID(sha256.Sum256(data))
		sealed, shard := f.config.Key.NewFileCipher(id, int64(len(data))).Seal(nil, data, 0), wire.GetFileShard(id, 2)
		filesByShard[shard] = append(filesByShard[shard], testFile{entry: &wire.FileEntry{FileId: id[:], SealedSize: int64(len(sealed))}, sealed: sealed})
	}
	for shard, files := range filesByShard {
		for position, file := range files {
			var volumeIndex uint64
			volumeIndex, file.entry.Generation = NewShardLayout(uint64(len(files)), 2).FindVolume(uint64(position))
			file.volumeID = wire.MakeVolumeID(uint32(shard), DeriveEpoch(f.config.Key), volumeIndex+1)
			f.files = append(f.files, file)
		}
	}
	return f
}

func (f *fixture) openPacks(directory string) *pack.Store {
	packs, err := pack.Open(directory, pack.Options{Logger: slog.New(slog.DiscardHandler)})
	testutil.RequireNoError(f.t, err)
	f.t.Cleanup(packs.Close)
	<-packs.Loaded()
	return packs
}

func (f *fixture) openStore(placements ...Placement) *Store {
	disk, err := NewDisk(f.index, placements)
	testutil.RequireNoError(f.t, err)
	return NewStore(f.openPacks(f.t.TempDir()), disk, slog.New(slog.NewTextHandler(&f.log, nil)))
}

// appendFile sends the parts from the last, and fails unless exactly the first completes the file.
func appendFile(store peer.Store, file testFile, placement uint32, isStaged bool) error {
	writerID := rand.Uint64()
	for offset := (len(file.sealed) - 1) / wire.PartSize * wire.PartSize; offset >= 0; offset -= wire.PartSize {
		part := file.sealed[offset:min(offset+wire.PartSize, len(file.sealed))]
		isComplete, err := store.Append(&wire.AppendRequest{
			VolumeId: file.volumeID, Placement: placement, File: file.entry, WriterId: writerID, Offset: int64(offset), Staged: isStaged,
			PayloadCrc32C: crc32.Checksum(part, crc32.MakeTable(crc32.Castagnoli)),
		}, part)
		if err != nil {
			return err
		} else if isComplete != (offset == 0) {
			return fmt.Errorf("the part at offset %d has the completion %v", offset, isComplete)
		}
	}
	return nil
}

// drawRequest returns a description of a request, and a function that sends it and formats the response.
func (f *fixture) drawRequest(random *rand.Rand, step int) (string, func(peer.Store) (any, error)) {
	file, placement, isSet := f.files[random.IntN(len(f.files))], uint32(1+step/25+random.IntN(3)), random.IntN(2) == 0
	entries, offset := []*wire.FileEntry{file.entry}, random.Int64N(file.entry.SealedSize+2)
	length := random.Int64N(2 * crypt.SealedChunkSize)
	description := fmt.Sprintf("of generation %d in volume %x, with placement %d and %v", file.entry.Generation, file.volumeID, placement, isSet)
	switch kind := random.IntN(40); {
	case kind < 12:
		return "append " + description, func(s peer.Store) (any, error) { return nil, appendFile(s, file, placement, isSet) }
	case kind < 18:
		return "activation " + description, func(s peer.Store) (any, error) { return s.Activate(file.volumeID, placement) }
	case kind < 19:
		request := &wire.PlacementRequest{VolumeId: file.volumeID, Placement: placement}
		return "discard " + description, func(s peer.Store) (any, error) { return nil, s.DiscardStaged(request) }
	case kind < 23:
		request := &wire.RemoveRequest{VolumeId: file.volumeID, Files: entries, Surplus: kind > 19, Placement: placement}
		return "removal " + description, func(s peer.Store) (any, error) { return nil, s.Remove(request) }
	case kind < 25:
		request := &wire.RemoveRequest{VolumeId: file.volumeID, FencedFiles: entries, Placement: placement}
		return "fence " + description, func(s peer.Store) (any, error) { return nil, s.Remove(request) }
	case kind < 28:
		request := &wire.DropVolumeRequest{VolumeId: file.volumeID, Placement: placement, ExpectedAbsent: []byte(seqset.Of(file.entry.Generation))}
		return "drop " + description, func(s peer.Store) (any, error) { return nil, s.DropVolume(request) }
	case kind < 34:
		request := &wire.ProveRequest{VolumeId: file.volumeID, File: file.entry, Offset: offset, Length: length, Nonce: make([]byte, 32)}
		return "proof " + description, func(s peer.Store) (any, error) { return s.Prove(request) }
	}
	request := &wire.ReadRequest{VolumeId: file.volumeID, FileId: file.entry.FileId, Offset: offset, Length: length}
	return "read " + description, func(s peer.Store) (any, error) {
		data, err := s.Read(request)
		return sha256.Sum256(data), err
	}
}

// describeStore formats everything that a store lists.
func (f *fixture) describeStore(store peer.Store) string {
	var ids [][]byte
	for _, file := range f.files {
		ids = append(ids, file.entry.FileId)
	}
	located, err := store.Locate(ids)
	testutil.RequireNoError(f.t, err)
	slices.SortFunc(located, func(left, right *wire.LocatedFile) int { return bytes.Compare(left.File.FileId, right.File.FileId) })
	staged := append(store.ListStagedPlacements(0), store.ListStagedPlacements(1)...)
	slices.SortFunc(staged, func(left, right *wire.PlacementRequest) int {
		return cmp.Or(cmp.Compare(left.VolumeId, right.VolumeId), cmp.Compare(left.Placement, right.Placement))
	})
	text := fmt.Sprintln(store.ListInventory(0), store.ListInventory(1), staged, located)
	for _, volumeID := range store.ListVolumeIDs() {
		page, err := store.ListFiles(&wire.ListFilesRequest{VolumeId: volumeID, AfterGeneration: 1})
		text += fmt.Sprintln(volumeID, page, err)
	}
	return text
}

func TestStoreAnswersAsAPackStore(t *testing.T) {
	f := newFixture(t, 14, 60_000)
	for seed := range uint64(4) {
		actual, expected := f.openStore(Placement{Shard: 1, VolumeIndex: 0, Number: 2}), f.openPacks(t.TempDir())
		for _, file := range f.files {
			if file.volumeID == f.index.GetVolumeID(1, 0) {
				testutil.RequireNoError(t, appendFile(expected, file, 2, false))
			}
		}
		random := rand.New(rand.NewPCG(seed, 0))
		for step := range 150 {
			description, send := f.drawRequest(random, step)
			var answers []string
			for _, store := range []peer.Store{actual, expected} {
				response, err := send(store)
				answers = append(answers, fmt.Sprintln(response, err == nil, link.GetCode(err))+f.describeStore(store))
			}
			if answers[0] != answers[1] {
				t.Fatalf("seed %d, step %d: the %s gives\n%s\nexpected\n%s", seed, step, description, answers[0], answers[1])
			}
		}
	}
}

func TestFileOfSeveralPartsIsCheckedAndCountsTowardTheQuota(t *testing.T) {
	f := newFixture(t, 14, 400_000)
	file := slices.MaxFunc(f.files, func(left, right testFile) int { return len(left.sealed) - len(right.sealed) })
	if len(file.sealed) <= wire.PartSize {
		t.Fatalf("the largest file has %d bytes; expected several parts", len(file.sealed))
	}
	store, damaged := f.openStore(), file
	damaged.sealed = slices.Clone(file.sealed)
	damaged.sealed[wire.PartSize]++
	if err := appendFile(store, damaged, 1, true); link.GetCode(err) != link.CodeCorrupt || !strings.Contains(f.log.String(), WrongBytesMessage) {
		t.Errorf("a wrong byte gives %v and the log %q; expected a refusal and its message", err, f.log.String())
	}
	store.SetQuota(file.entry.SealedSize - 1)
	if err := appendFile(store, file, 1, true); link.GetCode(err) != link.CodeFull {
		t.Errorf("a file above the quota gives %v; expected a refusal", err)
	}
	store.SetQuota(file.entry.SealedSize)
	testutil.RequireNoError(t, appendFile(store, file, 1, true))
	_, err := store.Activate(file.volumeID, 1)
	testutil.RequireNoError(t, err)
	if health := store.GetHealth(); health.UsedBytes != file.entry.SealedSize || health.Accepting {
		t.Errorf("health is %v; expected a full quota of %d bytes", health, file.entry.SealedSize)
	}

	uploaded := testFile{volumeID: f.index.GetVolumeID(0, 2), entry: f.files[0].entry, sealed: f.files[0].sealed}
	if err := appendFile(store, uploaded, 1, false); link.GetCode(err) != link.CodeFull {
		t.Errorf("an upload to the full peer gives %v; expected a refusal", err)
	}
	testutil.RequireNoError(t, store.DropVolume(&wire.DropVolumeRequest{VolumeId: file.volumeID, Placement: 1}))
	testutil.RequireNoError(t, appendFile(store, uploaded, 1, false))
	if inventory := store.Store.ListInventory(0); len(inventory) != 1 {
		t.Errorf("the packs have %v; expected the uploaded file", inventory)
	}
}

func TestIndexOfAnotherArchiveIsRefused(t *testing.T) {
	config := newFixture(t, 14, 100).config
	config.FileCount++
	if _, err := OpenIndex(config); err == nil {
		t.Error("an index with fewer files was opened")
	}
	config.FileCount--
	testutil.RequireNoError(t, os.Truncate(config.Path, 20))
	if _, err := OpenIndex(config); err == nil {
		t.Error("a truncated index was opened")
	}
}
