package transfer

import (
	"context"
	"errors"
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
	// IsBarrier makes this change and the later ones wait for all earlier ones.
	IsBarrier bool
}

// PlanChanges returns the tasks that make changes in a bucket with bulk requests, for RunSequence. An error ends the sequence.
func (b *Batch) PlanChanges(bucket string, changes iter.Seq2[Change, error]) iter.Seq2[Task, error] {
	groupSize := min(changesPerSlot*b.options.Parallelism, client.MaxBulkChanges)
	b.options.Parallelism = bulkRequestCount * groupSize
	return func(yield func(Task, error) bool) {
		leading := &leadingRequests{complete: make(chan struct{})}
		defer leading.endSequence()
		group := &changeGroup{archive: b.archive, bucket: bucket, leading: leading, phase: &sync.WaitGroup{}, previousPhase: &sync.WaitGroup{}}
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
			if change.IsBarrier {
				if !group.yieldTasks(yield) {
					return
				}
				leading.endSequence() // The later requests wait for the retries of the earlier ones.
				group = &changeGroup{archive: b.archive, bucket: bucket, leading: leading, phase: &sync.WaitGroup{}, previousPhase: group.phase}
			}
			if group.paths, group.changes = append(group.paths, change.Path), append(group.changes, change.BulkChange); len(group.paths) == groupSize {
				if !group.yieldTasks(yield) {
					return
				}
				group = &changeGroup{archive: b.archive, bucket: bucket, leading: leading, phase: group.phase, previousPhase: group.previousPhase}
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
	leading *leadingRequests
	// phase counts the unfinished requests since the last barrier, and previousPhase those before it.
	phase, previousPhase *sync.WaitGroup

	once     sync.Once
	outcomes []client.ChangeOutcome
}

// applyChanges repeats the undeletes that did not fit the quota while others succeed, because those may have freed their bytes.
func (g *changeGroup) applyChanges(ctx context.Context, changes []client.BulkChange) []client.ChangeOutcome {
	outcomes := g.archive.ApplyChanges(ctx, g.bucket, changes)
	if refused, indexes := listQuotaRefusals(client.ActionUndelete, changes, outcomes); len(refused) > 0 && len(refused) < len(changes) {
		for position, outcome := range g.applyChanges(ctx, refused) {
			outcomes[indexes[position]] = outcome
		}
	}
	return outcomes
}

// retryRefusedMoves repeats the moves that did not fit the quota once, after the leading requests.
func (g *changeGroup) retryRefusedMoves(ctx context.Context) {
	if refused, indexes := listQuotaRefusals(client.ActionMove, g.changes, g.outcomes); len(refused) > 0 && g.leading.waitForResponses(ctx) {
		for position, outcome := range g.applyChanges(ctx, refused) {
			g.outcomes[indexes[position]] = outcome
		}
	}
}

func listQuotaRefusals(action string, changes []client.BulkChange, outcomes []client.ChangeOutcome) (refused []client.BulkChange, indexes []int) {
	for index, outcome := range outcomes {
		if changes[index].Action == action && errors.Is(outcome.Err, client.ErrQuotaExceeded) {
			refused, indexes = append(refused, changes[index]), append(indexes, index)
		}
	}
	return refused, indexes
}

func (g *changeGroup) yieldTasks(yield func(Task, error) bool) (shouldContinue bool) {
	if len(g.paths) == 0 {
		return true
	}
	g.phase.Add(1)
	recordResponse := g.leading.addRequest()
	for index, path := range g.paths {
		if !yield(Task{Path: path, Run: func(ctx context.Context, _ func(int64)) (bool, error) {
			g.once.Do(func() {
				defer g.phase.Done()
				g.previousPhase.Wait()
				g.outcomes = g.applyChanges(ctx, g.changes)
				recordResponse()
				g.retryRefusedMoves(ctx)
			})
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
