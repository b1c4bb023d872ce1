package gateway

import (
	"errors"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestRefusedUploadIsNotServedDuringCatalogOutage(t *testing.T) {
	var symptom error
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.generateFile(1, 20_000)
		c.peers[2].isPaused.Store(true)
		if _, err := storeFile(t, g, file, -1); !errors.Is(err, ErrRefused) {
			t.Fatalf("Store returned %v; expected %v", err, ErrRefused)
		}
		if _, err := g.Stat(t.Context(), file.sha256); !errors.Is(err, ErrNotFound) {
			t.Fatalf("with the catalog, Stat returned %v; expected %v", err, ErrNotFound)
		}
		for _, peer := range c.peers {
			peer.claimedGeneration.Store(c.readRecord(file.id[:], false).File.Generation)
		}
		c.stopCoordinators()
		if _, err := g.Stat(t.Context(), file.sha256); err == nil {
			symptom = errors.New("Stat found a file whose upload was refused")
		} else if !errors.Is(err, ErrUnavailable) {
			t.Fatalf("without the catalog, Stat returned %v; expected %v", err, ErrUnavailable)
		}
	})
	testutil.ExpectFailure(t, "a refused upload is served during a catalog outage", symptom)
}

// The retry commits the generation of the refused upload, and the first gateway receives no message about that.
func TestRetryAtAnotherGatewayIsReadableInCatalogOutage(t *testing.T) {
	runSimulation(t, 3, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		other, file := c.startGateway(t, withCache), c.generateFile(1, 20_000)
		c.peers[2].isPaused.Store(true)
		expectRefusal(t, g, file, "only 2 churn groups")
		c.peers[2].isPaused.Store(false)
		c.peers[0].claimedGeneration.Store(c.readRecord(file.id[:], false).File.Generation)
		expectStore(t, other, file, true)
		c.stopCoordinators()
		c.gateways[other.address].isStopped.Store(true)
		c.peers[1].isStopped.Store(true)
		c.peers[2].isStopped.Store(true)
		expectRead(t, g, file, nil)
	})
}
