package gateway

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/testutil"
)

func TestDeleteBetweenTombstoneLoadAndRegistrationIsNotMissed(t *testing.T) {
	runAfterDelete(t, func(t *testing.T, c *rollbackCluster, g *Gateway, _ testFile) {
		file := c.addFile(2, 100, 1)
		c.peers[0].claimedGeneration.Store(file.entry.Generation)
		c.mutex.Lock()
		node := c.gateways[g.address]
		delete(c.gateways, g.address)
		c.mutex.Unlock()
		// The removed gateway begins its registration, and loads the tombstones before that commits.
		testutil.RequireNoError(t, g.InvalidateTombstones())
		time.Sleep(revalidationDelay)

		// The gateway loses the coordinators, and the delete does not await it.
		c.beginOutage()
		c.deleteLastName(t, file)
		if _, err := readRange(t.Context(), g, file, 0, -1); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("the read before the registration returned %v; expected %v", err, ErrUnavailable)
		}

		c.mutex.Lock()
		c.gateways[g.address] = node
		c.mutex.Unlock()
		var symptom error
		if _, err := readRange(t.Context(), g, file, 0, -1); err == nil {
			symptom = errors.New("the gateway served the deleted file")
		} else if !errors.Is(err, ErrUnavailable) {
			t.Fatalf("the read after the registration returned %v; expected %v", err, ErrUnavailable)
		}
		testutil.ExpectFailure(t, "a delete between a removed gateway's load of the tombstones and its registration", symptom)
	})
}

func TestLoadedShardStaysReadableAfterRestart(t *testing.T) {
	const shardCount = 2
	path := filepath.Join(t.TempDir(), "tombstones")
	g := &Gateway{tombstones: newTombstoneLog(path, retainedTombstoneCount)}
	loaded, unloaded := &shard{gateway: g}, &shard{gateway: g, index: 1}
	testutil.RequireNoError(t, g.InvalidateTombstones())
	g.tombstones.finishLoad(loaded.index, shardCount, 0)
	testutil.RequireNoError(t, g.tombstones.syncFile())
	if loaded.hasLostTombstones() || !unloaded.hasLostTombstones() {
		t.Fatalf("hasLostTombstones is %t and %t before the restart; expected false and true", loaded.hasLostTombstones(), unloaded.hasLostTombstones())
	}

	g.tombstones = newTombstoneLog(path, retainedTombstoneCount)
	loadErr := g.tombstones.loadFile() // An invalidated file has a record with a wrong checksum.
	if !unloaded.hasLostTombstones() {
		t.Fatalf("hasLostTombstones is false for the unloaded shard after loadFile returned %v; expected true", loadErr)
	}
	var symptom error
	if loaded.hasLostTombstones() {
		symptom = errors.New("hasLostTombstones is true for the shard that was loaded before the restart")
	}
	testutil.ExpectFailure(t, "a gateway with invalidated tombstones restarts before it has loaded every shard", symptom)
}
