package shardleader

// A rejoin and its evictions are a chain of about twenty commits and calls, for which the files stay over the copy limit.
// Usually the chain ends with the removal of all the returning copies. A gateway can do that after one call.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// minProofRate, in bytes per second, is the slowest disk for which a gateway's comparison of two holders is awaited.
const minProofRate = 1 << 20

// dropOrRejoinHolder ends the return of an expired holder. The caller knows of no loss that the catalog lacks.
func (t *trimmer) dropOrRejoinHolder(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	if plan := t.planSurplusDrop(volume, holder); len(plan) > 0 {
		err := t.requestSurplusDrop(ctx, volume, holder, plan)
		if err == nil {
			return t.recordSurplusDrop(ctx, volume.ID, holder)
		}
		t.Logger.Debug("a returning holder was not dropped", "error", err)
	}
	return t.slots.rejoinHolder(ctx, volume, holder)
}

// planSurplusDrop returns the evictions that would follow an expired holder's rejoin, if they cover all its bytes, or else nil.
// It ignores other expired holders, so that their drops do not depend on each other.
func (t *trimmer) planSurplusDrop(volume *catalog.Volume, holder *catalog.Holder) evictionPlan {
	hasUncountedBytes := !holder.Corrupt.Union(holder.Unremoved.Intersect(volume.ListFiles())).IsEmpty()
	// A coordinator of an earlier version would rely on the holder without a fence.
	if t.Shard.GetMeta().CatalogVersion < wire.CatalogVersion6 || hasUncountedBytes || !volume.Inherited.IsEmpty() {
		return nil
	}
	// Only copies count, because the chain might free any other slot instead.
	copies, job := volume.ListCopies(holder), &trimJob{trimmer: t, volumeID: volume.ID, slotCount: t.Settings.GetCopyLimit(), returningPeerID: holder.PeerID}
	if !copies.Subtract(countCopies(volume, t.getClass, classMember).listAtLeast(job.slotCount)).IsEmpty() {
		return nil
	}
	rejoined := *volume
	rejoined.Holders = slices.Clone(volume.Holders)
	rejoined.FindPeer(holder.PeerID).State = catalog.HolderActive
	var plan evictionPlan
	t.PeerTable.Read(func(table *peertable.Table) { plan = job.planEvictions(table, &rejoined, copies) })
	for key, files := range plan {
		if key.peerID != holder.PeerID || key.remainingPeerID == 0 {
			return nil
		}
		copies = copies.Subtract(files)
	}
	if !copies.IsEmpty() {
		return nil
	}
	return plan
}

func (t *trimmer) requestSurplusDrop(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder, plan evictionPlan) error {
	if err := t.checkDeadGenerations(volume.ID, holder.Unremoved); err != nil {
		return err
	}
	request := &wire.DropSurplusHolderRequest{
		VolumeId: volume.ID, PeerId: holder.PeerID, Placement: holder.Placement, Nonce: t.drawProofNonce(), DeadGenerations: []byte(holder.Unremoved),
	}
	for _, remaining := range volume.Holders {
		if generations := plan[evictionKey{holder.PeerID, remaining.PeerID}]; !generations.IsEmpty() {
			files, _, err := t.readManifest(volume.ID, generations, maxVolumeFiles, unlimitedBytes)
			if err != nil {
				return err
			}
			copies := &wire.RemainingCopies{PeerId: remaining.PeerID, Placement: remaining.Placement, Files: files}
			request.RemainingCopies = append(request.RemainingCopies, copies)
		}
	}
	gateway, err := t.Network.RouteToGateway(holder.PeerID)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout+time.Duration(volume.LiveBytes/minProofRate)*time.Second)
	defer cancel()
	if _, err = wire.DropSurplusHolder.Call(ctx, gateway, request); err != nil {
		return fmt.Errorf("drop volume %016x on peer %016x: %w", volume.ID, holder.PeerID, err)
	}
	return nil
}

// checkDeadGenerations fails if one of dead may be needed, for content that is live again or that a lost history has.
func (t *trimmer) checkDeadGenerations(volumeID uint64, dead seqset.Set) error {
	files, _, err := t.readManifest(volumeID, dead, maxVolumeFiles, unlimitedBytes)
	if err != nil {
		return err
	}
	found, err := t.findSuccessors(files)
	if err != nil {
		return err
	}
	removable, _, err := t.omitPostponedFiles(volumeID, files)
	if err == nil && (len(found) > 0 || int64(len(removable)) < dead.Count()) {
		err = fmt.Errorf("some of %d dead generations of volume %016x may be needed", dead.Count(), volumeID)
	}
	return err
}

// recordSurplusDrop has no effect on a holder that has rejoined meanwhile. That, like a lost command, leaves the loss to an inventory.
func (t *trimmer) recordSurplusDrop(ctx context.Context, volumeID uint64, holder *catalog.Holder) error {
	loss := &catalogpb.CopyUpdate{VolumeId: volumeID, PeerId: holder.PeerID, Placement: holder.Placement, Lost: []byte(seqset.Range(0, seqset.MaxValue))}
	batch := &catalogpb.CommandBatch{Commands: []*catalogpb.ShardCommand{
		{Command: &catalogpb.ShardCommand_UpdateCopies{UpdateCopies: &catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{loss}}}},
	}}
	for _, change := range []catalogpb.ChangeHolder_Change{catalogpb.ChangeHolder_CHANGE_BEGIN_DROP, catalogpb.ChangeHolder_CHANGE_FINISH_DROP} {
		command := &catalogpb.ChangeHolder{VolumeId: volumeID, Placement: holder.Placement, Change: change}
		batch.Commands = append(batch.Commands, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_ChangeHolder{ChangeHolder: command}})
	}
	_, err := catalog.Propose(ctx, t.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_Batch{Batch: batch}})
	return err
}
