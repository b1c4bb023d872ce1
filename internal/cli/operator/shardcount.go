package operator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A few files of each of a few peers determine the shard count, and a peer that lies is outvoted.
const (
	maxSampledPeers     = 32
	maxSampledVolumes   = 16
	maxSampledPeerFiles = 256
)

// sampledFile is a file in the volume of a shard.
type sampledFile struct {
	id    crypt.FileID
	shard uint32
}

// checkShardCount refuses the shard count of settings unless it explains the volumes of more of the peers' files than any other.
func (a *lossAcceptance) checkShardCount(ctx context.Context, settings *wire.Settings) error {
	files, err := a.samplePeers(ctx, settings)
	rival, margin := findRivalShardCount(files, settings.ShardCount)
	switch {
	case margin < 0:
		return link.Errorf(link.CodeInvalid, "--shards is %d, but the peers' files fit %d shards", settings.ShardCount, rival)
	case margin > 0 || a.AllowsUnconfirmedShards:
		return nil
	case err != nil:
		return err
	}
	return link.Errorf(link.CodeUnavailable, "the online peers listed %d files, too few to confirm that --shards is %d and not %d; "+
		"wait for more peers, or pass --unconfirmed-shards if the cluster had so few files", len(files), settings.ShardCount, rival)
}

// samplePeers returns files of about maxSampledPeers online peers that have any.
func (a *lossAcceptance) samplePeers(ctx context.Context, settings *wire.Settings) (files []sampledFile, err error) {
	view := presence.NewView(a.pool, nil)
	defer view.Close()
	peerIDs, err := a.waitForPeers(ctx, view, a.timeout, func() *wire.Directory {
		return &wire.Directory{GatewayAddresses: a.stateQuery.addresses, Settings: settings}
	})
	if err != nil {
		return nil, fmt.Errorf("only the peers can confirm --shards; start a gateway that they know, and name it with --log-stores: %w", err)
	}
	var mutex sync.Mutex
	var calls errgroup.Group
	var sampledCount atomic.Int32
	calls.SetLimit(maxSampledPeers)
	for index := 0; index < len(peerIDs) && sampledCount.Load() < maxSampledPeers && ctx.Err() == nil; index++ {
		calls.Go(func() error {
			sample, err := sampleFiles(ctx, timeoutCaller{view.Route(peerIDs[index]), a.timeout})
			if len(sample) > 0 {
				sampledCount.Add(1)
			}
			mutex.Lock()
			defer mutex.Unlock()
			files = append(files, sample...)
			return err
		})
	}
	if err := calls.Wait(); err != nil && len(files) == 0 {
		return nil, link.Errorf(link.CodeUnavailable, "no peer listed a file to confirm --shards: %v", err)
	}
	return files, ctx.Err()
}

func sampleFiles(ctx context.Context, peer link.Caller) (files []sampledFile, err error) {
	volumes, err := wire.ListVolumes.Call(ctx, peer, &wire.Empty{})
	if err != nil {
		return nil, err
	}
	volumeIDs := volumes.VolumeIds
	rand.Shuffle(len(volumeIDs), reflect.Swapper(volumeIDs))
	for _, volumeID := range volumeIDs[:min(len(volumeIDs), maxSampledVolumes)] {
		claims, _, err := listClaims(ctx, peer, volumeID, nil)
		if err != nil {
			return nil, err
		}
		for id := range claims {
			if files = append(files, sampledFile{id, wire.GetVolumeShard(volumeID)}); len(files) == maxSampledPeerFiles {
				return files, nil
			}
		}
	}
	return files, nil
}

// findRivalShardCount returns the other count that puts the most files in their shards, and how many more shardCount does.
func findRivalShardCount(files []sampledFile, shardCount uint32) (rival uint32, margin int) {
	countMatches := func(shardCount uint32) (count int) {
		for _, file := range files {
			if wire.GetFileShard(file.id, shardCount) == file.shard {
				count++
			}
		}
		return count
	}
	rivalCount := -1
	for candidate := uint32(1); candidate <= wire.MaxShardCount; candidate++ {
		if count := countMatches(candidate); count > rivalCount && candidate != shardCount {
			rival, rivalCount = candidate, count
		}
	}
	return rival, countMatches(shardCount) - rivalCount
}
