package upload

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/selwyn-commons/holdfast/internal/base/asynchash"
	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
)

// InitialBodyBytes is the first buffer for a body of unknown length.
const InitialBodyBytes = 32 << 10

// Upload is a received body. The caller closes it, and may do so as soon as Store returns.
type Upload struct {
	SHA256 [32]byte
	Size   int64

	uploader *Uploader
	// FoundGeneration is that of wire.CommitUploadRequest.
	FoundGeneration uint64
	// The bytes are in data or in spooled.
	data          []byte
	spooled       *spoolFile
	reservedBytes int64
	// buffers, which holds data's array and the sealed parts, returns to bufferpool with the reservation.
	buffersMutex sync.Mutex
	buffers      [][]byte
	// referenceCount counts the caller and the writes in progress.
	referenceCount atomic.Int64
	isClosed       atomic.Bool
}

// Close releases the caller's reference. The data remains until the background writes end.
func (u *Upload) Close() {
	if !u.isClosed.Swap(true) {
		u.releaseReference()
	}
}

// RetainAsPart keeps a stored part of a multipart upload on the disk, as far as it fits, so that the completion need not
// read it from the holders.
func (u *Upload) RetainAsPart() {
	id, buffer := u.uploader.config.Key.ComputeFileID(u.SHA256), bufferpool.Get(cache.SegmentBytes)
	defer bufferpool.Put(buffer)
	cipher := u.uploader.config.Key.NewFileCipher(id, u.Size)
	for offset := int64(0); offset < u.Size; offset += cache.SegmentBytes {
		plain := buffer[:min(cache.SegmentBytes, u.Size-offset)]
		if u.spooled == nil {
			plain = u.data[offset:][:len(plain)]
		} else if u.spooled.readBlocks(plain, offset) != nil {
			return
		}
		if u.uploader.config.Disk.RetainPart(cache.Key{ID: id, Index: offset / cache.SegmentBytes}, cipher, plain) != nil {
			return
		}
	}
}

func (u *Upload) releaseReference() {
	if u.referenceCount.Add(-1) > 0 {
		return
	}
	u.releaseMemory()
	if u.spooled != nil {
		u.spooled.remove()
	}
}

func (u *Upload) adoptBuffer(buffer []byte) {
	u.buffersMutex.Lock()
	defer u.buffersMutex.Unlock()
	u.buffers = append(u.buffers, buffer)
}

// releaseMemory requires that no write is in progress.
func (u *Upload) releaseMemory() {
	for _, buffer := range u.buffers {
		bufferpool.Put(buffer)
	}
	u.uploader.UploadMemory.Release(u.reservedBytes)
	u.data, u.buffers, u.reservedBytes = nil, nil, 0
}

// Receive reads and hashes a body. sizeHint is its exact length, or -1 if that is unknown.
func (u *Uploader) Receive(ctx context.Context, body io.Reader, sizeHint int64) (*Upload, error) {
	if err := u.config.CheckBacklog(ctx, sizeHint); err != nil {
		u.config.Metrics.CountRefusal(ctx, err)
		return nil, err
	}
	upload := &Upload{uploader: u}
	upload.referenceCount.Store(1)
	if err := upload.readBody(ctx, body, sizeHint); err != nil {
		upload.Close()
		u.config.Metrics.CountRefusal(ctx, err)
		return nil, err
	}
	return upload, nil
}

func (u *Upload) readBody(ctx context.Context, body io.Reader, sizeHint int64) error {
	maxFileBytes := u.uploader.config.MaxFileBytes
	if sizeHint > maxFileBytes {
		return fmt.Errorf("%w: the body has %d bytes; the limit is %d", ErrTooLarge, sizeHint, maxFileBytes)
	}
	digest := sha256.New()
	defer digest.Sum(u.SHA256[:0])
	hashInput := io.Writer(digest)
	var spoolBuffer []byte
	for {
		if u.spooled == nil && len(u.data) == cap(u.data) && !u.growBuffer(sizeHint) {
			if err := u.moveToSpool(sizeHint); err != nil {
				return err
			}
			// Hashing takes about as long as receiving and spooling, so it gets its own core.
			background := asynchash.NewWriter(digest)
			defer background.Flush()
			hashInput, spoolBuffer = background, make([]byte, spoolBlockBytes)
		}
		buffer := spoolBuffer
		if u.spooled == nil {
			buffer = u.data[len(u.data):cap(u.data)]
		}
		count, readErr := body.Read(buffer)
		if err := u.acceptBytes(hashInput, buffer[:count]); err != nil {
			return err
		}
		isComplete := readErr == io.EOF //nolint:errorlint // Readers return io.EOF itself; a wrapped one is a failure.
		switch {
		case sizeHint >= 0 && (u.Size > sizeHint || (isComplete && u.Size < sizeHint)):
			return fmt.Errorf("%w: received %d bytes; expected %d", ErrIncompleteBody, u.Size, sizeHint)
		case isComplete:
			return nil
		case readErr != nil || ctx.Err() != nil:
			return fmt.Errorf("%w: after %d bytes: %w", ErrIncompleteBody, u.Size, errors.Join(readErr, ctx.Err()))
		}
	}
}

// growBuffer returns false when the body belongs in the spool.
func (u *Upload) growBuffer(sizeHint int64) bool {
	// The extra byte lets the reader report the end of the body.
	capacity := sizeHint + 1
	if sizeHint < 0 {
		capacity = max(2*u.Size, InitialBodyBytes)
	}
	// The reservation covers the plaintext and its sealed parts.
	if capacity > MaxBufferedBytes+1 || !u.uploader.UploadMemory.TryAcquire(2*capacity-u.reservedBytes) {
		return false
	}
	u.reservedBytes = 2 * capacity
	buffer := bufferpool.Get(int(capacity))
	u.data, u.buffers = append(buffer[:0:capacity], u.data...), append(u.buffers[:0], buffer)
	return true
}

func (u *Upload) moveToSpool(sizeHint int64) (err error) {
	if u.spooled, err = u.uploader.spool.createFile(sizeHint); err != nil {
		return err
	}
	defer u.releaseMemory()
	return u.spooled.appendBytes(u.data)
}

func (u *Upload) acceptBytes(hashInput io.Writer, data []byte) error {
	if u.Size += int64(len(data)); u.Size > u.uploader.config.MaxFileBytes {
		return fmt.Errorf("%w: the body exceeds the limit of %d bytes", ErrTooLarge, u.uploader.config.MaxFileBytes)
	}
	_, _ = hashInput.Write(data) // It never fails.
	if u.spooled != nil {
		return u.spooled.appendBytes(data)
	}
	u.data = u.data[:u.Size]
	return nil
}
