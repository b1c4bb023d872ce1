package shardleader

// An upload that a retention keeps may have been acknowledged in a lost history. It is pending, so the catalog has no
// record of its copies, and no repair moves them. A drop only completes its writes to the holders that have its slots.

import (
	"context"
	"fmt"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// minRetainedCopies is the number of copies of such an upload that a drop leaves. It is what holdfast recover needs by default.
const minRetainedCopies = wire.AcknowledgementGroups - 1

// listRetainedUploads returns the pending generations of a volume whose abort the retention prevents.
func (l *Leader) listRetainedUploads(volume *catalog.Volume) seqset.Set {
	if volume.Pending.IsEmpty() || !l.witnesses.isRetaining() || !l.mayHaveLostHistory(volume.ID) {
		return ""
	}
	return volume.Pending
}

// guardRetainedUploads fails unless each retained upload of which the holder key has bytes is intact on minRetainedCopies
// other holders, to which it copies those that are not. It returns the retained uploads of which the holder has no bytes.
func (l *Leader) guardRetainedUploads(ctx context.Context, key holderKey) (absent seqset.Set, err error) {
	volume := l.getVolume(key.volumeID)
	retained := l.listRetainedUploads(volume)
	if retained.IsEmpty() {
		return "", nil
	}
	intact, damaged, err := l.listStoredFiles(ctx, key)
	if err != nil {
		return "", err
	}
	stored := retained.Intersect(intact.Union(damaged))
	listedByPeer, listed, verified := map[uint64]seqset.Set{}, coverage{live: stored}, coverage{live: stored}
	for _, holder := range volume.Holders {
		if peer := l.Roster.GetPeer(holder.PeerID); !stored.IsEmpty() && peer.IsOnline() && holder.PeerID != key.peerID && holder.IsWritable() {
			files, _, _ := l.listStoredFiles(ctx, holderKey{volume.ID, holder.PeerID}) // A holder that fails has no copy that counts.
			listedByPeer[holder.PeerID] = holder.SelectReserved(files.Intersect(stored))
			listed.add(listedByPeer[holder.PeerID])
		}
	}
	for _, holder := range volume.Holders {
		files, isListed := listedByPeer[holder.PeerID]
		if isListed && !listed.listBelow(minRetainedCopies).IsEmpty() && l.Roster.GetPeer(holder.PeerID).Accepting {
			job := &copyJob{volumeID: volume.ID, sourcePeerIDs: []uint64{key.peerID}, destination: holder}
			needed := listed.listBelow(minRetainedCopies).Intersect(intact).Subtract(files)
			copied := l.runPendingCopyJob(ctx, job, l.selectWritableFiles(l.getVolume(volume.ID), holder.Placement, needed))
			listedByPeer[holder.PeerID] = files.Union(copied)
			listed.add(copied)
		}
	}
	// The listings spare the read-back while the drop has to wait anyway.
	lacking := listed.listBelow(minRetainedCopies)
	if lacking.IsEmpty() {
		for _, holder := range volume.Holders {
			files := listedByPeer[holder.PeerID].Intersect(verified.listBelow(minRetainedCopies))
			verified.add(l.runPendingCopyJob(ctx, &copyJob{volumeID: volume.ID, sourcePeerIDs: []uint64{holder.PeerID}}, files))
		}
		lacking = verified.listBelow(minRetainedCopies)
	}
	if !lacking.IsEmpty() {
		return "", fmt.Errorf("volume %016x has %d interrupted uploads with fewer than %d copies on other peers; "+
			"they are kept until the archive's absent gateways have returned or are removed, and enough peers are online", volume.ID, lacking.Count(), minRetainedCopies)
	}
	return retained.Subtract(stored), nil
}

// runPendingCopyJob returns those of generations that job has copied or verified. It stops at the first batch that fails.
func (l *Leader) runPendingCopyJob(ctx context.Context, job *copyJob, generations seqset.Set) seqset.Set {
	for {
		files, _, err := l.readManifest(job.volumeID, generations.Subtract(job.copied), maxBatchFiles, maxBatchBytes)
		if err != nil || len(files) == 0 || l.copyBatch(ctx, job, files) != nil {
			return job.copied
		}
	}
}
