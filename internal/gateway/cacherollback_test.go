package gateway

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// deleteEverywhere deletes a file, and removes the copy of its only holder, peer 1.
func (c *mockCluster) deleteEverywhere(t *testing.T, g *Gateway, file testFile) {
	t.Helper()
	_, err := g.Delete(t.Context(), file.sha256)
	testutil.RequireNoError(t, err)
	c.peers[0].setCopy(file.id, nil)
}

// rollBackDelete restores a file's record, and waits until the gateway has revoked its tombstone.
func (c *mockCluster) rollBackDelete(t *testing.T, g *Gateway, file testFile) {
	t.Helper()
	c.setHolders(file, []uint64{1}, nil)
	g.listStartedShards()[0].reloadCount.Add(1)
	testutil.WaitUntil(t, "the tombstone is revoked", func() bool {
		return !g.tombstones.coversGeneration(file.id, mockVolumeID, file.entry.Generation)
	})
}

// expectFirstByte reads a partial segment.
func expectFirstByte(t *testing.T, g *Gateway, file testFile, expected error) (isCacheHit bool) {
	t.Helper()
	isCacheHit, err := readRange(t.Context(), g, file, 0, 1)
	if !errors.Is(err, expected) {
		t.Errorf("read returned %v; expected %v", err, expected)
	}
	return isCacheHit
}

func TestCacheServesNoDeletedFileAfterRollback(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		// The revoked tombstone of generation 1 has generation 0.
		for _, file := range []testFile{c.addFile(1, 4<<20, 1), c.addFile(2, 4<<20, 1)} {
			expectFirstByte(t, g, file, nil)
			c.deleteEverywhere(t, g, file)
			c.setHolders(file, []uint64{1}, nil)
			expectFirstByte(t, g, file, ErrUnavailable)
			c.rollBackDelete(t, g, file)
			expectFirstByte(t, g, file, ErrUnavailable)
		}
	})
}

func TestFetchThatOutlastsDeleteIsNotServedAfterRollback(t *testing.T) {
	config := Config{CacheBytes: 128 << 20, CacheDirectory: t.TempDir(), DiskCacheBytes: 64 << 20, Address: "restarted", TombstonePath: t.TempDir() + "/tombstones"}
	runSimulation(t, 1, config, func(t *testing.T, c *mockCluster, g *Gateway) {
		file, done := c.addFile(1, 1000, 1), make(chan struct{})
		c.peers[0].readDelay.Store(int64(500 * time.Millisecond))
		go func() {
			defer close(done)
			expectRead(t, g, file, nil)
		}()
		testutil.WaitUntil(t, "the holder has the request", func() bool { return c.countReads() > 0 })
		c.deleteEverywhere(t, g, file)
		<-done
		c.rollBackDelete(t, g, file)
		expectRead(t, g, file, ErrUnavailable)

		g.Close()
		g = c.startGateway(t, config)
		synctest.Wait()
		expectRead(t, g, file, ErrUnavailable)
	})
}

func TestEvictedTombstoneLeavesNoCachedBytes(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		deleted, kept := c.addFile(1, 4<<20, 1), c.addFile(2, 4<<20, 1)
		expectFirstByte(t, g, deleted, nil)
		expectFirstByte(t, g, kept, nil)
		c.deleteEverywhere(t, g, deleted)
		g.tombstones.finishLoad(0, 1, g.tombstones.getReceiptCount())
		for generation := uint64(1); len(g.tombstones.listEntries(deleted.id)) > 0; generation++ {
			g.tombstones.addRecord(tombstoneRecord{Generation: generation}, true)
		}
		synctest.Wait()
		c.rollBackDelete(t, g, deleted)
		expectFirstByte(t, g, deleted, ErrUnavailable)
		if !expectFirstByte(t, g, kept, nil) {
			t.Error("the eviction removed the segment of another file")
		}
	})
}

func TestContentThatIsStoredAgainAfterDeleteIsCached(t *testing.T) {
	for name, isRollback := range map[string]bool{"same generation": true, "new generation": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				file := c.addFile(1, 4<<20, 1)
				expectFirstByte(t, g, file, nil)
				c.deleteEverywhere(t, g, file)
				if c.addFile(1, 4<<20, 1); isRollback {
					c.rollBackDelete(t, g, file)
				}
				expectFirstByte(t, g, file, nil)
				// A refreshed location needs no further fetch.
				c.peers[0].isStopped.Store(true)
				_, err := g.listStartedShards()[0].lookUpFile(t.Context(), lookupKey{file.id, lookupFresh})
				testutil.RequireNoError(t, err)
				if !expectFirstByte(t, g, file, nil) {
					t.Error("the second read was not a cache hit")
				}
			})
		})
	}
}

func TestRetainedPartIsCachedOnlyUntilItsNextDelete(t *testing.T) {
	runSimulation(t, 1, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		c.deleteEverywhere(t, g, c.addFile(1, 1000, 1))
		file := c.addFile(1, 1000, 1)
		upload, err := g.Receive(t.Context(), bytes.NewReader(file.data), 1000)
		testutil.RequireNoError(t, err)
		defer upload.Close()
		if upload.RetainAsPart(); g.tombstones.restrictsCache(file.id, mockVolumeID, file.entry.Generation) {
			t.Error("the tombstone of an earlier generation restricts the retained part")
		}
		c.deleteEverywhere(t, g, file)
		// A retention can also follow the delete.
		upload.RetainAsPart()
		c.rollBackDelete(t, g, file)
		expectRead(t, g, file, ErrUnavailable)
	})
}

func TestDownloadOfContentThatIsStoredAgainUsesCaches(t *testing.T) {
	config := Config{CacheBytes: 128 << 20, CacheDirectory: t.TempDir(), DiskCacheBytes: 64 << 20}
	runSimulation(t, 1, config, func(t *testing.T, c *mockCluster, g *Gateway) {
		c.deleteEverywhere(t, g, c.addFile(1, 9<<20, 1))
		file := c.addFile(1, 9<<20, 1)
		expectRead(t, g, file, nil)
		synctest.Wait()
		g.listStartedShards()[0].cacheVersion.Add(1) // The next location does not inherit isStored.
		previousCount := c.countReads()
		expectRead(t, g, file, nil)
		if readCount := c.countReads() - previousCount; readCount != 1 {
			t.Errorf("the holder received %d reads; expected 1", readCount)
		}
		c.deleteEverywhere(t, g, file)
		c.rollBackDelete(t, g, file)
		expectRead(t, g, file, ErrUnavailable)
	})
}

func TestTombstoneEvictedAtStartupLeavesNoCachedBytes(t *testing.T) {
	config := Config{CacheBytes: 128 << 20, CacheDirectory: t.TempDir(), DiskCacheBytes: 64 << 20, Address: "restarted", TombstonePath: t.TempDir() + "/tombstones"}
	runSimulation(t, 1, config, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 1000, 1)
		expectRead(t, g, file, nil)
		synctest.Wait()
		g.Close()
		c.peers[0].setCopy(file.id, nil)
		// The segment has outlasted a delete whose tombstone is revoked, and the log has reached evictionLength.
		data := appendTombstones([]byte(tombstoneHeader), tombstoneRecord{Key: tombstoneKey{FileID: file.id, VolumeID: mockVolumeID}})
		data = append(data, bytes.Repeat(appendTombstones(nil, tombstoneRecord{Generation: 1}), g.tombstones.evictionLength)...)
		testutil.RequireNoError(t, os.WriteFile(config.TombstonePath, data, 0o600))
		g = c.startGateway(t, config)
		synctest.Wait()
		expectFirstByte(t, g, file, ErrUnavailable)

		// A restart directly after the deferred eviction finds neither the tombstone nor the segment.
		g.tombstones.addRecord(tombstoneRecord{Generation: 2}, true)
		testutil.RequireNoError(t, g.tombstones.syncFile())
		g.Close()
		g = c.startGateway(t, config)
		synctest.Wait()
		if entries := g.tombstones.listEntries(file.id); len(entries) > 0 {
			t.Errorf("the file has tombstones %v; expected none", entries)
		}
		expectFirstByte(t, g, file, ErrUnavailable)
	})
}

func TestLateTombstoneOfEarlierGenerationDoesNotRestrictPart(t *testing.T) {
	runSimulation(t, 1, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		earlier, file := c.addFile(1, 1000, 1), c.addFile(1, 1000, 1)
		upload, err := g.Receive(t.Context(), bytes.NewReader(file.data), 1000)
		testutil.RequireNoError(t, err)
		defer upload.Close()
		upload.RetainAsPart()
		g.tombstones.addRecord(tombstoneRecord{tombstoneKey{FileID: file.id, VolumeID: mockVolumeID}, earlier.entry.Generation}, true)
		if g.tombstones.restrictsCache(file.id, mockVolumeID, file.entry.Generation) {
			t.Errorf("the tombstone of generation %d restricts the part of generation %d", earlier.entry.Generation, file.entry.Generation)
		}
	})
}

// listEntries returns a file's current tombstones.
func (l *tombstoneLog) listEntries(id crypt.FileID) []tombstoneEntry {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return slices.Clone(l.entries[id])
}
