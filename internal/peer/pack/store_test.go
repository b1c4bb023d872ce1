package pack

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestInterleavedPartsSurviveCompaction(t *testing.T) {
	f := newFixture(t)
	first, second, removed := makeFile(1, 1, 2*wire.PartSize+17), makeFile(2, 2, 2*wire.PartSize), makeFile(3, 3, 50_000)
	f.storeFiles(removed)
	steps := []struct {
		file       testFile
		part       int
		isComplete bool
	}{{first, 2, false}, {second, 0, false}, {first, 2, false}, {first, 0, false}, {second, 1, true}, {second, 1, true}, {first, 1, true}}
	for i, step := range steps {
		if i == 3 {
			f.expectCode(f.removeFile(removed), link.CodeOK)
			f.runBackgroundWork()
			f.expectInventory()
		}
		isComplete, err := f.appendPart(step.file, step.part)
		f.expectTrue(err == nil && isComplete == step.isComplete, "step %d returned %v, %v", i, isComplete, err)
	}
	f.losePower(1)
	f.expectFiles(first, second)
	for _, bounds := range [][2]int{{0, 0}, {1, 1}, {chunkSize - 1, 2}, {12345, wire.PartSize}, {len(first.data) - 1, 1}} {
		data, err := f.readRange(first, bounds[0], bounds[1])
		f.expectTrue(err == nil && bytes.Equal(data, first.data[bounds[0]:][:bounds[1]]), "range %v differs: %v", bounds, err)
	}
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	f, file := newFixture(t), makeFile(1, 1, 100)
	f.storeFiles(file)
	for _, bounds := range [][2]int{{-1, 1}, {0, -1}, {101, 1}, {0, wire.PartSize + 1}} {
		_, err := f.readRange(file, bounds[0], bounds[1])
		f.expectCode(err, link.CodeInvalid)
	}
	for _, request := range []*wire.AppendRequest{
		{},
		{File: file.getEntry(), Offset: 1},
		{File: makeFile(1, 0, 100).getEntry()},
		{File: makeFile(1, 1, 99).getEntry()},
		{File: &wire.FileEntry{FileId: file.id[:], Generation: 1, SealedSize: MaxFileBytes + 1}},
	} {
		_, err := f.Append(request, file.data)
		f.expectCode(err, link.CodeInvalid)
	}
	_, err := f.Append(&wire.AppendRequest{File: file.getEntry(), PayloadCrc32C: 1}, file.data)
	f.expectCode(err, link.CodeCorrupt)
}

func TestDamagedCopyLeavesInventoryUntilReplaced(t *testing.T) {
	f, file := newFixture(t), makeFile(1, 1, 2*wire.PartSize+100)
	f.storeFiles(file)
	usedBytes := f.GetHealth().UsedBytes
	f.storeFiles(file)
	f.expectTrue(f.GetHealth().UsedBytes == usedBytes, "an identical append used space")

	f.damageFile(file, wire.PartSize+chunkSize)
	_, err := f.readRange(file, wire.PartSize, chunkSize)
	f.expectCode(err, link.CodeOK)
	f.expectCode(f.verifyFile(file), link.CodeCorrupt)
	f.expectTrue(f.GetHealth().InventoryVersion == 1, "inventory version is %d", f.GetHealth().InventoryVersion)
	f.runBackgroundWork()
	f.expectCode(f.getPack(testVolume).compact(t.Context()), link.CodeOK)
	f.losePower(1)
	f.expectInventory()
	_, err = f.readRange(file, 0, 10)
	f.expectCode(err, link.CodeOK)

	f.storeFiles(file)
	f.runBackgroundWork()
	f.losePower(2)
	f.expectFiles(file)
	f.expectInventory(1)
	f.expectTrue(f.GetHealth().UsedBytes == usedBytes, "the damaged copy was not reclaimed")
}

// Every byte of a pack with two index blocks belongs to at most one file.
func TestOneFlippedByteLosesAtMostOneFile(t *testing.T) {
	f := newFixture(t)
	var files []testFile
	for i := range getBlockCapacity(0) + 3 {
		files = append(files, makeFile(i, uint64(i+1), 40))
	}
	f.storeFiles(files...)
	f.flipByte(0) // Two flips sync the watermark.
	f.flipByte(0)
	original, size := f.disk, f.GetHealth().UsedBytes
	for offset := int64(0); offset < size; offset += 29 {
		f.disk = original
		f.losePower(0)
		f.flipByte(offset)
		f.restart()
		f.runBackgroundWork()
		lostCount := 0
		for _, file := range files {
			if code := link.GetCode(f.verifyFile(file)); code != link.CodeOK {
				f.expectTrue(code == link.CodeCorrupt || code == link.CodeNotFound, "code is %v", code)
				lostCount++
			}
		}
		f.expectTrue(lostCount <= 1, "flipping byte %d lost %d files", offset, lostCount)
	}
}

func TestStartReadsOnlyIndexesAndBoundsOpenFiles(t *testing.T) {
	f := newFixture(t)
	for f.volumeID = 1; f.volumeID <= 2*maxOpenFiles; f.volumeID++ {
		f.storeFiles(makeFile(1, 1, 30_000))
	}
	f.expectTrue(f.disk.openCount <= maxOpenFiles+1, "%d files are open", f.disk.openCount)
	f.disk.readBytes = 0
	f.restart()
	f.loadRemainingPacks(t.Context())
	const indexCopyBytes = 2 * slotSize
	f.expectTrue(f.disk.readBytes <= 2*maxOpenFiles*(firstBlockOffset+getBlockSize(0)+indexCopyBytes), "start read %d bytes", f.disk.readBytes)
	f.Close()
	f.expectTrue(f.disk.openCount == 0, "%d files are open after Close", f.disk.openCount)
}

func TestListFilesPagesAndLocateSkipsTombstones(t *testing.T) {
	f, kept := newFixture(t), makeFile(0, listPageSize+2, 16)
	var removed []*wire.FileEntry
	for i := 1; i <= listPageSize+1; i++ {
		removed = append(removed, makeFile(i, uint64(i), 16).getEntry())
	}
	f.expectCode(f.Remove(&wire.RemoveRequest{VolumeId: testVolume, Files: removed}), link.CodeOK)
	f.storeFiles(kept)
	f.losePower(1)
	first, _ := f.ListFiles(&wire.ListFilesRequest{VolumeId: testVolume})
	second, _ := f.ListFiles(&wire.ListFilesRequest{VolumeId: testVolume, AfterGeneration: listPageSize})
	f.expectTrue(first.More && len(first.RemovedFiles) == listPageSize && len(first.Files) == 0, "first page is wrong")
	f.expectTrue(!second.More && len(second.RemovedFiles) == 1 && len(second.Files) == 1, "second page is %v", second)
	located, err := f.Locate([][]byte{removed[0].FileId, kept.id[:]})
	f.expectTrue(err == nil && len(located) == 1 && located[0].File.Generation == kept.generation, "Locate returned %v, %v", located, err)
}

func TestActivationProtectsLiveCopiesFromOlderDrops(t *testing.T) {
	f, file := newFixture(t), makeFile(1, 1, 100)
	f.storeFiles(file)
	f.stageFiles(3, makeFile(2, 2, 100))
	f.expectCode(f.DiscardStaged(&wire.PlacementRequest{VolumeId: testVolume, Placement: 3}), link.CodeOK)
	inventory, err := f.Activate(testVolume, 3)
	f.expectTrue(err == nil && inventory.Placement == 3, "Activate returned %v, %v", inventory, err)
	f.losePower(1)
	f.expectCode(f.DropVolume(&wire.DropVolumeRequest{VolumeId: testVolume, Placement: 2}), link.CodeFenced)
	f.expectInventory(1)
}

func TestQuotaRefusesAppendsButNotRemovals(t *testing.T) {
	f, first, second := newFixture(t), makeFile(1, 1, 96_000), makeFile(2, 2, 96_000)
	f.quota = 100_000
	f.restart()
	f.storeFiles(first, first)
	f.expectCode(f.appendFile(second), link.CodeFull)
	f.expectTrue(!f.GetHealth().Accepting && f.GetHealth().Serving, "health is %v", f.GetHealth())
	f.expectTrue(f.GetHealth().FreeBytes != nil && f.GetHealth().GetFreeBytes() == max(f.quota-f.GetHealth().UsedBytes, 0), "health is %v", f.GetHealth())
	f.expectCode(f.removeFile(first), link.CodeOK)
	f.runBackgroundWork()
	f.expectTrue(f.GetHealth().Accepting, "store does not accept after a removal")
	f.storeFiles(second)
}

func TestAppendLeavesKeptShareFree(t *testing.T) {
	f, file := newFixture(t), makeFile(1, 1, 90_000)
	f.quota = 100_000
	f.restart()
	request := &wire.AppendRequest{VolumeId: f.volumeID, Placement: f.placement, File: file.getEntry(), PayloadCrc32C: crc32.Checksum(file.data, castagnoli), KeptFreeShare: 0.11}
	_, err := f.Append(request, file.data)
	f.expectCode(err, link.CodeFull)
	request.WriterId, request.KeptFreeShare = 1, 0.05
	_, err = f.Append(request, file.data)
	f.expectCode(err, link.CodeOK)
}

func TestFullDiskServesRestartsAndRemoves(t *testing.T) {
	for _, hidesFullDisk := range []bool{false, true} {
		f := newFixture(t)
		var files []testFile
		for i := range getBlockCapacity(0) { // The first tombstone needs a new index block.
			files = append(files, makeFile(i, uint64(i+1), 20_000))
		}
		f.storeFiles(files...)
		f.disk.capacity, f.disk.hidesFullDisk = f.disk.computeAllocatedBytes(), hidesFullDisk
		f.expectCode(f.appendFile(makeFile(99, 99, 20_000)), link.CodeFull)
		f.restart()
		f.expectFiles(files...)
		f.expectTrue(f.GetHealth().Serving && (hidesFullDisk || !f.GetHealth().Accepting), "health is %v", f.GetHealth())
		for _, file := range files[:20] {
			f.expectCode(f.removeFile(file), link.CodeOK)
		}
		f.expectCode(f.DropVolume(&wire.DropVolumeRequest{VolumeId: testVolume + 1, Placement: 1}), link.CodeOK)
		f.runBackgroundWork()
		freeBytes := f.disk.capacity - f.disk.computeAllocatedBytes()
		f.expectTrue(freeBytes > 20*20_000, "%d bytes are free after the removals", freeBytes)
		f.losePower(1)
		f.expectFiles(files[20:]...)
		f.expectCode(f.verifyFile(files[0]), link.CodeNotFound)
	}
}

func TestNewerFormatVersionIsRefused(t *testing.T) {
	f := newDiskFixture(t)
	f.Close()
	path := filepath.Join(f.directory, formatPackName(testVolume))
	f.expectCode(os.WriteFile(path, encodeHeader(formatVersion+1, testVolume), 0o600), link.CodeOK)
	_, err := Open(f.dataDirectory, Options{Logger: f.logger})
	f.expectTrue(strings.Contains(fmt.Sprint(err), "version is 2"), "error is %v", err)
}

func TestRestoredPackIsReloadedBeforeAnyAcknowledgement(t *testing.T) {
	f, first, second := newDiskFixture(t), makeFile(1, 1, 100), makeFile(2, 2, 100)
	f.storeFiles(first)
	path := f.getPack(testVolume).path
	backup, err := os.ReadFile(path)
	f.expectCode(err, link.CodeOK)
	f.storeFiles(second)
	f.expectCode(os.WriteFile(path, backup, 0o600), link.CodeOK)
	f.expectCode(f.appendFile(makeFile(3, 3, 100)), link.CodeUnavailable)
	f.runBackgroundWork()
	f.expectInventory(1)
	f.expectTrue(f.GetHealth().InventoryVersion > 0, "inventory version is unchanged")
	f.storeFiles(second)
}

func TestInspectReportsDamageAndOmitsStagedFiles(t *testing.T) {
	f, intact, damaged := newDiskFixture(t), makeFile(1, 1, 100), makeFile(2, 2, 100)
	f.storeFiles(intact, damaged)
	f.stageFiles(2, makeFile(3, 3, 100))
	f.damageFile(damaged, 99)
	copies, err := Inspect(f.dataDirectory)
	f.expectTrue(err == nil && slices.Equal(copies, []CopyStatus{{intact.id, true}, {damaged.id, false}}), "Inspect returned %v, %v", copies, err)
}

func TestReadsAndInspectDuringAppendsRemovalsAndCompaction(t *testing.T) {
	f, kept := newDiskFixture(t), makeFile(0, 1, 100_000)
	f.storeFiles(kept)
	var writers, others sync.WaitGroup
	done := make(chan struct{})
	repeat := func(check func() error) {
		others.Go(func() {
			for {
				if err := check(); err != nil {
					t.Error(err)
					return
				}
				select {
				case <-done:
					return
				default:
				}
			}
		})
	}
	repeat(func() error { f.runBackgroundWork(); return nil })
	repeat(func() error { return f.verifyFile(kept) })
	repeat(func() error {
		copies, err := Inspect(f.dataDirectory)
		if err == nil && (!slices.Contains(copies, CopyStatus{kept.id, true}) || slices.ContainsFunc(copies, func(c CopyStatus) bool { return !c.Intact })) {
			return fmt.Errorf("Inspect returned %v", copies)
		}
		return err
	})
	for writer := range 4 {
		writers.Go(func() {
			for round := range 8 {
				file := makeFile(1+writer, uint64(2+round*4+writer), 10_000+writer*wire.PartSize/2)
				for _, step := range []func(testFile) error{f.appendFile, f.verifyFile, f.removeFile} {
					if err := step(file); err != nil {
						t.Error(err)
					}
				}
			}
		})
	}
	writers.Wait()
	close(done)
	others.Wait()
	f.runBackgroundWork()
	f.expectTrue(f.GetHealth().InventoryVersion == 0, "a read reported damage")
	info, err := os.Stat(f.getPack(testVolume).path)
	f.expectTrue(err == nil && info.Size() < 110_000, "pack is %v, %v", info, err)
}

// A stalled route loses the responses to every part in flight, and their repetitions arrive in any order.
func TestRepeatedLastPartIsConfirmedAfterOtherRepeatedParts(t *testing.T) {
	f, file := newFixture(t), makeFile(1, 1, 3*wire.PartSize+1)
	for step, part := range []int{0, 1, 2, 3, 2, 3} {
		isComplete, err := f.appendPart(file, part)
		f.expectTrue(err == nil && isComplete == (part == 3), "step %d: part %d returned %v and %v", step, part, isComplete, err)
	}
	f.losePower(1)
	f.expectFiles(file)
}

func TestDiskErrorOmitsDataDirectory(t *testing.T) {
	f := newDiskFixture(t)
	f.expectCode(os.Mkdir(f.getOrCreatePack(f.volumeID).path, 0o700), link.CodeOK)
	f.expectCode(os.WriteFile(filepath.Join(f.getPack(f.volumeID).path, "file"), nil, 0o600), link.CodeOK)
	expectRedactedError := func() {
		err := f.appendFile(makeFile(1, 1, 100))
		f.expectCode(err, link.CodeUnavailable)
		f.expectTrue(!strings.Contains(err.Error(), f.dataDirectory), "the error names the data directory: %v", err)
	}
	expectRedactedError()
	f.getPack(f.volumeID).setFailure(errInjected)
	expectRedactedError()
	f.Close()
	expectRedactedError()
}
