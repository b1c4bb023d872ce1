package gateway

import (
	"context"
	"maps"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// revalidationDelay exceeds the time between two renewals of a lease.
const revalidationDelay = 2 * time.Second

// rollbackCluster is a mockCluster whose leader reports its term.
type rollbackCluster struct {
	*mockCluster
	overrideMux *link.Mux
	termID      atomic.Uint64
	// isBatchStale routes batched lookups to the follower.
	isBatchStale atomic.Bool
	// afterLookup runs once, after the leader has computed the answer to a single lookup.
	afterLookup atomic.Pointer[func()]
	// deleteBound is added to the answers to DeleteFile.
	deleteBound atomic.Pointer[wire.FileVersion]
	deadCopies  atomic.Pointer[[]*wire.Tombstone]
}

func (c *rollbackCluster) GetLeader(uint32) link.Caller { return c }

func (c *rollbackCluster) Call(ctx context.Context, request link.Request) (link.Response, error) {
	switch {
	case (request.Method == wire.WatchDeletes.ID || request.Method == wire.DeleteFile.ID) && !c.leader.isStopped.Load():
		return c.overrideMux.Call(ctx, request)
	case request.Method == wire.LookupBatch.ID && c.isBatchStale.Load():
		return c.follower.Call(ctx, request)
	case request.Method == wire.Lookup.ID:
		if hook := c.afterLookup.Swap(nil); hook != nil {
			defer (*hook)()
		}
	}
	return c.leader.Call(ctx, request)
}

// listDeadCopies returns one tombstone on each page.
func (c *rollbackCluster) listDeadCopies(_ context.Context, request *wire.ListDeadCopiesRequest) (*wire.ListDeadCopiesResponse, error) {
	page := &wire.ListDeadCopiesResponse{}
	if tombstones := c.deadCopies.Load(); tombstones != nil && len(request.Cursor) < len(*tombstones) {
		page.Tombstones, page.NextCursor = (*tombstones)[len(request.Cursor):][:1], make([]byte, len(request.Cursor)+1)
	}
	return page, nil
}

// undoDelete makes the deleted generation live again in a new term.
func (c *rollbackCluster) undoDelete(file testFile) {
	c.setHolders(file, []uint64{1}, nil)
	c.termID.Add(1)
	time.Sleep(revalidationDelay)
}

func (c *rollbackCluster) beginOutage() {
	c.stopCoordinators()
	time.Sleep(2 * mockLease)
}

// runAfterDelete passes test a deleted file whose copy remains, and a gateway that has revalidated its tombstone.
func runAfterDelete(t *testing.T, test func(*testing.T, *rollbackCluster, *Gateway, testFile)) {
	synctest.Test(t, func(t *testing.T) {
		c := &rollbackCluster{mockCluster: newMockCluster(1), overrideMux: link.NewMux()}
		c.termID.Store(1)
		wire.WatchDeletes.Handle(c.overrideMux, func(ctx context.Context, request *wire.WatchDeletesRequest) (*wire.WatchDeletesResponse, error) {
			response, err := c.watchDeletes(ctx, request)
			if err == nil {
				response.TombstoneVersion = c.termID.Load()
			}
			return response, err
		})
		wire.DeleteFile.Handle(c.overrideMux, func(ctx context.Context, request *wire.DeleteFileRequest) (*wire.DeleteFileResponse, error) {
			response, err := c.deleteFile(ctx, request)
			if err == nil {
				response.DeleteBound = c.deleteBound.Load()
			}
			return response, err
		})
		wire.ListDeadCopies.Handle(c.leader.mux, c.listDeadCopies)
		g, file := c.startGateway(t, Config{Cluster: c}), c.addClaimedFile()
		c.frozenRecords = maps.Clone(c.records)
		deleteFile(t, g, file)
		time.Sleep(revalidationDelay)
		test(t, c, g, file)
	})
}

func TestUndoneDeleteDoesNotHideFileDuringOutage(t *testing.T) {
	runAfterDelete(t, func(t *testing.T, c *rollbackCluster, g *Gateway, file testFile) {
		deleted := c.addFile(2, 100, 1)
		deleteFile(t, g, deleted)
		c.undoDelete(file)
		c.beginOutage()
		expectReads := func(gateway *Gateway) {
			t.Helper()
			expectRead(t, gateway, file, nil)
			expectRead(t, gateway, deleted, ErrUnavailable)
		}
		expectReads(g)
		g.Close()
		// The first gateway loads the log from its disk, and the second copies it from the first.
		expectReads(c.startGateway(t, Config{Cluster: c, Address: g.address, TombstonePath: g.tombstones.path}))
		expectReads(c.startGateway(t, Config{Cluster: c}))
	})
}

func TestTombstoneReceivedAfterRollbackIsRevoked(t *testing.T) {
	runAfterDelete(t, func(t *testing.T, c *rollbackCluster, g *Gateway, file testFile) {
		c.undoDelete(file)
		_, err := g.confirmDelete(t.Context(), &wire.ConfirmDeleteRequest{
			FileId: file.id[:], Tombstones: []*wire.Tombstone{{FileId: file.id[:], VolumeId: mockVolumeID, Generation: file.entry.Generation}},
		})
		testutil.RequireNoError(t, err)
		time.Sleep(revalidationDelay)
		c.beginOutage()
		expectRead(t, g, file, nil)
	})
}

func TestStaleAnswerDoesNotRevokeTombstone(t *testing.T) {
	runAfterDelete(t, func(t *testing.T, c *rollbackCluster, g *Gateway, file testFile) {
		c.isBatchStale.Store(true)
		c.termID.Add(1)
		time.Sleep(revalidationDelay)
		c.beginOutage()
		expectRead(t, g, file, ErrUnavailable)
	})
}

// lostGeneration is a generation that only a lost history issued.
const lostGeneration = 100

// deleteWithBound repeats the delete with a bound that covers lostGeneration, which the file's holder then claims.
func (c *rollbackCluster) deleteWithBound(t *testing.T, g *Gateway, file testFile) {
	c.deleteBound.Store(&wire.FileVersion{Generation: lostGeneration})
	expectDelete(t, g, file, false, nil)
	c.peers[0].claimedGeneration.Store(lostGeneration)
}

func TestDeleteCoversGenerationOfLostHistory(t *testing.T) {
	runAfterDelete(t, func(t *testing.T, c *rollbackCluster, g *Gateway, file testFile) {
		c.deleteWithBound(t, g, file)
		c.beginOutage()
		expectRead(t, g, file, ErrUnavailable)
		g.Close()
		restarted := c.startGateway(t, Config{Cluster: c, Address: g.address, TombstonePath: g.tombstones.path})
		expectRead(t, restarted, file, ErrUnavailable)
		expectRead(t, c.startGateway(t, Config{Cluster: c}), file, ErrUnavailable)

		// A later upload is not covered.
		c.peers[0].claimedGeneration.Store(lostGeneration + 1)
		expectRead(t, restarted, file, nil)
	})
}

func TestBoundOfUndoneDeleteIsRevoked(t *testing.T) {
	runAfterDelete(t, func(t *testing.T, c *rollbackCluster, g *Gateway, file testFile) {
		c.deleteWithBound(t, g, file)
		c.undoDelete(file)
		c.beginOutage()
		expectRead(t, g, file, nil)
	})
}

func TestSecondDeleteOfGenerationKeepsTombstone(t *testing.T) {
	for name, isConcurrent := range map[string]bool{"during the revalidation": true, "after the revocation": false} {
		t.Run(name, func(t *testing.T) {
			runAfterDelete(t, func(t *testing.T, c *rollbackCluster, g *Gateway, file testFile) {
				repeatDelete := func() { expectDelete(t, g, file, true, nil) }
				if isConcurrent {
					c.afterLookup.Store(&repeatDelete)
				}
				if c.undoDelete(file); !isConcurrent {
					repeatDelete()
				}
				c.beginOutage()
				expectRead(t, g, file, ErrUnavailable)
				g.Close()
				restarted := c.startGateway(t, Config{Cluster: c, Address: g.address, TombstonePath: g.tombstones.path})
				expectRead(t, restarted, file, ErrUnavailable)
			})
		})
	}
}

// The generations are dead without a logged delete, as when a gateway starts with an empty disk.
func TestGatewayLoadsDeadCopiesAndKeepsThemOnDisk(t *testing.T) {
	runAfterDelete(t, func(t *testing.T, c *rollbackCluster, g *Gateway, _ testFile) {
		files, kept := []testFile{c.addFile(2, 100, 1), c.addFile(3, 100, 1)}, c.addFile(4, 100, 1)
		var tombstones []*wire.Tombstone
		c.mutex.Lock()
		for _, file := range files {
			delete(c.records, file.id)
			tombstones = append(tombstones, &wire.Tombstone{Epoch: 7, FileId: file.id[:], VolumeId: mockVolumeID, Generation: file.entry.Generation})
		}
		c.mutex.Unlock()
		c.deadCopies.Store(&tombstones)
		c.termID.Add(1)
		time.Sleep(revalidationDelay)
		c.beginOutage()
		g.Close()
		restarted := c.startGateway(t, Config{Cluster: c, Address: g.address, TombstonePath: g.tombstones.path})
		for _, file := range files {
			expectRead(t, restarted, file, ErrUnavailable)
		}
		expectRead(t, restarted, kept, nil)
	})
}

// deleteLastName deletes a file as the removal of its last name does, which asks no gateway for a confirmation.
func (c *mockCluster) deleteLastName(t *testing.T, file testFile) {
	_, err := c.deleteFile(t.Context(), &wire.DeleteFileRequest{FileId: file.id[:], Expected: &wire.FileVersion{Generation: file.entry.Generation}})
	testutil.RequireNoError(t, err)
}

func TestDeleteOfLastNameOutlastsRestart(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addClaimedFile()
		c.deleteLastName(t, file)
		c.stopCoordinators()
		g.Close()
		expectRead(t, c.startGateway(t, Config{Address: g.address, TombstonePath: g.tombstones.path}), file, ErrUnavailable)
	})
}

func TestGatewayWithoutLeaseAsksOthersForMissedDeletes(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, _ *Gateway) {
		view := &partitionedCluster{mockCluster: c, connection: mockNode{mux: c.leader.mux}}
		other, paused, file := c.startGateway(t, Config{Cluster: view}), c.startGateway(t, Config{}), c.addClaimedFile()
		view.connection.isPaused.Store(true)
		c.gateways[paused.address].isPaused.Store(true)
		time.Sleep(2 * mockLease)
		expectRead(t, other, file, nil)
		c.deleteLastName(t, file)
		time.Sleep(revalidationDelay)
		expectRead(t, other, file, ErrUnavailable)
	})
}
