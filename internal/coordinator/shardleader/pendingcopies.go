package shardleader

import (
	"context"

	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// announceCommits tells a peer which of its pending copies are live, because their uploads' gateways may have failed to.
func (r *reconciler) announceCommits(ctx context.Context, peerID uint64, pendingVolumes []*wire.VolumeInventory) {
	request := &wire.AnnounceCommitsRequest{}
	for _, listed := range pendingVolumes {
		pending, _ := seqset.Parse(listed.Generations) // A malformed set is empty.
		if live := pending.Intersect(r.getVolume(listed.VolumeId).Live); !live.IsEmpty() {
			request.Volumes = append(request.Volumes, &wire.VolumeInventory{VolumeId: listed.VolumeId, Generations: []byte(live)})
		}
	}
	if len(request.Volumes) > 0 {
		ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
		defer cancel()
		_, _ = wire.AnnounceCommits.Call(ctx, r.Network.Route(peerID), request) // The next inventory repeats it.
	}
}
