package transfer

import (
	"context"
	"iter"
	"sync"

	"github.com/selwyn-commons/holdfast/client"
)

const (
	// A bulk request has changesPerSlot changes for each unit of Options.Parallelism.
	changesPerSlot = 8
	// bulkRequestCount requests are in flight, so that the gateways work while the client lists and encodes.
	bulkRequestCount = 4
)

// Change is the work for one name.
type Change struct {
	client.BulkChange
	// Path names it in messages.
	Path string
	// Size is that of a copy's source.
	Size int64
	// Err, if not nil, is reported in place of the change.
	Err error
}

// PlanChanges returns the tasks that make changes in a bucket with bulk requests, for RunSequence. An error ends the sequence.
func (b *Batch) PlanChanges(bucket string, changes iter.Seq2[Change, error]) iter.Seq2[Task, error] {
	groupSize := min(changesPerSlot*b.options.Parallelism, client.MaxBulkChanges)
	b.options.Parallelism = bulkRequestCount * groupSize
	return func(yield func(Task, error) bool) {
		group := &changeGroup{archive: b.archive, bucket: bucket}
		for change, err := range changes {
			if err != nil {
				_ = group.yieldTasks(yield) && yield(Task{}, err)
				return
			}
			if change.Err != nil {
				if !yield(Task{Path: change.Path, Run: func(context.Context, func(int64)) (bool, error) { return false, change.Err }}, nil) {
					return
				}
				continue
			}
			if group.paths, group.changes = append(group.paths, change.Path), append(group.changes, change.BulkChange); len(group.paths) == groupSize {
				if !group.yieldTasks(yield) {
					return
				}
				group = &changeGroup{archive: b.archive, bucket: bucket}
			}
		}
		group.yieldTasks(yield)
	}
}

// changeGroup is one bulk request, which the first of its tasks sends.
type changeGroup struct {
	archive *client.Client
	bucket  string
	paths   []string
	changes []client.BulkChange

	once     sync.Once
	outcomes []client.ChangeOutcome
}

func (g *changeGroup) yieldTasks(yield func(Task, error) bool) (shouldContinue bool) {
	for index, path := range g.paths {
		if !yield(Task{Path: path, Run: func(ctx context.Context, _ func(int64)) (bool, error) {
			g.once.Do(func() { g.outcomes = g.archive.ApplyChanges(ctx, g.bucket, g.changes) })
			if outcome, action := g.outcomes[index], g.changes[index].Action; action != client.ActionCopy && action != client.ActionMove {
				return outcome.IsUnchanged, outcome.Err
			}
			return false, ExplainConflict(g.outcomes[index].Err)
		}}, nil) {
			return false
		}
	}
	return true
}
