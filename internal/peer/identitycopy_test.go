package peer

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestStoppedPeerWithLostIdentityFileHasItsStatus(t *testing.T) {
	directory := createDirectoryWithCopy(t, newFakeCluster(t, 1))
	original, err := Control(t.Context(), directory, Change{})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, IdentityFileName)))
	if status, err := Control(t.Context(), directory, Change{}); err != nil || status.PeerID != original.PeerID {
		t.Fatalf("the status is %+v with the error %v; expected that of peer %v", status, err, original.PeerID)
	}
}
