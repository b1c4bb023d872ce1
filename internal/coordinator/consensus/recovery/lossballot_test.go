package recovery

import (
	"fmt"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// Both restores find no server, so they know only the backup's term. A peer's position with a term that is not below the second
// ballot halts the group.
func TestSecondLossWithinSecondHasHigherBallot(t *testing.T) {
	const unixSeconds, backupTerm = 1_800_000_000, FirstBallot + 1
	peerTerm := MakeLossBallot(unixSeconds, backupTerm) + 1
	if ballot := MakeLossBallot(unixSeconds+1, backupTerm); ballot <= peerTerm {
		t.Fatalf("the ballot of the next second is %d; expected more than the term %d", ballot, peerTerm)
	}
	var symptom error
	if ballot := MakeLossBallot(unixSeconds, backupTerm); ballot <= peerTerm {
		symptom = fmt.Errorf("the second ballot is %d; expected more than the term %d", ballot, peerTerm)
	}
	testutil.ExpectFailure(t, "two restores of a total loss within about a second halt the catalog", symptom)
}
