package shardleader

// A repair with several destinations has one copyJob for each, which reserves, activates and records its own copies. The jobs
// share two things: their batches go to the gateway in one request, and their activations together stay within floor.

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// errBatchNotShared ends a job that would need reads of its own. Nothing of its batch was sent.
var errBatchNotShared = errors.New("the destination cannot share the reads of the other destinations")

// sharedTransfer is safe for concurrent use.
type sharedTransfer struct {
	// jobs has the planner's first choice first. Only that one can have a destination that is not staged.
	jobs  []*copyJob
	floor int

	mutex sync.Mutex
	// copyingCount is the number of jobs that may send further batches, and waiting has those whose next one is ready.
	copyingCount int
	waiting      []*sharedBatch
	// maxCopiedCount is the progress of the job that is furthest.
	maxCopiedCount int64
	// otherCopies counts the expected copies outside the jobs' destinations.
	otherCopies coverage
	// claims has the jobs that are making copies, in order.
	claims []copyClaim
}

type copyClaim struct {
	job   *copyJob
	files seqset.Set
}

// sharedBatch is one job's part of a request.
type sharedBatch struct {
	ctx         context.Context
	job         *copyJob
	copiedCount int64
	request     *wire.CopyFilesRequest
	// outcomes receives one value.
	outcomes chan batchOutcome
}

// batchOutcome has either the batches for which its receiver must call the gateway, or a result.
type batchOutcome struct {
	batches  []*sharedBatch
	response *wire.CopyFilesResponse
	err      error
}

// listJobs returns the job and those that share its reads.
func (j *copyJob) listJobs() []*copyJob {
	if j.shared == nil {
		return []*copyJob{j}
	}
	return j.shared.jobs
}

// callGateway waits until every job that still copies has a batch, and returns the job's result of their common request.
// isReader is true for the one job that accounts for the bytes read.
func (s *sharedTransfer) callGateway(ctx context.Context, job *copyJob, gateway link.Caller, request *wire.CopyFilesRequest,
) (response *wire.CopyFilesResponse, isReader bool, err error) {
	batch := &sharedBatch{ctx, job, job.copied.Count(), request, make(chan batchOutcome, 1)}
	s.edit(func() {
		s.waiting, s.maxCopiedCount = append(s.waiting, batch), max(s.maxCopiedCount, batch.copiedCount)
	})
	defer context.AfterFunc(ctx, func() {
		s.edit(func() {
			if index := slices.Index(s.waiting, batch); index >= 0 {
				s.waiting = slices.Delete(s.waiting, index, index+1)
				batch.outcomes <- batchOutcome{err: ctx.Err()}
			}
		})
	})()
	outcome := <-batch.outcomes
	if isReader = outcome.batches != nil; isReader {
		sendSharedBatches(gateway, outcome.batches)
		outcome = <-batch.outcomes
	}
	return outcome.response, isReader, outcome.err
}

// finishCopying is called once by each job, when it sends no further batch.
func (s *sharedTransfer) finishCopying(job *copyJob) {
	if s != nil {
		s.edit(func() { s.copyingCount, s.maxCopiedCount = s.copyingCount-1, max(s.maxCopiedCount, job.copied.Count()) })
	}
}

// edit calls change with the mutex held, and then starts the next request if no job is missing from it.
func (s *sharedTransfer) edit(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if change(); len(s.waiting) < s.copyingCount {
		return
	}
	slices.SortFunc(s.waiting, func(a, b *sharedBatch) int { return slices.Index(s.jobs, a.job) - slices.Index(s.jobs, b.job) })
	var batches []*sharedBatch
	for _, batch := range s.waiting {
		if batch.copiedCount < s.maxCopiedCount ||
			len(batches) > 0 && wire.ListGenerations(batch.request.Files) != wire.ListGenerations(batches[0].request.Files) {
			batch.outcomes <- batchOutcome{err: errBatchNotShared}
		} else {
			batches = append(batches, batch)
		}
	}
	if s.waiting = nil; len(batches) > 0 {
		batches[0].outcomes <- batchOutcome{batches: batches}
	}
}

// sendSharedBatches sends the first batch's request with the others' destinations, and passes each its result. The request
// ends with any batch's context, so that no destination is written to after its job has given up the batch.
func sendSharedBatches(gateway link.Caller, batches []*sharedBatch) {
	request := batches[0].request
	ctx, cancel := context.WithCancelCause(batches[0].ctx)
	defer cancel(nil)
	for _, batch := range batches[1:] {
		request.ExtraDestinations = append(request.ExtraDestinations, &wire.ExtraDestination{
			PeerId: batch.request.DestinationPeerId, Placement: batch.request.Placement, KeptFreeShare: batch.request.KeptFreeShare, LagMs: batch.request.LagMs,
		})
		defer context.AfterFunc(batch.ctx, func() { cancel(context.Cause(batch.ctx)) })()
	}
	response, err := wire.CopyFiles.Call(ctx, gateway, request)
	if err != nil && errors.Is(context.Cause(ctx), errBatchPreempted) {
		err = errBatchPreempted
	}
	results := slices.Concat([]*wire.CopyFilesResponse{response}, response.GetExtraResults())
	for index, batch := range batches {
		switch {
		case err != nil:
			batch.outcomes <- batchOutcome{err: err}
		case index < len(results):
			batch.outcomes <- batchOutcome{response: results[index]}
		default: // The gateway is of an earlier release.
			batch.outcomes <- batchOutcome{err: errBatchNotShared}
		}
	}
}

// setOtherCopies follows each assessment of the volume.
func (s *sharedTransfer) setOtherCopies(copies coverage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.otherCopies = copies
}

// claimCopies precedes the first step by which a job's files can become copies. The jobs that claim later count them as made.
func (s *sharedTransfer) claimCopies(job *copyJob, files seqset.Set) {
	if s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.claims = append(s.claims, copyClaim{job, files})
	}
}

// selectBelowFloor returns those of files that are below floor even with the claims that precede the job's.
func (s *sharedTransfer) selectBelowFloor(job *copyJob, files seqset.Set) seqset.Set {
	if s == nil {
		return files
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	copies := s.otherCopies
	copies.partial = slices.Clone(copies.partial)
	for _, claim := range s.claims {
		if claim.job == job {
			break
		}
		copies.add(claim.files.Intersect(copies.live))
	}
	return files.Intersect(copies.listBelow(s.floor))
}

// repairAll runs the jobs of a repair, each of which keeps its own result. It fails only if all do.
func (w *copyWriter) repairAll(ctx context.Context, jobs []*copyJob) error {
	var others sync.WaitGroup
	for _, job := range jobs[1:] {
		others.Go(func() { job.result = w.repair(ctx, job) })
	}
	jobs[0].result = w.repair(ctx, jobs[0])
	if others.Wait(); slices.ContainsFunc(jobs, func(job *copyJob) bool { return job.result == nil }) {
		return nil
	}
	return jobs[0].result
}
