package operator

// A recovery ends once every peer is inventoried, and absent hashes then get 404. So a peer counts as inventoried only if
// it has nothing more that could be recorded, or its own answer shows that it cannot provide that.

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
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
			damaged := seqset.Set(r.readFiles(ctx, request, c.sealedSize).GetDamagedGenerations())
			if !damaged.Contains(c.generation) || r.mayHaveReadError(ctx, peerID, volumeID) {
				r.keepPeerAwaited(peerID, "file_id", c.fileID.String())
			}
		}
	}
	return verified
}

// mayHaveReadError follows a read that found damage, because a peer gives the same answer for a copy that stays unreadable.
func (r *recovery) mayHaveReadError(ctx context.Context, peerID, volumeID uint64) bool {
	page, err := wire.ListFiles.Call(ctx, r.getPeer(peerID), &wire.ListFilesRequest{VolumeId: volumeID, AfterGeneration: math.MaxUint64})
	return page.GetIsIncomplete() || err != nil && link.GetCode(err) == link.CodeUnavailable
}

// keepPeerAwaited logs key and value, which identify the copy.
func (r *recovery) keepPeerAwaited(peerID uint64, key, value string) {
	r.logger.Warn("peer stays awaited, because its copy was not read", "peer", fmt.Sprintf("%016x", peerID), key, value)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unfinishedPeerIDs[peerID] = true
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
