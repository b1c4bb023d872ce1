package names

import (
	"context"
	"crypto/md5" // S3 defines ETags with it.
	"encoding/hex"
	"errors"
	"io"

	"github.com/selwyn-commons/holdfast/internal/base/asynchash"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
)

// Received is a body with the entity tag that S3 defines for it. The caller closes it.
type Received struct {
	*gateway.Upload
	EntityTag string
}

// Receive reads a body of sizeHint bytes, or of unknown length if that is -1.
func (s *Store) Receive(ctx context.Context, body io.Reader, sizeHint int64) (*Received, error) {
	return computeEntityTag(sizeHint, func(digest io.Writer) (*gateway.Upload, error) {
		return s.config.Files.Receive(ctx, io.TeeReader(body, digest), sizeHint)
	})
}

// ReceiveStored reads a stored file as if a client had sent it. A mere reference would not do for a new name: the file
// may have too few copies to acknowledge, and its MD5 is unknown.
func (s *Store) ReceiveStored(ctx context.Context, sha256 [32]byte) (*Received, error) {
	if err := auth.AuthorizeActor(ctx, auth.ActionRead, auth.Cluster()); err != nil {
		return nil, err
	}
	size, err := s.config.Files.Stat(ctx, sha256)
	if err != nil {
		return nil, err
	}
	return computeEntityTag(size, func(digest io.Writer) (*gateway.Upload, error) {
		upload, err := s.receiveObjects(ctx, digest, size, &Object{Sha256: sha256[:], Size: size})
		if err == nil {
			upload.IsOfStoredFile = true
		}
		return upload, err
	})
}

// computeEntityTag calls receive, which must also write the content to digest.
func computeEntityTag(sizeHint int64, receive func(digest io.Writer) (*gateway.Upload, error)) (*Received, error) {
	digest := md5.New() // S3 defines ETags with it.
	output, flush := io.Writer(digest), func() {}
	if sizeHint < 0 || sizeHint > asynchash.BlockBytes {
		// MD5 is slower than everything else that receiving does.
		background := asynchash.NewWriter(digest)
		output, flush = background, background.Flush
	}
	upload, err := receive(output)
	flush()
	if err != nil {
		return nil, err
	}
	return &Received{upload, hex.EncodeToString(digest.Sum(nil))}, nil
}

// receiveObjects receives the concatenation of objects, which has size bytes, and also writes it to digest unless that
// is nil.
func (s *Store) receiveObjects(ctx context.Context, digest io.Writer, size int64, objects ...*Object) (*gateway.Upload, error) {
	reader, writer := io.Pipe()
	streamResult := make(chan error, 1)
	go func() {
		err := s.Stream(ctx, writer, objects...)
		writer.CloseWithError(err)
		streamResult <- err
	}()
	var input io.Reader = reader
	if digest != nil {
		input = io.TeeReader(reader, digest)
	}
	upload, err := s.config.Files.Receive(ctx, input, size)
	_ = reader.Close() // It never fails.
	// Receive reports a failed stream as an incomplete body, which hides the cause.
	if streamErr := <-streamResult; err != nil && streamErr != nil && !errors.Is(streamErr, io.ErrClosedPipe) {
		err = streamErr
	}
	return upload, err
}
