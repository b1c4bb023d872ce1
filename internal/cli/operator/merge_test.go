package operator

import (
	"log/slog"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

func TestCopiesThatNoGatewayReadsDisputeLaterGeneration(t *testing.T) {
	earlier, later, listed := claim{4, crypt.FileID{1}, 100}, claim{5, crypt.FileID{1}, 100}, newEvidence()
	for index, c := range []claim{earlier, earlier, earlier, later, later} {
		listed.addListing(uint64(index+1), []claim{c})
	}
	r, report := &recovery{Session: &Session{}, view: presence.NewView(nil, nil)}, &RecoveryReport{}
	if claims, _ := r.excludeDisputedClaims(t.Context(), testVolumeID, []claim{later}, listed, seqset.Of(4, 5), report); len(claims) != 0 || report.DuplicateFiles != 1 {
		t.Fatalf("the remaining claims are %v, with %d duplicates; expected none and 1", claims, report.DuplicateFiles)
	}
}

// The view has no gateway, so each listing fails at once, as that of an unavailable pack does.
func TestQuickListingFailureSkipsNoOtherVolume(t *testing.T) {
	r := &recovery{
		Session: &Session{ClusterFile: &identity.ClusterFile{}, timeout: time.Hour, logger: slog.New(slog.DiscardHandler)}, view: presence.NewView(nil, nil),
		peersByVolume: map[uint64][]uint64{1: {7}}, failedPeerIDs: map[uint64]bool{}, skippedPeerIDs: map[uint64]bool{}, unfinishedPeerIDs: map[uint64]bool{},
	}
	defer r.view.Close()
	if r.collectEvidence(t.Context(), 1); r.hasPeerFailed(7) || !r.failedPeerIDs[7] || !r.isPeerUnfinished(7) {
		t.Errorf("the skipped peers are %v, the failed %v, and the awaited %v; expected peer 7 only among the last two", r.skippedPeerIDs, r.failedPeerIDs, r.unfinishedPeerIDs)
	}
}
