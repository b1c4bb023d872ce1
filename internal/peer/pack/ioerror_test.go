package pack

import (
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// failOperations makes the named operations fail with err.
func (f *fixture) failOperations(err error, operations ...string) {
	f.disk.setIntercept(func(operation string) error {
		if slices.Contains(operations, operation) {
			return err
		}
		return nil
	})
}

// setBadSector makes reads of the pack's sector at offset fail. A negative offset ends that.
func (f *fixture) setBadSector(offset int64) {
	f.disk.update(func() {
		f.disk.files[filepath.Join(f.directory, formatPackName(f.volumeID))].badOffset = max(offset+1, 0)
	})
}

func (f *fixture) getDataOffset(file testFile) int64 {
	stored, _ := f.getPack(f.volumeID).findStoredCopy(record{fileID: file.id})
	return stored.getDataOffset()
}

// runAllMaintenance ignores retry delays.
func (f *fixture) runAllMaintenance() {
	for range 3 {
		for _, p := range f.listPacks() {
			p.pendingWork.retryTime, p.pendingWork.reload, p.pendingWork.compaction = time.Time{}, backoff{}, backoff{}
		}
		f.runBackgroundWork()
	}
}

// Each case has its reads fail one at a time, in a start and in the maintenance that follows.
func TestOneFailedReadDestroysNoCopy(t *testing.T) {
	first, second, removed := makeFile(1, 1, 9000), makeFile(2, 2, 2*scanSize), makeFile(3, 3, 9000)
	for name, prepare := range map[string]func(*fixture){
		"records above the watermark": func(f *fixture) { f.flipByte(watermarkOffset) },
		"records only in the index copy": func(f *fixture) {
			f.runBackgroundWork()
			f.invertRange(firstBlockOffset+slotSize, 2*slotSize)
		},
		"compaction of a copy that is marked as damaged": func(f *fixture) {
			f.damageFile(second, 0)
			f.expectCode(f.verifyFile(second), link.CodeCorrupt)
			f.damageFile(second, 0)
			f.runBackgroundWork()
			f.expectCode(f.removeFile(removed), link.CodeOK)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for failedIndex, readCount := 0, 1; failedIndex < readCount; failedIndex++ {
				f := newFixture(t)
				f.storeFiles(first, second, removed)
				prepare(f)
				readCount = 0
				f.disk.setIntercept(func(operation string) error {
					if operation != "read" {
						return nil
					}
					if readCount++; readCount == failedIndex+1 {
						return syscall.EIO
					}
					return nil
				})
				f.restart()
				f.runAllMaintenance()
				f.disk.setIntercept(nil)
				f.restart()
				for _, file := range []testFile{first, second} {
					err := f.verifyFile(file)
					f.expectTrue(err == nil, "failing read %d lost generation %d: %v", failedIndex, file.generation, err)
				}
			}
		})
	}
}

func TestUnpluggedDriveDamagesNoCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, file := newRunningFixture(t), makeFile(1, 1, 100)
		f.storeFiles(file)
		f.failOperations(syscall.EIO, "open", "read", "write", "sync")
		for range 10 {
			f.expectCode(f.verifyFile(file), link.CodeUnavailable)
			time.Sleep(time.Minute)
		}
		f.disk.setIntercept(nil)
		f.expectInventory(1)
		f.expectTrue(f.GetHealth().InventoryVersion == 0, "inventory_version is %d; expected 0", f.GetHealth().InventoryVersion)
	})
}

func TestCopyCountsUnlessItStaysUnreadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, file, removed := newRunningFixture(t), makeFile(1, 1, 3*chunkSize), makeFile(2, 2, 50_000)
		f.storeFiles(file, removed)
		time.Sleep(2 * maxScrubDelay)
		f.setBadSector(f.getDataOffset(file) + chunkSize + 1000)
		f.expectCode(f.verifyFile(file), link.CodeUnavailable)
		f.setBadSector(-1)
		time.Sleep(3 * maintenanceInterval)
		f.expectInventory(1, 2)

		f.setBadSector(f.getDataOffset(file) + chunkSize + 1000)
		f.expectCode(f.verifyFile(file), link.CodeUnavailable)
		time.Sleep(3 * maintenanceInterval)
		f.expectInventory(2)
		f.expectCode(f.verifyFile(file), link.CodeCorrupt)
		_, err := f.readRange(file, 0, chunkSize)
		f.expectCode(err, link.CodeOK)
		request := &wire.DropVolumeRequest{VolumeId: f.volumeID, Placement: f.placement, ExpectedAbsent: []byte(seqset.Of(1))}
		f.expectCode(f.DropVolume(request), link.CodeConflict)
		f.expectCode(f.removeFile(removed), link.CodeOK)
		time.Sleep(3 * maintenanceInterval)

		f.setBadSector(-1)
		time.Sleep(2 * retryInterval)
		f.expectInventory(1)
		f.expectFiles(file)
	})
}

func TestPackWithUnreadableIndexServesItsCopies(t *testing.T) {
	f, first, second := newFixture(t), makeFile(1, 1, 9000), makeFile(2, 2, 9000)
	f.storeFiles(first)
	f.runBackgroundWork()
	f.bypassIndexCopy(func() { f.storeFiles(second) })
	f.setBadSector(firstBlockOffset)
	f.restart()
	f.runAllMaintenance()
	f.expectFiles(first)
	f.expectInventory(1)
	f.expectCode(f.verifyFile(second), link.CodeUnavailable)
	f.expectCode(f.DropVolume(&wire.DropVolumeRequest{VolumeId: f.volumeID, Placement: f.placement}), link.CodeUnavailable)

	f.setBadSector(-1)
	f.runAllMaintenance()
	f.expectFiles(first, second)
	f.expectInventory(1, 2)
}

func TestReadOnlyDiskServesItsReadableCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, file := newRunningFixture(t), makeFile(1, 1, 9000)
		f.storeFiles(file)
		f.flipByte(watermarkOffset) // A start would write it.
		f.stageFiles(2, makeFile(2, 2, 100))
		f.failOperations(syscall.EROFS, "create", "write", "sync", "sync-directory", "rename", "remove", "punch")
		f.restart()
		time.Sleep(syncProbeInterval)
		f.expectTrue(f.probeServing() && !f.GetHealth().Accepting, "health is %v; expected serving and not accepting", f.GetHealth())
		f.expectFiles(file)
		f.expectInventory(1)

		f.setBadSector(f.getDataOffset(file) + 1000)
		f.expectTrue(f.verifyFile(file) != nil, "a read of a bad sector succeeded")
		time.Sleep(3 * maintenanceInterval)
		f.expectTrue(f.probeServing(), "one bad sector stops a read-only disk's serving")
		f.expectInventory()

		time.Sleep(2 * idleTimeout)
		f.disk.setIntercept(nil)
		time.Sleep(syncProbeInterval)
		f.expectTrue(f.probeServing() && f.GetHealth().Accepting, "health is %v; expected a writable disk to accept", f.GetHealth())
	})
}

func TestReadOnlyDiskFailsRemovalProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRunningFixture(t)
		f.storeFiles(makeFile(1, 1, 100))
		f.failOperations(syscall.EROFS, "create", "write", "sync", "sync-directory", "rename", "remove", "punch")
		f.expectCode(f.Remove(&wire.RemoveRequest{VolumeId: f.volumeID}), link.CodeUnavailable)
		f.restart()
		f.expectCode(f.Remove(&wire.RemoveRequest{VolumeId: f.volumeID}), link.CodeUnavailable)

		f.disk.setIntercept(nil)
		time.Sleep(2 * syncProbeInterval)
		f.probeServing()
		f.expectCode(f.Remove(&wire.RemoveRequest{VolumeId: f.volumeID}), link.CodeOK)
	})
}

func TestNextProbeFindsWritableDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRunningFixture(t)
		f.storeFiles(makeFile(1, 1, 100))
		f.failOperations(syscall.EROFS, "create", "write", "sync", "sync-directory", "rename", "remove", "punch")
		f.restart()
		time.Sleep(2 * syncProbeInterval)
		f.expectTrue(f.probeServing() && !f.GetHealth().Accepting, "the read-only disk is not serving, or is accepting")

		f.disk.setIntercept(nil)
		time.Sleep(minProbeInterval)
		f.expectTrue(f.probeServing() && f.GetHealth().Accepting, "the writable disk is not serving and accepting")
	})
}

func TestUnreadableReadOnlyDiskIsFailing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, file := newRunningFixture(t), makeFile(1, 1, 100)
		for f.volumeID = 1; f.volumeID <= maxFailedPacks; f.volumeID++ {
			f.storeFiles(file)
		}
		f.failOperations(syscall.EROFS, "write", "sync")
		for f.volumeID = 1; f.volumeID <= maxFailedPacks; f.volumeID++ {
			f.setBadSector(f.getDataOffset(file))
			f.expectCode(f.verifyFile(file), link.CodeUnavailable)
		}
		f.expectTrue(!f.probeServing(), "a disk that neither reads nor writes is serving")
	})
}

// movePackAway returns a function that puts the pack back.
func (f *fixture) movePackAway() (putBack func()) {
	path := f.getPack(f.volumeID).path
	f.expectCode(f.disk.Rename(path, "trash"), link.CodeOK)
	_, _ = f.Prove(&wire.ProveRequest{VolumeId: f.volumeID, File: makeFile(1, 1, 1).getEntry()}) // It notices the change.
	f.expectInventory()
	return func() { f.expectCode(f.disk.Rename("trash", path), link.CodeOK) }
}

func TestReturnedPackIsFound(t *testing.T) {
	for name, whileAway := range map[string]func(*fixture){
		"running":   func(*fixture) {},
		"restarted": (*fixture).restart,
		"dropped": func(f *fixture) {
			f.expectCode(f.DropVolume(&wire.DropVolumeRequest{VolumeId: f.volumeID, Placement: f.placement}), link.CodeOK)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, file := newRunningFixture(t), makeFile(1, 1, 9000)
				f.storeFiles(file)
				putBack := f.movePackAway()
				whileAway(f)
				time.Sleep(2 * maxScrubDelay)
				putBack()
				f.expectTrue(f.probeServing(), "the store is not serving")
				time.Sleep(2 * maintenanceInterval)
				f.expectFiles(file)
				f.expectInventory(1)
			})
		})
	}
}

func TestReturnedPackIsNotOverwritten(t *testing.T) {
	file, added := makeFile(1, 1, 9000), makeFile(2, 2, 9000)
	t.Run("activation", func(t *testing.T) {
		f := newFixture(t)
		f.storeFiles(file)
		f.movePackAway()()
		f.stageFiles(2, added)
		_, _ = f.Activate(f.volumeID, 2)
		f.restart()
		f.expectFiles(file)
	})
	t.Run("append", func(t *testing.T) {
		f := newFixture(t)
		f.storeFiles(file)
		putBack := f.movePackAway()
		f.storeFiles(makeFile(3, 3, 100))
		putBack()
		f.handles.closeAll()
		f.expectCode(f.appendFile(added), link.CodeUnavailable)
		f.restart()
		f.expectFiles(file)
	})
}

func TestPackThatIsBeingCopiedBackIsNotRewritten(t *testing.T) {
	f, file := newFixture(t), makeFile(1, 1, 9000)
	f.storeFiles(file)
	putBack := f.movePackAway()
	inode := f.disk.files["trash"]
	fullSize := inode.size
	putBack()
	f.expectCode(f.appendFile(file), link.CodeUnavailable)
	for inode.size = 3000; inode.size < fullSize; inode.size += 1000 {
		f.getPack(f.volumeID).pendingWork.retryTime = time.Time{}
		f.runBackgroundWork()
	}
	inode.size = fullSize
	f.runAllMaintenance()
	f.expectFiles(file)
	f.expectInventory(1)
}

func TestUnfinishedFilesCountAgainstFreeSpace(t *testing.T) {
	f, first, second := newFixture(t), makeFile(1, 1, 3*wire.PartSize), makeFile(2, 2, 3*wire.PartSize)
	f.disk.capacity = minKeptFreeBytes + 5*wire.PartSize
	_, err := f.appendPart(first, 0)
	f.expectCode(err, link.CodeOK)
	_, err = f.appendPart(second, 0)
	f.expectCode(err, link.CodeFull)
	f.expectCode(f.DropVolume(&wire.DropVolumeRequest{VolumeId: f.volumeID, Placement: f.placement}), link.CodeOK)
	f.placement++
	f.storeFiles(second)
	f.expectTrue(f.unwrittenBytes.Load() == 0, "unwrittenBytes is %d; expected 0", f.unwrittenBytes.Load())
}

func TestLocateListsPartlyDamagedCopy(t *testing.T) {
	f, file := newFixture(t), makeFile(1, 1, 2*chunkSize)
	f.storeFiles(file)
	f.damageFile(file, 0)
	f.expectCode(f.verifyFile(file), link.CodeCorrupt)
	located, err := f.Locate([][]byte{file.id[:]})
	f.expectTrue(err == nil && len(located) == 1, "Locate returned %v, %v; expected the copy", located, err)
}
