package upload

import (
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxSharedFileBytes is the size of the largest file that shares its appends. Above it, a call and a sync cost little
// beside the bytes.
const maxSharedFileBytes = 256 << 10

// sharedProofWindow is the number of proofs of one shared append that are in flight to one peer.
const sharedProofWindow = 16

// sharedAppend writes small uploads that have the same volume and targets, with one call to each target.
type sharedAppend struct {
	intent   *wire.BeginUploadResponse
	sessions []*uploadSession
	// targets[i][j] is the target of sessions[j] for intent.Targets[i].
	targets      [][]*uploadTarget
	payloadBytes int64

	// The calls are cancelled once memberCount reaches zero, and the buffers released once callCount does.
	memberCount, callCount atomic.Int64
	cancel                 context.CancelFunc
}

// canShareAppend reports whether a small file must be written to all of an intent's targets. intent may be nil.
func (s *uploadSession) canShareAppend(intent *wire.BeginUploadResponse) bool {
	upload := s.sealer.upload
	return upload.spooled == nil && upload.Size <= maxSharedFileBytes && len(intent.GetTargets()) > 0 && !intent.Known &&
		!slices.ContainsFunc(intent.Targets, (*wire.UploadTarget).GetHasCopy)
}

// startSharedAppends starts the targets of uploads for which canShareAppend holds.
func (u *Uploader) startSharedAppends(writes []*queuedWrite) {
	var appends []*sharedAppend
	for _, write := range writes {
		session, intent := write.session, write.result.BeginUpload
		_ = session.addTargets(intent) // A first intent contradicts no earlier one.
		index := slices.IndexFunc(appends, func(a *sharedAppend) bool { return a.canAdd(intent, session.file.SealedSize) })
		if index < 0 {
			index, appends = len(appends), append(appends, &sharedAppend{intent: intent, targets: make([][]*uploadTarget, len(session.targets))})
		}
		appends[index].addSession(session)
	}
	for _, a := range appends {
		var ctx context.Context
		ctx, a.cancel = context.WithCancel(u.config.Context)
		u.config.StartGoroutine(func() { a.sendFiles(ctx, u) })
	}
}

func (a *sharedAppend) canAdd(intent *wire.BeginUploadResponse, sealedSize int64) bool {
	return a.intent.VolumeId == intent.VolumeId && a.payloadBytes+sealedSize <= wire.PartSize &&
		slices.EqualFunc(a.intent.Targets, intent.Targets, func(left, right *wire.UploadTarget) bool {
			return left.PeerId == right.PeerId && left.Placement == right.Placement
		})
}

func (a *sharedAppend) addSession(session *uploadSession) {
	a.sessions, session.sharedAppend = append(a.sessions, session), a
	a.payloadBytes += session.file.SealedSize
	a.memberCount.Add(1)
	// The upload's memory reservation also covers its share of the payload, so it lasts until the calls have ended.
	session.sealer.upload.referenceCount.Add(1)
	for index, target := range session.targets {
		target.markRunning()
		a.targets[index] = append(a.targets[index], target)
	}
}

// removeMember is called once by each session that no longer needs the calls.
func (a *sharedAppend) removeMember() {
	if a.memberCount.Add(-1) == 0 {
		a.cancel()
	}
}

func (a *sharedAppend) sendFiles(ctx context.Context, u *Uploader) {
	payload, files := bufferpool.Get(int(a.payloadBytes))[:0], make([]*wire.FileEntry, len(a.sessions))
	for index, session := range a.sessions {
		payload, files[index] = session.sealer.cipher.Seal(payload, session.sealer.upload.data, 0), session.file
	}
	checksum := crc32.Checksum(payload, peerwrite.CastagnoliTable)
	a.callCount.Store(int64(len(a.targets)))
	send := func(targets []*uploadTarget) {
		a.callPeer(ctx, targets, &wire.AppendFilesRequest{
			VolumeId: a.intent.VolumeId, Placement: targets[0].placement, Files: files, PayloadCrc32C: checksum, IsPending: true,
		}, payload)
		if a.callCount.Add(-1) > 0 {
			return
		}
		bufferpool.Put(payload)
		for _, session := range a.sessions {
			session.sealer.upload.releaseReference()
		}
	}
	for _, targets := range a.targets[1:] {
		u.config.StartGoroutine(func() { send(targets) })
	}
	send(a.targets[0])
}

// callPeer sends the files to the peer that targets have in common, and finishes the targets.
func (a *sharedAppend) callPeer(ctx context.Context, targets []*uploadTarget, request *wire.AppendFilesRequest, payload []byte) {
	peer := targets[0].peer
	for _, session := range a.sessions {
		request.Challenges = append(request.Challenges, session.drawChallenge())
	}
	var response *wire.AppendFilesResponse
	callErr := peer.CallWrite(ctx, int64(len(payload)), peerwrite.AppendTimeout, func(ctx context.Context, caller link.Caller) (err error) {
		response, _, err = wire.AppendFiles.CallWithPayload(ctx, caller, request, payload)
		if err == nil && len(response.Statuses) != len(targets) {
			err = fmt.Errorf("the response has %d statuses for %d files", len(response.Statuses), len(targets))
		}
		return err
	})
	var writtenBytes int64
	var proofs errgroup.Group
	proofs.SetLimit(sharedProofWindow)
	for index, session := range a.sessions {
		err := callErr
		if err == nil {
			if err = response.Statuses[index].DecodeError(); err == nil {
				writtenBytes += session.file.SealedSize
			} else {
				err = fmt.Errorf("peer %016x: %w", peer.ID, err)
			}
		}
		if err != nil {
			session.finishTarget(targets[index], err)
			continue
		}
		if index < len(response.Digests) && len(response.Digests[index]) > 0 {
			session.finishTarget(targets[index], session.verifyNewCopy(ctx, targets[index], request.Challenges[index], response.Digests[index]))
			continue
		}
		proofs.Go(func() error {
			session.finishTarget(targets[index], session.verifyNewCopy(ctx, targets[index], request.Challenges[index], nil))
			return nil
		})
	}
	a.sessions[0].uploader.config.Metrics.WrittenBytes.Add(float64(writtenBytes))
	_ = proofs.Wait() // Each result is in its target.
}
