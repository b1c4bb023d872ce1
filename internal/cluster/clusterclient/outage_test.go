package clusterclient

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestNewerDirectoryComesFromGatewayWhileCoordinatorsAreDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	// The first member stands for a gateway, whose confirmed directory is newer than the one that it lets clients watch.
	makeDirectory := func(version uint64) *wire.Directory {
		directory := c.makeDirectory(7, version)
		directory.GatewayAddresses = c.addresses[:1]
		return directory
	}
	var gatewayVersion atomic.Uint64
	gatewayVersion.Store(4)
	wire.GetConfirmedDirectory.Handle(c.coordinators[0].mux, func(context.Context, *wire.Empty) (*wire.Directory, error) {
		return makeDirectory(gatewayVersion.Load()), nil
	})
	c.leader.Store(nil)
	c.setDirectory(makeDirectory(4))
	client := c.newClient(Options{CoordinatorAddresses: c.addresses, AsksGateways: true})
	waitUntil(t, "the client has a directory", func() bool { return client.GetDirectory() != nil })
	gatewayVersion.Store(5)
	for _, member := range c.coordinators[1:] {
		member.stop()
	}
	waitUntil(t, "the client has the gateway's directory", func() bool { return client.GetDirectory().GetVersion() == 5 })
}

func TestOutageBeforeFirstDirectoryAsksNoGateway(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	client := c.newClient(Options{CoordinatorAddresses: c.addresses, AsksGateways: true})
	client.adoptFromGateways()
	if directory := client.GetDirectory(); directory != nil {
		t.Fatalf("the client has directory %v before any server has one", directory)
	}
}

func TestStalledCacheWriteDelaysNoDirectory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	c.setDirectory(c.makeDirectory(7, 1))
	client := c.newClient(Options{CoordinatorAddresses: c.addresses, CachePath: filepath.Join(t.TempDir(), "directory")})
	waitUntil(t, "the client has a directory", func() bool { return client.GetDirectory() != nil })
	stalledWrite := make(chan struct{})
	defer close(stalledWrite)
	client.watchMutex.Lock()
	client.cacheWrite = stalledWrite
	client.watchMutex.Unlock()
	c.setDirectory(c.makeDirectory(7, 2))
	waitUntil(t, "the client has the next directory", func() bool { return client.GetDirectory().Version == 2 })
}

func TestClientFollowsAnnouncedCoordinators(t *testing.T) {
	t.Parallel()
	former, restored := startCluster(t, 3, 3), startCluster(t, 3, 3)
	cachePath := filepath.Join(t.TempDir(), "directory")
	expectCode(t, saveCache(cachePath, former.makeDirectory(7, 4)), link.CodeOK)
	restored.setDirectory(restored.makeDirectory(7, 5))
	client := restored.newClient(Options{CachePath: cachePath})
	client.WatchCoordinators(restored.addresses[:1])
	waitUntil(t, "the client has the restored directory", func() bool { return client.GetDirectory().Version == 5 })
}

func TestCurrentDirectoryReplacesOnlyCachedHigherVersion(t *testing.T) {
	t.Parallel()
	c, cachePath := startCluster(t, 3, 3), filepath.Join(t.TempDir(), "directory")
	expectCode(t, saveCache(cachePath, c.makeDirectory(7, 9)), link.CodeOK)
	client := c.newClient(Options{CachePath: cachePath})
	for _, step := range []struct{ offered, expected uint64 }{{4, 4}, {6, 6}, {5, 6}} {
		client.OfferCurrentDirectory(c.makeDirectory(7, step.offered))
		if version := client.GetDirectory().Version; version != step.expected {
			t.Fatalf("the version is %d after an offer of %d; expected %d", version, step.offered, step.expected)
		}
	}
}
