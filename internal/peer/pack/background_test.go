package pack

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (f *fixture) probeServing() bool {
	time.Sleep(minProbeInterval)
	f.GetHealth()
	synctest.Wait()
	return f.GetHealth().Serving
}

func TestAbandonedWritesAndStagedPacksTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRunningFixture(t)
		_, err := f.appendPart(makeFile(1, 1, 2*wire.PartSize), 1)
		f.expectCode(err, link.CodeOK)
		time.Sleep(writeTimeout + 3*maintenanceInterval)
		f.expectTrue(f.GetHealth().UsedBytes < 4096 && f.writeCount.Load() == 0, "health is %v", f.GetHealth())
		f.stageFiles(2, makeFile(2, 2, 100_000))
		time.Sleep(stagingTimeout + 3*maintenanceInterval)
		inventory, err := f.Activate(testVolume, 2)
		f.expectTrue(err == nil && len(inventory.Generations) == 0 && f.GetHealth().UsedBytes < 4096, "Activate returned %v, %v", inventory, err)
	})
}

func TestScrubFindsDamageAndRewritesIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, first, second := newRunningFixture(t), makeFile(1, 1, 100), makeFile(2, 2, 3*scanSize)
		f.storeFiles(first, second)
		f.flipByte(firstBlockOffset + slotSize) // first's record
		f.damageFile(second, 3*scanSize-1)
		time.Sleep(maxScrubDelay + 5*time.Second)
		f.losePower(1)
		f.expectInventory(1)

		f.damageFile(second, 3*scanSize-1) // The second flip restores the byte.
		time.Sleep(maxScrubDelay + 5*time.Second)
		f.expectInventory(1, 2)
	})
}

func TestConcurrentAppendsShareSyncAndStallIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRunningFixture(t)
		f.storeFiles(makeFile(0, 1, 100))
		var syncCount atomic.Int64
		resume := make(chan struct{})
		f.disk.setIntercept(func(operation string) error {
			if operation == "sync" {
				syncCount.Add(1)
				<-resume
			}
			return nil
		})
		var appends sync.WaitGroup
		for i := range 20 {
			appends.Go(func() { f.storeFiles(makeFile(1+i, uint64(2+i), 100)) })
		}
		time.Sleep(stallTimeout)
		f.expectTrue(!f.GetHealth().Serving, "a stalled store is serving")
		close(resume)
		appends.Wait()
		f.expectTrue(syncCount.Load() <= 5, "20 appends and a probe took %d syncs; expected at most two commits of two each", syncCount.Load())
		f.expectTrue(f.probeServing(), "store is not serving after the stall")
	})
}

func TestDiskWhoseSyncsHangKeepsServing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, resume := newRunningFixture(t), make(chan struct{})
		f.storeFiles(makeFile(0, 1, 100))
		f.disk.setIntercept(func(operation string) error {
			if operation == "sync" {
				<-resume
			}
			return nil
		})
		var appends sync.WaitGroup
		appends.Go(func() { f.storeFiles(makeFile(1, 2, 100)) })
		time.Sleep(stallTimeout + maxWriteStall)
		f.expectTrue(f.GetHealth().Serving && !f.GetHealth().Accepting, "health is %v; expected a disk whose syncs hang to serve, and not to accept", f.GetHealth())
		close(resume)
		appends.Wait()
	})
}

func TestProbeFindsFailingDiskAndDeletedFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, file := newRunningFixture(t), makeFile(1, 1, 100)
		f.storeFiles(file)
		f.disk.setIntercept(func(operation string) error {
			if operation == "write" {
				return errInjected
			}
			return nil
		})
		f.expectCode(f.appendFile(makeFile(2, 2, 100)), link.CodeUnavailable)
		f.expectTrue(f.probeServing() && !f.GetHealth().Accepting, "health is %v; expected a disk that fails only writes to serve, and not to accept", f.GetHealth())
		f.expectFiles(file)
		f.failOperations(errInjected, "write", "read")
		f.expectTrue(!f.probeServing(), "a failing store is serving")
		f.disk.setIntercept(nil)
		f.expectTrue(f.probeServing(), "a recovered store is not serving")

		f.expectCode(f.disk.Remove(f.getPack(testVolume).path), link.CodeOK)
		time.Sleep(syncProbeInterval)
		f.expectTrue(f.probeServing() && f.GetHealth().InventoryVersion > 0, "health is %v", f.GetHealth())
		f.expectInventory()
		time.Sleep(2 * maintenanceInterval)
		f.storeFiles(file)

		f.disk.update(func() { clear(f.disk.files) })
		f.expectCode(f.appendFile(file), link.CodeUnavailable)
		f.volumeID++
		f.expectCode(f.appendFile(file), link.CodeUnavailable)
		f.expectTrue(!f.probeServing(), "a store without its directory is serving")
	})
}

func TestIdleStoreUsesDiskOnlyForRareScrubs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, file := newRunningFixture(t), makeFile(1, 1, 100)
		f.storeFiles(file)
		time.Sleep(time.Hour)
		f.damageFile(file, 0)
		var operationCount atomic.Int64
		f.disk.setIntercept(func(operation string) error {
			if operation == "read" || operation == "write" || operation == "sync" {
				operationCount.Add(1)
			}
			return nil
		})
		for range time.Hour / syncProbeInterval {
			time.Sleep(syncProbeInterval)
			f.expectTrue(f.probeServing(), "an idle store is not serving")
		}
		f.expectTrue(operationCount.Load() == 0, "an idle hour had %d reads, writes and syncs", operationCount.Load())
		time.Sleep(idleScrubPause)
		f.expectInventory()
	})
}
