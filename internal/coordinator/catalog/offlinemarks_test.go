package catalog

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func makeLostFile(generation uint64) *catalogpb.FileRecord {
	return &catalogpb.FileRecord{VolumeId: lostVolumeID, Generation: generation}
}

// recoverMarkedCopies applies a run of recover that finds file 1 on peerIDs, whose latest mark is acknowledgement.
func (s *historyShard) recoverMarkedCopies(file *catalogpb.FileRecord, acknowledgement uint64, peerIDs ...uint64) {
	request := &wire.RecoverVolumeRequest{VolumeId: file.VolumeId, Marks: map[uint64]*wire.MarkSummary{file.Generation: {Acknowledged: acknowledgement}}}
	if entries := []*wire.FileEntry{{FileId: makeFileID(1), Generation: file.Generation, SealedSize: 100}}; len(peerIDs) < wire.MinWitnesses {
		request.UnconfirmedFiles = entries
	} else {
		request.Files = entries
	}
	for _, peerID := range peerIDs {
		request.Copies = append(request.Copies, &wire.PeerCopies{PeerId: peerID, Generations: []byte(seqset.Of(file.Generation))})
	}
	requireSuccess(s.t, s.execute(request).Err)
}

func TestMarkReopensGenerationThatLaterOneReplaced(t *testing.T) {
	for name, test := range map[string]struct {
		listedMark, returningMark uint64
		isDeleted, isKept         bool
	}{
		"mark that recover did not see": {returningMark: 1000, isKept: true},
		"mark that recover saw":         {listedMark: 8, returningMark: 8},
		"delete by hash":                {returningMark: 1000, isDeleted: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := openHistoryShard(t)
			defer s.close()
			s.restoreAndBeginTerm()
			earlier := makeLostFile(7)
			s.recoverMarkedCopies(makeLostFile(9), 0, 1, 2)
			if s.recoverMarkedCopies(earlier, test.listedMark, 3); !s.GetVolume(lostVolumeID).ListDead().Contains(earlier.Generation) {
				t.Fatal("generation 9 did not replace generation 7")
			}
			if test.isDeleted {
				requireSuccess(t, s.execute(&catalogpb.RemoveReference{FileId: makeFileID(1)}).Err)
			}
			if isKept := s.reportMarkedCopy(earlier, test.returningMark); isKept != test.isKept {
				t.Fatalf("the marked copy is kept: %t; expected %t", isKept, test.isKept)
			}
		})
	}
}

func TestLaterGenerationDoesNotReplaceOneWithRecordedMark(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	s.restoreAndBeginTerm()
	earlier, later := makeLostFile(7), makeLostFile(9)
	s.recoverMarkedCopies(later, 0, 1, 2)
	s.recoverMarkedCopies(earlier, 1000, 3)
	s.recoverMarkedCopies(earlier, 0, 4)
	s.applyTombstones(later, &wire.MarkSummary{})
	if hasCopy, err := HasUnconfirmedCopy(s.db, makeFileID(1)); err != nil || !hasCopy {
		t.Fatalf("HasUnconfirmedCopy returned %t and %v; expected the record of generation 7", hasCopy, err)
	}
}

func TestRecoveredFileKeepsMarkOfEarlierRun(t *testing.T) {
	for name, test := range map[string]struct {
		deleted uint64
		isKept  bool
	}{"delete before the mark": {0, true}, "delete after the mark": {1000, false}} {
		t.Run(name, func(t *testing.T) {
			s := openHistoryShard(t)
			defer s.close()
			s.restoreAndBeginTerm()
			file := makeLostFile(7)
			s.recoverMarkedCopies(file, 1000, 1)
			s.recoverMarkedCopies(file, 0, 2, 3)
			if s.applyTombstones(file, &wire.MarkSummary{Acknowledged: test.deleted, Deleted: test.deleted}); s.isCommitted(1) != test.isKept {
				t.Fatalf("the file is committed: %t; expected %t", !test.isKept, test.isKept)
			}
		})
	}
}
