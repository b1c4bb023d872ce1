package gateway

import (
	"context"
	"errors"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func deleteFile(t *testing.T, g *Gateway, file testFile) {
	t.Helper()
	expectDelete(t, g, file, true, nil)
}

func expectDelete(t *testing.T, g *Gateway, file testFile, expectedFound bool, expected error) {
	t.Helper()
	if found, err := g.Delete(t.Context(), file.sha256); found != expectedFound || !errors.Is(err, expected) {
		t.Fatalf("Delete returned %t, %v; expected %t, %v", found, err, expectedFound, expected)
	}
}

func TestDeleteInvalidatesCache(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 100, 1)
		expectRead(t, g, file, nil)
		c.isNamed.Store(true)
		if _, err := g.Delete(t.Context(), file.sha256); !errors.Is(err, ErrReferenced) {
			t.Errorf("Delete returned %v", err)
		}
		c.isNamed.Store(false)
		deleteFile(t, g, file)
		expectRead(t, g, file, ErrNotFound)
		expectRead(t, g, c.addFile(1, 100, 1), nil)
	})
}

func TestDeleteDuringFetchHidesFileFromLaterReads(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 100, 1)
		c.peers[0].readDelay.Store(int64(time.Second))
		var earlier sync.WaitGroup
		earlier.Go(func() { expectRead(t, g, file, nil) })
		synctest.Wait()
		deleteFile(t, g, file)
		expectRead(t, g, file, ErrNotFound)
		earlier.Wait()
		expectRead(t, g, file, ErrNotFound)
	})
}

func TestDeleteDuringLookupHidesFileFromLaterReads(t *testing.T) {
	for name, deleteResult := range map[string]error{"lease": nil, "no_lease": ErrDeletePending} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				file := c.addFile(1, 100, 1)
				c.isWatchStopped.Store(name == "no_lease")
				time.Sleep(2 * mockLease)
				c.lookupDelay.Store(int64(20 * time.Millisecond))
				var earlier sync.WaitGroup
				earlier.Go(func() { _, _ = readRange(t.Context(), g, file, 0, -1) })
				synctest.Wait()
				expectDelete(t, g, file, true, deleteResult)
				expectRead(t, g, file, ErrNotFound)
				earlier.Wait()
				expectRead(t, g, file, ErrNotFound)
			})
		})
	}
}

func TestReadAfterUploadIgnoresOlderLookup(t *testing.T) {
	// With a lease, the earlier read is in a batch, and its own lookup afterwards finds the file. When batches fail,
	// both reads share a lookup despite the lease.
	for name, earlierResult := range map[string]error{"lease": nil, "failed_batch": ErrNotFound, "no_lease": ErrNotFound} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				c.isWatchStopped.Store(name == "no_lease")
				if name == "failed_batch" {
					wire.LookupBatch.Handle(c.leader.mux, func(context.Context, *wire.LookupBatchRequest) (*wire.LookupBatchResponse, error) {
						return nil, errors.New("injected failure")
					})
				}
				time.Sleep(2 * mockLease)
				c.lookupDelay.Store(int64(20 * time.Millisecond))
				var earlier sync.WaitGroup
				earlier.Go(func() { expectRead(t, g, c.generateFile(1, 100), earlierResult) })
				synctest.Wait()
				expectRead(t, g, c.addFile(1, 100, 1), nil)
				earlier.Wait()
			})
		})
	}
}

func TestConcurrentLookupsShareCalls(t *testing.T) {
	runSimulation(t, 1, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		const fileCount = 4 * wire.MaxLookupBatchSize
		c.lookupDelay.Store(int64(time.Millisecond))
		var reads sync.WaitGroup
		for index := range fileCount {
			file := c.addFile(uint64(index+1), 100+index, 1)
			reads.Go(func() { expectRead(t, g, file, nil) })
			synctest.Wait()
		}
		reads.Wait()
		// The first lookup leaves alone, and the others fill four batches.
		if callCount := c.lookupCount.Load(); callCount != 5 {
			t.Errorf("%d lookups made %d calls; expected 5", fileCount, callCount)
		}
	})
}

func TestExpiredLeaseRequiresConfirmation(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		deleted, kept := c.addFile(1, 100, 1), c.addFile(2, 100, 1)
		expectRead(t, g, deleted, nil)
		expectRead(t, g, kept, nil)
		c.isWatchStopped.Store(true)
		expectDelete(t, g, deleted, true, ErrDeletePending)
		expectRead(t, g, deleted, ErrNotFound)
		if !expectRead(t, g, kept, nil) {
			t.Error("a confirmed file was not served from the cache")
		}
		c.leader.isStopped.Store(true)
		c.peers[0].isStopped.Store(true)
		expectRead(t, g, deleted, ErrUnavailable)
		if !expectRead(t, g, kept, nil) {
			t.Error("the file was not served from the cache during the outage")
		}
	})
}

func TestStaleReplicaDoesNotReviveDeletedFile(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		deleted, kept := c.addFile(1, 100, 1), c.addFile(2, 100, 1)
		c.frozenRecords = maps.Clone(c.records)
		deleteFile(t, g, deleted)
		c.lookupDelay.Store(int64(200 * time.Millisecond))
		expectRead(t, g, deleted, ErrNotFound)
		c.leader.isStopped.Store(true)
		expectRead(t, g, deleted, ErrUnavailable)
		expectRead(t, g, kept, nil)
		c.follower.isStopped.Store(true)
		expectRead(t, g, deleted, ErrUnavailable)
	})
}

func TestContentUploadedAgainIsReadableWithoutCoordinators(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		deleted := c.addFile(1, 100, 1)
		c.peers[0].claimedGeneration.Store(deleted.entry.Generation)
		deleteFile(t, g, deleted)
		uploaded := c.addFile(1, 100, 1)
		c.leader.isStopped.Store(true)
		c.follower.isStopped.Store(true)
		expectRead(t, g, deleted, ErrUnavailable)
		c.peers[0].claimedGeneration.Store(uploaded.entry.Generation)
		expectRead(t, g, uploaded, nil)
	})
}

func TestLookupHedgesPausedLeader(t *testing.T) {
	runSimulation(t, 1, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 100, 1)
		c.leader.isPaused.Store(true)
		for range 20 {
			startedAt := time.Now()
			expectRead(t, g, file, nil)
			if elapsed := time.Since(startedAt); elapsed > 600*time.Millisecond {
				t.Errorf("the read took %v", elapsed)
			}
			time.Sleep(500 * time.Millisecond)
		}
	})
}

func TestReadLocatesFileWithoutCoordinators(t *testing.T) {
	runSimulation(t, 6, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 3*crypt.ChunkSize, 2, 3, 4)
		c.leader.isStopped.Store(true)
		c.follower.isStopped.Store(true)
		// Peer 1 claims a wrong size first, peer 2 has a genuine prefix, and peer 3 has a corrupt chunk.
		c.peers[0].claimedSize.Store(1 << 40)
		c.peers[1].setCopy(file.id, c.peers[1].getCopy(file.id)[:crypt.SealedChunkSize])
		c.peers[2].corruptChunk(file.id, 0)
		c.peers[2].latency.Store(int64(10 * time.Millisecond))
		c.peers[3].latency.Store(int64(200 * time.Millisecond))
		c.peers[5].isPaused.Store(true)
		if size, err := g.Stat(t.Context(), file.sha256); size != int64(len(file.data)) || err != nil {
			t.Errorf("Stat returned %d, %v", size, err)
		}
		expectRead(t, g, file, nil)
		expectRead(t, g, c.generateFile(2, 10), ErrUnavailable)
	})
}
