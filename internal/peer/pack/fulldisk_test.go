package pack

import (
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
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
	_ = f.sendRemoval(removed) // Maintenance could free the space for the second attempt.
	f.runBackgroundWork()
	err := f.sendRemoval(removed)
	if err != nil {
		f.expectCode(err, link.CodeFull)
	}
	testutil.ExpectFailure(t, "removals that leave no hole use up the reserve", err)
}
