package copyproof

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Dropper serves wire.DropSurplusHolder.
type Dropper struct {
	// Route returns a caller for a peer.
	Route func(peerID uint64) link.Caller
}

// DropSurplusHolder is safe at any delay, and without a leader. A holder gets a higher placement number when it rejoins,
// and whoever relies on its copies checks them after FenceDrops. So no two holders are dropped on each other's evidence.
func (d Dropper) DropSurplusHolder(ctx context.Context, request *wire.DropSurplusHolderRequest) (*wire.Empty, error) {
	dead, err := seqset.Parse(request.DeadGenerations)
	if err != nil {
		return nil, link.Errorf(link.CodeInvalid, "dead_generations: %v", err)
	}
	peer := d.Route(request.PeerId)
	if err := ProbeRemoval(ctx, peer, request.VolumeId); err != nil {
		return nil, err
	}
	identical, lastTimes := make([]seqset.Set, len(request.RemainingCopies)), make([]time.Time, len(request.RemainingCopies))
	passes, passContext := errgroup.WithContext(ctx)
	passes.Go(func() error { return checkIndexIsComplete(passContext, peer, request.VolumeId) })
	for index, remaining := range request.RemainingCopies {
		passes.Go(func() (err error) {
			identical[index], lastTimes[index], err = d.compareCopies(passContext, request, remaining)
			return err
		})
	}
	if err := passes.Wait(); err != nil {
		return nil, err
	}
	token, err := FetchFencingToken(ctx, peer, request.VolumeId)
	if err != nil {
		return nil, err
	}
	// The evidence is assessed after the token was issued, so that no pause of this process lets it age unnoticed.
	unproven := seqset.Range(0, seqset.MaxValue).Subtract(dead)
	for index, files := range identical {
		if syncutil.GetAge(lastTimes[index]) <= EvidenceLifetime {
			unproven = unproven.Subtract(files)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	return wire.DropVolume.Call(ctx, peer, &wire.DropVolumeRequest{
		VolumeId: request.VolumeId, Placement: request.Placement, ExpectedAbsent: []byte(unproven), FencingToken: token,
	})
}

// checkIndexIsComplete fails if a peer may have copies of a volume that it cannot list, and so would not keep from a drop.
func checkIndexIsComplete(ctx context.Context, peer link.Caller, volumeID uint64) error {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	page, err := wire.ListFiles.Call(ctx, peer, &wire.ListFilesRequest{VolumeId: volumeID, AfterGeneration: seqset.MaxValue - 1})
	if err == nil && page.IsIncomplete {
		err = fmt.Errorf("the peer's index of volume %016x is incomplete", volumeID)
	}
	return err
}

func (d Dropper) compareCopies(
	ctx context.Context, request *wire.DropSurplusHolderRequest, remaining *wire.RemainingCopies,
) (identical seqset.Set, lastTime time.Time, err error) {
	if remaining.PeerId == request.PeerId {
		return "", lastTime, link.Errorf(link.CodeInvalid, "remaining_copies names the dropped peer %016x", request.PeerId)
	}
	remainingPeer := d.Route(remaining.PeerId)
	if _, err = FenceDrops(ctx, remainingPeer, request.VolumeId, remaining.Placement); err == nil {
		pass := Pass{VolumeID: request.VolumeId, Files: remaining.Files, Nonce: request.Nonce}
		identical, lastTime, err = pass.CompareCopies(ctx, d.Route(request.PeerId), remainingPeer)
	}
	if err != nil {
		err = fmt.Errorf("compare the copies of peers %016x and %016x: %w", request.PeerId, remaining.PeerId, err)
	}
	return identical, lastTime, err
}
