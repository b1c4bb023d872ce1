package shardleader

// Evicted copies and dead generations of live content are no copies on record, but can be all that is reachable of a file.
// One of them keeps the file readable, so it justifies the removal of an evicted other. Only the bytes of a lower peer ID do:
// that order is the same for every leader and at every time, so no two holders are removed on each other's evidence.

import (
	"cmp"
	"context"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// hasPrecedence reports whether the uncounted bytes on keptPeerID may justify the removal of those on removedPeerID.
func hasPrecedence(keptPeerID, removedPeerID uint64) bool { return keptPeerID < removedPeerID }

// listPrecedingBytes returns the evicted files of the holder key whose removal the uncounted bytes of other may justify.
func (g *removalGuard) listPrecedingBytes(volume *catalog.Volume, key holderKey, other *catalog.Holder) seqset.Set {
	holder := volume.FindPeer(key.peerID)
	if holder == nil || other == nil || !hasPrecedence(other.PeerID, key.peerID) || !g.getClass(other).includes(classWritable|classOnline) {
		return ""
	}
	return listUncountedBytes(volume, other).Subtract(other.Corrupt).Intersect(holder.Unremoved)
}

// observeUncountedBytes verifies the uncounted bytes that may justify the removal of files from the holder key. Those bytes may
// get a removal request of their own, so the result serves one verdict and is not stored.
func (g *removalGuard) observeUncountedBytes(ctx context.Context, key holderKey, files seqset.Set) (observations []observation) {
	if files.IsEmpty() || g.evidence.isReadDelayed(key) {
		return nil
	}
	volume, readBytes := g.getVolume(key.volumeID), int64(0)
	for _, other := range slices.SortedFunc(slices.Values(volume.Holders), func(left, right catalog.Holder) int { return cmp.Compare(left.PeerID, right.PeerID) }) {
		job := &copyJob{volumeID: volume.ID, files: g.listPrecedingBytes(volume, key, &other).Intersect(files), sourcePeerIDs: []uint64{other.PeerID}}
		if job.files.IsEmpty() {
			continue
		}
		result, err := g.observeListedBytes(ctx, job)
		if err != nil {
			g.Logger.Debug("uncounted bytes failed verification", "error", err)
		}
		if readBytes += job.transferredBytes; !result.intact.IsEmpty() {
			observations, files = append(observations, result), files.Subtract(result.intact)
		}
	}
	if readBytes > 0 {
		g.recordTransfer(ctx, &catalogpb.UpdateCopies{RepairBytes: readBytes})
	}
	if slices.ContainsFunc(observations, func(result observation) bool { return result.isExpired(renewalAge) }) {
		observations, _ = g.peerClient.renewObservations(ctx, volume.ID, observations)
	}
	if len(observations) > 0 {
		g.evidence.noteVerification(key, readBytes)
	}
	return observations
}

// observeListedBytes reads back those files of job that its one source lists as intact, under any generation.
func (g *removalGuard) observeListedBytes(ctx context.Context, job *copyJob) (observation, error) {
	source := holderKey{job.volumeID, job.sourcePeerIDs[0]}
	listed, err := g.peerClient.listIntactCopies(ctx, source)
	if err != nil {
		return observation{}, err
	}
	if job.predecessors, err = g.peerClient.provePredecessors(ctx, source, listed, job.files); err != nil {
		return observation{}, err
	}
	job.files = job.files.Intersect(job.predecessors.listStoredFiles(listed))
	return g.copier.observeCopies(ctx, job)
}

// listPrecededFiles returns the files whose removal from the holder key a result of observeUncountedBytes justifies now.
// The observed bytes may have a removal in flight, on evidence that no longer holds. So they count only if their peer still lists
// them after it has revoked its fencing tokens. Any later removal is decided after the caller's token was issued.
func (g *removalGuard) listPrecededFiles(ctx context.Context, key holderKey, observations []observation) (files seqset.Set) {
	observations = slices.Clone(observations)
	for index := range observations {
		result := &observations[index]
		listed, err := g.peerClient.listCopiesAfterRevocation(ctx, holderKey{key.volumeID, result.peerID})
		if err != nil {
			g.Logger.Debug("uncounted bytes may have a removal in flight", "error", err)
		}
		result.intact = result.intact.Intersect(result.predecessors.listStoredFiles(listed))
	}
	volume := g.getVolume(key.volumeID)
	for _, result := range observations {
		if !result.isExpired(evidenceLifetime) && g.isConnected(result) {
			files = files.Union(result.intact.Intersect(g.listPrecedingBytes(volume, key, volume.FindPeer(result.peerID))))
		}
	}
	return files
}
