package operator

// A copy does not authenticate its generation, and recording a later one removes the copies of the earlier ones. All
// generations of a file have the same bytes, so recovery first has those copies rewritten under the later generation.

import (
	"context"
	"fmt"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// rewriteEarlierCopies has each peer with an earlier copy of a target's file store it under the target's generation, unless
// the earlier one's delete has a MAC. It updates listed, and returns the targets that had such copies.
func (r *recovery) rewriteEarlierCopies(ctx context.Context, volumeID uint64, targets []claim, listed *evidence, undecided seqset.Set) map[claim]bool {
	claimsByPeer, rewritten := map[uint64][]claim{}, map[claim]bool{}
	for _, c := range targets {
		for _, peerID := range listed.listEarlierCopyPeers(c, undecided) {
			claimsByPeer[peerID], rewritten[c] = append(claimsByPeer[peerID], c), true
		}
	}
	for peerID, claims := range claimsByPeer {
		if err := r.rewritePeerCopies(ctx, volumeID, peerID, claims, listed); err != nil {
			r.logger.Warn("earlier copies were not rewritten", "peer", fmt.Sprintf("%016x", peerID), "volume", fmt.Sprintf("%016x", volumeID), "error", err)
		}
	}
	return rewritten
}

// rewritePeerCopies makes a peer its own source, so the number of copies does not grow.
func (r *recovery) rewritePeerCopies(ctx context.Context, volumeID, peerID uint64, claims []claim, listed *evidence) error {
	inventory, err := wire.Inventory.Call(ctx, r.getPeer(peerID), &wire.InventoryRequest{Shard: wire.GetVolumeShard(volumeID)})
	if err != nil {
		return err
	}
	index := slices.IndexFunc(inventory.Volumes, func(volume *wire.VolumeInventory) bool { return volume.GetVolumeId() == volumeID })
	if index < 0 {
		return nil
	}
	for len(claims) > 0 {
		count, batchBytes := 0, int64(0)
		for ; count < min(len(claims), maxVerifyFiles) && batchBytes < maxVerifyBytes; count++ {
			batchBytes += claims[count].sealedSize
		}
		response := r.readFiles(ctx, &wire.CopyFilesRequest{
			VolumeId: volumeID, Files: makeEntries(claims[:count]), SourcePeerIds: []uint64{peerID},
			DestinationPeerId: peerID, Placement: inventory.Volumes[index].Placement,
		}, 2*batchBytes)
		if response == nil {
			return fmt.Errorf("no gateway copied %d files", count)
		}
		for _, c := range claims[:count] {
			if seqset.Set(response.Generations).Contains(c.generation) {
				listed.moveCopy(peerID, c)
			}
		}
		claims = claims[count:]
	}
	return nil
}

// selectRewriteTargets returns each file's latest verified claim of wire.MinWitnesses peers. It omits a generation that
// goes to an earlier element of verified or is in removed, because copies that were moved to it would be lost.
func (e *evidence) selectRewriteTargets(verified, removed []claim) (targets []claim) {
	isTaken, latest := map[uint64]bool{}, map[crypt.FileID]uint64{}
	for _, c := range removed {
		isTaken[c.generation] = true
	}
	for _, c := range verified {
		if !isTaken[c.generation] && len(e.witnesses[c]) >= wire.MinWitnesses {
			targets, latest[c.fileID] = append(targets, c), max(latest[c.fileID], c.generation)
		}
		isTaken[c.generation] = true
	}
	return slices.DeleteFunc(targets, func(c claim) bool { return latest[c.fileID] != c.generation })
}

// splitByWitnessCount keeps the order of claims, and omits those that have no copy left.
func (e *evidence) splitByWitnessCount(claims []claim, minCopies int) (confirmed, unconfirmed []claim) {
	for _, c := range claims {
		switch witnessCount := len(e.witnesses[c]); {
		case witnessCount == 0:
		case witnessCount >= minCopies:
			confirmed = append(confirmed, c)
		default:
			unconfirmed = append(unconfirmed, c)
		}
	}
	return confirmed, unconfirmed
}

// moveCopy records that a peer's copy of c's file now has c's generation.
func (e *evidence) moveCopy(peerID uint64, c claim) {
	for index, entry := range e.copies[c.fileID] {
		if entry.peerID == peerID {
			earlier := claim{entry.generation, c.fileID, c.sealedSize}
			e.witnesses[earlier] = slices.DeleteFunc(e.witnesses[earlier], func(witnessID uint64) bool { return witnessID == peerID })
			e.witnesses[c], e.copies[c.fileID][index].generation = append(e.witnesses[c], peerID), c.generation
		}
	}
}
