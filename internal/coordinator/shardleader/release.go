package shardleader

import (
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

// isReleasing reports whether a peer asks, or may be about to ask, for the release of a volume.
func (m *maintenance) isReleasing(peer *peerState, volumeID uint64) bool {
	release := m.releases[peer.ID]
	return peer.Releasing && (release == nil || release.volumeIDs == nil || release.allVolumes || release.volumeIDs[volumeID])
}

// pollReleases exchanges progress for the current request with each releasing peer.
func (m *maintenance) pollReleases(ctx context.Context) {
	now := time.Now()
	for _, peer := range m.peers {
		if !peer.Releasing || !peer.IsOnline() {
			continue
		}
		if m.releases[peer.ID] == nil {
			m.releases[peer.ID] = &peerRelease{volumes: map[uint64]*volumeRelease{}}
		}
		m.releases[peer.ID].requestTime = now
		if peer.isInventoried {
			m.pollPeer(ctx, peer, m.releases[peer.ID])
		}
	}
	maps.DeleteFunc(m.releases, func(_ uint64, release *peerRelease) bool {
		if !release.requestTime.Equal(now) {
			release.allVolumes, release.volumeIDs = false, nil
		}
		return now.Sub(release.requestTime) > releaseRetention && release.taskCount == 0
	})
}

func (m *maintenance) pollPeer(ctx context.Context, peer *peerState, release *peerRelease) {
	request := &wire.PollReleasesRequest{
		Shard: m.Shard.GetMeta().Shard, ShardCount: m.Settings.ShardCount, HeldVolumeCount: int64(len(peer.volumes)), WaitReason: release.waitReason,
	}
	if request.HeldVolumeCount == 0 {
		if err := m.checkOfflineSiblings(peer); err != nil {
			request.HeldVolumeCount, request.WaitReason = 1, err.Error()
		}
	}
	var response *wire.PollReleasesResponse
	peerID := peer.ID
	m.startTask(ctx, taskReleasePoll, &release.poll, func(ctx context.Context) (err error) {
		ctx, cancel := context.WithTimeout(ctx, releasePollTimeout)
		defer cancel()
		response, err = wire.PollReleases.Call(ctx, m.Network.Route(peerID), request)
		return err
	}, func(err error) {
		if err != nil {
			return
		}
		release.allVolumes, release.volumeIDs = response.AllVolumes, map[uint64]bool{}
		for _, volumeID := range response.VolumeIds {
			if state := m.volumes[volumeID]; state != nil && state.volume.FindPeer(peerID) != nil {
				release.volumeIDs[volumeID] = true
			}
		}
		m.advanceReleases(ctx, peer, release)
	})
}

// advanceReleases starts the next step of each volume that a peer asks to release, and records why some wait.
func (m *maintenance) advanceReleases(ctx context.Context, peer *peerState, release *peerRelease) {
	m.applyChanges()
	if !peer.IsOnline() || !peer.isInventoried || release.volumeIDs == nil {
		return
	}
	maps.DeleteFunc(release.volumes, func(volumeID uint64, progress *volumeRelease) bool {
		return m.getVolume(volumeID).FindPeer(peer.ID) == nil && !progress.task.isRunning()
	})
	if release.waitReason = ""; peer.IsOutdated() && len(peer.volumes) > 0 {
		release.waitReason = "this release of holdfast cannot give up its copies safely; upgrade it"
		return
	}
	for _, state := range peer.volumes {
		volumeID, holder := state.volume.ID, state.volume.FindPeer(peer.ID)
		if !holder.HasCopies() || !m.isReleasing(peer, volumeID) {
			continue
		}
		progress := release.volumes[volumeID]
		if progress == nil {
			progress = &volumeRelease{verified: map[uint32]verification{}}
			release.volumes[volumeID] = progress
		}
		if progress.task.isReady() && release.taskCount < maxPeerReleases {
			m.startReleaseStep(ctx, state, holder, progress)
		}
		if progress.blocker != nil && release.waitReason == "" {
			release.waitReason = progress.blocker.Error()
		}
	}
}

func (m *maintenance) startReleaseStep(ctx context.Context, state *volumeState, holder *catalog.Holder, progress *volumeRelease) {
	if err := m.checkLostFiles(state.volume, holder); err != nil {
		progress.blocker = err
		return
	}
	step, err := m.planReleaseStep(state, holder, progress)
	if err != nil {
		progress.blocker = err
		return
	}
	peer, release := m.peers[holder.PeerID], m.releases[holder.PeerID]
	finish := func(err error) {
		release.taskCount--
		if progress.blocker = err; step.job != nil {
			// The next step must not repeat the copy because its record is missing.
			progress.task.retryTime = time.Now().Add(max(minRetryDelay, time.Until(progress.task.retryTime)))
			if link.GetCode(err) == link.CodeFull {
				progress.blocker = fmt.Errorf("no room for another copy, until other holders return or expire: %w", err)
			}
		}
		if step.finish != nil {
			step.finish(err)
		}
		m.advanceReleases(ctx, peer, release)
	}
	if step.job != nil && m.startTransfer(ctx, taskRelease, state, &progress.task, step.job, step.run, finish) ||
		step.job == nil && m.startTask(ctx, taskRelease, &progress.task, step.run, finish) {
		release.taskCount++
	}
}
