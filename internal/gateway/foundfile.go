package gateway

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// uploadFoundFile stores the content of an unrecorded copy as an upload by hash does.
func (g *Gateway) uploadFoundFile(ctx context.Context, request *wire.UploadFoundFileRequest) (*wire.UploadFoundFileResponse, error) {
	entry, peerIDs := request.File.GetEntry(), request.File.GetPeerIds()
	id, idErr := crypt.ParseFileID(entry.GetFileId())
	size, sizeErr := crypt.ComputePlainSize(entry.GetSealedSize())
	if err := errors.Join(idErr, sizeErr); err != nil {
		return nil, link.Errorf(link.CodeInvalid, "%v", err)
	}
	if len(peerIDs) == 0 || entry.Generation == 0 {
		return nil, link.Errorf(link.CodeInvalid, "the file has %d peer_ids and generation %d; expected at least 1 for each", len(peerIDs), entry.Generation)
	}
	body, output := io.Pipe()
	var reader sync.WaitGroup
	defer reader.Wait()
	defer body.Close()
	reader.Go(func() {
		output.CloseWithError(g.copier.WriteContent(ctx, request.VolumeId, peerIDs, g.key.NewFileCipher(id, size), entry, output))
	})
	upload, err := g.Receive(ctx, body, size)
	if err != nil {
		return nil, link.Errorf(link.CodeUnavailable, "read the copy: %v", err)
	}
	defer upload.Close()
	upload.FoundGeneration = entry.Generation
	created, err := g.Store(ctx, upload, nil)
	if err != nil {
		return nil, link.Errorf(link.CodeUnavailable, "%v", err)
	}
	return &wire.UploadFoundFileResponse{Created: created}, nil
}
