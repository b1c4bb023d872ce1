package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (p *mockPeer) handleProve(_ context.Context, request *wire.ProveRequest) (*wire.ProveResponse, error) {
	sealed := p.getCopy(crypt.FileID(request.File.FileId))
	if generation, isAppended := p.appendedGenerations.Load(crypt.FileID(request.File.FileId)); sealed == nil || isAppended && generation != request.File.Generation {
		return nil, link.Errorf(link.CodeNotFound, "no such file")
	}
	return &wire.ProveResponse{Digest: wire.ComputeProof(request.Nonce, sealed[request.Offset:][:request.Length])}, nil
}

func (c *mockCluster) enableCopyLists() {
	wire.ListCopies.Handle(c.leader.mux, func(_ context.Context, request *wire.LookupRequest) (*wire.ListCopiesResponse, error) {
		record := c.readRecord(request.FileId, false)
		response := &wire.ListCopiesResponse{Found: record.Found}
		for _, peerID := range record.PeerIds {
			response.Copies = append(response.Copies, &wire.Copy{PeerId: peerID, ChurnGroup: string('a' + c.getGroup(peerID)), State: "online"})
		}
		return response, nil
	})
}

func expectConfirm(t *testing.T, g *Gateway, file testFile, expected error) {
	t.Helper()
	if err := g.Confirm(t.Context(), file.sha256); !errors.Is(err, expected) {
		t.Errorf("Confirm of %d bytes returned %v; expected %v", len(file.data), err, expected)
	}
}

func TestKnownContentIsProvedWithoutReads(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		for seed, size := range []int{0, 1, peerwrite.PartBytes + 1, maxBufferedBytes + 1} {
			file := c.addFile(uint64(seed), size, 1, 2, 3)
			expectStore(t, g, file, false)
			// The mock leader refuses a commit that counts a damaged copy.
			c.peers[0].corruptChunk(file.id, crypt.CountChunks(int64(size))-1)
			expectStore(t, g, file, false)
		}
		if readBytes := c.countReadBytes(); readBytes != 0 {
			t.Errorf("the holders sent %d bytes; expected 0", readBytes)
		}
	})
}

func TestReplayedProofIsRefused(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		var once sync.Once
		var first *wire.ProveResponse
		wire.Prove.Handle(c.peers[0].mux, func(ctx context.Context, request *wire.ProveRequest) (_ *wire.ProveResponse, err error) {
			once.Do(func() { first, err = c.peers[0].handleProve(ctx, request) })
			return first, err
		})
		file := c.addFile(1, 100, 1, 2, 3)
		expectStore(t, g, file, false)
		expectRefusal(t, g, file, "failed verification")
	})
}

func TestRewriteOfKnownContentNeedsProof(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 100, 1, 2, 3)
		c.peers[0].corruptChunk(file.id, 0)
		c.peers[0].ignoresAppends.Store(true)
		c.setHolders(file, []uint64{2, 3}, []uint64{1})
		expectRefusal(t, g, file, "failed verification")
	})
}

func TestConfirmNeedsThreeIntactCopies(t *testing.T) {
	runSimulation(t, 4, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		c.enableCopyLists()
		c.getGroup = func(peerID uint64) int32 { return int32(min(peerID, 3)) }
		for seed, size := range []int{0, 1, crypt.ChunkSize + 1, 4*peerwrite.PartBytes + 1} {
			synctest.Wait() // The previous file's refusal does not await its other reads, which must not count for this one.
			file, previousBytes := c.addFile(uint64(seed), size, 1, 2, 3, 4), c.countReadBytes()
			expectConfirm(t, g, file, nil)
			synctest.Wait() // The reads that the confirmation has abandoned count too.
			if readBytes := c.countReadBytes() - previousBytes; readBytes > 3*crypt.SealedChunkSize {
				t.Errorf("the holders sent %d bytes of a file of %d; expected one chunk each", readBytes, size)
			}
			c.peers[0].corruptChunk(file.id, crypt.CountChunks(int64(size))-1)
			expectConfirm(t, g, file, ErrRefused)
			c.peers[0].setCopy(file.id, nil)
			expectConfirm(t, g, file, ErrRefused)
		}
		expectConfirm(t, g, c.generateFile(8, 100), ErrNotFound)
		c.peers[2].isPaused.Store(true)
		expectConfirm(t, g, c.addFile(9, 100, 1, 2, 3, 4), nil)
		if appendCount := c.sumPeers(func(p *mockPeer) *atomic.Int64 { return &p.appendCount }); appendCount != 0 {
			t.Errorf("Confirm made %d appends; expected 0", appendCount)
		}
	})
}

func TestConfirmRefusesEqualProofsOfWrongBytes(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		c.enableCopyLists()
		file := c.addFile(1, peerwrite.PartBytes, 1, 2, 3)
		for _, peer := range c.peers {
			peer.setCopy(file.id, make([]byte, file.entry.SealedSize))
		}
		expectConfirm(t, g, file, ErrRefused)
	})
}

func TestCheckCopiesClassifiesAndReportsHolders(t *testing.T) {
	runSimulation(t, 4, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		c.enableCopyLists()
		file := c.addFile(1, 100, 1, 2, 3, 4)
		c.peers[1].setCopy(file.id, nil)
		c.peers[2].corruptChunk(file.id, 0)
		c.peers[3].isPaused.Store(true)
		_, copies, err := g.CheckCopies(t.Context(), file.sha256)
		var states []string
		for _, entry := range copies {
			states = append(states, entry.State)
		}
		if expected := []string{"online", "lost", "lost", "unresponsive"}; err != nil || !slices.Equal(states, expected) {
			t.Errorf("CheckCopies returned %v, %v; expected %v", states, err, expected)
		}
		missing, corrupt := c.listReportedPeers(wire.CopyReport_KIND_MISSING), c.listReportedPeers(wire.CopyReport_KIND_CORRUPT)
		if !slices.Equal(missing, []uint64{2}) || !slices.Equal(corrupt, []uint64{3}) {
			t.Errorf("reported %v as missing and %v as corrupt; expected [2] and [3]", missing, corrupt)
		}
	})
}
