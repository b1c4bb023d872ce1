package pack

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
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
