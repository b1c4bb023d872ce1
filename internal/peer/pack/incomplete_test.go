package pack

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (f *fixture) expectIncompleteListings(expected bool) {
	page, err := f.ListFiles(&wire.ListFilesRequest{VolumeId: f.volumeID})
	f.expectCode(err, link.CodeOK)
	f.expectTrue(page.IsIncomplete == expected, "is_incomplete of the listing is %v; expected %v", page.IsIncomplete, expected)
	f.expectTrue(f.HasUnavailablePack(wire.GetVolumeShard(f.volumeID)) == expected, "HasUnavailablePack is %v; expected %v", !expected, expected)
}

func TestListingsAreIncompleteWhileFailedReadIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, file := newRunningFixture(t), makeFile(1, 1, 3*chunkSize)
		f.storeFiles(file)
		time.Sleep(2 * maxScrubDelay)
		failRead := func() {
			f.setBadSector(f.getDataOffset(file) + chunkSize + 1000)
			f.expectCode(f.verifyFile(file), link.CodeUnavailable)
			time.Sleep(3 * maintenanceInterval)
			f.expectInventory()
			f.expectIncompleteListings(true)
		}
		failRead()
		f.setBadSector(-1)
		time.Sleep(2 * retryInterval)
		f.expectInventory(1)
		f.expectIncompleteListings(false)

		// A permanent error must not keep a recovery open.
		failRead()
		time.Sleep(40 * time.Minute)
		f.expectIncompleteListings(true)
		time.Sleep(30 * time.Minute)
		f.expectIncompleteListings(false)
	})
}

func TestListingsOfDamagedCopyAreComplete(t *testing.T) {
	f, file := newFixture(t), makeFile(1, 1, 9000)
	f.storeFiles(file)
	f.damageFile(file, 0)
	f.expectCode(f.verifyFile(file), link.CodeCorrupt)
	f.expectIncompleteListings(false)
}

// markUnreadableCopy stores a copy and leaves it marked, with a bad sector in its last chunk.
func (f *fixture) markUnreadableCopy() testFile {
	file := makeFile(1, 1, 2*scanSize)
	f.storeFiles(file)
	f.setBadSector(f.getDataOffset(file) + 2*scanSize - 1000)
	f.expectCode(f.verifyFile(file), link.CodeUnavailable)
	f.runAllMaintenance()
	f.expectInventory()
	f.expectIncompleteListings(true)
	return file
}

func TestReadErrorOutlastsRestart(t *testing.T) {
	f := newFixture(t)
	f.markUnreadableCopy()
	f.setBadSector(-1)
	f.restart()
	f.expectIncompleteListings(true)
	f.runBackgroundWork()
	f.expectInventory(1)
	f.expectIncompleteListings(false)
}

func TestReadErrorOutlastsReload(t *testing.T) {
	f := newFixture(t)
	f.markUnreadableCopy()
	f.expectCode(f.getPack(f.volumeID).reload(), link.CodeOK)
	f.runBackgroundWork()
	f.expectIncompleteListings(true)
}

func TestFailedReadIsRepeatedAfterRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.markUnreadableCopy()
		f.hasWorkers = true
		f.restart()
		defer f.Close()
		time.Sleep(40 * time.Minute)
		f.expectIncompleteListings(true)
		time.Sleep(30 * time.Minute)
		f.expectInventory()
		f.expectIncompleteListings(false)
	})
}

func TestListingsOfDamagedCopyAreCompleteAfterOneRead(t *testing.T) {
	f, file := newFixture(t), makeFile(1, 1, 2*scanSize)
	f.storeFiles(file)
	f.damageFile(file, scanSize)
	f.expectCode(f.verifyFile(file), link.CodeCorrupt)
	f.runBackgroundWork()
	f.restart()
	version := f.inventoryVersion.Load()
	f.runBackgroundWork()
	f.expectInventory()
	f.expectIncompleteListings(false)
	f.expectTrue(f.inventoryVersion.Load() > version, "the inventory version is still %d; expected a change", version)
}

// holdfast recover lists the damaged copies, and verifies them itself.
func TestReadErrorOutlastsRepetitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		file := f.markUnreadableCopy()
		for range quickRetryCount + 2*maxBackoffSteps {
			time.Sleep(retryInterval << maxBackoffSteps)
			f.runBackgroundWork()
		}
		page, err := f.ListFiles(&wire.ListFilesRequest{VolumeId: f.volumeID, IncludesDamaged: true})
		f.expectCode(err, link.CodeOK)
		f.expectTrue(len(page.Files) == 1, "the listing has %d files; expected the unreadable copy", len(page.Files))
		f.setBadSector(-1)
		f.expectCode(f.verifyFile(file), link.CodeOK)
	})
}
