package operator

import (
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestLaterCopyInheritsMarkOfEarlierGeneration(t *testing.T) {
	const acknowledgement = 1000
	fileID, mark := crypt.FileID{1}, wire.Mark{Generation: 4, Acknowledgement: acknowledgement}.Encode()
	makeCopy := func(generation uint64) []claim { return []claim{{generation, fileID, 100}} }
	makeDelete := func(generation, acknowledgement uint64) []claim {
		return makeRemovalOrder(&tombstoneKey, testVolumeID, claim{generation, fileID, 0}, acknowledgement)
	}
	for name, test := range map[string]struct {
		laterGeneration uint64
		listings        [][]claim
		isInherited     bool
	}{
		"marked copy":                      {5, [][]claim{makeCopy(4)}, true},
		"marked copy was overwritten":      {5, [][]claim{makeDelete(4, 0), makeDelete(5, 0)}, true},
		"marked copy and deleted later":    {5, [][]claim{makeCopy(4), makeDelete(5, 0)}, false},
		"deleted later has more copies":    {5, [][]claim{makeCopy(4), makeCopy(5), makeDelete(5, 0)}, true},
		"deleted later is recorded":        {6, [][]claim{makeCopy(4), makeDelete(6, 0)}, true},
		"delete after the acknowledgement": {5, [][]claim{makeCopy(4), makeDelete(4, acknowledgement)}, false},
		"upload after the acknowledgement": {acknowledgement + 1, [][]claim{makeCopy(4)}, false},
		"mark of another file":             {5, [][]claim{{{4, crypt.FileID{2}, 100}}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			listed := newEvidence()
			marks := []claim{{generation: mark.Generation, fileID: crypt.FileID(mark.FileId)}}
			for index, claims := range slices.Concat(test.listings, [][]claim{marks, makeCopy(test.laterGeneration)}) {
				listed.addListing(uint64(index), claims)
			}
			listed.verifyMACs(&tombstoneKey, testVolumeID)
			listed.inheritMarks(seqset.Of(4, 5))
			if listed.mayBeAcknowledgedAfterDelete(test.laterGeneration) != test.isInherited {
				t.Fatalf("the marks are %v; expected inheritance to be %t", listed.marks, test.isInherited)
			}
		})
	}
}
