package gateway

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/locate"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// partitionedCluster gives one gateway its own connection to the leader, and none to the follower.
type partitionedCluster struct {
	*mockCluster
	connection mockNode
}

func (c *partitionedCluster) GetLeader(uint32) link.Caller                  { return &c.connection }
func (c *partitionedCluster) ListReplicas(uint32) []link.Caller             { return nil }
func (c *partitionedCluster) GetPolledCoordinator(string, bool) link.Caller { return &c.connection }

func (c *mockCluster) addClaimedFile() testFile {
	file := c.addFile(1, 100, 1)
	c.peers[0].claimedGeneration.Store(file.entry.Generation)
	return file
}

func (c *mockCluster) stopCoordinators() {
	c.leader.isStopped.Store(true)
	c.follower.isStopped.Store(true)
}

func TestDeleteIsPendingWhileGatewayIsPartitioned(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		view := &partitionedCluster{mockCluster: c, connection: mockNode{mux: c.leader.mux}}
		other, file := c.startGateway(t, Config{Cluster: view, CacheBytes: withCache.CacheBytes}), c.addClaimedFile()
		setPartitioned := func(fromLeader, fromGateways bool) {
			view.connection.isPaused.Store(fromLeader)
			c.gateways[other.address].isPaused.Store(fromGateways)
			c.gateways[g.address].isPaused.Store(fromGateways)
			time.Sleep(2 * mockLease)
		}
		expectRead(t, other, file, nil)
		setPartitioned(true, true)
		expectDelete(t, g, file, true, ErrDeletePending)
		expectDelete(t, g, file, false, ErrDeletePending)
		expectRead(t, other, file, nil)

		setPartitioned(true, false)
		expectDelete(t, g, file, false, ErrDeletePending)
		expectRead(t, other, file, ErrUnavailable)

		setPartitioned(false, false)
		expectDelete(t, g, file, false, nil)
		expectRead(t, other, file, ErrNotFound)
	})
}

// deleteLastName deletes a file as the removal of its last name does, which asks no gateway for a confirmation.
func (c *mockCluster) deleteLastName(t *testing.T, file testFile) {
	_, err := c.deleteFile(t.Context(), &wire.DeleteFileRequest{FileId: file.id[:], Expected: &wire.FileVersion{Generation: file.entry.Generation}})
	testutil.RequireNoError(t, err)
}

func TestDeleteAwaitsAndNamesEveryGatewayWithoutStopRecord(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addClaimedFile()
		for _, address := range []string{"crashed", "cut-off", "orderly"} {
			c.startGateway(t, Config{Address: address}).Close()
			c.gateways[address].isStopped.Store(true)
		}
		recordStops := func(addresses ...string) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.incarnations = map[string]*wire.GatewayIncarnation{}
			for _, address := range addresses {
				c.incarnations[address] = &wire.GatewayIncarnation{Id: 1, IsStopped: true}
			}
		}
		recordStops("orderly")
		if _, err := g.Delete(t.Context(), file.sha256); !errors.Is(err, ErrDeletePending) || !strings.Contains(err.Error(), "[crashed cut-off]") {
			t.Errorf("Delete returned %v; expected ErrDeletePending with both gateways that have no stop record", err)
		}
		recordStops("crashed", "cut-off", "orderly")
		expectDelete(t, g, file, false, nil)
	})
}

func TestStartedGatewayServesNothingUntilItHasLoaded(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		deleted, kept := c.addClaimedFile(), c.addFile(2, 100, 1)
		deleteFile(t, g, deleted)
		c.stopCoordinators()
		started := c.startGateway(t, withCache)
		expectRead(t, started, deleted, ErrUnavailable)
		expectRead(t, started, kept, ErrUnavailable)

		c.leader.isStopped.Store(false)
		testutil.WaitUntil(t, "the gateway is confirmed", started.IsConfirmed)
		c.stopCoordinators()
		g.Close()
		time.Sleep(2 * mockLease)
		expectRead(t, started, deleted, ErrUnavailable)
		expectRead(t, started, kept, nil)
	})
}

func TestDeleteBetweenTwoRegistrationsIsNotMissed(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addClaimedFile()
		expectRead(t, g, file, nil)
		g.SetRegistration(locate.Registration{})
		expectRead(t, g, file, ErrUnavailable)
		c.stopCoordinators()
		c.deleteLastName(t, file)
		g.SetRegistration(locate.Registration{Epoch: 1, ShardCount: 1, IncarnationID: 2})
		expectRead(t, g, file, ErrUnavailable)
	})
}

func TestOldDiskCacheRevivesNoFile(t *testing.T) {
	config := Config{Address: "restarted", CacheBytes: withCache.CacheBytes, CacheDirectory: t.TempDir(), DiskCacheBytes: 64 << 20}
	runSimulation(t, 1, config, func(t *testing.T, c *mockCluster, g *Gateway) {
		purged, listed, kept := c.addFile(1, 1000, 1), c.addFile(2, 1000, 1), c.addFile(3, 1000, 1)
		for _, file := range []testFile{purged, listed, kept} {
			expectRead(t, g, file, nil)
		}
		synctest.Wait()
		g.Close()
		c.deleteLastName(t, purged)
		c.deleteLastName(t, listed)
		c.peers[0].setCopy(purged.id, nil)
		c.purgedCount = 1

		g = c.startGateway(t, config)
		testutil.WaitUntil(t, "the segment with a tombstone is removed", func() bool { return countUsedDataFiles(t, config.CacheDirectory) == 2 })
		c.stopCoordinators()
		time.Sleep(2 * mockLease)
		expectRead(t, g, purged, ErrUnavailable)
		expectRead(t, g, listed, ErrUnavailable)
		if !expectRead(t, g, kept, nil) {
			t.Error("the live file was not served from the disk cache")
		}
	})
}

func TestGatewayWithoutLeaseAsksOthersForMissedDeletes(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, _ *Gateway) {
		view := &partitionedCluster{mockCluster: c, connection: mockNode{mux: c.leader.mux}}
		other, paused, file := c.startGateway(t, Config{Cluster: view, CacheBytes: withCache.CacheBytes}), c.startGateway(t, Config{}), c.addClaimedFile()
		view.connection.isPaused.Store(true)
		c.gateways[paused.address].isPaused.Store(true)
		time.Sleep(2 * mockLease)
		expectRead(t, other, file, nil)
		c.deleteLastName(t, file)
		time.Sleep(mockLease / 2)
		expectRead(t, other, file, ErrUnavailable)
	})
}

func TestDeleteAwaitsGatewayThatWasReplacedAtItsAddress(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addClaimedFile()
		setReplaced := func(replaced ...*wire.GatewayResources) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.incarnations = map[string]*wire.GatewayIncarnation{g.address: {Id: 1, Replaced: replaced}}
		}
		setReplaced(&wire.GatewayResources{DirectoryId: 1})
		expectDelete(t, g, file, true, ErrDeletePending)
		setReplaced()
		expectDelete(t, g, file, false, nil)

		// The process at the address has yet to register.
		c.mutex.Lock()
		c.incarnations = map[string]*wire.GatewayIncarnation{g.address: {Id: 1, Resources: &wire.GatewayResources{DirectoryId: 1}}}
		c.mutex.Unlock()
		expectDelete(t, g, file, false, ErrDeletePending)
	})
}
