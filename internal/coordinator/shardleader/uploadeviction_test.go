package shardleader

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A gateway that could not reach the holders reports them as failed, although the leader can read all their copies.
func TestUploadKeepsReadableCopiesInThreeGroups(t *testing.T) {
	runSimulation(t, layout{24, 12, 3, 2}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		holders := s.listDiskCopies(file)
		request := &wire.BeginUploadRequest{FileId: file.id, SealedSize: smallFileSize, FailedPeerIds: holders}
		_, _ = s.leader.Load().BeginUpload(s.t.Context(), request) // The upload may be refused.
		s.requireDiskCopies(file, holders...)
		repeated, err := s.storeFile(file.id, smallFileSize, 3)
		s.require(err)
		s.require(s.commitFile(repeated))
	})
}

// All three holders fail the upload, and one is offline. The upload asks for three free slots, but the file's two
// suffice, because the leader can read a copy back.
func TestUploadEvictsNoCopyWhileFreeSlotsCanRegainGroups(t *testing.T) {
	for name, readCode := range map[string]link.Code{"two readable copies": 0, "one readable copy": link.CodeInternal} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{24, 12, 3, 2}, func(s *simulation) {
				file := s.uploadFiles(1, smallFileSize)[0]
				holders := s.listRecordedCopies(file)
				s.editPeers(func(peer *mockPeer) { peer.readCode = readCode }, holders[1])
				s.setOnline(false, holders[2])
				time.Sleep(100 * time.Millisecond) // The peer table has the departure, and no repair has finished.
				request := &wire.BeginUploadRequest{FileId: file.id, SealedSize: smallFileSize, FailedPeerIds: holders}
				_, _ = s.leader.Load().BeginUpload(s.t.Context(), request) // The upload may be refused.
				s.requireDiskCopies(file, holders...)

				request.FailedPeerIds = holders[1:]
				_, err := s.leader.Load().BeginUpload(s.t.Context(), request)
				s.require(err)
				s.requireDiskCopies(file, holders...)
			})
		})
	}
}

func TestUploadReplacesUnreadableCopyAtCopyLimit(t *testing.T) {
	runSimulation(t, layout{24, 12, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		holders := s.listDiskCopies(file)
		s.editPeers(func(peer *mockPeer) { peer.readCode = link.CodeInternal }, holders[0])
		request := &wire.BeginUploadRequest{FileId: file.id, SealedSize: smallFileSize, FailedPeerIds: holders[:1]}
		answer, err := s.leader.Load().BeginUpload(s.t.Context(), request)
		s.require(err)
		if len(answer.Targets) != 3 {
			s.t.Fatalf("the targets are %v; expected 3", answer.Targets)
		}
		s.requireDiskCopies(file, holders[1:]...)
		// The gateway writes nothing, so repair has to make the third copy.
		s.waitForCondition("another peer has the third copy", policyDay, func() bool {
			copies := s.listRecordedCopies(file)
			return len(copies) == 3 && !slices.Contains(copies, holders[0])
		})
		s.requireDiskCopies(file, s.listRecordedCopies(file)...)
		_, err = s.leader.Load().BeginUpload(s.t.Context(), request)
		s.require(err)
	})
}

// The holder failed only the upload's gateway, and the leader's read-back gives no verdict.
func TestUploadEvictsNoCopyWithoutVerdict(t *testing.T) {
	runSimulation(t, layout{24, 12, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		holders := s.listDiskCopies(file)
		var isFailing atomic.Bool
		isFailing.Store(true)
		s.restartLeaderWithNetwork(func(network Network) Network { return failingGatewayNetwork{network, holders[0], &isFailing} })
		request := &wire.BeginUploadRequest{FileId: file.id, SealedSize: smallFileSize, FailedPeerIds: holders[:1]}
		if _, err := s.leader.Load().BeginUpload(s.t.Context(), request); err == nil {
			s.t.Fatal("BeginUpload succeeded with two working holders and no free slot; expected an error")
		}
		s.requireDiskCopies(file, holders...)
	})
}

// All peers stall during a repeated upload, whose replacement targets take the free slots. Only the holders resume.
func TestUploadEvictsNoCopyWhileVerifiedCopiesSpanThreeGroups(t *testing.T) {
	runSimulation(t, layout{24, 12, 5, 2}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		holders := s.listDiskCopies(file)
		request := &wire.BeginUploadRequest{FileId: file.id, SealedSize: smallFileSize, FailedPeerIds: slices.Clone(holders[1:])}
		answer, err := s.leader.Load().BeginUpload(s.t.Context(), request)
		s.require(err)
		for _, target := range answer.Targets {
			if !target.HasCopy {
				s.editPeers(func(peer *mockPeer) { peer.refusesRequests = true }, target.PeerId)
				request.FailedPeerIds = append(request.FailedPeerIds, target.PeerId)
			}
		}
		_, _ = s.leader.Load().BeginUpload(s.t.Context(), request) // The request may be refused.
		s.requireDiskCopies(file, holders...)
		repeated, err := s.storeFile(file.id, smallFileSize, 3)
		s.require(err)
		s.require(s.commitFile(repeated))
	})
}

func TestUploadEvictsNoUnreadableCopyBesideSingleReadableOne(t *testing.T) {
	runSimulation(t, layout{24, 12, 3, 1}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		holders := s.listDiskCopies(file)
		s.editPeers(func(peer *mockPeer) { peer.readCode = link.CodeInternal }, holders[:2]...)
		request := &wire.BeginUploadRequest{FileId: file.id, SealedSize: smallFileSize, FailedPeerIds: holders[:2]}
		_, _ = s.leader.Load().BeginUpload(s.t.Context(), request) // The upload may be refused.
		s.requireDiskCopies(file, holders...)
	})
}

func TestUploadAtCopyLimitSucceedsBesideSingleReadableCopy(t *testing.T) {
	runSimulation(t, layout{24, 12, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		holders := s.listDiskCopies(file)
		s.editPeers(func(peer *mockPeer) { peer.readCode = link.CodeInternal }, holders[:2]...)
		request := &wire.BeginUploadRequest{FileId: file.id, SealedSize: smallFileSize, FailedPeerIds: holders[:2]}
		_, err := s.leader.Load().BeginUpload(s.t.Context(), request)
		if code := link.GetCode(err); code != link.CodeOK && code != link.CodeUnavailable {
			s.t.Fatalf("the upload failed with %v (%v); expected success or %v", err, code, link.CodeUnavailable)
		}
		testutil.ExpectFailure(s.t, "an upload at the copy limit is refused beside a single readable copy", err)
	})
}

// The empty slot cannot be freed, because its peer does not answer.
func TestUploadEvictsOnlyUnreadableCopyBesideEmptySlot(t *testing.T) {
	runSimulation(t, layout{24, 12, 3, 1}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		holders := s.listDiskCopies(file)
		s.editPeers(func(peer *mockPeer) { peer.readCode = link.CodeInternal }, holders[0])
		request := &wire.BeginUploadRequest{FileId: file.id, SealedSize: smallFileSize, FailedPeerIds: []uint64{holders[0]}}
		answer, err := s.leader.Load().BeginUpload(s.t.Context(), request)
		s.require(err)
		replacementID := answer.Targets[slices.IndexFunc(answer.Targets, func(target *wire.UploadTarget) bool { return !target.HasCopy })].PeerId
		s.editPeers(func(peer *mockPeer) { peer.refusesRequests = true }, replacementID)
		request.FailedPeerIds = append(request.FailedPeerIds, replacementID)
		_, err = s.leader.Load().BeginUpload(s.t.Context(), request)
		s.require(err)
		s.requireDiskCopies(file, holders[1:]...)
	})
}
