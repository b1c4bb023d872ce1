package upload

import (
	"context"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/batch"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxAnnouncementDelay bounds an announcement's wait for the peer's previous call.
const maxAnnouncementDelay = 2 * time.Millisecond

type committedGeneration struct{ volumeID, generation uint64 }

// announcer merges the concurrent announcements to one peer.
type announcer = batch.Batcher[committedGeneration, error]

func (u *Uploader) getAnnouncer(peerID uint64) *announcer {
	found, exists := u.announcers.Load(peerID)
	if !exists {
		found, _ = u.announcers.LoadOrStore(peerID, &announcer{
			Go: u.config.StartGoroutine, MaxSize: wire.MaxBatchItems, MaxDelay: maxAnnouncementDelay,
			Call: func(commits []committedGeneration) []error {
				return slices.Repeat([]error{sendAnnouncement(u.config.Context, u.config.Health.GetPeer(peerID), commits)}, len(commits))
			},
		})
	}
	return found.(*announcer)
}

func sendAnnouncement(ctx context.Context, peer *health.Peer, commits []committedGeneration) error {
	request, generations := &wire.AnnounceCommitsRequest{}, map[uint64][]uint64{}
	for _, commit := range commits {
		generations[commit.volumeID] = append(generations[commit.volumeID], commit.generation)
	}
	for volumeID, values := range generations {
		request.Volumes = append(request.Volumes, &wire.VolumeInventory{VolumeId: volumeID, Generations: []byte(seqset.Of(values...))})
	}
	return peer.GuardCall(ctx, peerwrite.AppendTimeout, func(ctx context.Context, caller link.Caller) error {
		if _, err := wire.AnnounceCommits.Call(ctx, caller, request); link.GetCode(err) != link.CodeInvalid {
			return err
		}
		return nil // The peer's release lacks the method.
	})
}

// announceCommit tells each new target that the generation is committed. From then on, a target counts as synced only once
// it has answered, so that each copy behind an acknowledgement serves reads without the catalog.
func (s *uploadSession) announceCommit() {
	s.isCommitted = true
	for _, target := range s.targets {
		if !target.announcement.CompareAndSwap(targetIdle, targetRunning) {
			continue
		}
		if target.state.Load() == targetSynced {
			target.expectProgress(writeStallTimeout)
		}
		s.transfers.Go(func() {
			err, isAnswered := s.uploader.getAnnouncer(target.peer.ID).Load(s.transferContext, committedGeneration{s.volumeID, s.file.Generation})
			if !isAnswered {
				err = s.transferContext.Err()
			}
			if target.announcementErr = err; err != nil {
				target.announcement.Store(targetFailed)
			} else {
				target.announcement.Store(targetSynced)
			}
			syncutil.Notify(s.changed)
		})
	}
}
