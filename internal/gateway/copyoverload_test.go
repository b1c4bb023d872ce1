package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestCopyReportsOverloadedSource(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		refused, served, corrupt := c.addFile(1, 8*peerwrite.PartBytes, 1), c.addFile(2, 100, 1), c.addFile(3, 100, 1)
		source, destination, refusal := c.peers[0], c.peers[1], link.Errorf(link.CodeOverloaded, "1024 requests are in progress")
		source.corruptChunk(corrupt.id, 0)
		source.mux, destination.mux = link.NewMux(), link.NewMux()
		wire.Read.HandleWithPayload(source.mux, func(ctx context.Context, request *wire.ReadRequest, _ []byte) (*wire.ReadResponse, []byte, error) {
			if crypt.FileID(request.FileId) == refused.id {
				return nil, nil, refusal
			}
			return source.handleRead(ctx, request, nil)
		})
		wire.Append.HandleWithPayload(destination.mux, func(context.Context, *wire.AppendRequest, []byte) (*wire.AppendResponse, []byte, error) {
			return nil, nil, refusal
		})
		checkResponse := func(name string, isOverloaded, isServing bool, destinationID uint64, files ...*wire.FileEntry) {
			response, err := g.copier.CopyFiles(t.Context(), &wire.CopyFilesRequest{
				VolumeId: mockVolumeID, SourcePeerIds: []uint64{1}, DestinationPeerId: destinationID, Files: files,
			})
			if err != nil || response.IsSourceOverloaded != isOverloaded || response.IsSourceServing != isServing {
				t.Errorf("%s: the response is %v, with error %v; expected is_source_overloaded %t and is_source_serving %t", name, response, err, isOverloaded, isServing)
			}
			if service, err := g.getPeerService(t.Context(), &wire.PeerServiceRequest{PeerId: 1}); err != nil || service.IsServing != isServing {
				t.Errorf("%s: GetPeerService returned %v, with error %v; expected is_serving %t", name, service, err, isServing)
			}
		}
		checkResponse("success", false, false, 0, served.entry)
		checkResponse("refusal and damage", false, false, 0, refused.entry, corrupt.entry)
		checkResponse("refusal by the destination", false, false, 2, served.entry)
		checkResponse("refusal", true, false, 0, refused.entry)
		if _, err := readRange(t.Context(), g, served, 0, 100); err != nil {
			t.Fatal(err)
		}
		checkResponse("refusal after a client's read", true, true, 0, refused.entry)
		time.Sleep(2 * time.Minute)
		checkResponse("refusal 2 minutes after a client's read", true, false, 0, refused.entry)
	})
}
