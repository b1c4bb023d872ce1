package shardleader

// This file has the probes and verifications that precede a trimJob's evictions.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/copyproof"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// holderReadBack is what a trimJob has learned from reading one holder's copies.
type holderReadBack struct {
	observations []observation
	// unreadable is the files that are damaged, or that the peer itself kept failing to return.
	unreadable seqset.Set
	// unknown is the files whose reads kept failing for other causes. They justify no eviction, but are no reason for one either.
	unknown seqset.Set
	// failureCount counts the reads in a row that gave no verdict.
	failureCount int
}

// listDecidedFiles returns the files that the job does not read again.
func (r holderReadBack) listDecidedFiles() seqset.Set {
	return listIntactFiles(r.observations).Union(r.unreadable).Union(r.unknown)
}

// addResult notes a read of files. isPeerAtFault reports that the peer failed it without losing its connection.
func (r *holderReadBack) addResult(files seqset.Set, result observation, isPeerAtFault bool) {
	r.observations, r.unreadable = addObservation(r.observations, result), r.unreadable.Union(result.damaged)
	undecided := files.Subtract(result.intact).Subtract(result.damaged)
	if r.failureCount++; undecided != files {
		r.failureCount = 0
	}
	switch {
	case r.failureCount >= maxVerificationFailures && isPeerAtFault:
		r.unreadable = r.unreadable.Union(undecided)
	case r.failureCount >= maxVerificationFailures || r.failureCount > 0 && time.Since(result.time) >= peerCallTimeout:
		r.unknown = r.unknown.Union(undecided)
	}
}

func (j *trimJob) listVerifiedFiles(peerID uint64) seqset.Set {
	return listIntactFiles(j.readBacks[peerID].observations)
}

// checkPlan reports whether a plan's probes and verifications had all passed before the call. If not, it does the next ones.
func (j *trimJob) checkPlan(ctx context.Context, volume *catalog.Volume, plan evictionPlan) bool {
	probedIDs := j.listProbedHolders(volume, plan)
	// A read of a suspect copy from an unresponsive peer has a longer timeout than a probe.
	if j.isForUpload {
		return j.probeHolders(ctx, probedIDs) && j.verifyCopies(ctx, volume, plan)
	}
	var haveAllAnswered bool
	var probes sync.WaitGroup
	probes.Go(func() { haveAllAnswered = j.probeHolders(ctx, probedIDs) })
	wasVerified := j.verifyCopies(ctx, volume, plan)
	probes.Wait()
	return haveAllAnswered && wasVerified
}

// probeRemoval reports whether a peer has answered a removal request within probeLifetime. It is safe for concurrent use.
func (j *trimJob) probeRemoval(ctx context.Context, peerID uint64) bool {
	if answerTime, isKnown := j.probeTimes.Load(peerID); isKnown && time.Since(answerTime.(time.Time)) < probeLifetime {
		return true
	}
	if copyproof.ProbeRemoval(ctx, j.Network.Route(peerID), j.volumeID) != nil {
		return false
	}
	j.probeTimes.Store(peerID, time.Now())
	return true
}

// listSuspectCopies returns, by peer ID, the copies on holders that failed the upload, of the files that lose a copy in plan.
// Such a holder may only have been unreachable from the upload's gateway. Those that failed this job too are omitted.
func (j *trimJob) listSuspectCopies(volume *catalog.Volume, plan evictionPlan) map[uint64]seqset.Set {
	var evicted seqset.Set
	for key, files := range plan {
		evicted = evicted.Union(files.Intersect(volume.ListCopies(volume.FindPeer(key.peerID))))
	}
	copies := map[uint64]seqset.Set{}
	for _, peerID := range j.failedPeerIDs {
		holder := volume.FindPeer(peerID)
		if holder == nil || slices.Contains(j.unresponsivePeerIDs, peerID) {
			continue
		}
		if files := evicted.Intersect(volume.ListCopies(holder)).Subtract(j.readBacks[peerID].unreadable); !files.IsEmpty() {
			copies[peerID] = files
		}
	}
	return copies
}

// listProbedHolders returns the peers that lose copies in plan, or have suspect ones.
func (j *trimJob) listProbedHolders(volume *catalog.Volume, plan evictionPlan) []uint64 {
	peerIDs := slices.Collect(maps.Keys(j.listSuspectCopies(volume, plan)))
	for key := range plan {
		peerIDs = append(peerIDs, key.peerID)
	}
	slices.Sort(peerIDs)
	return slices.Compact(peerIDs)
}

// probeHolders reports whether all of peerIDs answer. An eviction that is not confirmed costs a copy and frees no slot.
func (j *trimJob) probeHolders(ctx context.Context, peerIDs []uint64) bool {
	var probes errgroup.Group
	for _, peerID := range peerIDs {
		probes.Go(func() error {
			if j.probeRemoval(ctx, peerID) {
				return nil
			}
			j.markUnresponsive(peerID, false)
			return errPeerRequestFailed
		})
	}
	return probes.Wait() == nil
}

// verifyCopies reports whether the copies on which a plan relies were verified before the call. If not, it compares or reads them.
func (j *trimJob) verifyCopies(ctx context.Context, volume *catalog.Volume, plan evictionPlan) bool {
	comparisons, jobs := j.planComparisons(volume, plan), map[uint64]*copyJob{}
	addRead := func(peerID uint64, files seqset.Set) {
		if files = files.Subtract(j.readBacks[peerID].listDecidedFiles()); peerID == 0 || files.IsEmpty() {
			return
		}
		if jobs[peerID] == nil {
			jobs[peerID] = &copyJob{volumeID: j.volumeID, sourcePeerIDs: []uint64{peerID}, maxFiles: maxVerificationFiles}
		}
		jobs[peerID].files = jobs[peerID].files.Union(files)
	}
	for key, files := range plan {
		if c := comparisons[key]; c != nil {
			files = files.Subtract(c.files)
		}
		addRead(key.remainingPeerID, j.listUnprovenFiles(volume, key, files))
	}
	for peerID, files := range j.listSuspectCopies(volume, plan) {
		addRead(peerID, files)
	}
	var reads sync.WaitGroup
	for key, c := range comparisons {
		reads.Go(func() { j.runComparison(ctx, volume, key, c) })
	}
	var mutex sync.Mutex
	earlier := maps.Clone(j.readBacks)
	for peerID, job := range jobs {
		reads.Go(func() {
			readBack := earlier[peerID]
			if readBack.failureCount > 0 {
				syncutil.Sleep(ctx, time.Duration(readBack.failureCount)*minRetryDelay) // The peer table has the time to show a lost connection.
			}
			result, err := j.copier.observeCopies(ctx, job)
			if err != nil {
				j.Logger.Debug("a remaining copy failed verification", "error", err)
			}
			j.background.Go(func() { j.recordTransfer(ctx, &catalogpb.UpdateCopies{RepairBytes: job.transferredBytes}) })
			mutex.Lock()
			defer mutex.Unlock()
			readBack.addResult(job.files, result, job.hasPeerFailed && j.isConnected(result))
			j.readBacks[peerID] = readBack
		})
	}
	reads.Wait()
	for key, c := range comparisons {
		j.identical[key], j.empty[key] = addObservation(j.identical[key], c.identical), j.empty[key].Union(c.empty)
	}
	return len(comparisons)+len(jobs) == 0
}

// listUnprovenFiles returns those of an eviction's files whose remaining copy must be read back.
func (j *trimJob) listUnprovenFiles(volume *catalog.Volume, key evictionKey, files seqset.Set) seqset.Set {
	holder := volume.FindPeer(key.peerID)
	return files.Subtract(listIntactFiles(j.identical[key])).Subtract(j.empty[key].Intersect(holder.Missing).Subtract(holder.Corrupt))
}
