package pack

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/testutil"
)

func TestLossOfFirstIndexBlockKeepsLaterRecords(t *testing.T) {
	f := newFixture(t)
	var files []testFile
	for i := range getBlockCapacity(0) + 3 {
		files = append(files, makeFile(i, uint64(i+1), 300))
	}
	f.storeFiles(files...) // No index copy is written.
	removed, later := files[len(files)-1], files[getBlockCapacity(0):len(files)-1]
	if err := f.removeFile(removed); err != nil {
		t.Fatal(err)
	}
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

func TestRecordSurvivesDamageBeforeIndexCopyIsWritten(t *testing.T) {
	f, file := newFixture(t), makeFile(1, 1, 300)
	f.storeFiles(file)
	f.flipByte(firstBlockOffset + slotSize)
	f.restart()
	err := f.verifyFile(file)
	if err != nil {
		f.expectCode(err, link.CodeNotFound)
	}
	testutil.ExpectFailure(t, "damage to a new index record loses that peer's copy", err)
}
