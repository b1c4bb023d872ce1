package names

import "sync"

// maxBulkConcurrency bounds the changes in progress, and so their memory and their load on the shards.
const maxBulkConcurrency = 2048

// BulkRunner runs the changes of all bulk requests of an endpoint. It is safe for concurrent use.
type BulkRunner struct{ slots chan struct{} }

// NewBulkRunner returns a BulkRunner.
func NewBulkRunner() BulkRunner { return BulkRunner{make(chan struct{}, maxBulkConcurrency)} }

// RunChanges calls change for each index below count, and returns when all calls have. They run concurrently, so that their
// reads and commands share a Store's calls to each shard.
func (r BulkRunner) RunChanges(count int, change func(index int)) {
	var running sync.WaitGroup
	for index := range count {
		r.slots <- struct{}{}
		running.Go(func() {
			defer func() { <-r.slots }()
			change(index)
		})
	}
	running.Wait()
}
