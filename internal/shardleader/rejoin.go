package shardleader

import (
	"context"
	"errors"
	"fmt"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/roster"
	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// maxRejoinSteps bounds one attempt to reconcile a holder of a volume that keeps changing.
const maxRejoinSteps = 8

// errHolderNeeded means that a rejoining holder must stay until the volume or one of its peers changes.
var errHolderNeeded = fmt.Errorf("the other holders of some files are offline or span fewer than %d churn groups", wire.AcknowledgementGroups)

// rejoinHolders reconciles a volume's returning holders. They share one verification of the other holders' copies.
func (l *Leader) rejoinHolders(ctx context.Context, volumeID uint64, placements []uint32) (err error) {
	var verified seqset.Set
	for _, placement := range placements {
		err = errors.Join(err, l.rejoinHolder(ctx, volumeID, placement, &verified))
	}
	return err
}

// rejoinHolder gives a returning holder a slot again. Without one, it drops the holder's copies if that is safe, and
// otherwise leaves them over the limit. Each step starts from the current volume, so that uploads and deletes during
// a long verification do not waste it. verified is the files that were read back from the other holders.
func (l *Leader) rejoinHolder(ctx context.Context, volumeID uint64, placement uint32, verified *seqset.Set) error {
	for range maxRejoinSteps {
		volume := l.Shard.GetVolume(volumeID)
		holder := volume.FindPlacement(placement)
		if holder == nil || holder.Dropping || holder.State != catalog.HolderExpired {
			return nil
		}
		err := l.freeSlots(ctx, volumeID, 1)
		hasSlot := err == nil
		if !hasSlot && link.GetCode(err) != link.CodeFull {
			return err
		}
		volume = l.Shard.GetVolume(volumeID)
		if holder = volume.FindPlacement(placement); holder == nil {
			return nil
		}
		var droppable seqset.Set
		var isWholeHolder bool
		l.Roster.Read(func(table *roster.Table) {
			droppable, isWholeHolder = l.listDroppable(table, volume, holder)
			hasSlot = hasSlot && !l.isSlotReserved(table, volume, holder)
		})
		switch unverified := droppable.Subtract(*verified); {
		case hasSlot && !holder.Unremoved.IsEmpty():
			err = l.removeFiles(ctx, volume, holder)
		case hasSlot:
			err = l.changeHolder(ctx, volume, placement, catalogpb.ChangeHolder_CHANGE_READMIT)
		case !unverified.IsEmpty():
			if err = l.verifyElsewhere(ctx, volume, holder, unverified); err == nil {
				*verified = verified.Union(unverified)
			}
		case isWholeHolder:
			err = l.changeHolder(ctx, volume, placement, catalogpb.ChangeHolder_CHANGE_BEGIN_DROP)
		case !droppable.IsEmpty():
			err = l.updateHolder(ctx, &catalogpb.CopyUpdate{VolumeId: volumeID, PeerId: holder.PeerID, Placement: placement, Evicted: []byte(droppable)})
		default:
			return errors.Join(fmt.Errorf("placement %d of volume %016x is kept: %w", placement, volumeID, errHolderNeeded), l.findLateCopies(ctx, volume, holder))
		}
		if err != nil && link.GetCode(err) != link.CodeConflict {
			return err
		}
	}
	return fmt.Errorf("volume %016x kept changing while placement %d rejoined", volumeID, placement)
}

// isSlotReserved reports whether a rejoining holder must leave a volume's free slots to other expired holders.
// A file to which the holder itself adds a churn group reserves none against it, or all such holders would wait.
func (l *Leader) isSlotReserved(table *roster.Table, volume *catalog.Volume, holder *catalog.Holder) bool {
	reserved := l.countReservedSlots(table, volume, holder.PeerID, func(other *catalog.Holder) bool { return other.State == catalog.HolderExpired })
	files := reserved.listAtLeast(l.Settings.GetCopyLimit() - volume.CountSlots()).Intersect(volume.ListCopies(holder))
	if files.IsEmpty() {
		return false
	}
	group := table.Population.GetFactors(table.Find(holder.PeerID).Index).Group
	return !files.Intersect(collectGroupCopies(table, volume, (*catalog.Holder).IsWritable)[group]).IsEmpty()
}

// listDroppable returns the copies that a holder without a slot may lose once they are verified elsewhere: all of them
// if no file needs the holder, and otherwise those that are over the limit and do not need it.
func (l *Leader) listDroppable(table *roster.Table, volume *catalog.Volume, holder *catalog.Holder) (files seqset.Set, isWholeHolder bool) {
	getClass := newClassifier(table)
	copies, online := volume.ListCopies(holder), listOnlineCopies(volume, getClass)
	safe := copies.Intersect(online)
	if safe.Intersect(listSpreadFiles(table, volume, (*catalog.Holder).IsWritable)) == copies && holder.Corrupt.Subtract(online).IsEmpty() {
		return copies.Union(holder.Corrupt), true
	}
	counted := countCopies(volume, getClass, classCounted)
	// Rejoining holders are reconciled one at a time, so two cannot each rely on the other's group.
	spread := listSpreadFiles(table, volume, func(other *catalog.Holder) bool { return other.Placement != holder.Placement })
	return safe.Intersect(spread).Intersect(counted.listAtLeast(l.Settings.GetCopyLimit() + 1)), false
}

// isKeptCopy reports whether a rejoining holder has a live file, and is not about to lose it.
func (l *Leader) isKeptCopy(table *roster.Table, volume *catalog.Volume, holder *catalog.Holder, generation uint64) bool {
	if holder.State != catalog.HolderExpired || !volume.CanConfirm(holder, generation) {
		return false
	}
	droppable, _ := l.listDroppable(table, volume, holder)
	return !droppable.Contains(generation)
}

// listOnlineCopies returns the files that an online, active holder has.
func listOnlineCopies(volume *catalog.Volume, getClass classifier) seqset.Set {
	return countCopies(volume, getClass, classReliable).listAtLeast(1)
}

// listSpreadFiles returns the files that the selected holders have in three churn groups, among the counted copies.
func listSpreadFiles(table *roster.Table, volume *catalog.Volume, isSelected func(*catalog.Holder) bool) seqset.Set {
	return collectGroupCopies(table, volume, isSelected).listSpread(volume.Live)
}

// collectGroupCopies returns the copies of the selected holders that are counted and trusted.
func collectGroupCopies(table *roster.Table, volume *catalog.Volume, isSelected func(*catalog.Holder) bool) groupCopies {
	copiesByGroup := groupCopies{}
	for _, holder := range volume.Holders {
		if peer := table.Find(holder.PeerID); isSelected(&holder) && peer.Index >= 0 && classifyHolder(&holder, peer).includes(classCounted|classTrusted) {
			copiesByGroup.add(table.Population.GetFactors(peer.Index).Group, volume.ListCopies(&holder))
		}
	}
	return copiesByGroup
}

// verifyElsewhere reads and verifies files on the online, active holders other than the given one.
func (l *Leader) verifyElsewhere(ctx context.Context, volume *catalog.Volume, excluded *catalog.Holder, files seqset.Set) error {
	if files.IsEmpty() {
		return nil
	}
	job := &copyJob{volumeID: volume.ID, files: files}
	for _, holder := range volume.Holders {
		if l.getClass(&holder).includes(classReliable) && holder.PeerID != excluded.PeerID {
			job.sourcePeerIDs = append(job.sourcePeerIDs, holder.PeerID)
		}
	}
	if !files.Subtract(listOnlineCopies(volume, l.getClass)).IsEmpty() || len(job.sourcePeerIDs) == 0 {
		return fmt.Errorf("peer %016x has the only reachable copy of a file of volume %016x", excluded.PeerID, volume.ID)
	}
	err := l.runCopyJob(ctx, job)
	l.recordTransfer(ctx, &catalogpb.UpdateCopies{RepairBytes: job.transferredBytes})
	return err
}
