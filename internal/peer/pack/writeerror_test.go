package pack

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (f *fixture) failOperation(failing string, err error) {
	f.disk.setIntercept(func(operation string) error {
		if operation == failing {
			return err
		}
		return nil
	})
}

func TestRestartOmitsCopyWhoseSyncFailed(t *testing.T) {
	f, stored, failed := newFixture(t), makeFile(1, 1, 100), makeFile(2, 2, 5000)
	f.storeFiles(stored)
	f.failOperation("sync", errWriteBack)
	f.expectCode(f.appendFile(failed), link.CodeUnavailable)
	f.disk.setIntercept(nil)
	f.restart()
	f.expectInventory(1)
	f.expectFiles(stored)
}

func TestDescriptorOfUnfinishedWriteStaysOpen(t *testing.T) {
	f, large := newFixture(t), makeFile(1, 1, wire.PartSize+1)
	_, err := f.appendPart(large, 1)
	f.expectCode(err, link.CodeOK)
	isOpenAfterOtherWrites := func(firstVolumeID uint64) bool {
		for other := *f; other.volumeID < testVolume+maxOpenFiles; other.volumeID++ {
			writer := other
			writer.volumeID += firstVolumeID
			writer.storeFiles(makeFile(2, 1, 10))
		}
		opened := f.handles.findOrInsert(f.getPack(testVolume).path, nil)
		if opened != nil {
			f.handles.unpin(opened)
		}
		return opened != nil
	}
	f.expectTrue(isOpenAfterOtherWrites(100), "the descriptor was closed before the sync of its parts")
	_, err = f.appendPart(large, 0)
	f.expectCode(err, link.CodeOK)
	f.expectTrue(!isOpenAfterOtherWrites(200), "the descriptor stayed open after the write")
}

func TestCompactionFailsWriteWhosePartsWereLost(t *testing.T) {
	f, large := newFixture(t), makeFile(1, 1, wire.PartSize+5000)
	_, err := f.appendPart(large, 1)
	f.expectCode(err, link.CodeOK)
	p := f.getPack(testVolume)
	f.disk.update(func() { f.disk.files[p.path].hasWriteError = true })
	f.expectCode(p.compact(t.Context()), link.CodeOK)
	_, err = f.appendPart(large, 0)
	f.expectCode(err, link.CodeUnavailable)
}
