package gatewayd

import (
	"net"
	"runtime"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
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
