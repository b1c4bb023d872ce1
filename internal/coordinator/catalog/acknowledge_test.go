package catalog

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// acknowledgementPaths has each command that precedes an answer which reports file 1 as stored.
var acknowledgementPaths = map[string]func(s *historyShard, file *catalogpb.FileRecord) Result{
	"upload": func(s *historyShard, file *catalogpb.FileRecord) Result {
		commit := &catalogpb.CommitUpload{FileId: makeFileID(1), VolumeId: file.VolumeId, Generation: file.Generation}
		for _, holder := range s.GetVolume(file.VolumeId).Holders {
			commit.SyncedPlacements = append(commit.SyncedPlacements, holder.Placement)
		}
		return s.execute(commit)
	},
	"confirmation": func(s *historyShard, file *catalogpb.FileRecord) Result {
		return s.execute(&wire.GenerationRequest{FileId: makeFileID(1), VolumeId: file.VolumeId, Generation: file.Generation})
	},
	"new name": func(s *historyShard, _ *catalogpb.FileRecord) Result {
		entry := &wire.FileReference{FileId: makeFileID(1), Reference: wire.NewReference(0, s.now)}
		return s.execute(&wire.NameCommand{Command: &wire.NameCommand_AddReference{AddReference: entry}})
	},
}

// applyTombstones recovers the tombstones of file 1, whose peers have the given marks.
func (s *historyShard) applyTombstones(file *catalogpb.FileRecord, marks *wire.MarkSummary) Result {
	result := s.execute(&wire.RecoverVolumeRequest{
		VolumeId: file.VolumeId, RemovedFiles: []*wire.FileEntry{{FileId: makeFileID(1), Generation: file.Generation}},
		Marks: map[uint64]*wire.MarkSummary{file.Generation: marks},
	})
	requireSuccess(s.t, result.Err)
	return result
}

func TestTombstonesDoNotDeleteFileAcknowledgedAfterRollback(t *testing.T) {
	for name, acknowledge := range acknowledgementPaths {
		for suffix, isDetected := range map[string]bool{" after the detection": true, " before the detection": false} {
			t.Run(name+suffix, func(t *testing.T) {
				s := openHistoryShard(t)
				defer s.close()
				file := s.uploadTo(1, 0)
				s.beginTerm()
				if isDetected {
					s.detectRollbackFromPeers()
				}
				result := acknowledge(s, file)
				if requireSuccess(t, result.Err); len(result.Marks) != 1 || result.Marks[0].RequiredCount == 0 {
					t.Fatalf("the marks for the peers are %v; expected one that a holder must store", result.Marks)
				}
				s.detectRollbackFromPeers()
				if result := s.applyTombstones(file, &wire.MarkSummary{}); !s.isCommitted(1) || len(result.Recovery.KeptFiles) != 1 || len(result.Marks) != 1 {
					t.Fatalf("recovery returned %v and the marks %v; expected the file to be kept, reported and marked", result.Recovery, result.Marks)
				}
			})
		}
	}
}

func TestTombstonesDeleteFileOnlyIfTheyFollowItsLastAcknowledgement(t *testing.T) {
	lost, restored := openHistoryShard(t), openHistoryShard(t)
	defer lost.close()
	defer restored.close()
	var file *catalogpb.FileRecord
	for _, s := range []*historyShard{lost, restored} {
		file = s.uploadTo(1, 0)
		s.beginTerm()
		requireSuccess(t, acknowledgementPaths["confirmation"](s, file).Err)
	}
	requireSuccess(t, lost.execute(&catalogpb.RemoveReference{FileId: makeFileID(1)}).Err)
	order, err := ReadManifestEntry(lost.db, file.VolumeId, file.Generation)
	requireSuccess(t, err)
	restored.restore(restored.advanceClock())
	restored.beginTerm()
	if restored.applyTombstones(file, &wire.MarkSummary{Deleted: order.Acknowledgement - 1}); !restored.isCommitted(1) {
		t.Fatal("a delete that followed only an earlier acknowledgement removed the file")
	}
	if restored.applyTombstones(file, &wire.MarkSummary{Acknowledged: order.Acknowledgement, Deleted: order.Acknowledgement}); restored.isCommitted(1) {
		t.Fatalf("the file is live after a delete that followed acknowledgement %d", order.Acknowledgement)
	}
}

func TestMarkOfLostHistoryHoldsWhileItsPeersAreOffline(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	file := s.uploadTo(1, 0)
	s.restore(s.advanceClock())
	s.beginTerm()
	for _, marks := range []*wire.MarkSummary{{Acknowledged: s.GetMeta().GenerationBase - 1}, {}} {
		if s.applyTombstones(file, marks); !s.isCommitted(1) {
			t.Fatalf("the file was deleted with the marks %v", marks)
		}
	}
}

func TestUnconfirmedCopyIsRecordedAfterRecoveryHasEnded(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	s.restore(s.advanceClock())
	s.beginTerm()
	s.finishRecovery()
	requireSuccess(t, s.execute(&wire.RecoverVolumeRequest{
		VolumeId: lostVolumeID, UnconfirmedFiles: []*wire.FileEntry{{FileId: makeFileID(1), Generation: 1, SealedSize: 100}},
		Copies: []*wire.PeerCopies{{PeerId: 1, Generations: []byte(seqset.Of(1))}},
	}).Err)
	if hasCopy, err := HasUnconfirmedCopy(s.db, makeFileID(1)); err != nil || !hasCopy {
		t.Fatalf("HasUnconfirmedCopy returned %v and %v; expected true", hasCopy, err)
	}
}

// A holder's drive can return, and a lost history can have other holders.
func TestTombstonesKeepNamedFileThatNoRecordedHolderHas(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	file := s.uploadTo(1, 0)
	s.restore(s.advanceClock())
	s.beginTerm()
	requireSuccess(t, acknowledgementPaths["new name"](s, file).Err)
	for _, holder := range s.GetVolume(file.VolumeId).Holders {
		if s.applyTombstones(file, &wire.MarkSummary{}); !s.isCommitted(1) {
			t.Fatalf("the file was deleted while peer %d may have it", holder.PeerID)
		}
		loss := &catalogpb.CopyUpdate{VolumeId: file.VolumeId, PeerId: holder.PeerID, Lost: []byte(seqset.Of(file.Generation))}
		s.execute(&catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{loss}})
	}
	if s.applyTombstones(file, &wire.MarkSummary{}); !s.isCommitted(1) {
		t.Fatal("the file was deleted because its recorded holders lack it")
	}
}
