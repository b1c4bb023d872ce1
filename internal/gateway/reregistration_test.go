package gateway

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestDeleteBetweenTombstoneLoadAndRegistrationIsNotMissed(t *testing.T) {
	runAfterDelete(t, func(t *testing.T, c *rollbackCluster, g *Gateway, _ testFile) {
		file := c.addFile(2, 100, 1)
		c.peers[0].claimedGeneration.Store(file.entry.Generation)
		c.mutex.Lock()
		node := c.gateways[g.address]
		delete(c.gateways, g.address)
		c.mutex.Unlock()
		// The removed gateway begins its registration, and a new term makes it load the tombstones before that commits.
		testutil.RequireNoError(t, g.InvalidateTombstones())
		c.termID.Add(1)
		time.Sleep(revalidationDelay)

		// The gateway loses the coordinators, and the delete does not await it.
		c.beginOutage()
		c.deleteLastName(t, file)
		expectRead(t, g, file, ErrUnavailable)

		c.mutex.Lock()
		c.gateways[g.address] = node
		c.mutex.Unlock()
		expectRead(t, g, file, ErrUnavailable)
	})
}

// The gateway is stopped during its removal and the delete, so each directory that it sees lists it.
func TestStartAfterMissedDeleteServesNoDeletedFile(t *testing.T) {
	for name, changeState := range map[string]func(*testing.T, *mockCluster, *Config){
		"registered by another gateway": func(_ *testing.T, c *mockCluster, config *Config) {
			c.registrationIDs = map[string]uint64{config.Address: 2}
		},
		"empty disk": func(t *testing.T, _ *mockCluster, config *Config) {
			testutil.RequireNoError(t, os.RemoveAll(config.TombstonePath))
		},
		"new address": func(_ *testing.T, _ *mockCluster, config *Config) { config.Address = "moved" },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				file, config := c.addClaimedFile(), Config{Address: g.address, TombstonePath: g.tombstones.path}
				g.Close()
				clear(c.gateways)
				c.deleteLastName(t, file)
				c.stopCoordinators()
				changeState(t, c, &config)
				expectRead(t, c.startGateway(t, config), file, ErrUnavailable)
				// A copy of incomplete tombstones is no load.
				expectRead(t, c.startGateway(t, Config{Address: "new"}), file, ErrUnavailable)
			})
		})
	}
}

func TestDeleteAwaitsGatewayThatRegistersDuringItsConfirmations(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file, source, late := c.addClaimedFile(), &mockNode{mux: link.NewMux()}, &mockNode{}
		late.isStopped.Store(true)
		registerGateway := func(address string, node *mockNode) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.gateways[address] = node
		}
		wire.ConfirmDelete.Handle(source.mux, func(context.Context, *wire.ConfirmDeleteRequest) (*wire.Empty, error) {
			registerGateway("late", late)
			return &wire.Empty{}, nil
		})
		registerGateway("source", source)
		expectDelete(t, g, file, true, ErrDeletePending)
	})
}

func TestRegistrationStartsLoadBeforeNextRenewal(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addClaimedFile()
		time.Sleep(2 * minTombstoneSyncInterval)
		c.mutex.Lock()
		c.registrationIDs = map[string]uint64{g.address: 2}
		c.mutex.Unlock()
		g.LoadMissingTombstones()
		time.Sleep(minTombstoneSyncInterval)
		c.stopCoordinators()
		expectRead(t, g, file, nil)
	})
}

func TestLoadedShardStaysReadableAfterRestart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tombstones")
	g := openTwoShardGateway(path)
	testutil.RequireNoError(t, g.InvalidateTombstones())
	g.markLoaded(0, g.beginLoad())
	testutil.RequireNoError(t, g.tombstones.syncFile())
	requireLoadMarks(t, g, true, false)
	requireLoadMarks(t, openTwoShardGateway(path), true, false)
}
