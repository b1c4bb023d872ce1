package shardleader

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxReplacementRounds bounds the evictions for one request, whose free slots a repair or a returning holder may take.
const maxReplacementRounds = 3

// uploadPlan is a choice of targets among a volume's online holders.
type uploadPlan struct {
	targets []*wire.UploadTarget
	factors []policy.Factors
	// vacancyCount is the number of holders to add so that new content gets its target copies. A volume can have
	// fewer when deleted content returns to it.
	vacancyCount int
	// isUnwritable is set while the file has an excess.
	isUnwritable bool
}

func (p *uploadPlan) getSpread() spread { return countSpread(p.factors) }

// isComplete reports whether the volume needs no further holder.
func (p *uploadPlan) isComplete() bool {
	return p.getSpread().covers(groupSpread) && p.vacancyCount <= 0
}

func (p *uploadPlan) encode(file *catalogpb.FileRecord, isRetry bool) *wire.BeginUploadResponse {
	return &wire.BeginUploadResponse{
		VolumeId: file.VolumeId, Generation: file.Generation, Known: file.State == catalogpb.FileRecord_STATE_COMMITTED,
		Targets: p.targets, IsRetry: isRetry,
	}
}

// planUpload chooses the holders that have the file, then those that the spread needs, and for new content others up
// to the target count. It starts or renews the generation's timeout.
func (u *uploadService) planUpload(table *peertable.Table, file *catalogpb.FileRecord, failedPeerIDs []uint64) *uploadPlan {
	isKnown := file.State == catalogpb.FileRecord_STATE_COMMITTED
	volume, getClass, plan := u.getVolume(file.VolumeId), newClassifier(table), &uploadPlan{}
	// file can be older than a delete. A dead generation has no slots, so nothing would count or remove a copy of it.
	if !volume.Live.Contains(file.Generation) && !volume.Pending.Contains(file.Generation) {
		plan.isUnwritable = true
		return plan
	}
	plan.isUnwritable = u.slots.listUnwritableFiles(table, volume).Contains(file.Generation)
	candidates := make([]*catalog.Holder, 0, len(volume.Holders))
	for index := range volume.Holders {
		// An outdated holder can confirm its copy, but gets no write.
		holder, class := &volume.Holders[index], classMember
		if isKnown && holder.HasFile(file.Generation) {
			class = classCounted
		}
		// The slot of an absent holder's earlier generation fills no vacancy.
		isSuperseded := !getClass(holder).includes(classReachable) && listPossibleSuccessors(volume, holder).Contains(file.Generation)
		if getClass(holder).includes(class) && holder.CanStore(file.Generation) && !isSuperseded {
			candidates = append(candidates, holder)
		}
	}
	required := groupSpread
	if !isKnown {
		required = getRequiredSpread(table)
		plan.vacancyCount = min(int(u.Settings.Target), table.Population.CountOnline()) - len(candidates)
	}
	candidates = slices.DeleteFunc(candidates, func(holder *catalog.Holder) bool {
		return !getClass(holder).includes(classReachable) || slices.Contains(failedPeerIDs, holder.PeerID)
	})
	choose := func(isChosen func(hasCopy bool, factors policy.Factors) bool) {
		candidates = slices.DeleteFunc(candidates, func(holder *catalog.Holder) bool {
			hasCopy := isKnown && holder.HasFile(file.Generation)
			factors := table.Population.GetFactors(table.Find(holder.PeerID).Index)
			if !isChosen(hasCopy, factors) {
				return false
			}
			if !hasCopy && plan.isUnwritable {
				return false
			}
			u.slots.unwrittenSlots.noteUpload(makeHolderKey(volume, holder), file.Generation)
			plan.factors = append(plan.factors, factors)
			plan.targets = append(plan.targets, &wire.UploadTarget{
				PeerId: holder.PeerID, Placement: holder.Placement, HasCopy: hasCopy, VerifyOnly: plan.isUnwritable || !getClass(holder).includes(classWritable),
				Group: factors.Group,
			})
			return true
		})
	}
	choose(func(hasCopy bool, _ policy.Factors) bool { return hasCopy })
	choose(func(_ bool, factors policy.Factors) bool { return improvesSpread(plan.factors, factors, required) })
	choose(func(bool, policy.Factors) bool { return !isKnown && len(plan.targets) < int(u.Settings.Target) })
	// A refused upload of known content must not keep the volume's empty holders from being dropped.
	if !isKnown || plan.isComplete() {
		u.placer.uploads[uploadKey{file.VolumeId, file.Generation}] = time.Now()
	}
	return plan
}

// growVolume gives a file further slots until its online holders span three churn groups. At the copy limit, it replaces
// copies for that. The file stays in its volume, because holders that failed may have a copy of it.
func (u *uploadService) growVolume(ctx context.Context, file *catalogpb.FileRecord, failedPeerIDs []uint64) (*uploadPlan, error) {
	u.placer.countGrowingUpload(file.VolumeId, 1)
	defer u.placer.countGrowingUpload(file.VolumeId, -1)
	for round := 0; ; round++ {
		plan, isFull, err := u.addTargets(ctx, file, failedPeerIDs)
		if !u.getVolume(file.VolumeId).ListFiles().Contains(file.Generation) {
			return nil, newDeadGenerationError(file.VolumeId, file.Generation)
		}
		if err != nil || plan.getSpread().covers(groupSpread) {
			return plan, err
		}
		if !isFull && round < maxReplacementRounds && u.finishPendingRemovals(ctx, file) {
			continue
		}
		groupCount, reason := plan.getSpread().groups, "no other suitable peer is online"
		if isFull {
			reason = "the file is at the copy limit"
		}
		if isFull && round < maxReplacementRounds {
			slotCount := u.Settings.GetCopyLimit()
			if !plan.isUnwritable {
				slotCount -= groupSpread.groups - groupCount
			}
			if err = u.replaceCopies(ctx, file, slotCount, failedPeerIDs); err == nil {
				continue
			}
			// A concurrent repair may have added a group.
			if u.planIntent(file, failedPeerIDs).getSpread().groups > groupCount {
				continue
			}
			reason += ": " + err.Error()
		}
		return nil, link.Errorf(link.CodeUnavailable, "the file's working holders span %d churn groups, %d are needed, and %s",
			groupCount, groupSpread.groups, reason)
	}
}

// finishPendingRemovals reports whether an online holder confirmed a request that had kept it from being a target of file.
func (u *uploadService) finishPendingRemovals(ctx context.Context, file *catalogpb.FileRecord) bool {
	volume, job, requestCount := u.getVolume(file.VolumeId), &trimJob{trimmer: u.trimmer, volumeID: file.VolumeId}, 0
	for _, holder := range volume.Holders {
		finishOrder := job.finishRemoval
		if holder.State == catalog.HolderStaged {
			finishOrder = u.slots.fenceTransfer
		} else if !holder.Dropping && !holder.Unremoved.Contains(file.Generation) {
			continue
		}
		if u.getClass(&holder).includes(classReachable) && ignoreConflict(finishOrder(ctx, volume, &holder)) == nil {
			requestCount++
		}
	}
	return requestCount > len(job.unresponsivePeerIDs)
}

// addTargets reserves free slots for a file. isFull reports that the copy limit keeps the plan from being improved.
func (u *uploadService) addTargets(ctx context.Context, file *catalogpb.FileRecord, failedPeerIDs []uint64) (plan *uploadPlan, isFull bool, err error) {
	select {
	case u.growSemaphore <- struct{}{}:
		defer func() { <-u.growSemaphore }()
	case <-ctx.Done():
		return nil, false, ctx.Err()
	}
	for {
		var peerIDs []uint64
		u.placer.plan(func(table *peertable.Table) {
			plan = u.planUpload(table, file, failedPeerIDs)
			peerIDs = u.selectNewHolders(table, file, plan, failedPeerIDs)
		})
		if plan.isUnwritable || len(peerIDs) == 0 {
			return plan, plan.isUnwritable, nil
		}
		// A peer that departs keeps its slot, so none is reserved unless there are enough for three groups.
		files, slotCount := seqset.Of(file.Generation), u.Settings.GetCopyLimit()-max(1, groupSpread.groups-plan.getSpread().groups)
		if err := u.slots.expireHolders(ctx, file.VolumeId, files, slotCount); err != nil {
			return nil, false, err
		}
		if volume := u.getVolume(file.VolumeId); volume.ListExcess(slotCount, volume.ListSlots).Contains(file.Generation) {
			return plan, true, nil
		}
		_, err = u.slots.reserveSlots(ctx, file.VolumeId, peerIDs[0], files, false)
		if link.GetCode(err) == link.CodeFull {
			return plan, true, nil
		}
		if err != nil && link.GetCode(err) != link.CodeConflict {
			return nil, false, err
		}
	}
}

// replaceCopies reduces a file's slots to slotCount. The work outlasts ctx, so that a file whose verification takes
// longer than a request has its free slots at a retry.
func (u *uploadService) replaceCopies(ctx context.Context, file *catalogpb.FileRecord, slotCount int, failedPeerIDs []uint64) error {
	results := u.replacements.DoChan(fmt.Sprint(file.VolumeId, file.Generation), func() (any, error) {
		// After the request's end, repair would otherwise refill each slot that the job frees.
		u.placer.countGrowingUpload(file.VolumeId, 1)
		defer u.placer.countGrowingUpload(file.VolumeId, -1)
		term, volume := u.term.waitForTerm(), u.getVolume(file.VolumeId)
		for _, holder := range volume.Holders {
			if peer := u.PeerTable.GetPeer(holder.PeerID); u.slots.mayHaveReturned(&holder, &peer) {
				if err := u.slots.rejoinHolder(term, volume, &holder); err != nil {
					return nil, err
				}
			}
		}
		job := &trimJob{
			trimmer: u.trimmer, volumeID: file.VolumeId, files: seqset.Of(file.Generation), slotCount: slotCount,
			isForUpload: true, failedPeerIDs: failedPeerIDs,
		}
		return nil, job.run(term)
	})
	select {
	case result := <-results:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// selectNewHolders returns peers that would improve a plan's spread or fill its vacancies. It returns none if
// they would still not reach three groups, so that a refused upload uses no slot.
func (u *uploadService) selectNewHolders(table *peertable.Table, file *catalogpb.FileRecord, plan *uploadPlan, failedPeerIDs []uint64) (peerIDs []uint64) {
	volume, factors := u.getVolume(file.VolumeId), slices.Clone(plan.factors)
	var indexes []policy.PeerIndex
	for _, target := range plan.targets {
		indexes = append(indexes, table.Find(target.PeerId).Index)
	}
	for !countSpread(factors).covers(groupSpread) || len(peerIDs) < plan.vacancyCount {
		isSpread := countSpread(factors).covers(groupSpread)
		isUseful := func(index policy.PeerIndex) bool {
			// Restoring the groups of stored content is a repair.
			hasRoom := file.State == catalogpb.FileRecord_STATE_COMMITTED || table.Population.HasUploadRoom(index, file.SealedSize)
			return hasRoom && !slices.Contains(failedPeerIDs, table.Peers[index].ID) && !slices.Contains(indexes, index) &&
				(isSpread || improvesSpread(factors, table.Population.GetFactors(index), groupSpread))
		}
		index, ok := findHolderWithoutSlot(table, volume, file.Generation, isUseful)
		if !ok {
			index, ok = u.placer.planner.SelectAdditionalHolder(indexes, file.SealedSize, func(index policy.PeerIndex) bool {
				return volume.FindPeer(table.Peers[index].ID) == nil && isUseful(index)
			})
		}
		if !ok {
			break
		}
		indexes, factors = append(indexes, index), append(factors, table.Population.GetFactors(index))
		peerIDs = append(peerIDs, table.Peers[index].ID)
	}
	if !countSpread(factors).covers(groupSpread) {
		return nil
	}
	return peerIDs
}

// findHolderWithoutSlot returns a useful peer that holds other files of the volume, so that the volume keeps few holders.
func findHolderWithoutSlot(table *peertable.Table, volume *catalog.Volume, generation uint64, isUseful func(policy.PeerIndex) bool) (policy.PeerIndex, bool) {
	for _, holder := range volume.Holders {
		peer := table.Find(holder.PeerID)
		if holder.Unreserved.Subtract(holder.Refused).Contains(generation) && classifyHolder(&holder, peer).includes(classReliable) && peer.Accepting && isUseful(peer.Index) {
			return peer.Index, true
		}
	}
	return 0, false
}
