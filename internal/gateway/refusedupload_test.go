package gateway

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/pendingcopy"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// statInOutage stops the coordinators, and lets the peers claim the file's generation.
func (c *mockCluster) statInOutage(t *testing.T, g *Gateway, file testFile) error {
	for _, peer := range c.peers {
		peer.claimedGeneration.Store(c.readRecord(file.id[:], false).File.Generation)
	}
	c.stopCoordinators()
	_, err := g.Stat(t.Context(), file.sha256)
	if err != nil && !errors.Is(err, ErrUnavailable) {
		t.Fatalf("without the catalog, Stat returned %v; expected success or %v", err, ErrUnavailable)
	}
	return err
}

// storeRefusedFile leaves copies of an uncommitted file on the first two of three peers.
func (c *mockCluster) storeRefusedFile(t *testing.T, g *Gateway, size int) testFile {
	file := c.generateFile(1, size)
	c.peers[2].isPaused.Store(true)
	if _, err := storeFile(t, g, file, -1); !errors.Is(err, ErrRefused) {
		t.Fatalf("Store returned %v; expected %v", err, ErrRefused)
	}
	if _, err := g.Stat(t.Context(), file.sha256); !errors.Is(err, ErrNotFound) || c.peers[0].getCopy(file.id) == nil {
		t.Fatalf("with the catalog, Stat returned %v; expected %v, and a copy on the first peer", err, ErrNotFound)
	}
	return file
}

func TestRefusedUploadIsNotServedDuringCatalogOutage(t *testing.T) {
	for _, size := range []int{20_000, 2_000_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				if c.statInOutage(t, g, c.storeRefusedFile(t, g, size)) == nil {
					t.Error("Stat found a file whose upload was refused")
				}
			})
		})
	}
}

// statAfterRestart restarts a holder of a refused upload with the snapshot of its pending copies at snapshotIndex. The first is from before the upload.
func statAfterRestart(t *testing.T, snapshotIndex int) (err error) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		table, snapshots := &c.peers[0].pendingCopies, make(chan []byte, 2)
		table.Save = func(snapshot []byte) error {
			snapshots <- snapshot
			return nil
		}
		table.RecordAppend(0, true, &wire.FileEntry{Generation: 1})
		file := c.storeRefusedFile(t, g, 20_000)
		*table = pendingcopy.Table{}
		testutil.RequireNoError(t, table.Restore([][]byte{<-snapshots, <-snapshots}[snapshotIndex]))
		err = c.statInOutage(t, g, file)
	})
	return err
}

func TestRefusedUploadIsNotServedAfterItsHolderRestarts(t *testing.T) {
	if statAfterRestart(t, 1) == nil {
		t.Error("Stat found a file whose upload was refused")
	}
}

func TestRefusedUploadIsNotServedAfterItsHolderLosesPower(t *testing.T) {
	var symptom error
	if statAfterRestart(t, 0) == nil {
		symptom = errors.New("Stat found a file whose upload was refused")
	}
	testutil.ExpectFailure(t, "a holder that loses power can forget that its copy is pending", symptom)
}

func refuseAnnouncements(peer *mockPeer, err error) {
	wire.AnnounceCommits.Handle(peer.mux, func(context.Context, *wire.AnnounceCommitsRequest) (*wire.Empty, error) { return nil, err })
}

// readFromOnlyHolder has a gateway read the file from one peer, after the uploading gateway and all else have stopped.
func (c *mockCluster) readFromOnlyHolder(t *testing.T, file testFile, holderIndex int) error {
	uploader, reader := c.startGateway(t, withoutCache), c.startGateway(t, withoutCache)
	expectStore(t, uploader, file, true)
	c.gateways[uploader.address].isStopped.Store(true)
	for index, peer := range c.peers {
		peer.isStopped.Store(index != holderIndex)
	}
	return c.statInOutage(t, reader, file)
}

func TestAcknowledgedFileIsFoundOnEachHolderInCatalogOutage(t *testing.T) {
	for holderIndex := range 3 {
		t.Run(fmt.Sprint(holderIndex), func(t *testing.T) {
			runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, _ *Gateway) {
				for index, peer := range c.peers {
					peer.latency.Store(int64(time.Duration(index) * 20 * time.Millisecond))
				}
				testutil.RequireNoError(t, c.readFromOnlyHolder(t, c.generateFile(1, 20_000), holderIndex))
			})
		})
	}
}

func TestFileIsFoundOnHolderThatMissedItsAnnouncement(t *testing.T) {
	var symptom error
	runSimulation(t, 4, withoutCache, func(t *testing.T, c *mockCluster, _ *Gateway) {
		refuseAnnouncements(c.peers[0], errConnectionRefused)
		symptom = c.readFromOnlyHolder(t, c.generateFile(1, 20_000), 0)
	})
	testutil.ExpectFailure(t, "without the catalog, a copy whose holder has missed the commit is not found", symptom)
}

func TestAcknowledgementNeedsAnnouncementsInThreeGroups(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.generateFile(1, 20_000)
		refuseAnnouncements(c.peers[0], errConnectionRefused)
		if _, err := storeFile(t, g, file, -1); !errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, ErrRefused) {
			t.Fatalf("Store returned %v; expected only %v, because the file is committed", err, ErrOutcomeUnknown)
		}
		// This is the answer of a peer of an earlier release.
		refuseAnnouncements(c.peers[0], link.Errorf(link.CodeInvalid, "unknown method"))
		expectStore(t, g, file, false)
	})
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
