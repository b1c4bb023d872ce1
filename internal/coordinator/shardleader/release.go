package shardleader

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	releasePollTimeout = 10 * time.Second
	// maxPeerReleases bounds one shard's concurrent release tasks for one peer.
	maxPeerReleases = 4
	// releaseRetention is how long a verification stays valid, and how long a peer that released a volume is not the
	// destination of another release. Both outlast a withdrawn request, so that repeating a request repeats no traffic.
	releaseRetention = time.Hour
)

// releaseTable is the state of the peers that ask for volumes to be taken off them.
type releaseTable map[uint64]*peerRelease

// peerRelease is one peer's request. The peer is untrusted, so a request only starts checks.
type peerRelease struct {
	poll       taskSlot
	backoff    pollBackoff
	allVolumes bool
	volumeIDs  map[uint64]bool
	volumes    map[uint64]*volumeRelease
	taskCount  int
	waitReason string
	// requestTime is when the peer was last seen releasing, and dropTime when it last lost a volume that way.
	requestTime, dropTime time.Time
}

// volumeRelease is the progress of taking one volume off one peer.
type volumeRelease struct {
	task taskSlot
	// verified is keyed by the other holders' placements.
	verified map[uint32]verification
	// blocker is the result of the last attempt.
	blocker error
}

// releaseScheduler takes volumes off the peers that ask for it. Only the maintenance goroutine may use it.
type releaseScheduler struct {
	*shardAccess
	copier    *copier
	guard     *removalGuard
	remover   *remover
	writer    *copyWriter
	trimmer   *trimmer
	runner    *taskRunner
	index     *stateIndex
	transfers *transferScheduler

	// refreshIndex takes in the published changes.
	refreshIndex func()
}

// pollReleases exchanges progress for the current request with each releasing peer.
func (r *releaseScheduler) pollReleases(ctx context.Context) {
	now := time.Now()
	for peer := range r.index.releasingPeers {
		if !peer.IsOnline() {
			continue
		}
		if r.index.releases[peer.ID] == nil {
			r.index.releases[peer.ID] = &peerRelease{volumes: map[uint64]*volumeRelease{}}
		}
		r.index.releases[peer.ID].requestTime = now
		if peer.isInventoried {
			r.pollPeer(ctx, peer, r.index.releases[peer.ID])
		}
	}
	maps.DeleteFunc(r.index.releases, func(_ uint64, release *peerRelease) bool {
		if !release.requestTime.Equal(now) {
			release.allVolumes, release.volumeIDs, release.backoff = false, nil, pollBackoff{}
		}
		return now.Sub(release.requestTime) > releaseRetention && release.taskCount == 0
	})
}

func (r *releaseScheduler) pollPeer(ctx context.Context, peer *peerState, release *peerRelease) {
	request := &wire.PollReleasesRequest{
		Shard: r.Shard.GetMeta().Shard, ShardCount: r.Settings.ShardCount, HeldVolumeCount: int64(len(peer.volumes)), WaitReason: release.waitReason,
	}
	if request.HeldVolumeCount == 0 {
		if err := cmp.Or(r.checkEmptiedVolumes(peer), r.checkOfflineSiblings(peer)); err != nil {
			request.HeldVolumeCount, request.WaitReason = 1, err.Error()
		}
	}
	if !release.backoff.isDue(request, peer.ConnectionID) {
		r.advanceReleases(ctx, peer, release)
		return
	}
	var response *wire.PollReleasesResponse
	peerID, connectionID := peer.ID, peer.ConnectionID
	r.runner.startTask(ctx, taskReleasePoll, &release.poll, func(ctx context.Context) (err error) {
		ctx, cancel := context.WithTimeout(ctx, releasePollTimeout)
		defer cancel()
		response, err = wire.PollReleases.Call(ctx, r.Network.Route(peerID), request)
		return err
	}, func(err error) {
		if err != nil {
			return
		}
		release.backoff.noteAnswer(request, response, connectionID)
		release.allVolumes, release.volumeIDs = response.AllVolumes, map[uint64]bool{}
		for _, volumeID := range response.VolumeIds {
			if state := r.index.volumes[volumeID]; state != nil && state.volume.FindPeer(peerID) != nil {
				release.volumeIDs[volumeID] = true
			}
		}
		r.advanceReleases(ctx, peer, release)
	})
}

// advanceReleases starts the next step of each volume that a peer asks to release, and records why some wait.
func (r *releaseScheduler) advanceReleases(ctx context.Context, peer *peerState, release *peerRelease) {
	r.refreshIndex()
	if !peer.IsOnline() || !peer.isInventoried || release.volumeIDs == nil {
		return
	}
	maps.DeleteFunc(release.volumes, func(volumeID uint64, progress *volumeRelease) bool {
		return r.getVolume(volumeID).FindPeer(peer.ID) == nil && !progress.task.isRunning()
	})
	if release.waitReason = ""; peer.IsOutdated() && len(peer.volumes) > 0 {
		release.waitReason = "this release of holdfast cannot give up its copies safely; upgrade it"
		return
	}
	for _, state := range peer.volumes {
		volumeID, holder := state.volume.ID, state.volume.FindPeer(peer.ID)
		if !holder.HasCopies() || !r.index.isReleasing(peer, volumeID) {
			continue
		}
		progress := release.volumes[volumeID]
		if progress == nil {
			progress = &volumeRelease{verified: map[uint32]verification{}}
			release.volumes[volumeID] = progress
		}
		if progress.task.isReady() && release.taskCount < maxPeerReleases {
			r.startReleaseStep(ctx, state, holder, progress)
		}
		if progress.blocker != nil && release.waitReason == "" {
			release.waitReason = progress.blocker.Error()
		}
	}
}

func (r *releaseScheduler) startReleaseStep(ctx context.Context, state *volumeState, holder *catalog.Holder, progress *volumeRelease) {
	if err := r.checkLostFiles(state.volume, holder); err != nil {
		progress.blocker = err
		return
	}
	step, err := r.planReleaseStep(state, holder, progress)
	if err != nil {
		progress.blocker = err
		return
	}
	peer, release := r.index.peers[holder.PeerID], r.index.releases[holder.PeerID]
	finish := func(err error) {
		release.taskCount--
		if progress.blocker = err; step.job != nil {
			// The next step must not repeat the copy because its record is missing.
			progress.task.retryTime = time.Now().Add(max(minRetryDelay, time.Until(progress.task.retryTime)))
		}
		if link.GetCode(err) == link.CodeFull {
			progress.blocker = fmt.Errorf("no room for another copy, until other holders return or expire, or the operators raise --spare: %w", err)
		}
		if step.finish != nil {
			step.finish(err)
		}
		r.advanceReleases(ctx, peer, release)
	}
	if step.job != nil && r.transfers.startTransfer(ctx, taskRelease, state, &progress.task, step.job, step.run, finish) ||
		step.job == nil && r.runner.startTask(ctx, taskRelease, &progress.task, step.run, finish) {
		release.taskCount++
	}
}
