package pack

import (
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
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

func (f *fixture) removeWithMACs(files []testFile) error {
	var entries []*wire.FileEntry
	for _, file := range files {
		entries = append(entries, file.getEntry())
	}
	return f.Remove(&wire.RemoveRequest{VolumeId: f.volumeID, Files: wire.AppendTombstoneMACs(&crypt.Key{}, f.volumeID, entries)})
}

func TestFullDiskExecutesOrderLargerThanReserve(t *testing.T) {
	const removedCount = 2500
	f := newFixture(t)
	files := f.fillDisk(removedCount+2, 600)
	f.expectCode(f.removeWithMACs(files[:removedCount]), link.CodeOK)
	f.losePower(1)
	f.expectFiles(files[removedCount:]...)
	f.expectInventory(removedCount+1, removedCount+2)
	tombstoneCount := len(f.getPack(f.volumeID).selectEntries(kindRemoved))
	f.expectTrue(tombstoneCount == 2*removedCount, "the pack has %d tombstones; expected %d", tombstoneCount, 2*removedCount)
}

func TestMarksLeaveReserveForRemovals(t *testing.T) {
	f := newFixture(t)
	files := f.fillDisk(getBlockCapacity(0), 20_000)
	request := &wire.RemoveRequest{VolumeId: f.volumeID}
	for generation := range uint64(4096) {
		request.Files = append(request.Files, wire.Mark{Generation: generation + 1, Acknowledgement: 1}.Encode())
	}
	f.expectCode(f.Remove(request), link.CodeFull)
	f.expectCode(f.DropVolume(&wire.DropVolumeRequest{VolumeId: testVolume + 1, Placement: 1}), link.CodeOK)
	f.expectCode(f.removeWithMACs(files), link.CodeOK)
	f.runBackgroundWork()
	f.expectCode(f.Remove(request), link.CodeOK)
}

func TestFullDiskRemovesScatteredSmallFiles(t *testing.T) {
	f := newFixture(t)
	var removed []testFile
	for pair := range slices.Chunk(f.fillDisk(5000, 600), 2) {
		removed = append(removed, pair[0])
	}
	_ = f.removeWithMACs(removed) // Maintenance could free the space for the second attempt.
	f.runBackgroundWork()
	err := f.removeWithMACs(removed)
	if err != nil {
		f.expectCode(err, link.CodeFull)
	}
	testutil.ExpectFailure(t, "removals that leave no hole use up the reserve", err)
}
