package gateway

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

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
	source := &copyJob{
		gateway: g, request: &wire.CopyFilesRequest{VolumeId: request.VolumeId, SourcePeerIds: peerIDs},
		sourceFailures: make([]atomic.Pointer[error], len(peerIDs)),
	}
	body, output := io.Pipe()
	var reader sync.WaitGroup
	defer reader.Wait()
	defer body.Close()
	reader.Go(func() { output.CloseWithError(source.writeContent(ctx, g.key.NewFileCipher(id, size), entry, output)) })
	upload, err := g.Receive(ctx, body, size)
	if err != nil {
		return nil, link.Errorf(link.CodeUnavailable, "read the copy: %v", err)
	}
	defer upload.Close()
	upload.foundGeneration = entry.Generation
	created, err := g.Store(ctx, upload, nil)
	if err != nil {
		return nil, link.Errorf(link.CodeUnavailable, "%v", err)
	}
	return &wire.UploadFoundFileResponse{Created: created}, nil
}

// writeContent writes a file's verified and decrypted bytes to output.
func (j *copyJob) writeContent(ctx context.Context, cipher *crypt.FileCipher, file *wire.FileEntry, output io.Writer) error {
	size := cipher.GetFileSize()
	for index := range countParts(size) {
		chunks := getPartChunks(index, size)
		part, err := j.readChunks(ctx, cipher, file, chunks)
		if err == nil {
			part, err = cipher.Open(nil, part, chunks.First)
		}
		if err == nil {
			_, err = output.Write(part)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
