package operator

import (
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/crypt"
)

func TestCopiesMoveOnlyToGenerationThatTheirFileGets(t *testing.T) {
	latest, earlier := claim{9, crypt.FileID{1}, 100}, claim{8, crypt.FileID{1}, 100}
	ofOnePeer, ofOtherFile, ofDeletedFile := claim{7, crypt.FileID{2}, 100}, claim{9, crypt.FileID{3}, 100}, claim{6, crypt.FileID{4}, 100}
	listed := newEvidence()
	listed.addListing(1, []claim{latest, ofOnePeer, ofDeletedFile})
	listed.addListing(2, []claim{latest, ofDeletedFile})
	listed.addListing(3, []claim{earlier, ofOtherFile})
	listed.addListing(4, []claim{earlier, ofOtherFile})
	targets := listed.selectRewriteTargets([]claim{latest, earlier, ofOnePeer, ofDeletedFile, ofOtherFile}, []claim{{6, crypt.FileID{5}, 0}})
	if !slices.Equal(targets, []claim{latest}) {
		t.Fatalf("the targets are %v; expected %v", targets, latest)
	}
}
