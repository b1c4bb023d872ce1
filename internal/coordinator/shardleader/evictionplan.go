package shardleader

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// evictionKey names a holder that loses slots, and the holder whose copies are read back first. remainingPeerID is 0
// for empty slots of files that have no readable copy.
type evictionKey struct{ peerID, remainingPeerID uint64 }

// evictionPlan holds the files of each eviction.
type evictionPlan map[evictionKey]seqset.Set

// fileSlot is one holder's slot of one file.
type fileSlot struct {
	peer *peertable.Peer
	// isReadable is a copy on an active, online holder that is not known to be damaged.
	hasCopy, isReadable, isEvictable bool
	// hasUncountedBytes is set if an active, online holder has an evicted copy or an earlier generation of the file.
	hasUncountedBytes bool
	// isSuspect is set if the peer is too slow, or fails audits, the upload or a read of the file. isCorrupt is such a failure on record.
	isSuspect, isCorrupt bool
	// isVerified is set once the job has read the copy back, and isUnknown once it has given that up without a verdict.
	isVerified, isUnknown bool
	// isUnwritten is set for a slot of listUnwrittenSlots, unless the job frees a slot for a repair.
	isUnwritten bool
}

// getValue orders slots for eviction: an empty one goes before uncounted bytes, those before a copy, and a suspect peer's before another's.
func (s fileSlot) getValue() (value int) {
	if s.hasCopy {
		value += 4
	} else if s.hasUncountedBytes {
		value += 2
	}
	if !s.isSuspect && !s.peer.Releasing {
		value++
	}
	return value
}

func compareSlotValues(left, right fileSlot) int { return left.getValue() - right.getValue() }

// planEvictions decides once for each set of files that have the same slots and copies.
func (j *trimJob) planEvictions(table *peertable.Table, volume *catalog.Volume, excess seqset.Set) evictionPlan {
	plan := evictionPlan{}
	for !excess.IsEmpty() {
		files, slots := j.describeFirstFile(table, volume, excess)
		evicted, remainingPeerID := j.selectEvictedSlots(table, slots)
		for _, slot := range evicted {
			key := evictionKey{slot.peer.ID, remainingPeerID}
			plan[key] = plan[key].Union(files)
		}
		excess = excess.Subtract(files)
	}
	return plan
}

// describeFirstFile returns the slots of the first of files, and those of files that have equal slots.
func (j *trimJob) describeFirstFile(table *peertable.Table, volume *catalog.Volume, files seqset.Set) (seqset.Set, []fileSlot) {
	generation := files.GetMinimum()
	// splitBy reports whether set has the generation, and keeps the files for which the answer is the same.
	splitBy := func(set seqset.Set) (isMember bool) {
		files, isMember = selectEqualMembership(files, set, generation)
		return isMember
	}
	splitBy(volume.Live)
	var slots []fileSlot
	for index := range volume.Holders {
		holder := &volume.Holders[index]
		if !splitBy(volume.ListSlots(holder)) {
			continue
		}
		peer := table.Find(holder.PeerID)
		isUsable, isDamaged := classifyHolder(holder, peer).includes(classWritable|classOnline), splitBy(j.readBacks[peer.ID].unreadable.Union(holder.Corrupt))
		hasCopy := splitBy(volume.ListCopies(holder).Union(holder.Corrupt))
		isResponsive := !slices.Contains(j.unresponsivePeerIDs, peer.ID) || slices.Contains(j.keepingPeerIDs, peer.ID) && !splitBy(holder.Unremoved)
		slots = append(slots, fileSlot{
			peer: peer, hasCopy: hasCopy, isReadable: isUsable && hasCopy && !isDamaged,
			hasUncountedBytes: isUsable && !hasCopy && splitBy(holder.Unremoved.Intersect(volume.Live).Union(j.superseded[peer.ID].files)),
			isUnknown:         splitBy(j.readBacks[peer.ID].unknown),
			isCorrupt:         splitBy(holder.Corrupt),
			isEvictable:       isUsable && isResponsive && (!j.isForRepair || splitBy(j.obstructingSlots[peer.ID])),
			isVerified:        j.isForUpload && j.listVerifiedFiles(peer.ID).Contains(generation),
			isSuspect:         isDamaged || peer.Distrusted || isTooSlow(peer) || slices.Contains(j.failedPeerIDs, peer.ID),
			isUnwritten:       !j.isForRepair && splitBy(j.slots.listUnwrittenSlots(volume, holder).Union(j.slots.listEmptyRestoredSlots(volume, holder))),
		})
	}
	return files, slots
}

// selectEvictedSlots returns the slots that one file loses, and the remaining holder whose copy justifies that.
func (j *trimJob) selectEvictedSlots(table *peertable.Table, slots []fileSlot) (evicted []fileSlot, remainingPeerID uint64) {
	for len(slots) > j.slotCount {
		candidates := filterSlots(slots, func(slot fileSlot) bool { return j.canEvict(table, slots, slot) })
		if len(candidates) == 0 && j.isForUpload {
			return nil, 0
		}
		if len(candidates) == 0 {
			break
		}
		worst := j.selectWorstSlot(table, slots, candidates)
		evicted, slots = append(evicted, worst), filterSlots(slots, func(slot fileSlot) bool { return slot != worst })
	}
	// The holder that rejoined last is preferred, so that it replaces another only with copies that it has.
	if readable := filterSlots(slots, fileSlot.canJustifyEviction); len(readable) > 0 {
		slices.Reverse(readable)
		remainingPeerID = slices.MaxFunc(readable, compareSlotValues).peer.ID
	}
	return evicted, remainingPeerID
}

func (j *trimJob) canEvict(table *peertable.Table, slots []fileSlot, slot fileSlot) bool {
	others := filterSlots(slots, func(other fileSlot) bool { return other != slot })
	if !slot.isEvictable || j.isForRepair && !slot.peer.Distrusted && !slot.isCorrupt ||
		slot.hasCopy && !slices.ContainsFunc(others, fileSlot.canJustifyEviction) {
		return false
	}
	// The guard would keep these bytes, and an evicted slot takes no write.
	if slot.hasUncountedBytes && !slices.ContainsFunc(others, func(other fileSlot) bool {
		return other.canJustifyEviction() || other.hasUncountedBytes && hasPrecedence(other.peer.ID, slot.peer.ID)
	}) {
		return false
	}
	if j.isForRelease {
		return isDuplicateCopy(table, slot, others)
	}
	if !j.isForUpload {
		if slot.hasCopy && !j.isForRepair && !j.leavesEnoughCopies(table, slots, others) {
			return false
		}
		return !slot.isReadable || len(filterSlots(slots, fileSlot.mayBeFilled)) > j.slotCount
	}
	keepsTargets := countSlotGroups(table, others, j.isUploadTarget) == countSlotGroups(table, slots, j.isUploadTarget)
	return keepsTargets && (!slot.hasCopy || j.canReplaceCopy(table, slot, slots, others))
}

// leavesEnoughCopies reports whether the copies on record in remaining fill the limit, or are three that keep the churn groups
// of slots, up to three. Any other slot may be empty, as after an unconfirmed write or removal, so it cannot replace a copy.
func (j *trimJob) leavesEnoughCopies(table *peertable.Table, slots, remaining []fileSlot) bool {
	hasCopy := func(slot fileSlot) bool { return slot.hasCopy }
	copyCount := len(filterSlots(remaining, hasCopy))
	return copyCount >= j.slotCount ||
		copyCount >= wire.AcknowledgementGroups && countSlotGroups(table, remaining, hasCopy) == countSlotGroups(table, slots, hasCopy)
}

// isDuplicateCopy reports whether others has three readable copies, and one of them stays and is in the churn group of slot's.
// The file keeps three computers, or all that it has.
func isDuplicateCopy(table *peertable.Table, slot fileSlot, others []fileSlot) bool {
	readable := filterSlots(others, fileSlot.canJustifyEviction)
	hasComputers := len(readable) >= wire.AcknowledgementGroups &&
		countSlotComputers(readable) >= min(countSlotComputers(append(slices.Clip(readable), slot)), wire.AcknowledgementGroups)
	return slot.isReadable && !slot.peer.Releasing && hasComputers && slices.ContainsFunc(readable, func(other fileSlot) bool {
		return !other.peer.Releasing && !other.isSuspect && table.Population.GetFactors(other.peer.Index).Group == table.Population.GetFactors(slot.peer.Index).Group
	})
}

func (s fileSlot) canJustifyEviction() bool { return s.isReadable && !s.isUnknown }

// mayBeFilled is false for a slot that is known to be empty.
func (s fileSlot) mayBeFilled() bool { return !s.isUnwritten }

// canReplaceCopy reports whether an upload, which may still fail, can evict the copy that slots has and others lacks.
// If readable copies in three groups remain, the upload needs an eviction only for an excess.
// Otherwise three groups must not fit in the copy limit, and the eviction must bring them closer.
func (j *trimJob) canReplaceCopy(table *peertable.Table, evicted fileSlot, slots, others []fileSlot) bool {
	// A holder that failed the upload but returned its copy has not lost its group.
	isWorking := func(slot fileSlot) bool { return j.isUploadTarget(slot) || slot.isVerified && !slot.peer.Distrusted }
	isIntact := func(slot fileSlot) bool { return slot.canJustifyEviction() && isWorking(slot) }
	if countSlotGroups(table, others, isIntact) == wire.AcknowledgementGroups {
		return len(filterSlots(slots, fileSlot.mayBeFilled)) > j.Settings.GetCopyLimit()
	}
	// A failure may pass, but an eviction is final. So a failing copy goes only after its read-back, and only for the last group.
	if !isIntact(evicted) && (evicted.isUnknown || countSlotGroups(table, others, isIntact) < wire.AcknowledgementGroups-1) {
		return false
	}
	groupCount, freeCount := countSlotGroups(table, slots, isWorking), j.Settings.GetCopyLimit()-len(slots)
	return groupCount+freeCount < wire.AcknowledgementGroups && countSlotGroups(table, others, isWorking) == groupCount
}

// isUploadTarget reports whether the upload can verify or write a copy in slot.
func (j *trimJob) isUploadTarget(slot fileSlot) bool {
	return slot.isEvictable && !slot.peer.Distrusted && !slices.Contains(j.failedPeerIDs, slot.peer.ID)
}

// countSlotGroups counts the churn groups of the included slots, up to the number that an acknowledgement needs.
func countSlotGroups(table *peertable.Table, slots []fileSlot, isIncluded func(fileSlot) bool) int {
	var factors []policy.Factors
	for _, slot := range filterSlots(slots, isIncluded) {
		factors = append(factors, table.Population.GetFactors(slot.peer.Index))
	}
	return min(countSpread(factors).groups, wire.AcknowledgementGroups)
}

// selectWorstSlot asks the policy to choose among the candidates of the lowest value.
func (j *trimJob) selectWorstSlot(table *peertable.Table, slots, candidates []fileSlot) fileSlot {
	value := slices.MinFunc(candidates, compareSlotValues).getValue()
	listIndexes := func(slots []fileSlot, isIncluded func(fileSlot) bool) (indexes []policy.PeerIndex) {
		for _, slot := range filterSlots(slots, isIncluded) {
			indexes = append(indexes, slot.peer.Index)
		}
		return indexes
	}
	index := table.Population.SelectSurplusHolder(
		listIndexes(slots, func(slot fileSlot) bool { return slot.getValue() >= value && slot.peer.Index >= 0 }),
		listIndexes(candidates, func(slot fileSlot) bool { return slot.getValue() == value }), table.Find(j.returningPeerID).Index)
	return candidates[slices.IndexFunc(candidates, func(slot fileSlot) bool { return slot.peer.Index == index })]
}

func filterSlots(slots []fileSlot, isIncluded func(fileSlot) bool) []fileSlot {
	return slices.DeleteFunc(slices.Clone(slots), func(slot fileSlot) bool { return !isIncluded(slot) })
}
