package gateway

import (
	"os"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// partitionedCluster gives one gateway its own connection to the leader, and none to the follower.
type partitionedCluster struct {
	*mockCluster
	connection mockNode
}

func (c *partitionedCluster) GetLeader(uint32) link.Caller      { return &c.connection }
func (c *partitionedCluster) ListReplicas(uint32) []link.Caller { return nil }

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

func TestDeletedFileStaysUnreadableAfterRestart(t *testing.T) {
	for name, isWiped := range map[string]bool{"own disk": false, "other gateway": true} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				other, deleted, kept := c.startGateway(t, withCache), c.addClaimedFile(), c.addFile(2, 100, 1)
				deleteFile(t, other, deleted)
				c.stopCoordinators()
				g.Close()
				c.gateways[other.address].isStopped.Store(!isWiped)
				c.gateways[other.address].latency.Store(int64(tombstonePageTimeout / 2))
				if isWiped {
					testutil.RequireNoError(t, os.Remove(g.tombstones.path))
				}
				restarted := c.startGateway(t, Config{Address: g.address, TombstonePath: g.tombstones.path})
				expectRead(t, restarted, deleted, ErrUnavailable)
				expectRead(t, restarted, kept, nil)
			})
		})
	}
}

func TestDeleteIsPendingUntilTombstoneIsStored(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addClaimedFile()
		testutil.RequireNoError(t, g.tombstones.syncFile())
		testutil.RequireNoError(t, os.Remove(g.tombstones.path))
		testutil.RequireNoError(t, os.Mkdir(g.tombstones.path, 0o700))
		expectDelete(t, g, file, true, ErrDeletePending)
		testutil.RequireNoError(t, os.Remove(g.tombstones.path))
		expectDelete(t, g, file, false, nil)
	})
}

func TestDeleteIsPendingWhileOwnDiskIsStalled(t *testing.T) {
	// A goroutine that waits for a mutex would stop a fake clock.
	c := newMockCluster(1)
	g, file := c.startGateway(t, withCache), c.addClaimedFile()
	g.tombstones.fileMutex.Lock()
	resume := sync.OnceFunc(g.tombstones.fileMutex.Unlock)
	defer resume()
	defer time.AfterFunc(deleteTimeout, resume).Stop()
	expectDelete(t, g, file, true, ErrDeletePending)
}

func TestUnregisteredGatewayReadsOnlyThroughCatalog(t *testing.T) {
	runSimulation(t, 1, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addClaimedFile()
		c.mutex.Lock()
		clear(c.gateways)
		c.mutex.Unlock()
		expectRead(t, g, file, nil)
		c.stopCoordinators()
		expectRead(t, g, file, ErrUnavailable)
	})
}
