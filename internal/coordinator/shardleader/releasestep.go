package shardleader

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A release replaces a remaining holder whose verification has failed maxVerificationFailures times in a row.
const maxVerificationFailures = 3

// releaseStep is one task towards a release. finish, which may be nil, runs on the maintenance goroutine.
type releaseStep struct {
	run    func(context.Context) error
	finish func(error)
	// job is the transfer that run makes, or nil.
	job *copyJob
}

// verification is the files that one boot of a holder returned intact since startTime.
type verification struct {
	files        seqset.Set
	bootID       uint64
	startTime    time.Time
	failureCount int
}

// redundancy counts the copies and the churn groups of the files that a releasing holder has.
type redundancy struct {
	floor         int
	copies        coverage
	copiesByGroup groupCopies
}

func newRedundancy(files seqset.Set, floor int) *redundancy {
	return &redundancy{floor: floor, copies: coverage{live: files}, copiesByGroup: groupCopies{}}
}

func (r *redundancy) add(group int32, files seqset.Set) {
	files = files.Intersect(r.copies.live)
	r.copies.add(files)
	r.copiesByGroup.add(group, files)
}

func (r *redundancy) listUnspread() seqset.Set {
	return r.copies.live.Subtract(r.copiesByGroup.listSpread(r.copies.live))
}

func (r *redundancy) isSufficient() bool {
	return r.copies.listBelow(r.floor).IsEmpty() && r.listUnspread().IsEmpty()
}

// listUseful returns the files that a copy in a group would bring closer to sufficiency. A file that lacks groups
// needs another group, so that no slot or read is spent on a copy that leaves the same need.
func (r *redundancy) listUseful(group int32) seqset.Set {
	unspread := r.listUnspread()
	return r.copies.listBelow(r.floor).Subtract(unspread).Union(unspread.Subtract(r.copiesByGroup[group]))
}

// remainingHolder is an active holder that stays, or leaves later.
type remainingHolder struct {
	*catalog.Holder
	peer  *peerState
	group int32
}

// planReleaseStep returns the next step, or an error that says why none is possible now.
func (r *releaseScheduler) planReleaseStep(state *volumeState, leaving *catalog.Holder, progress *volumeRelease) (releaseStep, error) {
	volume := state.volume
	if !volume.Pending.IsEmpty() {
		return releaseStep{}, fmt.Errorf("an upload is writing to volume %016x", volume.ID)
	}
	maps.DeleteFunc(progress.verified, func(placement uint32, result verification) bool {
		holder := volume.FindPlacement(placement)
		return holder == nil || r.index.peers[holder.PeerID].BootID != result.bootID || time.Since(result.startTime) > releaseRetention
	})
	holders := r.index.listRemainingHolders(volume, false)
	// A failing holder is asked again only if it cannot be replaced.
	if working := slices.DeleteFunc(slices.Clone(holders), func(holder remainingHolder) bool {
		return progress.verified[holder.Placement].failureCount >= maxVerificationFailures
	}); len(working) < len(holders) {
		if step, err := r.planStepWithHolders(state, leaving, progress, working); err == nil && !r.lacksSlot(volume, step) {
			return step, nil
		}
	}
	step, err := r.planStepWithHolders(state, leaving, progress, holders)
	if err != nil {
		return step, cmp.Or(state.findDestinationError(), err)
	}
	if !r.lacksSlot(volume, step) {
		return step, nil
	}
	// Leaving holders may have the slots that their replacements need. They then go one at a time: beginDrop lets only one of
	// two holders rely on the other.
	others := slices.DeleteFunc(r.index.listRemainingHolders(volume, true), func(holder remainingHolder) bool { return holder.PeerID == leaving.PeerID })
	if alternative, err := r.planStepWithHolders(state, leaving, progress, others); err == nil && alternative.job == nil {
		return alternative, nil
	}
	return step, state.findDestinationError()
}

// lacksSlot reports whether step copies to a new holder, for which none of its files has a slot.
func (r *releaseScheduler) lacksSlot(volume *catalog.Volume, step releaseStep) bool {
	return step.job != nil && step.job.destination.State == catalog.HolderStaged && step.job.files.Intersect(r.index.listFilesWithFreeSlot(volume)).IsEmpty()
}

// planStepWithHolders returns the drop if holders are verified, else their verification if they suffice on record, else a copy.
func (r *releaseScheduler) planStepWithHolders(state *volumeState, leaving *catalog.Holder, progress *volumeRelease, holders []remainingHolder) (releaseStep, error) {
	volume, floor := state.volume, r.Settings.GetUrgentFloor()
	// Bytes that failed verification may still be the best that is left of a file.
	files := volume.ListCopies(leaving).Union(leaving.Corrupt)
	verified, reachable, expected := newRedundancy(files, floor), newRedundancy(files, floor), newRedundancy(files, floor)
	for _, holder := range holders {
		copies := volume.ListCopies(holder.Holder)
		expected.add(holder.group, copies.Union(r.index.listArrivingFiles(state, holder.Holder)))
		if holder.peer.IsOnline() {
			reachable.add(holder.group, copies)
			verified.add(holder.group, copies.Intersect(progress.verified[holder.Placement].files))
		}
	}
	switch {
	case verified.isSufficient():
		return r.planDrop(volume, leaving), nil
	case reachable.isSufficient():
		return r.planVerification(volume, leaving, holders, verified, progress), nil
	case expected.isSufficient():
		return releaseStep{}, fmt.Errorf("other holders of volume %016x are reconnecting or still receiving it", volume.ID)
	}
	return r.planCopy(state, holders, expected)
}

func (r *releaseScheduler) planDrop(volume *catalog.Volume, leaving *catalog.Holder) releaseStep {
	release := r.index.releases[leaving.PeerID]
	return releaseStep{
		run:    func(ctx context.Context) error { return r.remover.beginDrop(ctx, volume, leaving) },
		finish: func(error) { release.dropTime = time.Now() },
	}
}

// planVerification reads back only as many copies as are needed in addition to the verified ones, from the
// holders with the fastest uplinks.
func (r *releaseScheduler) planVerification(volume *catalog.Volume, leaving *catalog.Holder, holders []remainingHolder, planned *redundancy, progress *volumeRelease) releaseStep {
	// After a failure the order stays random, so that a holder that reports a fast uplink cannot block the release.
	if progress.blocker == nil {
		getUplink := func(holder remainingHolder) int64 {
			return cmp.Or(holder.peer.Spec.GetMeasuredUplinkBytesPerSecond(), holder.peer.Spec.GetUplinkBytesPerSecond(), math.MaxInt64)
		}
		slices.SortStableFunc(holders, func(left, right remainingHolder) int { return cmp.Compare(getUplink(right), getUplink(left)) })
	}
	jobs, bootIDs := map[uint32]*copyJob{}, map[uint32]uint64{}
	// A holder that was passed over while groups were lacking may be needed to reach floor.
	for _, holder := range slices.Concat(holders, holders) {
		job := cmp.Or(jobs[holder.Placement], &copyJob{volumeID: volume.ID, sourcePeerIDs: []uint64{holder.PeerID}})
		files := volume.ListCopies(holder.Holder).Intersect(planned.listUseful(holder.group))
		if files = files.Subtract(progress.verified[holder.Placement].files).Subtract(job.files); holder.peer.IsOnline() && !files.IsEmpty() {
			planned.add(holder.group, files)
			job.files = job.files.Union(files)
			jobs[holder.Placement], bootIDs[holder.Placement] = job, holder.peer.BootID
		}
	}
	return releaseStep{
		run: func(ctx context.Context) error {
			var group errgroup.Group
			for _, job := range jobs {
				group.Go(func() error { return r.copier.verifyStoredCopies(ctx, job) })
			}
			if err := group.Wait(); err != nil {
				return fmt.Errorf("verify the other holders: %w", err)
			}
			return nil
		},
		finish: func(error) {
			for placement, job := range jobs {
				result := cmp.Or(progress.verified[placement], verification{bootID: bootIDs[placement], startTime: time.Now()})
				result.files = result.files.Union(job.copied)
				if result.failureCount++; job.files.Subtract(job.copied).Intersect(r.getVolume(volume.ID).Live).IsEmpty() {
					result.failureCount = 0
				}
				progress.verified[placement] = result
				r.guard.noteRemainingCopies(makeHolderKey(volume, leaving), job.sourcePeerIDs[0], job.copied)
			}
		},
	}
}

// planCopy repairs the files that would lack copies or groups, on a remaining holder if possible and else on a new one.
func (r *releaseScheduler) planCopy(state *volumeState, holders []remainingHolder, expected *redundancy) (releaseStep, error) {
	volume, readable := state.volume, r.index.listReadableFiles(state.volume)
	job := r.transfers.planTransfer(state, holders, func(group int32) seqset.Set { return expected.listUseful(group).Intersect(readable) })
	if job == nil {
		return releaseStep{}, fmt.Errorf("volume %016x needs %d copies in %d churn groups on other peers, and no suitable peer is online",
			volume.ID, expected.floor, wire.AcknowledgementGroups)
	}
	job.sourcePeerIDs = r.index.listSources(volume, job.files, job.destination.PeerID)
	return releaseStep{run: func(ctx context.Context) error { return r.writer.repair(ctx, job) }, job: job}, nil
}
