package pack

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"testing"

	"go.uber.org/goleak"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestMain(m *testing.M) {
	// The fuzzing engine leaves a signal handler running.
	goleak.VerifyTestMain(m, goleak.IgnoreAnyFunction("os/signal.NotifyContext.func1"))
}

const testVolume = 7

var (
	errInjected  = errors.New("injected error")
	errPowerLoss = errors.New("power loss")
)

type testFile struct {
	id         crypt.FileID
	generation uint64
	data       []byte
}

func makeFile(number int, generation uint64, size int) testFile {
	file := testFile{generation: generation, data: make([]byte, size)}
	binary.LittleEndian.PutUint64(file.id[:], uint64(number))
	_, _ = rand.NewChaCha8(file.id).Read(file.data)
	return file
}

func (f testFile) getEntry() *wire.FileEntry {
	return &wire.FileEntry{FileId: f.id[:], Generation: f.generation, SealedSize: int64(len(f.data))}
}

type reporter interface {
	Helper()
	Fatalf(format string, args ...any)
}

// fixture is a store, and the arguments of its next appends.
type fixture struct {
	*Store
	t             reporter
	disk          *memoryFileSystem // nil for the real file system
	dataDirectory string
	quota         int64
	hasWorkers    bool

	volumeID, writerID uint64
	placement          uint32
	isStaged           bool
}

// newFixture returns a store in memory whose background work runs only in runBackgroundWork.
func newFixture(t reporter) *fixture {
	f := &fixture{t: t, disk: newMemoryFileSystem(), dataDirectory: "data", volumeID: testVolume, placement: 1}
	f.open()
	return f
}

func newDiskFixture(t *testing.T) *fixture {
	f := &fixture{t: t, dataDirectory: t.TempDir(), volumeID: testVolume, placement: 1}
	f.open()
	t.Cleanup(func() { f.Close() })
	return f
}

// newRunningFixture returns a store in memory with its background workers, for a synctest bubble.
func newRunningFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.hasWorkers = true
	f.restart()
	t.Cleanup(func() { f.Close() })
	return f
}

func (f *fixture) open() {
	f.t.Helper()
	options := Options{QuotaBytes: f.quota, Logger: slog.New(slog.DiscardHandler)}
	if f.disk != nil {
		options.FileSystem = f.disk
	}
	openStore := newStore
	if f.hasWorkers {
		openStore = Open
	}
	store, err := openStore(f.dataDirectory, options)
	f.expectCode(err, link.CodeOK)
	if f.Store = store; !f.hasWorkers {
		store.cancel = func() {}
	}
}

func (f *fixture) restart() {
	f.Close()
	f.open()
}

func (f *fixture) losePower(seed uint64) {
	f.Close()
	f.disk = f.disk.losePower(rand.New(rand.NewPCG(seed, 0)))
	f.open()
}

func (f *fixture) runBackgroundWork() {
	for _, p := range f.listPacks() {
		_ = p.loadOnce() // The pack remembers its failure.
		p.maintain(context.Background())
	}
}

func (f *fixture) appendPart(file testFile, part int) (bool, error) {
	payload := file.data[part*wire.PartSize : min(len(file.data), (part+1)*wire.PartSize)]
	return f.Append(&wire.AppendRequest{
		VolumeId: f.volumeID, Placement: f.placement, File: file.getEntry(), WriterId: f.writerID, Staged: f.isStaged,
		Offset: int64(part) * wire.PartSize, PayloadCrc32C: crc32.Checksum(payload, castagnoli),
	}, payload)
}

// appendFile sends the parts in descending order, and returns nil only if the file was acknowledged.
func (f *fixture) appendFile(file testFile) error {
	writer := *f
	writer.writerID = rand.Uint64()
	for part := int(countParts(int64(len(file.data)))) - 1; part >= 0; part-- {
		if isComplete, err := writer.appendPart(file, part); err != nil {
			return err
		} else if isComplete != (part == 0) {
			return errors.New("complete is not set on exactly the last part")
		}
	}
	return nil
}

func (f *fixture) storeFiles(files ...testFile) {
	f.t.Helper()
	for _, file := range files {
		f.expectCode(f.appendFile(file), link.CodeOK)
	}
}

func (f *fixture) stageFiles(placement uint32, files ...testFile) {
	f.t.Helper()
	staging := *f
	staging.placement, staging.isStaged = placement, true
	staging.storeFiles(files...)
}

func (f *fixture) removeFile(file testFile) error {
	return f.Remove(&wire.RemoveRequest{VolumeId: f.volumeID, Files: []*wire.FileEntry{file.getEntry()}})
}

func (f *fixture) removeSurplusCopy(file testFile) error {
	return f.Remove(&wire.RemoveRequest{VolumeId: f.volumeID, Files: []*wire.FileEntry{file.getEntry()}, Surplus: true, Placement: f.placement})
}

func (f *fixture) readRange(file testFile, offset, length int) ([]byte, error) {
	return f.Read(&wire.ReadRequest{VolumeId: f.volumeID, FileId: file.id[:], Offset: int64(offset), Length: int64(length)})
}

func (f *fixture) verifyFile(file testFile) error {
	for offset := 0; offset < len(file.data); offset += wire.PartSize {
		data, err := f.readRange(file, offset, wire.PartSize)
		if err != nil {
			return err
		}
		if !bytes.Equal(data, file.data[offset:min(len(file.data), offset+wire.PartSize)]) {
			return errors.New("read returned wrong bytes")
		}
	}
	return nil
}

func (f *fixture) expectFiles(files ...testFile) {
	f.t.Helper()
	for _, file := range files {
		f.expectCode(f.verifyFile(file), link.CodeOK)
	}
}

func (f *fixture) expectCode(err error, expected link.Code) {
	f.t.Helper()
	if link.GetCode(err) != expected {
		f.t.Fatalf("error is %v (%v); expected %v", err, link.GetCode(err), expected)
	}
}

func (f *fixture) listGenerations() (generations seqset.Set) {
	for _, volume := range f.ListInventory(0) {
		generations = generations.Union(seqset.Set(volume.Generations))
	}
	return generations
}

func (f *fixture) expectInventory(generations ...uint64) {
	f.t.Helper()
	if actual, expected := f.listGenerations(), seqset.Of(generations...); actual != expected {
		f.t.Fatalf("inventory is %x; expected %x (%v)", actual, expected, generations)
	}
	for _, p := range f.listPacks() {
		p.mu.Lock()
		actual, expected := p.copyCount, countExtents(p.entries...)
		p.mu.Unlock()
		f.expectTrue(actual == expected, "the reserve covers %d copies of volume %d; expected %d", actual, p.volumeID, expected)
	}
}

func (f *fixture) expectTrue(condition bool, format string, args ...any) {
	f.t.Helper()
	if !condition {
		f.t.Fatalf(format, args...)
	}
}

func (f *fixture) flipByte(offset int64) {
	f.t.Helper()
	file, err := f.fileSystem.Open(f.getPack(f.volumeID).path)
	f.expectCode(err, link.CodeOK)
	value := make([]byte, 1)
	err = readPadded(file, value, offset)
	f.expectCode(errors.Join(err, writeAt(file, []byte{^value[0]}, offset), file.Sync(), file.Close()), link.CodeOK)
}

func (f *fixture) damageFile(file testFile, offset int64) {
	stored, _ := f.getPack(f.volumeID).findStoredCopy(record{fileID: file.id})
	f.flipByte(stored.getDataOffset() + offset)
}
