package pack

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestSurplusCopyIsNotListedAsDeleted(t *testing.T) {
	f := newFixture(t)
	surplus, deleted := makeFile(1, 1, 100), makeFile(2, 2, 100)
	f.storeFiles(surplus, deleted)
	f.expectCode(f.removeSurplusCopy(surplus), link.CodeOK)
	f.expectCode(f.removeFile(deleted), link.CodeOK)
	f.runBackgroundWork()
	f.restart()
	f.expectCode(f.verifyFile(surplus), link.CodeNotFound)
	listing, err := f.ListFiles(&wire.ListFilesRequest{VolumeId: f.volumeID})
	f.expectCode(err, link.CodeOK)
	f.expectTrue(len(listing.Files) == 0 && len(listing.RemovedFiles) == 1 && listing.RemovedFiles[0].Generation == 2, "listing is %v", listing)
}

func TestHigherPlacementRestoresSurplusCopy(t *testing.T) {
	file := makeFile(1, 1, 100)
	for name, restore := range map[string]func(*fixture){
		"append": func(f *fixture) { f.storeFiles(file) },
		"activation": func(f *fixture) {
			f.stageFiles(f.placement, file)
			_, err := f.Activate(f.volumeID, f.placement)
			f.expectCode(err, link.CodeOK)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.storeFiles(file)
			f.expectCode(f.removeSurplusCopy(file), link.CodeOK)
			f.expectCode(f.appendFile(file), link.CodeFenced)
			f.placement = 2
			restore(f)
			f.placement = 1
			f.expectCode(f.removeSurplusCopy(file), link.CodeOK)
			f.losePower(1)
			f.expectFiles(file)

			f.placement = 2
			f.expectCode(f.removeSurplusCopy(file), link.CodeOK)
			f.expectCode(f.removeFile(file), link.CodeOK)
			f.runBackgroundWork()
			f.restart()
			f.placement = 3
			f.expectCode(f.appendFile(file), link.CodeFenced)
		})
	}
}

func TestRepeatedAppendProtectsCopyFromLowerSurplusRemoval(t *testing.T) {
	f, first, second := newFixture(t), makeFile(1, 1, 100), makeFile(2, 2, 100)
	f.storeFiles(first, second)
	f.placement = 2
	f.storeFiles(first, second)
	f.losePower(1)
	f.placement = 1
	f.expectCode(f.removeSurplusCopy(first), link.CodeOK)
	f.expectCode(f.removeSurplusCopy(second), link.CodeOK)
	f.expectFiles(first, second)
}

func TestDelayedRewriteKeepsHigherPlacement(t *testing.T) {
	f, file := newFixture(t), makeFile(1, 1, 100)
	f.placement = 2
	f.storeFiles(file)
	f.damageFile(file, 0)
	f.placement = 1
	f.storeFiles(file)
	f.expectCode(f.removeSurplusCopy(file), link.CodeOK)
	f.expectFiles(file)
}

func TestDropKeepsUnexpectedCopy(t *testing.T) {
	f, file := newFixture(t), makeFile(1, 1, 100)
	f.storeFiles(file)
	request := &wire.DropVolumeRequest{VolumeId: f.volumeID, Placement: f.placement, ExpectedAbsent: []byte(seqset.Of(1, 2))}
	f.expectCode(f.DropVolume(request), link.CodeConflict)
	f.expectFiles(file)
	request.ExpectedAbsent = []byte(seqset.Of(2))
	f.expectCode(f.DropVolume(request), link.CodeOK)
	f.expectCode(f.verifyFile(file), link.CodeNotFound)
}
