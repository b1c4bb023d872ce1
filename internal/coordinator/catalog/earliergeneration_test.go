package catalog

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestUnverifiedLaterGenerationDoesNotReplaceMarkedOne(t *testing.T) {
	for name, test := range map[string]struct {
		marks  *wire.MarkSummary
		isKept bool
	}{
		"acknowledgement after both deletes":      {&wire.MarkSummary{Acknowledged: 1000}, true},
		"delete after the acknowledgement":        {&wire.MarkSummary{Acknowledged: 1000, Deleted: 1000}, false},
		"acknowledgement before the later upload": {&wire.MarkSummary{Acknowledged: 8}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := openHistoryShard(t)
			defer s.close()
			volumeID := s.uploadTo(2, 0).VolumeId
			s.restoreAndBeginTerm()
			recoverGeneration := func(generation uint64, marks *wire.MarkSummary) {
				request := &wire.RecoverVolumeRequest{
					VolumeId: volumeID, Files: []*wire.FileEntry{{FileId: makeFileID(1), Generation: generation, SealedSize: 100}},
					Marks: map[uint64]*wire.MarkSummary{generation: marks},
				}
				for _, holder := range s.GetVolume(volumeID).Holders {
					request.Copies = append(request.Copies, &wire.PeerCopies{PeerId: holder.PeerID, Generations: []byte(seqset.Of(generation))})
				}
				requireSuccess(t, s.execute(request).Err)
			}
			recoverGeneration(9, &wire.MarkSummary{})
			for _, holder := range s.GetVolume(volumeID).Holders {
				update := &catalogpb.CopyUpdate{VolumeId: volumeID, PeerId: holder.PeerID, Stored: []byte(seqset.Of(9))}
				requireSuccess(t, s.execute(&catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{update}}).Err)
			}
			recoverGeneration(7, test.marks)
			if isKept := s.GetVolume(volumeID).Unknown.Contains(7); isKept != test.isKept {
				t.Fatalf("generation 7 is kept: %t; expected %t", isKept, test.isKept)
			}
		})
	}
}
