package operator

// A recovery ends once every peer is inventoried, and absent hashes then get 404. So a peer counts as inventoried only if
// it has nothing more that could be recorded, or its own answer shows that it cannot provide that.

import (
	"context"
	"fmt"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// verifyUnknownFiles is verifyClaims for files that the catalog lacks. It keeps a peer awaited if it lists one that was
// not verified, unless it answers a read of that with wrong bytes or none.
func (r *recovery) verifyUnknownFiles(ctx context.Context, volumeID uint64, listed *evidence, candidates []claim) []claim {
	verified := r.verifyClaims(ctx, volumeID, listed, candidates)
	for _, c := range candidates {
		if _, isVerified := listed.digests[c.generation]; isVerified {
			continue
		}
		for _, peerID := range listed.witnesses[c] {
			if r.isPeerUnfinished(peerID) {
				continue
			}
			request := &wire.CopyFilesRequest{VolumeId: volumeID, Files: []*wire.FileEntry{c.makeEntry()}, SourcePeerIds: []uint64{peerID}}
			if damaged := r.readFiles(ctx, request, c.sealedSize).GetDamagedGenerations(); !seqset.Set(damaged).Contains(c.generation) {
				r.logger.Warn("peer stays awaited, because its copy was not read", "peer", fmt.Sprintf("%016x", peerID), "file_id", c.fileID.String())
				r.mutex.Lock()
				r.unfinishedPeerIDs[peerID] = true
				r.mutex.Unlock()
			}
		}
	}
	return verified
}

func (r *recovery) isPeerUnfinished(peerID uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.unfinishedPeerIDs[peerID]
}

// selectInventoriedPeers includes an online peer that answered a listing with an error or invalid entries. It must not
// prolong the recovery for ever, and its files have other holders.
func (r *recovery) selectInventoriedPeers(listedPeerIDs []uint64) []uint64 {
	onlinePeerIDs := r.view.ListOnlinePeers()
	return slices.DeleteFunc(slices.Clone(listedPeerIDs), func(id uint64) bool {
		return r.unfinishedPeerIDs[id] || r.failedPeerIDs[id] && !slices.Contains(onlinePeerIDs, id)
	})
}
