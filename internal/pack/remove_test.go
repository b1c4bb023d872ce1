package pack

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

func TestSurplusCopyIsNotListedAsDeleted(t *testing.T) {
	f := newFixture(t)
	surplus, deleted := makeFile(1, 1, 100), makeFile(2, 2, 100)
	f.storeFiles(surplus, deleted)
	f.expectCode(f.Remove(&wire.RemoveRequest{VolumeId: f.volumeID, Files: []*wire.FileEntry{surplus.getEntry()}, Surplus: true}), link.CodeOK)
	f.expectCode(f.removeFile(deleted), link.CodeOK)
	f.runChores()
	f.restart()
	f.expectCode(f.verifyFile(surplus), link.CodeNotFound)
	listing, err := f.ListFiles(f.volumeID, 0)
	f.expectCode(err, link.CodeOK)
	f.expectTrue(len(listing.Files) == 0 && len(listing.RemovedFiles) == 1 && listing.RemovedFiles[0].Generation == 2, "listing is %v", listing)
}
