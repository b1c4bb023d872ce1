package operator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"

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

// checkShardCount refuses the shard count of settings if another one explains the volumes of more of the peers' files.
func (a *lossAcceptance) checkShardCount(ctx context.Context, settings *wire.Settings) error {
	view := presence.NewView(a.pool, nil)
	defer view.Close()
	peerIDs, err := a.waitForPeers(ctx, view, a.timeout, func() *wire.Directory {
		return &wire.Directory{GatewayAddresses: a.survey.addresses, Settings: settings}
	})
	if err != nil {
		return fmt.Errorf("only the peers can confirm --shards; start a gateway that they know, and name it with --log-stores: %w", err)
	}
	samples := make([][]sampledFile, min(len(peerIDs), maxSampledPeers))
	failures := make([]error, len(samples))
	var calls sync.WaitGroup
	for index := range samples {
		calls.Go(func() {
			samples[index], failures[index] = sampleFiles(ctx, timeoutCaller{view.Route(peerIDs[index]), a.timeout})
		})
	}
	if calls.Wait(); !slices.Contains(failures, nil) {
		return link.Errorf(link.CodeUnavailable, "no peer listed its files to confirm --shards: %v", failures[0])
	}
	if better := findBetterShardCount(slices.Concat(samples...), settings.ShardCount); better != 0 {
		return link.Errorf(link.CodeInvalid, "--shards is %d, but the peers' files fit %d shards", settings.ShardCount, better)
	}
	return nil
}

func sampleFiles(ctx context.Context, peer link.Caller) (files []sampledFile, err error) {
	volumes, err := wire.ListVolumes.Call(ctx, peer, &wire.Empty{})
	if err != nil {
		return nil, err
	}
	volumeIDs := volumes.VolumeIds
	rand.Shuffle(len(volumeIDs), reflect.Swapper(volumeIDs))
	for _, volumeID := range volumeIDs[:min(len(volumeIDs), maxSampledVolumes)] {
		claims, _, err := listClaims(ctx, peer, volumeID)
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

// findBetterShardCount returns the count that puts the most files in their shards, or zero if none is better than shardCount.
func findBetterShardCount(files []sampledFile, shardCount uint32) (better uint32) {
	countMatches := func(shardCount uint32) (count int) {
		for _, file := range files {
			if wire.GetFileShard(file.id, shardCount) == file.shard {
				count++
			}
		}
		return count
	}
	bestCount := countMatches(shardCount)
	for candidate := uint32(1); candidate <= wire.MaxShardCount; candidate++ {
		if count := countMatches(candidate); count > bestCount {
			better, bestCount = candidate, count
		}
	}
	return better
}
