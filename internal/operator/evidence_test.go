package operator

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

func TestOnePeerChangesNoClassification(t *testing.T) {
	live, inherited := claim{4, crypt.FileID{1}, 100}, claim{1, crypt.FileID{2}, 100}
	stale, tombstone := claim{5, crypt.FileID{3}, 100}, claim{5, crypt.FileID{3}, 0}
	claims := rapid.Custom(func(t *rapid.T) claim {
		return claim{
			rapid.Uint64Range(1, 7).Draw(t, "generation"), crypt.FileID{rapid.ByteRange(1, 4).Draw(t, "file")},
			rapid.SampledFrom([]int64{0, 100, 200}).Draw(t, "size"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		listed := newEvidence()
		for peerID := range uint64(2) {
			listed.addListing(peerID, []claim{live, inherited, stale})
			listed.addListing(peerID+2, []claim{tombstone})
		}
		listed.addListing(9, rapid.SliceOf(claims).Draw(t, "forged"))
		result := listed.classifyClaims(seqset.Range(2, 8), seqset.Of(1), wire.MinWitnesses)
		if !slices.Equal(result.candidates, []claim{live}) || !slices.Contains(result.removed, stale) {
			t.Fatalf("classification is %+v, expected to recover %v and remove %v", result, live, stale)
		}
		for _, removed := range result.removed {
			// The catalog looks an inherited generation up by file ID, so only the ID matters there.
			if removed.fileID != stale.fileID || removed.generation != stale.generation && removed.generation != inherited.generation {
				t.Fatalf("%v is removed", removed)
			}
		}
	})
}
