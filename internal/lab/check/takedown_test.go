//go:build linux

package check

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

func (r *scriptedRun) runTakedowns(maxDelay Time) {
	var sequences sync.WaitGroup
	for index := range uint64(scriptedFileCount) {
		sequences.Go(func() { r.workload.runTakedownSequence(r.ctx, rand.New(rand.NewPCG(index, 1)), maxDelay) })
	}
	sequences.Wait()
}

func takeContentDown(r *scriptedRun) {
	r.storeNames()
	r.runTakedowns(retryDelay)
}

// takeContentDownWithoutHolder kills a peer between the uploads and most takedowns.
func takeContentDownWithoutHolder(r *scriptedRun) {
	const maxDelay = 10 * time.Second
	r.storeNames()
	var takedowns sync.WaitGroup
	takedowns.Go(func() { r.runTakedowns(maxDelay) })
	syncutil.Sleep(r.ctx, maxDelay/4)
	r.runDuring(faultKill, r.peers[:2], takedowns.Wait)
}
