package gateway

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/gateway/replicate"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestCopyReportsOnlyIncompleteFilesAsUnsent(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		confirmed, unconfirmed := c.addFile(1, 2*peerwrite.PartBytes, 1), c.addFile(2, 100, 1)
		unread, incomplete := c.addFile(3, 100, 1), c.addFile(4, 8*peerwrite.PartBytes, 1)
		c.peers[0].setCopy(unread.id, nil)
		c.peers[0].corruptChunk(incomplete.id, 7*peerwrite.PartChunks)
		c.peers[1].mux = link.NewMux()
		wire.Append.HandleWithPayload(c.peers[1].mux, func(ctx context.Context, request *wire.AppendRequest, payload []byte) (*wire.AppendResponse, []byte, error) {
			response, _, err := c.peers[1].handleAppend(ctx, request, payload)
			if request.File.Generation == unconfirmed.entry.Generation {
				return nil, nil, link.Errorf(link.CodeAborted, "the answer was lost")
			}
			return response, nil, err
		})
		response, err := g.copier.CopyFiles(t.Context(), &wire.CopyFilesRequest{
			VolumeId: mockVolumeID, SourcePeerIds: []uint64{1}, DestinationPeerId: 2,
			Files: []*wire.FileEntry{confirmed.entry, unconfirmed.entry, unread.entry, incomplete.entry},
		})
		if err != nil {
			t.Fatal(err)
		}
		expected := []uint64{unread.entry.Generation, incomplete.entry.Generation}
		if actual := slices.Collect(seqset.Set(response.UnsentGenerations).All()); !slices.Equal(actual, expected) {
			t.Errorf("unsent_generations is %v; expected %v", actual, expected)
		}
	})
}

func TestCopyToStoppedPeerSendsOneWindowOfFiles(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		request := &wire.CopyFilesRequest{VolumeId: mockVolumeID, SourcePeerIds: []uint64{1}, DestinationPeerId: 2}
		for seed := range uint64(200) {
			request.Files = append(request.Files, c.addFile(seed, 100, 1).entry)
		}
		c.peers[1].isStopped.Store(true)
		response, err := g.copier.CopyFiles(t.Context(), request)
		if count := seqset.Set(response.GetUnsentGenerations()).Count(); err != nil || count < 200-replicate.CopyFileWindow {
			t.Errorf("%d of 200 files are unsent, with error %v; expected all but %d", count, err, replicate.CopyFileWindow)
		}
	})
}

func TestCopyWithoutRouteReportsFilesAsUnsent(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		request := &wire.CopyFilesRequest{VolumeId: mockVolumeID, SourcePeerIds: []uint64{1}, DestinationPeerId: 2}
		for seed := range uint64(83) {
			request.Files = append(request.Files, c.addFile(seed, 100, 1).entry)
		}
		// It ends last, because a lost answer cancels the appends in progress, which then count as sent.
		const unconfirmedGeneration = replicate.CopyFileWindow
		emptyView := presence.NewView(nil, nil)
		defer emptyView.Close()
		c.peers[1].mux = link.NewMux()
		wire.Append.Handle(c.peers[1].mux, func(ctx context.Context, request *wire.AppendRequest) (*wire.AppendResponse, error) {
			if !syncutil.Sleep(ctx, time.Duration(request.File.Generation)*time.Millisecond) || request.File.Generation == unconfirmedGeneration {
				return nil, link.Errorf(link.CodeUnavailable, "the answer was lost")
			}
			return wire.Append.Call(ctx, emptyView.Route(2), request)
		})
		response, err := g.copier.CopyFiles(t.Context(), request)
		expected := wire.ListGenerations(request.Files).Subtract(seqset.Of(unconfirmedGeneration))
		if actual := seqset.Set(response.GetUnsentGenerations()); err != nil || actual != expected {
			t.Errorf("unsent_generations is %v, with error %v; expected all but %d", slices.Collect(actual.All()), err, unconfirmedGeneration)
		}
	})
}
