package transfer

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/client"
)

const (
	// A task that is refused for overload continues with overloadWeightFactor times the slots, until it runs alone.
	overloadWeightFactor = 4
	// overloadTimeout is how long tasks that run alone are retried while none succeeds.
	overloadTimeout = time.Minute
)

// heldSlots is one task's weight of a batch's slots.
type heldSlots struct {
	slots             *semaphore.Weighted
	maxWeight, weight int64
}

// increaseWeight reports whether the task now has more slots. It fails if the task already has maxWeight, or when ctx ends.
func (h *heldSlots) increaseWeight(ctx context.Context) bool {
	if h.weight == h.maxWeight || ctx.Err() != nil {
		return false
	}
	h.slots.Release(h.weight)
	if h.weight = min(overloadWeightFactor*h.weight, h.maxWeight); h.slots.Acquire(ctx, h.weight) != nil {
		h.weight = 0
	}
	return h.weight > 0
}

// recordOverload takes the refusal of a task that runs alone, and reports whether overloadTimeout allows a retry.
func (b *Batch) recordOverload() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// The success of a request outside a task is not recorded, so a long time without refusals ends an overload too.
	if b.overloadStartTime.IsZero() || time.Since(b.lastOverloadTime) > overloadTimeout {
		b.overloadStartTime = time.Now()
	}
	b.lastOverloadTime = time.Now()
	return time.Since(b.overloadStartTime) < overloadTimeout
}

// WithOverloadRetry returns the context of a command's requests outside tasks, which are then retried like a task that runs alone.
func (b *Batch) WithOverloadRetry(ctx context.Context) context.Context {
	return client.WithOverloadRetry(ctx, b.recordOverload)
}

// runWithBackoff runs task, with fewer others beside it after each refusal, because the batch's own transfers may be the overload.
func (b *Batch) runWithBackoff(ctx context.Context, task Task, held *heldSlots, onProgress func(int64)) (isUnchanged bool, err error) {
	if b.isRepeatable {
		ctx = client.WithOverloadRetry(ctx, nil)
		for {
			if isUnchanged, err = task.Run(ctx, onProgress); !isOverloaded(err) || !held.increaseWeight(ctx) {
				return isUnchanged, err
			}
		}
	}
	// An attempt before the refusal may have made the change, so only the client can repeat it, with the same idempotency key.
	var mutex sync.Mutex
	return task.Run(client.WithOverloadRetry(ctx, func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return held.increaseWeight(ctx) || ctx.Err() == nil && b.recordOverload()
	}), onProgress)
}
