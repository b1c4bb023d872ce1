package shardleader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/policy"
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
	observations []observation
	bootID       uint64
	startTime    time.Time
	failureCount int
}

func (p *volumeRelease) listVerifiedFiles(placement uint32) seqset.Set {
	return listIntactFiles(p.verified[placement].observations)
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
	peer    *peerState
	factors policy.Factors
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
	return r.planDuplicateEviction(volume.ID, step.job.files), state.findDestinationError()
}

// planDuplicateEviction returns the step that frees a slot of each of files that has two copies in one churn group.
func (r *releaseScheduler) planDuplicateEviction(volumeID uint64, files seqset.Set) releaseStep {
	job := &trimJob{trimmer: r.trimmer, volumeID: volumeID, files: files, slotCount: r.Settings.GetCopyLimit() - 1, isForRelease: true}
	return releaseStep{run: func(ctx context.Context) error {
		if err := job.run(ctx); !errors.Is(err, errNoSurplusCopy) {
			return err
		}
		return r.newLimitError(volumeID)
	}}
}

// lacksSlot reports whether step copies to a new holder, for which none of its files has a slot.
func (r *releaseScheduler) lacksSlot(volume *catalog.Volume, step releaseStep) bool {
	return step.job != nil && step.job.destination.State == catalog.HolderStaged && step.job.files.Intersect(r.index.listFilesWithFreeSlot(volume)).IsEmpty()
}

// planStepWithHolders returns the drop if holders are verified, else their verification if they suffice on record, else a copy.
// A copy that keeps the files' zones and networks precedes the first two.
func (r *releaseScheduler) planStepWithHolders(state *volumeState, leaving *catalog.Holder, progress *volumeRelease, holders []remainingHolder) (releaseStep, error) {
	volume, floor := state.volume, r.Settings.GetUrgentFloor()
	// Bytes that failed verification may still be the best that is left of a file.
	files := volume.ListCopies(leaving).Union(leaving.Corrupt)
	verified, reachable, expected := newRedundancy(files, floor), newRedundancy(files, floor), newRedundancy(files, floor)
	for _, holder := range holders {
		copies := volume.ListCopies(holder.Holder)
		expected.add(holder.factors.Group, copies.Union(r.index.listArrivingFiles(state, holder.Holder)))
		if holder.peer.IsOnline() {
			reachable.add(holder.factors.Group, copies)
			verified.add(holder.factors.Group, copies.Intersect(progress.listVerifiedFiles(holder.Placement)))
		}
	}
	if reachable.isSufficient() {
		if step := r.planDiversityCopy(state, leaving, holders); step.job != nil {
			return step, nil
		}
	}
	switch {
	case verified.isSufficient():
		return r.planDrop(volume, leaving, progress), nil
	case reachable.isSufficient():
		return r.planVerification(volume, holders, verified, progress), nil
	case expected.isSufficient():
		return releaseStep{}, fmt.Errorf("other holders of volume %016x are reconnecting or still receiving it", volume.ID)
	}
	return r.planCopy(state, holders, expected)
}

func (r *releaseScheduler) planDrop(volume *catalog.Volume, leaving *catalog.Holder, progress *volumeRelease) releaseStep {
	release := r.index.releases[leaving.PeerID]
	var observations []observation
	for _, result := range progress.verified {
		observations = append(observations, result.observations...)
	}
	return releaseStep{
		run: func(ctx context.Context) error {
			r.guard.noteObservations(makeHolderKey(volume, leaving), observations...)
			return r.remover.beginDrop(ctx, volume, leaving)
		},
		finish: func(error) { release.dropTime = time.Now() },
	}
}

// planVerification reads back only as many copies as are needed in addition to the verified ones, from the
// holders with the fastest uplinks.
func (r *releaseScheduler) planVerification(volume *catalog.Volume, holders []remainingHolder, planned *redundancy, progress *volumeRelease) releaseStep {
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
		files := volume.ListCopies(holder.Holder).Intersect(planned.listUseful(holder.factors.Group))
		if files = files.Subtract(progress.listVerifiedFiles(holder.Placement)).Subtract(job.files); holder.peer.IsOnline() && !files.IsEmpty() {
			planned.add(holder.factors.Group, files)
			job.files = job.files.Union(files)
			jobs[holder.Placement], bootIDs[holder.Placement] = job, holder.peer.BootID
		}
	}
	observations := map[uint32]*observation{}
	return releaseStep{
		run: func(ctx context.Context) error {
			var group errgroup.Group
			for placement, job := range jobs {
				result := &observation{}
				observations[placement] = result
				group.Go(func() (err error) {
					*result, err = r.copier.observeCopies(ctx, job)
					return err
				})
			}
			if err := group.Wait(); err != nil {
				return fmt.Errorf("verify the other holders: %w", err)
			}
			return nil
		},
		finish: func(error) {
			for placement, job := range jobs {
				result, exists := progress.verified[placement]
				if !exists {
					result = verification{bootID: bootIDs[placement], startTime: time.Now()}
				}
				result.observations = addObservation(result.observations, *observations[placement])
				if result.failureCount++; job.files.Subtract(job.copied).Intersect(r.getVolume(volume.ID).Live).IsEmpty() {
					result.failureCount = 0
				}
				progress.verified[placement] = result
			}
		},
	}
}

// planCopy repairs the files that would lack copies or groups, on a remaining holder if possible and else on a new one.
func (r *releaseScheduler) planCopy(state *volumeState, holders []remainingHolder, expected *redundancy) (releaseStep, error) {
	step := r.planReplacement(state, holders, func(_ uint64, factors policy.Factors) seqset.Set { return expected.listUseful(factors.Group) })
	if step.job == nil {
		return step, fmt.Errorf("volume %016x needs %d copies in %d churn groups on other peers, and no suitable peer is online",
			state.volume.ID, expected.floor, wire.AcknowledgementGroups)
	}
	return step, nil
}

// planReplacement returns the step that copies the readable files among those that listUseful returns for some peer. It has no job
// if no peer can take any. A peer that has recently released a volume becomes no holder, so that two cannot keep exchanging one.
func (r *releaseScheduler) planReplacement(state *volumeState, holders []remainingHolder, listUseful func(peerID uint64, factors policy.Factors) seqset.Set) releaseStep {
	volume, readable := state.volume, r.index.listReadableFiles(state.volume)
	job := r.transfers.planTransfer(state, holders, func(peerID uint64, factors policy.Factors) seqset.Set {
		if release := r.index.releases[peerID]; release != nil && time.Since(release.dropTime) < releaseRetention && volume.FindPeer(peerID) == nil {
			return ""
		}
		return listUseful(peerID, factors).Intersect(readable)
	})
	if job == nil {
		return releaseStep{}
	}
	job.sourcePeerIDs = r.index.listSources(volume, job.files, job.destination.PeerID)
	return releaseStep{run: func(ctx context.Context) error { return r.writer.repair(ctx, job) }, job: job}
}
