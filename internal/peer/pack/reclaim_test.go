package pack

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// fillQuota stores the same files in each of the volumes from 1 to volumeCount, and makes them the quota.
func (f *fixture) fillQuota(volumeCount uint64, fileCount, fileBytes int) (files []testFile) {
	for index := range fileCount {
		files = append(files, makeFile(index, uint64(index+1), fileBytes))
	}
	for f.volumeID = 1; f.volumeID <= volumeCount; f.volumeID++ {
		f.storeFiles(files...)
	}
	f.volumeID, f.quota = 1, f.GetHealth().UsedBytes
	f.SetQuota(f.quota)
	return files
}

// runProbesFor sends the heartbeats that trigger probes, and then lets maintenance finish.
func (f *fixture) runProbesFor(duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(duration / 10) {
		f.GetHealth()
	}
	time.Sleep(5 * maintenanceInterval)
	synctest.Wait()
}

func TestFullStoreWritesAtMostTenTimesWhatItFrees(t *testing.T) {
	for _, failingOperation := range []string{"none", "punch"} {
		t.Run("large packs/"+failingOperation, func(t *testing.T) { checkRemovals(t, failingOperation, 3, 100, 40_000) })
		t.Run("small packs/"+failingOperation, func(t *testing.T) { checkRemovals(t, failingOperation, 10, 40, 5000) })
	}
}

// checkRemovals removes half of a full store's files in random order.
func checkRemovals(t *testing.T, failingOperation string, volumeCount, fileCount, fileBytes int) {
	f := newFixture(t)
	files := f.fillQuota(uint64(volumeCount), fileCount, fileBytes)
	f.failOperation(failingOperation, errors.ErrUnsupported)
	initialBytes, removedBytes, freedBytes := f.disk.writtenBytes, int64(0), int64(0)
	for _, number := range rand.New(rand.NewPCG(1, 0)).Perm(volumeCount * fileCount)[:volumeCount*fileCount/2] {
		f.volumeID = uint64(1 + number/fileCount)
		usedBytes := f.GetHealth().UsedBytes
		f.expectCode(f.removeFile(files[number%fileCount]), link.CodeOK)
		f.runBackgroundWork()
		removedBytes, freedBytes = removedBytes+int64(fileBytes), freedBytes+usedBytes-f.GetHealth().UsedBytes
		writtenBytes := f.disk.writtenBytes - initialBytes
		f.expectTrue(writtenBytes <= 10*removedBytes, "the removal of %d bytes wrote %d", removedBytes, writtenBytes)
		// New files take whatever the quota has regained.
		for f.volumeID = uint64(100 + number); f.appendFile(files[0]) == nil; f.volumeID += 1000 {
		}
		initialBytes = f.disk.writtenBytes - writtenBytes
		// The quota omits the rounding to sectors, and an index block for each volume's tombstones.
		allocatedBytes, slackBytes := f.disk.computePackBytes(), int64(len(f.packs))*sectorSize+int64(volumeCount)*getBlockSize(0)
		f.expectTrue(allocatedBytes <= f.quota+slackBytes, "the packs occupy %d bytes; the quota is %d", allocatedBytes, f.quota)
	}
	writtenBytes := f.disk.writtenBytes - initialBytes
	f.expectTrue(writtenBytes <= 10*freedBytes && freedBytes >= removedBytes*3/4, "%d bytes were removed, %d freed and %d written", removedBytes, freedBytes, writtenBytes)
}

func TestHoleFreesQuotaWithoutCompaction(t *testing.T) {
	f := newFixture(t)
	files := f.fillQuota(1, 20, 100_000)
	f.expectCode(f.removeFile(files[3]), link.CodeOK)
	for range 2 {
		f.runBackgroundWork()
		freeBytes, size := f.GetHealth().GetFreeBytes(), f.getPack(1).size
		f.expectTrue(freeBytes > 90_000 && freeBytes <= 100_064 && size == f.quota, "%d bytes are free, and the pack has %d of %d", freeBytes, size, f.quota)
		f.losePower(1)
	}
}

func TestCompactionsKeepDailyBudgetAcrossRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRunningFixture(t)
		files := f.fillQuota(3, 10, 100_000)
		f.expectTrue(f.spendCompactionBudget(minCompactionBudgetBytes-1_000_000), "a new store has no budget")
		expectCompacted := func(expected string) {
			t.Helper()
			actual := ""
			for _, volume := range f.ListUsage() {
				if volume.PackBytes < 1_000_000 {
					actual += fmt.Sprint(volume.VolumeID)
				}
			}
			f.expectTrue(actual == expected, "volumes %q are compacted; expected %q", actual, expected)
		}
		for f.volumeID = 1; f.volumeID <= 3; f.volumeID++ {
			f.expectCode(f.sendRemoval(files[:2]), link.CodeOK)
		}
		f.runProbesFor(time.Hour)
		expectCompacted("1")
		f.restart()
		f.runProbesFor(budgetPeriod - 2*time.Hour)
		expectCompacted("1")
		f.runProbesFor(2 * time.Hour)
		expectCompacted("123")
	})
}

func TestLoweredQuotaCompactsPacksWithMostGarbage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRunningFixture(t)
		files := f.fillQuota(3, 40, 100_000)
		f.failOperation("punch", errors.ErrUnsupported)
		for f.volumeID = 1; f.volumeID <= 3; f.volumeID++ {
			f.expectCode(f.sendRemoval(files[:f.volumeID]), link.CodeOK)
		}
		f.runProbesFor(time.Minute)
		f.expectTrue(f.GetHealth().UsedBytes == f.quota, "%d bytes are used; expected no compaction at a quota of %d", f.GetHealth().UsedBytes, f.quota)
		f.SetQuota(f.quota - 250_000)
		f.runProbesFor(time.Minute)
		freedBytes := f.quota - f.GetHealth().UsedBytes
		f.expectTrue(freedBytes/100_000 == 3, "%d bytes were freed; expected the 3 files of volume 3", freedBytes)
	})
}

func TestBudgetIsNotRenewedByEarlierClock(t *testing.T) {
	now := time.Unix(1e9, 0)
	budget := dailyBudget{now.Add(100 * budgetPeriod).Unix(), 5}
	if budget.renew(now); budget.SpentBytes != 5 {
		t.Fatalf("budget is %+v after the clock was set back; expected 5 spent bytes", budget)
	}
	if budget.renew(now.Add(budgetPeriod)); budget.SpentBytes != 0 {
		t.Fatalf("budget is %+v a day later; expected no spent bytes", budget)
	}
}

func FuzzProgress(f *testing.F) {
	f.Add(encodeProgress(progress{ScrubPosition: scrubPosition{1, 2, 3}, ScrubBudget: dailyBudget{4, 5}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if state := parseProgress(data); state != (progress{}) && parseProgress(encodeProgress(state)) != state {
			t.Fatalf("%+v changes when it is saved", state)
		}
	})
}
