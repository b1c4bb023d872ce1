package catalog

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestDerivedMarkHoldsOnlyForLastKnownCopies(t *testing.T) {
	const mark = 1000
	earlier, later := makeLostFile(7), makeLostFile(9)
	laterEntries := []*wire.FileEntry{{FileId: makeFileID(1), Generation: later.Generation, SealedSize: 100}}
	deleteAfterMark := &wire.MarkSummary{Acknowledged: mark, Deleted: mark}
	for name, test := range map[string]struct {
		// sourcePeerIDs and sourceDelete are what a second run finds of the earlier generation.
		sourcePeerIDs []uint64
		sourceDelete  *wire.MarkSummary
		// listedMarks come with the later generation's tombstone.
		listedMarks map[uint64]*wire.MarkSummary
		ownMark     uint64
		isKept      bool
	}{
		"source without a copy":         {isKept: true},
		"delete before the mark":        {sourceDelete: &wire.MarkSummary{}, isKept: true},
		"delete after the mark":         {sourceDelete: deleteAfterMark},
		"unconfirmed source":            {sourcePeerIDs: []uint64{3}},
		"recovered source":              {sourcePeerIDs: []uint64{3, 4}},
		"unconfirmed source is deleted": {sourcePeerIDs: []uint64{3}, sourceDelete: deleteAfterMark},
		"recovered source is deleted":   {sourcePeerIDs: []uint64{3, 4}, sourceDelete: deleteAfterMark},
		"own mark":                      {sourcePeerIDs: []uint64{3}, ownMark: mark - 1, isKept: true},
		"delete in the same command":    {listedMarks: map[uint64]*wire.MarkSummary{earlier.Generation: deleteAfterMark}},
	} {
		for state, isRecovered := range map[string]bool{"unconfirmed": false, "recovered": true} {
			t.Run(name+"/"+state, func(t *testing.T) {
				s := openHistoryShard(t)
				defer s.close()
				s.restoreAndBeginTerm()
				copies := []*wire.PeerCopies{{PeerId: 1, Generations: []byte(seqset.Of(later.Generation))}}
				requireSuccess(t, s.execute(&wire.RecoverVolumeRequest{
					VolumeId: lostVolumeID, UnconfirmedFiles: laterEntries, Copies: copies,
					Marks: map[uint64]*wire.MarkSummary{later.Generation: {Acknowledged: mark, SourceGeneration: earlier.Generation, OwnAcknowledged: test.ownMark}},
				}).Err)
				if test.sourcePeerIDs != nil {
					s.recoverMarkedCopies(earlier, mark, test.sourcePeerIDs...)
				}
				if test.sourceDelete != nil {
					s.applyTombstones(earlier, test.sourceDelete)
				}
				if isRecovered {
					requireSuccess(t, s.execute(&wire.RecoverVolumeRequest{VolumeId: lostVolumeID, Files: laterEntries, Copies: copies, Marks: test.listedMarks}).Err)
				}
				requireSuccess(t, s.execute(&wire.RecoverVolumeRequest{VolumeId: lostVolumeID, RemovedFiles: laterEntries, Marks: test.listedMarks}).Err)
				if isKept := !s.GetVolume(lostVolumeID).ListDead().Contains(later.Generation); isKept != test.isKept {
					t.Fatalf("generation %d is kept: %t; expected %t", later.Generation, isKept, test.isKept)
				}
			})
		}
	}
}
