package pack

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

func TestLossOfFirstIndexBlockKeepsLaterRecords(t *testing.T) {
	f := newFixture(t)
	var files []testFile
	for i := range getBlockCapacity(0) + 3 {
		files = append(files, makeFile(i, uint64(i+1), 300))
	}
	f.storeFiles(files...)
	removed, later := files[len(files)-1], files[getBlockCapacity(0):len(files)-1]
	if err := f.removeFile(removed); err != nil {
		t.Fatal(err)
	}
	testutil.RequireNoError(t, f.disk.Remove(getIndexCopyPath(f.getPack(testVolume).path)))
	f.invertRange(0, firstBlockOffset+getBlockSize(0))
	for range 2 {
		f.restart()
		f.expectFiles(later...)
		f.expectInventory(later[0].generation, later[1].generation)
		f.runBackgroundWork()
	}
}

func TestStartEndsIfEveryReadFails(t *testing.T) {
	f, file := newFixture(t), makeFile(1, 1, 300)
	f.storeFiles(file)
	f.failOperations(errInjected, "read")
	f.restart()
	f.expectCode(f.verifyFile(file), link.CodeUnavailable)
	f.disk.setIntercept(nil)
	f.runAllMaintenance()
	f.expectFiles(file)
}

// No background work runs, and the power fails just after the last response.
func TestRecordSurvivesDamageBeforeIndexCopyIsWritten(t *testing.T) {
	first, last := makeFile(1, 1, 300), makeFile(2, 2, 300)
	for name, store := range map[string]func(*fixture){
		"first record": func(f *fixture) { f.storeFiles(last) },
		"later record": func(f *fixture) { f.storeFiles(first, last) },
		"after a restart": func(f *fixture) {
			f.storeFiles(first)
			f.restart()
			f.storeFiles(last)
		},
		"activation": func(f *fixture) {
			f.stageFiles(1, last)
			_, err := f.Activate(testVolume, 1)
			f.expectCode(err, link.CodeOK)
		},
		"after an eviction": func(f *fixture) {
			f.storeFiles(last)
			f.expectCode(f.removeSurplusCopy(last), link.CodeOK)
			f.placement++
			f.storeFiles(last)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(20) {
				f := newFixture(t)
				store(f)
				slot := f.getPack(testVolume).log.nextSlot
				if name == "activation" {
					slot-- // A fence follows the copy.
				}
				f.losePower(seed)
				f.flipByte(firstBlockOffset + int64(slot)*slotSize)
				f.restart()
				f.expectFiles(last)
			}
		})
	}
}
