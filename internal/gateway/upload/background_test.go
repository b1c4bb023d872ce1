package upload

import (
	"context"
	"testing"
)

func TestCancelQueueCancelsOnlyTheOldestOperation(t *testing.T) {
	queue := cancelQueue{limit: 2}
	var contexts []context.Context
	var removals []func()
	for range 3 {
		ctx, cancel := context.WithCancel(t.Context())
		remove, _ := queue.addOperation(cancel)
		contexts, removals = append(contexts, ctx), append(removals, remove)
	}
	for index, ctx := range contexts {
		if (ctx.Err() != nil) != (index == 0) {
			t.Errorf("operation %d has error %v", index, ctx.Err())
		}
		removals[index]()
	}
	if count := queue.countOperations(); count != 0 {
		t.Errorf("%d operations remain; expected 0", count)
	}
}
