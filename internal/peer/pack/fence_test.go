package pack

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (f *fixture) fenceFiles(files ...testFile) error {
	request := &wire.RemoveRequest{VolumeId: f.volumeID, Placement: f.placement}
	for _, file := range files {
		request.FencedFiles = append(request.FencedFiles, file.getEntry())
	}
	return f.Remove(request)
}

func TestFenceKeepsCopiesAndRefusesOtherWrites(t *testing.T) {
	f := newFixture(t)
	intact, damaged, absent := makeFile(1, 1, 100), makeFile(2, 2, 100), makeFile(3, 3, 100)
	f.storeFiles(intact, damaged)
	f.damageFile(damaged, 0)
	f.expectCode(f.verifyFile(damaged), link.CodeCorrupt)
	for range 2 {
		f.expectCode(f.fenceFiles(intact, damaged, absent), link.CodeOK)
	}
	f.losePower(1)
	f.expectCode(f.verifyFile(intact), link.CodeOK)
	f.expectCode(f.verifyFile(damaged), link.CodeCorrupt)
	f.expectCode(f.appendFile(absent), link.CodeFenced)
	listing, err := f.ListFiles(&wire.ListFilesRequest{VolumeId: f.volumeID})
	f.expectTrue(err == nil && len(listing.RemovedFiles) == 0, "listing is %v, %v; expected no removed file", listing, err)
	f.placement++
	f.storeFiles(absent)
}

func TestWriteBesideFenceIsRefusedOrKept(t *testing.T) {
	f := newFixture(t)
	for number := range 100 {
		file, result := makeFile(number+1, uint64(number+1), 100), make(chan error)
		go func() { result <- f.appendFile(file) }()
		f.expectCode(f.fenceFiles(file), link.CodeOK)
		readErr, appendErr := f.verifyFile(file), <-result
		f.expectTrue((readErr == nil) == (appendErr == nil), "the append returned %v, and a read after the fence %v", appendErr, readErr)
	}
}

func TestFenceNeedsPlacement(t *testing.T) {
	f := newFixture(t)
	f.placement = 0
	f.expectCode(f.fenceFiles(makeFile(1, 1, 100)), link.CodeInvalid)
}
