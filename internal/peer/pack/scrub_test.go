package pack

import (
	"testing"
	"testing/synctest"
	"time"
)

// runScrubFor returns at the given time after the scrub has begun to read data.
func (f *fixture) runScrubFor(duration time.Duration) {
	for initialBytes := f.disk.getReadBytes(); f.disk.getReadBytes() < initialBytes+scanSize; {
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(duration)
}

// Each session reads a third of the store, and less than its last file.
func TestScrubContinuesAcrossRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRunningFixture(t)
		first, small, large := makeFile(1, 1, scrubSaveBytes), makeFile(2, 2, 100), makeFile(3, 3, 2*scrubSaveBytes)
		f.storeFiles(first)
		f.volumeID++
		f.storeFiles(small, large)
		f.damageFile(large, int64(len(large.data)-1))
		runSessions := func(count int) {
			for range count {
				f.restart()
				f.runScrubFor(scrubSaveBytes/scrubBytesPerSecond*time.Second + time.Second/2)
			}
		}
		runSessions(2)
		f.expectInventory(1, 2, 3)
		runSessions(1)
		f.expectInventory(1, 2)

		// A whole pass also covers what precedes the saved position.
		f.damageFile(small, 0)
		f.restart()
		f.runScrubFor(time.Minute)
		f.expectInventory(1)
	})
}

func TestScrubKeepsDailyBudgetAcrossRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const remainingBytes = 2 << 20
		f, file := newRunningFixture(t), makeFile(1, 1, 2*remainingBytes)
		f.storeFiles(file)
		f.damageFile(file, int64(len(file.data)-1))
		f.progress.update(func(state *progress) {
			state.ScrubBudget.spend(minScrubBudgetBytes-remainingBytes, minScrubBudgetBytes)
		})
		initialBytes := f.disk.getReadBytes()
		for range 3 {
			time.Sleep(budgetPeriod / 4)
			f.restart()
		}
		readBytes := f.disk.getReadBytes() - initialBytes
		f.expectTrue(readBytes > remainingBytes-2*scanSize && readBytes <= remainingBytes, "the store read %d bytes; expected about %d", readBytes, remainingBytes)
		f.expectInventory(1)
		time.Sleep(budgetPeriod/4 + idleTimeout)
		f.expectInventory()
	})
}
