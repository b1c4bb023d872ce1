//go:build linux

package check

import (
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

func (r *scriptedRun) newNameStep(method Method, gatewayIndex int) func() error {
	return func() error { r.sendNameRequests(method, gatewayIndex); return nil }
}

// storeNames returns once every log store has the names.
func (r *scriptedRun) storeNames() {
	r.storeFiles(1)
	r.sendNameRequests(MethodPut, 0)
	r.checkError(r.waitForRefill(r.ctx))
}

func (r *scriptedRun) readNamesAfterOldDisks(makeChanges func() error) {
	r.storeNames()
	r.checkError(r.replaceDisks(r.ctx, Fault{Kind: faultOldDisk, Nodes: r.coordinators}, nil, makeChanges))
	r.sendNameRequests(MethodHead, 0)
}

func deleteNamesBeforeOldDisks(r *scriptedRun) {
	r.readNamesAfterOldDisks(r.newNameStep(MethodDelete, 0))
}

// deleteNamesWithoutStores stops the coordinators before the log stores can write again.
func deleteNamesWithoutStores(r *scriptedRun) {
	r.readNamesAfterOldDisks(func() error {
		r.runDuring(faultWriteErrors, r.gateways, func() {
			r.sendNameRequests(MethodDelete, 0)
			r.waitForRecovery() // The leaders store their positions on peers.
			r.freezeNodes(r.coordinators)
		})
		return nil
	})
}

func readNamesBesideLaggingStore(r *scriptedRun) {
	r.storeNames()
	r.checkError(r.startBesideLaggingStore(r.ctx, r.gateways[:1], r.newNameStep(MethodDelete, 1), func() error {
		r.waitForRecovery()
		r.sendNameRequests(MethodHead, 0)
		return nil
	}))
}

func deleteNamesWithoutOneStore(r *scriptedRun) {
	r.storeNames()
	r.runDuring(faultKill, r.gateways[1:2], func() {
		r.waitForRecovery()
		r.sendNameRequests(MethodDelete, 0)
	})
}

func readNamesAfterPowerCut(r *scriptedRun) {
	r.storeNames()
	r.checkError(r.cutPower(r.ctx, faultKill, []string{r.coordinators[0], r.gateways[1]}, func() error {
		syncutil.Sleep(r.ctx, 2*r.getRecoveryDelay())
		r.sendNameRequests(MethodHead, 0)
		return nil
	}))
}

// readDeletedFileAtOldGateway gives gateway 0 a disk from before a delete, and a holder that missed it, but no other server.
func readDeletedFileAtOldGateway(r *scriptedRun) {
	stored := r.storeFiles(1)[0]
	others := excludeNodes(r.listServers(), r.gateways[:1])
	r.checkError(r.useSnapshots(r.gateways[:1], func(snapshots map[string]string) error {
		r.runDuring(faultKill, r.listHolders(stored), func() {
			r.sendRequests(MethodDelete, 0, stored)
			r.freezeNodes(r.listServers())
		})
		r.runDuring(faultKill, others, func() {
			r.checkError(r.applyFault(r.ctx, injection{Fault: Fault{Kind: faultOldDisk, Nodes: r.gateways[:1]}}, snapshots, r.ctx.Err))
			r.waitForRecovery()
			r.sendRequests(MethodGet, 0, stored)
		})
		return nil
	}))
}

func readAtGatewayRestartedWithoutCatalog(r *scriptedRun) {
	files := r.storeFiles(1)
	r.runDuring(faultKill, r.coordinators, func() {
		r.runDuring(faultKill, r.gateways[:1], func() {})
		r.waitForRecovery()
		r.sendRequests(MethodGet, 0, files...)
	})
}

func changeStacks(r *scriptedRun) {
	r.storeNames()
	for range scriptedFileCount {
		r.workload.runStackSequence(r.ctx, r.random, retryDelay)
	}
}

func changeVersions(r *scriptedRun) {
	r.storeNames()
	for range scriptedFileCount {
		r.workload.runVersionSequence(r.ctx, r.random, retryDelay)
	}
}

func changeAlbums(r *scriptedRun) {
	r.storeNames()
	for range scriptedFileCount {
		r.workload.runAlbumSequence(r.ctx, r.random, retryDelay)
	}
}

func fillQuotas(r *scriptedRun) {
	r.storeNames()
	if err := r.setQuotas(r.ctx); err != nil {
		r.t.Fatal(err)
	}
	for _, bucket := range r.workload.quotaBuckets {
		r.workload.runQuotaSequence(r.ctx, r.random, bucket, scriptedFileCount, retryDelay)
	}
}
