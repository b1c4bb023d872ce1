package pack

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

func TestCopyReturnsSoonAfterPassingReadError(t *testing.T) {
	for name, failReads := range map[string]func(*fixture, testFile){
		"copy": func(f *fixture, file testFile) {
			f.setBadSector(f.getDataOffset(file))
			f.expectCode(f.verifyFile(file), link.CodeUnavailable)
		},
		"index": func(f *fixture, _ testFile) {
			f.setBadSector(0)
			f.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, file := newRunningFixture(t), makeFile(1, 1, 9000)
				f.storeFiles(makeFile(2, 2, 9000), file)
				failReads(f, file)
				time.Sleep(12*time.Second + maintenanceInterval/2)
				f.setBadSector(-1)
				time.Sleep(2 * maintenanceInterval)
				f.expectInventory(1, 2)
				f.storeFiles(makeFile(3, 3, 9000))
			})
		})
	}
}

func TestSuccessfulReadEndsMarkAfterLongReadError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, file := newRunningFixture(t), makeFile(1, 1, 9000)
		f.storeFiles(makeFile(2, 2, 9000), file)
		f.setBadSector(f.getDataOffset(file))
		f.expectCode(f.verifyFile(file), link.CodeUnavailable)
		time.Sleep(7 * time.Minute)
		f.setBadSector(-1)
		f.expectInventory(2)
		f.expectFiles(file)
		time.Sleep(2 * maintenanceInterval)
		f.expectInventory(1, 2)
	})
}

func TestUnreadCopyReturnsSoonAfterLongReadError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, file := newRunningFixture(t), makeFile(1, 1, 9000)
		f.storeFiles(makeFile(2, 2, 9000), file)
		f.setBadSector(f.getDataOffset(file))
		f.expectCode(f.verifyFile(file), link.CodeUnavailable)
		time.Sleep(7 * time.Minute)
		f.setBadSector(-1)
		time.Sleep(time.Minute)
		var symptom error
		if !f.listGenerations().Contains(1) {
			symptom = errors.New("the inventory lacks generation 1 a minute after its read errors ended")
		}
		time.Sleep(21 * time.Minute)
		f.expectInventory(1, 2)
		testutil.ExpectFailure(t, "an intact copy stays uncounted after a long read error", symptom)
	})
}

func TestRemovalRewritesPackWithUnreadableHeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, evicted, kept := newRunningFixture(t), makeFile(1, 1, 9000), makeFile(2, 2, 9000)
		f.storeFiles(evicted, kept)
		f.setBadSector(watermarkOffset)
		f.expectCode(f.removeSurplusCopy(evicted), link.CodeOK)
		f.expectInventory(2)
		f.losePower(1)
		f.expectInventory(2)
		f.expectFiles(kept)
		f.expectCode(f.appendFile(evicted), link.CodeFenced)
	})
}
