package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (p *mockPeer) registerResumeWrite() {
	writerIDs := map[string]uint64{}
	wire.ResumeWrite.Handle(p.mux, func(_ context.Context, request *wire.ResumeWriteRequest) (*wire.ResumeWriteResponse, error) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		fileID := string(request.File.FileId)
		parts := p.partial[writerIDs[fileID]]
		delete(p.partial, writerIDs[fileID])
		writerIDs[fileID], p.partial[request.WriterId] = request.WriterId, parts
		var indexes []uint64
		for offset := range parts {
			indexes = append(indexes, uint64(offset/wire.PartSize))
		}
		return &wire.ResumeWriteResponse{ReceivedParts: []byte(seqset.Of(indexes...))}, nil
	})
}

func TestResumedCopyReportsProgressAndSentFiles(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 24*peerwrite.PartBytes, 1)
		c.peers[0].uplink.Store(wire.PartSize / 2)
		request := &wire.CopyFilesRequest{VolumeId: mockVolumeID, SourcePeerIds: []uint64{1}, DestinationPeerId: 2, Files: []*wire.FileEntry{file.entry}}
		time.AfterFunc(24*time.Second, func() { c.peers[0].isStopped.Store(true) })
		first, err := g.copier.CopyFiles(t.Context(), request)
		if expected := c.peers[1].appendCount.Load() * wire.PartSize; err != nil || first.ResumableBytes != expected || len(first.UnsentGenerations) == 0 {
			t.Fatalf("the first copy returned %v, %v; expected an unsent file with %d resumable bytes", first, err, expected)
		}
		c.peers[0].isStopped.Store(false)
		second, err := g.copier.CopyFiles(t.Context(), request)
		if expected := file.entry.SealedSize - first.ResumableBytes; err != nil || second.TransferredBytes != expected || len(second.UnsentGenerations) > 0 {
			t.Errorf("the second copy returned %v, %v; expected a sent file after %d bytes", second, err, expected)
		}
	})
}

func TestAnswerToResumeWriteDoesNotDecideResultOfCopy(t *testing.T) {
	for name, test := range map[string]struct {
		claimedParts seqset.Set
		err          error
		expectsCopy  bool
	}{
		"earlier release": {"", link.Errorf(link.CodeInvalid, "unknown method"), true},
		"false claim":     {seqset.Range(0, 3), nil, false},
		"claim of all":    {seqset.Range(0, 1<<40), nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				destination := c.peers[1]
				destination.mux = link.NewMux()
				wire.Append.HandleWithPayload(destination.mux, destination.handleAppend)
				wire.ResumeWrite.Handle(destination.mux, func(context.Context, *wire.ResumeWriteRequest) (*wire.ResumeWriteResponse, error) {
					return &wire.ResumeWriteResponse{ReceivedParts: []byte(test.claimedParts)}, test.err
				})
				if isCopied := copyTestFiles(t.Context(), g, 1, 2, c.addFile(1, 6*peerwrite.PartBytes, 1)); isCopied != test.expectsCopy {
					t.Errorf("the file was reported as copied: %t; expected %t", isCopied, test.expectsCopy)
				}
			})
		})
	}
}
