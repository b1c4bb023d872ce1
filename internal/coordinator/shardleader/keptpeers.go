package shardleader

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// SelectKeptPeers returns the candidates that an update must spare. Each file of any other candidate then has a
// reachable copy on a peer that is spared, or is neither a candidate nor unproven.
func (c *checkService) SelectKeptPeers(ctx context.Context, request *wire.KeptPeersRequest) (*wire.KeptPeersResponse, error) {
	if err := c.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	volumeIDs, err := c.listVolumePage(0, math.MaxInt)
	if err != nil {
		return nil, err
	}
	slices.Sort(request.UnprovenPeerIds)
	// ranks has the candidates that are not kept yet.
	ranks, response := map[uint64]int{}, &wire.KeptPeersResponse{}
	for rank, peerID := range request.CandidatePeerIds {
		ranks[peerID] = rank
	}
	isHolder := map[uint64]bool{}
	for _, volumeID := range volumeIDs {
		volume := c.getVolume(volumeID)
		var candidates []catalog.Holder
		var covered seqset.Set
		coverFiles := func(holder *catalog.Holder) {
			if _, isUnproven := slices.BinarySearch(request.UnprovenPeerIds, holder.PeerID); !isUnproven && c.getClass(holder).includes(classOnline) {
				covered = covered.Union(volume.ListCopies(holder))
			}
		}
		for _, holder := range volume.Holders {
			if _, isCandidate := ranks[holder.PeerID]; isCandidate {
				candidates = append(candidates, holder)
			} else {
				coverFiles(&holder)
			}
		}
		slices.SortFunc(candidates, func(left, right catalog.Holder) int { return ranks[right.PeerID] - ranks[left.PeerID] })
		for _, holder := range candidates {
			copies := volume.ListCopies(&holder)
			if !copies.IsEmpty() {
				isHolder[holder.PeerID] = true
			}
			if !copies.Subtract(covered).IsEmpty() {
				delete(ranks, holder.PeerID)
				response.PeerIds = append(response.PeerIds, holder.PeerID)
				coverFiles(&holder)
			}
		}
	}
	response.HolderPeerIds = slices.Sorted(maps.Keys(isHolder))
	return response, nil
}
