package gateway

import (
	"maps"
	"sync"
	"testing"
	"time"
)

// moveFile records a repair of a file from peer 1 to peer 2.
func (c *mockCluster) moveFile(file testFile) {
	c.peers[1].setCopy(file.id, c.peers[0].getCopy(file.id))
	c.setHolders(file, []uint64{2}, nil)
}

func TestStaleLocationDoesNotHideHolder(t *testing.T) {
	for name, test := range map[string]struct {
		config                  Config
		isCached, isReplicaDown bool
		outageDuration          time.Duration
	}{
		"replica under a lease":   {config: withoutCache},
		"replica without a lease": {config: withCache, outageDuration: 2 * mockLease},
		"cache and replica":       {config: withCache, isCached: true},
		"cache alone":             {config: withCache, isCached: true, isReplicaDown: true},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 2, test.config, func(t *testing.T, c *mockCluster, g *Gateway) {
				file := c.addFile(1, 100, 1)
				if test.isCached {
					if _, err := g.Stat(t.Context(), file.sha256); err != nil {
						t.Fatal(err)
					}
				}
				c.frozenRecords = maps.Clone(c.records)
				c.moveFile(file)
				c.peers[0].isStopped.Store(true)
				c.leader.isStopped.Store(true)
				c.follower.isStopped.Store(test.isReplicaDown)
				time.Sleep(test.outageDuration)
				for range 3 {
					expectRead(t, g, file, nil)
				}
				if searchCount := c.peers[1].locateCount.Load(); test.config.CacheBytes > 0 && searchCount != 1 {
					t.Errorf("three reads made %v searches; expected 1", searchCount)
				}
			})
		})
	}
}

func TestReadDoesNotShareFetchFromOtherHolders(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 100, 1)
		c.peers[0].isPaused.Store(true)
		var earlier sync.WaitGroup
		earlier.Go(func() { expectRead(t, g, file, nil) })
		time.Sleep(100 * time.Millisecond)
		c.moveFile(file)
		expectRead(t, g, file, nil)
		earlier.Wait()
	})
}

func TestSilentHoldersOfAStaleLocationCostLittleTime(t *testing.T) {
	runSimulation(t, 2, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 100, 1)
		if _, err := g.Stat(t.Context(), file.sha256); err != nil {
			t.Fatal(err)
		}
		c.moveFile(file)
		c.peers[0].isPaused.Store(true)
		startedAt := time.Now()
		if expectRead(t, g, file, nil); time.Since(startedAt) > 500*time.Millisecond {
			t.Errorf("the read took %v of virtual time; expected at most 500ms", time.Since(startedAt))
		}
	})
}

// The catalog first lists one target of a repair and then another, while the only copy's holder is briefly silent.
func TestRepeatedChangesOfHoldersDoNotFailARead(t *testing.T) {
	runSimulation(t, 5, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 100, 1)
		for _, peer := range c.peers {
			peer.isPaused.Store(true)
		}
		var reader sync.WaitGroup
		reader.Go(func() { expectRead(t, g, file, nil) })
		for _, peer := range c.peers[1:] {
			time.Sleep(700 * time.Millisecond)
			c.setHolders(file, []uint64{1}, []uint64{peer.id})
		}
		c.peers[0].isPaused.Store(false)
		reader.Wait()
	})
}

// The lost history deleted the file and stored it again on peer 2.
func TestRolledBackCatalogDoesNotHideLaterGeneration(t *testing.T) {
	runSimulation(t, 2, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 100, 1)
		deleteFile(t, g, file)
		c.peers[1].setCopy(file.id, c.peers[0].getCopy(file.id))
		c.peers[1].claimedGeneration.Store(file.entry.Generation + 1)
		c.peers[0].setCopy(file.id, nil)
		c.setHolders(file, []uint64{1}, nil)
		expectRead(t, g, file, nil) // The rollback may be undetected.
		expectRead(t, g, file, nil)
	})
}
