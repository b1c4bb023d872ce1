package gatewayd

import (
	"errors"
	"net"
	"os"
	"runtime"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestResourcesFollowDirectoryAndListener(t *testing.T) {
	directory := t.TempDir()
	first, err := identifyResources(directory, &net.TCPAddr{Port: 1})
	testutil.RequireNoError(t, err)
	moved, err := identifyResources(directory, &net.TCPAddr{Port: 2})
	testutil.RequireNoError(t, err)
	emptied, err := identifyResources(t.TempDir(), &net.TCPAddr{Port: 1})
	testutil.RequireNoError(t, err)
	if moved.DirectoryId != first.DirectoryId || emptied.DirectoryId == first.DirectoryId || emptied.ListenerId != first.ListenerId ||
		runtime.GOOS == "linux" && moved.ListenerId == first.ListenerId {
		t.Errorf("the resources are %v, %v on another port, and %v in another directory", first, moved, emptied)
	}
}

// The first process records no stop, and may still serve on its own disk and listener.
func TestGatewayThatIsReplacedOnCloneOfItsDiskIsAwaited(t *testing.T) {
	const address = "gateway"
	directory := &wire.Directory{CatalogVersion: wire.CatalogVersion5}
	register := func(dataDirectory string, incarnationID uint64) {
		resources, err := identifyResources(dataDirectory, &net.TCPAddr{Port: int(incarnationID)})
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, directory.ApplyIncarnationChanges(&wire.UpdateDirectoryRequest{
			RegisterGateway: &wire.IncarnationChange{Address: address, Id: incarnationID, PreviousId: incarnationID - 1, Resources: resources},
		}))
	}
	original, clone := t.TempDir(), t.TempDir()
	register(original, 1)
	testutil.RequireNoError(t, os.CopyFS(clone, os.DirFS(original)))
	register(clone, 2)
	var symptom error
	if len(directory.GatewayIncarnations[address].Replaced) == 0 {
		symptom = errors.New("the directory has no record of the first process")
	}
	testutil.ExpectFailure(t, "a gateway that is replaced on a clone of its disk is not awaited", symptom)
}
