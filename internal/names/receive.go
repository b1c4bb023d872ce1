package names

import (
	"context"
	"crypto/md5" //nolint:gosec // S3 defines ETags with it.
	"encoding/hex"
	"errors"
	"hash"
	"io"

	"github.com/selwyn-commons/holdfast/internal/gateway"
)

// A body above digestBlockBytes has its MD5 computed on another goroutine, because MD5 is slower than everything else
// that receiving does. At most digestBlockCount blocks wait for it.
const (
	digestBlockBytes = 1 << 20
	digestBlockCount = 4
)

// Received is a body with the entity tag that S3 defines for it. The caller closes it.
type Received struct {
	*gateway.Upload
	EntityTag string
}

// Receive reads a body of sizeHint bytes, or of unknown length if that is -1.
func (s *Store) Receive(ctx context.Context, body io.Reader, sizeHint int64) (*Received, error) {
	digest := md5.New() //nolint:gosec // S3 defines ETags with it.
	output, flush := io.Writer(digest), func() {}
	if sizeHint < 0 || sizeHint > digestBlockBytes {
		background := startBackgroundDigest(digest)
		output, flush = background, background.flush
	}
	upload, err := s.config.Files.Receive(ctx, io.TeeReader(body, output), sizeHint)
	flush()
	if err != nil {
		return nil, err
	}
	return &Received{upload, hex.EncodeToString(digest.Sum(nil))}, nil
}

// ReceiveStored reads a stored file as if a client had sent it. A mere reference would not do for a new name: the file
// may have too few copies to acknowledge, and its MD5 is unknown.
func (s *Store) ReceiveStored(ctx context.Context, sha256 [32]byte) (*Received, error) {
	size, err := s.config.Files.Stat(ctx, sha256)
	if err != nil {
		return nil, err
	}
	reader, writer := io.Pipe()
	streamResult := make(chan error, 1)
	go func() {
		err := s.Stream(ctx, writer, &Object{Sha256: sha256[:], Size: size})
		writer.CloseWithError(err)
		streamResult <- err
	}()
	received, err := s.Receive(ctx, reader, size)
	_ = reader.Close() // It never fails.
	if streamErr := <-streamResult; err != nil && streamErr != nil && !errors.Is(streamErr, io.ErrClosedPipe) {
		err = streamErr
	}
	return received, err
}

type backgroundDigest struct {
	block      []byte
	full, free chan []byte
	done       chan struct{}
}

func startBackgroundDigest(digest hash.Hash) *backgroundDigest {
	d := &backgroundDigest{full: make(chan []byte, digestBlockCount), free: make(chan []byte, digestBlockCount), done: make(chan struct{})}
	for range digestBlockCount - 1 {
		d.free <- nil
	}
	go func() {
		defer close(d.done)
		for block := range d.full {
			digest.Write(block)
			d.free <- block[:0]
		}
	}()
	return d
}

func (d *backgroundDigest) Write(data []byte) (int, error) {
	if len(d.block)+len(data) > digestBlockBytes {
		d.full <- d.block
		d.block = <-d.free
	}
	d.block = append(d.block, data...)
	return len(data), nil
}

// flush waits until the digest has every byte. No Write may follow.
func (d *backgroundDigest) flush() {
	d.full <- d.block
	close(d.full)
	<-d.done
}
