package pack

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/testutil"
	"github.com/selwyn-commons/holdfast/internal/wire"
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

func TestReadErrorOutlastsRestart(t *testing.T) {
	f, file := newFixture(t), makeFile(1, 1, 3*chunkSize)
	f.storeFiles(file)
	f.setBadSector(f.getDataOffset(file) + chunkSize + 1000)
	f.expectCode(f.verifyFile(file), link.CodeUnavailable)
	f.runAllMaintenance()
	f.expectInventory()
	f.expectIncompleteListings(true)
	f.setBadSector(-1)
	f.restart()
	page, err := f.ListFiles(&wire.ListFilesRequest{VolumeId: f.volumeID})
	f.expectCode(err, link.CodeOK)
	var symptom error
	if len(page.Files) == 0 && !page.IsIncomplete {
		symptom = errors.New("the listing omits an intact copy, and is_incomplete is false")
	}
	testutil.ExpectFailure(t, "a restart forgets that a copy was only unreadable", symptom)
}
