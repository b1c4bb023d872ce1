package shardleader

import (
	"cmp"
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// mockMaxLag is how long the mock gateway waits for the other destinations once one has all files.
const mockMaxLag = 3 * time.Second

// copyToDestinations serves wire.CopyFiles. It runs copyFiles for each destination at once, and counts the source's bytes once.
func (n *mockNetwork) copyToDestinations(ctx context.Context, request *wire.CopyFilesRequest) (*wire.CopyFilesResponse, error) {
	requests := []*wire.CopyFilesRequest{request}
	n.withLock(func() {
		if request.DestinationPeerId != 0 {
			n.sentBytes += sumSealedSizes(request.Files)
		}
		if n.ignoresExtraDestinations {
			return
		}
		for _, extra := range request.ExtraDestinations {
			single := proto.CloneOf(request)
			single.DestinationPeerId, single.Placement, single.KeptFreeShare = extra.PeerId, extra.Placement, extra.KeptFreeShare
			single.Staged, single.DestinationBootId, single.AbandonsSlowDestination, single.ExtraDestinations = true, 0, false, nil
			requests = append(requests, single)
		}
	})
	if len(requests) == 1 {
		return n.copyFiles(ctx, request)
	}
	copyContext, dropOthers := context.WithCancel(ctx)
	defer dropOthers()
	results := make([]*wire.CopyFilesResponse, len(requests))
	var copies, timers sync.WaitGroup
	for index, single := range requests {
		copies.Go(func() {
			result, err := n.copyFiles(copyContext, single)
			lagging := &wire.CopyFilesResponse{Failure: "the destination lags", IsLagging: true, TransferredBytes: sumSealedSizes(request.Files)}
			if results[index] = cmp.Or(result, lagging); err == nil && result.Failure == "" {
				timers.Go(func() {
					syncutil.Sleep(copyContext, mockMaxLag)
					dropOthers()
				})
			}
		})
	}
	copies.Wait()
	dropOthers()
	timers.Wait()
	results[0].ExtraResults = results[1:]
	return results[0], ctx.Err()
}
