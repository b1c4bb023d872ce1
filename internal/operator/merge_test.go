package operator

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/presence"
	"github.com/selwyn-commons/holdfast/internal/seqset"
)

func TestCopiesThatNoGatewayReadsDisputeLaterGeneration(t *testing.T) {
	earlier, later, listed := claim{4, crypt.FileID{1}, 100}, claim{5, crypt.FileID{1}, 100}, newEvidence()
	for index, c := range []claim{earlier, earlier, earlier, later, later} {
		listed.addListing(uint64(index+1), []claim{c})
	}
	r, report := &recovery{Session: &Session{}, view: presence.NewView(nil, nil)}, &RecoveryReport{}
	if claims := r.excludeDisputedClaims(t.Context(), testVolumeID, []claim{later}, listed, seqset.Of(4, 5), report); len(claims) != 0 || report.DuplicateFiles != 1 {
		t.Fatalf("the remaining claims are %v, with %d duplicates; expected none and 1", claims, report.DuplicateFiles)
	}
}
