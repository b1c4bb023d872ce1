package gateway

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// recordOnPeers stops g, and returns the configuration of its next start, with what the peers have on record.
func recordOnPeers(g *Gateway) Config {
	time.Sleep(revalidationDelay)
	last, timesMs := &wire.TimedTombstone{Tombstone: g.GetLastTombstone(), TimeMs: time.Now().UnixMilli()}, g.GetTombstoneTimes()
	g.Close()
	time.Sleep(time.Second)
	return Config{
		Address: g.address, TombstonePath: g.tombstones.path,
		GetWitnessedTombstone: func() *wire.TimedTombstone { return last }, GetWitnessedTombstoneTimes: func() []int64 { return timesMs },
	}
}

// restoreOldDisk deletes files, stops g and the coordinators, and restores the tombstones from before the deletes.
func restoreOldDisk(t *testing.T, c *mockCluster, g *Gateway, files ...testFile) Config {
	time.Sleep(revalidationDelay)
	snapshot, err := os.ReadFile(g.tombstones.path)
	testutil.RequireNoError(t, err)
	for _, file := range files {
		expectDelete(t, g, file, true, nil)
	}
	config := recordOnPeers(g)
	c.stopCoordinators()
	testutil.RequireNoError(t, os.WriteFile(config.TombstonePath, snapshot, 0o600))
	return config
}

func TestLaterTombstoneDoesNotHideOldDisk(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addClaimedFile()
		config := restoreOldDisk(t, c, g, file, c.addFile(2, 100, 1))
		// The last tombstone reaches the disk before any peer has answered.
		g = c.startGateway(t, Config{Address: config.Address, TombstonePath: config.TombstonePath})
		testutil.RequireNoError(t, g.storeTombstones([]*wire.Tombstone{config.GetWitnessedTombstone().Tombstone}))
		g.Close()
		expectRead(t, c.startGateway(t, config), file, ErrUnavailable)
	})
}

func TestLastTombstoneWithoutTimesShowsOldDisk(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addClaimedFile()
		config := restoreOldDisk(t, c, g, file)
		config.GetWitnessedTombstoneTimes = nil
		expectRead(t, c.startGateway(t, config), file, ErrUnavailable)
	})
}

func TestNewGatewayTakesNoMarkOfUnconfirmedDisk(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addClaimedFile()
		config := restoreOldDisk(t, c, g, file)
		c.startGateway(t, Config{Address: config.Address, TombstonePath: config.TombstonePath, IsDiskConfirmed: func() bool { return false }, ReadsBeforeConfirmation: true})
		expectRead(t, c.startGateway(t, Config{}), file, ErrUnavailable)
	})
}

func TestUnconfirmedDiskServesOnlyFilesOfRunningReplica(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		deleted, kept := c.addClaimedFile(), c.addFile(2, 100, 1)
		config := restoreOldDisk(t, c, g, deleted)
		c.follower.isStopped.Store(false)
		g = c.startGateway(t, Config{Address: config.Address, TombstonePath: config.TombstonePath, IsDiskConfirmed: func() bool { return false }})
		expectRead(t, g, deleted, ErrUnavailable)
		expectRead(t, g, kept, nil)
	})
}

func TestConfirmedDiskServesAndOffersItsMarks(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addClaimedFile()
		expectDelete(t, g, c.addFile(2, 100, 1), true, nil)
		config := recordOnPeers(g)
		c.stopCoordinators()
		var isConfirmed atomic.Bool
		config.IsDiskConfirmed = isConfirmed.Load
		g = c.startGateway(t, config)
		expectRead(t, g, file, ErrUnavailable)
		isConfirmed.Store(true)
		expectRead(t, g, file, nil)
		expectRead(t, c.startGateway(t, Config{}), file, nil)
	})
}

func TestUnconfirmedDiskServesBesideConfirmedGateway(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		source := c.startGateway(t, Config{})
		deleted, kept := c.addClaimedFile(), c.addFile(2, 100, 1)
		config := restoreOldDisk(t, c, g, deleted)
		source.Close()
		c.getGateway(g.address).(*mockNode).isStopped.Store(true)
		c.startGateway(t, Config{Address: source.address, TombstonePath: source.tombstones.path})
		g = c.startGateway(t, Config{Address: config.Address, TombstonePath: config.TombstonePath, IsDiskConfirmed: func() bool { return false }})
		time.Sleep(2 * tombstoneRetryInterval)
		expectRead(t, g, kept, nil)
		expectRead(t, g, deleted, ErrUnavailable)
	})
}

func TestTwoOldDisksDoNotExemptEachOtherFromLaterRecords(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		other := c.startGateway(t, Config{})
		time.Sleep(revalidationDelay)
		snapshot, err := os.ReadFile(other.tombstones.path)
		deleted, kept := c.addClaimedFile(), c.addFile(2, 100, 1)
		config := restoreOldDisk(t, c, g, deleted)
		other.Close()
		c.getGateway(other.address).(*mockNode).isStopped.Store(true)
		testutil.RequireNoError(t, errors.Join(err, os.WriteFile(other.tombstones.path, snapshot, 0o600)))
		var hasRecord atomic.Bool
		getTimes := func() []int64 {
			if hasRecord.Load() {
				return config.GetWitnessedTombstoneTimes()
			}
			return nil
		}
		g = c.startGateway(t, Config{Address: config.Address, TombstonePath: config.TombstonePath, GetWitnessedTombstoneTimes: getTimes})
		other = c.startGateway(t, Config{
			Address: other.address, TombstonePath: other.tombstones.path, GetWitnessedTombstoneTimes: getTimes, IsDiskConfirmed: func() bool { return false },
		})
		time.Sleep(2 * tombstoneRetryInterval)
		expectRead(t, other, kept, nil)
		if page, err := other.listTombstones(t.Context(), &wire.ListTombstonesRequest{}); err != nil || len(page.LoadMarks)+len(page.ConfirmedLoadMarks) > 0 {
			t.Errorf("listTombstones returned %v, %v; expected no marks", page, err)
		}
		// No page from before the record may be in flight.
		synctest.Wait()
		hasRecord.Store(true)
		time.Sleep(2 * tombstoneRetryInterval)
		expectRead(t, g, deleted, ErrUnavailable)
		expectRead(t, other, deleted, ErrUnavailable)
	})
}

// serveReplicaTombstone makes the follower list tombstone on its second page.
func serveReplicaTombstone(c *mockCluster, tombstone *wire.Tombstone) {
	wire.ListReplicaDeadCopies.Handle(c.follower.mux, func(_ context.Context, request *wire.ListDeadCopiesRequest) (*wire.ListDeadCopiesResponse, error) {
		if len(request.Cursor) == 0 {
			return &wire.ListDeadCopiesResponse{NextCursor: []byte{1}}, nil
		}
		return &wire.ListDeadCopiesResponse{Tombstones: []*wire.Tombstone{tombstone}}, nil
	})
}

// A server confirms the disk of a gateway whose peers keep no record.
func TestOldDiskWithPeersOfEarlierRelease(t *testing.T) {
	for name, hasReplica := range map[string]bool{"running replica": true, "no replica": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				file := c.addClaimedFile()
				config := restoreOldDisk(t, c, g, file)
				serveReplicaTombstone(c, config.GetWitnessedTombstone().Tombstone)
				c.follower.isStopped.Store(!hasReplica)
				g = c.startGateway(t, Config{Address: config.Address, TombstonePath: config.TombstonePath})
				time.Sleep(2 * tombstoneRetryInterval)
				if hasReplica {
					expectRead(t, g, file, ErrUnavailable)
					return
				}
				var symptom error
				if _, err := readRange(t.Context(), g, file, 0, -1); err == nil {
					symptom = errors.New("the deleted file is served")
				}
				testutil.ExpectFailure(t, "an old disk whose peers keep no record", symptom)
			})
		})
	}
}

func TestReplicaSupplementsUnconfirmedDisk(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		deleted, kept := c.addClaimedFile(), c.addFile(2, 100, 1)
		config := restoreOldDisk(t, c, g, deleted)
		serveReplicaTombstone(c, config.GetWitnessedTombstone().Tombstone)
		g = c.startGateway(t, Config{Address: config.Address, TombstonePath: config.TombstonePath, IsDiskConfirmed: func() bool { return false }})
		time.Sleep(2 * replicaLoadDelay)
		expectRead(t, g, kept, ErrUnavailable)
		c.follower.isStopped.Store(false)
		time.Sleep(2 * replicaPageTimeout)
		c.stopCoordinators()
		expectRead(t, g, kept, nil)
		expectRead(t, g, deleted, ErrUnavailable)
		if !g.NeedsStoredPeers() {
			t.Error("NeedsStoredPeers is false after a supplement; expected true")
		}
	})
}

func TestReplacedDiskServesLoadedShardAfterRestart(t *testing.T) {
	for name, clockStep := range map[string]time.Duration{"steady clock": 0, "clock set back": time.Hour} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				file := c.addClaimedFile()
				expectDelete(t, g, c.addFile(2, 100, 1), true, nil)
				config := recordOnPeers(g)
				config.GetWitnessedTombstone().TimeMs = config.GetWitnessedTombstoneTimes()[0] + clockStep.Milliseconds()
				config.GetWitnessedTombstoneTimes()[0] += clockStep.Milliseconds()
				// The catalog does not list the tombstone any more.
				c.mutex.Lock()
				c.deletes = nil
				c.mutex.Unlock()
				config.TombstonePath = filepath.Join(t.TempDir(), "tombstones")
				g = c.startGateway(t, config)
				time.Sleep(revalidationDelay)
				g.Close()
				c.stopCoordinators()
				expectRead(t, c.startGateway(t, config), file, nil)
			})
		})
	}
}

func TestStaleReplicaDoesNotReviveFileWithoutTombstone(t *testing.T) {
	for name, shouldRestart := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				deleted, kept := c.addFile(1, 100, 1), c.addFile(2, 100, 1)
				time.Sleep(revalidationDelay)
				// The gateway knows the delete's count, but has no tombstone, as after a load on an empty disk.
				c.mutex.Lock()
				c.frozenRecords = maps.Clone(c.records)
				delete(c.records, deleted.id)
				c.deletes = append(c.deletes, &wire.LocatedFile{})
				c.mutex.Unlock()
				c.peers[0].setCopy(deleted.id, nil)
				time.Sleep(mockLease)
				c.leader.isStopped.Store(true)
				if shouldRestart {
					g.Close()
					g = c.startGateway(t, Config{Address: g.address, TombstonePath: g.tombstones.path})
				}
				if _, err := g.Stat(t.Context(), deleted.sha256); !errors.Is(err, ErrUnavailable) {
					t.Errorf("Stat of the deleted file returned %v; expected %v", err, ErrUnavailable)
				}
				expectRead(t, g, kept, nil)
			})
		})
	}
}

// No peer that the gateway reaches has a record of the delete.
func TestOldDiskBesideRunningReplicaServesNoDeletedFile(t *testing.T) {
	for name, isPublic := range map[string]bool{"public reads": true, "replica that missed the delete": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				file := c.addClaimedFile()
				if !isPublic {
					c.frozenRecords = maps.Clone(c.records)
				}
				config := restoreOldDisk(t, c, g, file)
				c.follower.isStopped.Store(false)
				g = c.startGateway(t, Config{Address: config.Address, TombstonePath: config.TombstonePath, IsDiskConfirmed: func() bool { return false }, ReadsBeforeConfirmation: isPublic})
				var symptom error
				if _, err := readRange(t.Context(), g, file, 0, -1); err == nil {
					symptom = errors.New("the deleted file is served")
				}
				testutil.ExpectFailure(t, "an old disk whose missing delete no reachable peer has on record", symptom)
			})
		})
	}
}

func TestFirstPublicReadAwaitsReplicaTombstones(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		deleted, kept := c.addClaimedFile(), c.addFile(2, 100, 1)
		config := restoreOldDisk(t, c, g, deleted)
		serveReplicaTombstone(c, config.GetWitnessedTombstone().Tombstone)
		c.follower.isStopped.Store(false)
		g = c.startGateway(t, Config{Address: config.Address, TombstonePath: config.TombstonePath, IsDiskConfirmed: func() bool { return false }, ReadsBeforeConfirmation: true})
		expectRead(t, g, deleted, ErrUnavailable)
		expectRead(t, g, kept, nil)
	})
}
