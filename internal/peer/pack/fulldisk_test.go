package pack

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// fillDisk stores fileCount files, and leaves no free space.
func (f *fixture) fillDisk(fileCount, fileBytes int) (files []testFile) {
	for index := range fileCount {
		files = append(files, makeFile(index, uint64(index+1), fileBytes))
	}
	f.storeFiles(files...)
	f.disk.capacity = f.disk.computeAllocatedBytes()
	return files
}

// shrinkReserveToOneStep leaves no free space.
func (f *fixture) shrinkReserveToOneStep() {
	for range f.reserveFileBytes.Load()/reserveStepBytes - 1 {
		f.releaseReserve()
	}
	f.disk.capacity = f.disk.computeAllocatedBytes()
}

func (f *fixture) sendRemoval(files []testFile) error {
	var entries []*wire.FileEntry
	for _, file := range files {
		entries = append(entries, file.getEntry())
	}
	return f.Remove(&wire.RemoveRequest{VolumeId: f.volumeID, Files: entries})
}

func TestFullDiskExecutesOrderLargerThanReserve(t *testing.T) {
	const removedCount = 5000
	f := newFixture(t)
	files := f.fillDisk(removedCount+2, 600)
	f.shrinkReserveToOneStep()
	f.expectCode(f.sendRemoval(files[:removedCount]), link.CodeOK)
	f.losePower(1)
	f.expectFiles(files[removedCount:]...)
	f.expectInventory(removedCount+1, removedCount+2)
	tombstoneCount := len(f.getPack(f.volumeID).selectEntries(kindRemoved))
	f.expectTrue(tombstoneCount == removedCount, "the pack has %d tombstones; expected %d", tombstoneCount, removedCount)
}

func TestFullDiskRemovesScatteredSmallFiles(t *testing.T) {
	f := newFixture(t)
	var removed []testFile
	for pair := range slices.Chunk(f.fillDisk(10_000, 600), 2) {
		removed = append(removed, pair[0])
	}
	f.expectCode(f.sendRemoval(removed), link.CodeOK)
	f.losePower(1)
	copyCount := len(f.getPack(f.volumeID).selectEntries(kindCopy))
	f.expectTrue(copyCount == 5000, "the pack has %d copies; expected 5000", copyCount)
}

// An earlier release leaves a reserve of one step. Each order's index copy competes for the released space.
func TestFullDiskRemovesFilesOfEarlierReleaseInManyOrders(t *testing.T) {
	f := newFixture(t)
	files := f.fillDisk(6000, 600)
	f.shrinkReserveToOneStep()
	f.disk.capacity = 0
	f.restart()
	f.disk.capacity = f.disk.computeAllocatedBytes()
	f.disk.setIntercept(func(operation string) error {
		if operation == "punch" {
			return errors.ErrUnsupported
		}
		return nil
	})
	for order := range slices.Chunk(files, 500) {
		f.expectCode(f.sendRemoval(order), link.CodeOK)
	}
	f.expectInventory()
}

func TestReserveFollowsNumberOfCopies(t *testing.T) {
	f := newFixture(t)
	expectSteps := func(expected int64) {
		t.Helper()
		f.updateFreeSpace()
		size := f.disk.files[filepath.Join(f.directory, reserveFileName)].size
		f.expectTrue(size == expected*reserveStepBytes, "the reserve has %d bytes; expected %d steps", size, expected)
	}
	files := f.fillDisk(1500, 100)
	f.disk.capacity = 0
	expectSteps(3)
	f.expectCode(f.sendRemoval(files[:500]), link.CodeOK)
	expectSteps(2)
	f.expectCode(f.DropVolume(&wire.DropVolumeRequest{VolumeId: f.volumeID, Placement: 1}), link.CodeOK)
	expectSteps(1)
	f.placement = 2
	f.stageFiles(f.placement, files[500:]...)
	f.activatePlacement()
	expectSteps(2)
}

// Each tombstone can need a further block of the file system in its pack and in the index copy.
func TestFullDiskRemovesSmallFilesOfManyVolumes(t *testing.T) {
	const volumeCount, fileCount = 300, 30
	f := newFixture(t)
	files := map[uint64][]testFile{}
	for f.volumeID = 1; f.volumeID <= volumeCount; f.volumeID++ {
		f.disk.capacity = 0
		files[f.volumeID] = f.fillDisk(fileCount, 600)
	}
	for f.volumeID = 1; f.volumeID <= volumeCount; f.volumeID++ {
		f.expectCode(f.sendRemoval(files[f.volumeID][3:4]), link.CodeOK)
		f.expectCode(f.sendRemoval(files[f.volumeID][10:11]), link.CodeOK)
	}
}
