package pack

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestCopyOfDeletedPackIsWrittenAgain(t *testing.T) {
	f, file := newFixture(t), makeFile(1, 1, 100)
	f.storeFiles(file)
	f.expectCode(f.disk.Remove(f.getPack(f.volumeID).path), link.CodeOK)
	f.storeFiles(file)
	f.restart()
	f.expectFiles(file)
}

func TestDeletedPackThatMaintenanceFindsIsReloadedAtOnce(t *testing.T) {
	f, file, removed := newFixture(t), makeFile(1, 1, 100), makeFile(2, 2, 100)
	f.storeFiles(file, removed)
	f.expectCode(f.removeFile(removed), link.CodeOK)
	p := f.getPack(f.volumeID)
	f.expectCode(f.disk.Remove(p.path), link.CodeOK)
	p.maintain(t.Context())
	_, failure := p.checkFile()
	f.expectTrue(failure != nil, "maintenance did not find that the pack is deleted")
	f.expectProof(file, 0, 100, link.CodeNotFound)
}

func TestVerificationDetectsDeletedPack(t *testing.T) {
	f, file := newFixture(t), makeFile(1, 1, 100)
	f.storeFiles(file)
	request := &wire.ReadRequest{VolumeId: f.volumeID, FileId: file.id[:], Length: 100, IsVerification: true}
	_, err := f.Read(request)
	f.expectCode(err, link.CodeOK)
	f.expectCode(f.disk.Remove(f.getPack(f.volumeID).path), link.CodeOK)
	_, err = f.Read(request)
	f.expectCode(err, link.CodeNotFound)
	f.expectInventory()
}
