package shardleader

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// fileOmittingNetwork has a gateway that fails to send one file to any destination, and reports it as unsent.
type fileOmittingNetwork struct {
	Network
	omitted *atomic.Pointer[simulatedFile]
}

func (n fileOmittingNetwork) RouteToGateway(peerID uint64) (link.Caller, error) {
	gateway, err := n.Network.RouteToGateway(peerID)
	if err != nil {
		return nil, err
	}
	mux := link.NewMux()
	wire.CopyFiles.Handle(mux, func(ctx context.Context, request *wire.CopyFilesRequest) (*wire.CopyFilesResponse, error) {
		file, fileCount := n.omitted.Load(), len(request.Files)
		if file != nil && request.VolumeId == file.volumeID && request.DestinationPeerId != 0 {
			request.Files = slices.DeleteFunc(request.Files, func(entry *wire.FileEntry) bool { return entry.Generation == file.generation })
		}
		response, err := wire.CopyFiles.Call(ctx, gateway, request)
		if err == nil && len(request.Files) < fileCount {
			response.Failure, response.UnsentGenerations = "a source timed out", []byte(seqset.Of(file.generation))
		}
		return response, err
	})
	return callerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if request.Method == wire.CopyFiles.ID {
			return mux.Call(ctx, request)
		}
		return gateway.Call(ctx, request)
	}), nil
}

// partialRepair is a file without spare slots that has an expired holder, and an empty slot at destinationID.
type partialRepair struct {
	*simulation
	file                     *simulatedFile
	expiredID, destinationID uint64
	omitted                  atomic.Pointer[simulatedFile]
	losesAnswer              atomic.Bool
}

func startPartialRepair(s *simulation) *partialRepair {
	r := &partialRepair{simulation: s}
	s.configureTerm = func(_ context.Context, config *Config) {
		config.Network = copyLosingNetwork{fileOmittingNetwork{config.Network, &r.omitted}, s, &r.losesAnswer}
	}
	s.stopLeader()
	s.startLeader()
	files := s.uploadFiles(40, smallFileSize)
	r.file = files[slices.IndexFunc(files, func(file *simulatedFile) bool { return s.group.shard.GetVolume(file.volumeID).Live.Count() > 1 })]
	holderIDs := s.listDiskCopies(r.file)
	r.expiredID = holderIDs[0]
	r.omitted.Store(r.file)
	s.setOnline(false, r.expiredID)
	s.waitForCondition("a new holder has the other files", 20*policyDay, func() bool {
		holders := s.group.shard.GetVolume(r.file.volumeID).Holders
		last := holders[len(holders)-1]
		r.destinationID = last.PeerID
		return !slices.Contains(holderIDs, last.PeerID) && last.Missing == seqset.Of(r.file.generation)
	})
	return r
}

// returnExpiredHolder first takes the destination offline.
func (r *partialRepair) returnExpiredHolder(expectedInitialCount int) {
	r.setOnline(false, r.destinationID)
	time.Sleep(time.Second) // The clock is virtual.
	if copies := r.listDiskCopies(r.file); len(copies) != expectedInitialCount {
		r.t.Fatalf("before the return, the peers %v have copies; expected %d", copies, expectedInitialCount)
	}
	r.setOnline(true, r.expiredID)
}

// requireLimitAfterReturn requires that the expired holder's return leaves neither more nor fewer copies than the limit.
func (r *partialRepair) requireLimitAfterReturn() {
	copyLimit := r.settings.GetCopyLimit()
	r.returnExpiredHolder(copyLimit)
	time.Sleep(policyHour)
	if copies := r.listDiskCopies(r.file); len(copies) != copyLimit {
		r.t.Fatalf("after the return of peer %d, the peers %v have copies; expected %d", r.expiredID, copies, copyLimit)
	}
	r.setOnline(true, r.destinationID)
	r.waitForCondition("the excess ends", policyHour, func() bool {
		leader := r.leader.Load()
		return leader.listExcess(leader.getVolume(r.file.volumeID)).IsEmpty()
	})
	r.requireReadable(copyLimit, r.file)
}

func TestSlotOfUnsentFileCausesNoRemoval(t *testing.T) {
	runAtLowLimits(t, func(s *simulation, _ int) { startPartialRepair(s).requireLimitAfterReturn() })
}

func TestSlotOfUnsentFileCountsAfterUnconfirmedRetry(t *testing.T) {
	runAtLowLimits(t, func(s *simulation, copyLimit int) {
		r := startPartialRepair(s)
		s.withLock(func() {
			s.onBatch = func(request *wire.CopyFilesRequest) {
				r.losesAnswer.Store(request.VolumeId == r.file.volumeID && wire.ListGenerations(request.Files).Contains(r.file.generation))
			}
		})
		r.omitted.Store(nil)
		s.waitForCondition("the retry stores the file", policyDay, func() bool { return len(s.listDiskCopies(r.file)) > copyLimit })
		r.returnExpiredHolder(copyLimit + 1)
		s.requireLimitBesideUnconfirmedCopy(r.file, r.destinationID)
	})
}

func TestSlotOfUnsentFileCountsAfterUnconfirmedUpload(t *testing.T) {
	runAtLowLimits(t, func(s *simulation, copyLimit int) {
		r, leader := startPartialRepair(s), s.leader.Load()
		entries, _, err := leader.readManifest(r.file.volumeID, seqset.Of(r.file.generation), 1, unlimitedBytes)
		s.require(err)
		// Two working holders remain, so the upload needs the empty slot.
		failedPeerIDs := s.listReadableCopies(r.file)[2:]
		request := &wire.BeginUploadRequest{FileId: entries[0].FileId, SealedSize: entries[0].SealedSize, FailedPeerIds: failedPeerIDs}
		response, err := leader.BeginUpload(s.t.Context(), request)
		s.require(err)
		for _, target := range response.Targets {
			s.withLock(func() { s.appendFile(target.PeerId, r.file.volumeID, target.Placement, r.file.generation, false) })
		}
		r.returnExpiredHolder(copyLimit + 1)
		s.requireLimitBesideUnconfirmedCopy(r.file, r.destinationID)
	})
}

func TestSlotOfUnsentFileCausesNoRemovalAfterElection(t *testing.T) {
	runAtLowLimits(t, func(s *simulation, _ int) {
		r := startPartialRepair(s)
		s.setOnline(false, r.destinationID)
		time.Sleep(time.Second) // The clock is virtual.
		s.stopLeader()
		s.startLeader()
		r.requireLimitAfterReturn()
	})
}

func TestSlotOfLostCopyCausesNoRemoval(t *testing.T) {
	runSimulation(t, layout{12, 12, 4, 0}, func(s *simulation) {
		file := s.uploadFiles(2, smallFileSize)[0]
		holderIDs := s.listDiskCopies(file)
		// A repair takes the slot of one of two absent holders.
		s.setOnline(false, holderIDs[:2]...)
		time.Sleep(4 * policyDay)
		expiredID, returningID := holderIDs[0], holderIDs[1]
		if s.group.shard.GetVolume(file.volumeID).FindPeer(expiredID).State != catalog.HolderExpired {
			expiredID, returningID = returningID, expiredID
		}
		s.setOnline(true, returningID)
		s.loseFile(true, file, holderIDs[2])
		time.Sleep(policyHour)
		s.setOnline(false, holderIDs[2])
		s.stopLeader()
		s.startLeader()
		expected := s.listDiskCopies(file)
		s.setOnline(true, expiredID)
		time.Sleep(policyHour)
		if s.requireDiskCopies(file, expected...); len(expected) != 4 {
			s.t.Fatalf("peers %v have copies; expected the limit of 4", expected)
		}
	})
}
