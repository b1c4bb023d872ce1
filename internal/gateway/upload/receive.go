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
	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
)

const (
	// InitialBodyBytes is the first buffer for a body of unknown length.
	InitialBodyBytes = 32 << 10
	// assumedBodyBytes is the length with which such a body is admitted.
	assumedBodyBytes = 1 << 20
	// A body on its way to the spool gets a buffer of minSpoolBufferBytes if UploadMemory has no room for a block.
	// admission.MaxRequestCount bounds those.
	minSpoolBufferBytes = 8 << 10
)

// Upload is a received body. The caller closes it, and may do so as soon as Store returns.
type Upload struct {
	// IsOfStoredFile marks content that was read from its own file, and so must not outlast a delete of that.
	IsOfStoredFile bool
	SHA256         [32]byte
	Size           int64

	uploader *Uploader
	// permit lasts until Close, so that it covers the commit of a name too.
	permit   admission.Permit
	isStored bool
	// FoundGeneration is that of wire.CommitUploadRequest.
	FoundGeneration uint64
	// IsPart is that of wire.CommitUploadRequest.
	IsPart bool
	// SealedPartBytes is that of wire.BeginUploadRequest.
	SealedPartBytes int64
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
		u.permit.Finish(u.isStored)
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

// Receive admits an upload, and reads and hashes its body. sizeHint is its exact length, or -1 if that is unknown.
func (u *Uploader) Receive(ctx context.Context, body io.Reader, sizeHint int64) (*Upload, error) {
	upload := &Upload{uploader: u}
	upload.referenceCount.Store(1)
	err := upload.admitBody(ctx, sizeHint)
	if err == nil {
		err = upload.readBody(ctx, body, sizeHint)
	}
	if err != nil {
		upload.Close()
		u.config.Metrics.CountRefusal(ctx, err)
		return nil, err
	}
	return upload, nil
}

// admitBody precedes the body, so a refusal costs neither side its transfer.
func (u *Upload) admitBody(ctx context.Context, sizeHint int64) error {
	config := &u.uploader.config
	if sizeHint > config.MaxFileBytes {
		return fmt.Errorf("%w: the body has %d bytes; the limit is %d", ErrTooLarge, sizeHint, config.MaxFileBytes)
	}
	if sizeHint < 0 {
		sizeHint = assumedBodyBytes
	}
	u.permit = config.Admission.NewPermit(sizeHint)
	err := u.permit.Admit(ctx, admission.ClassUpload, false)
	if err != nil && !errors.Is(err, admission.ErrOverloaded) {
		return fmt.Errorf("%w: after 0 bytes: %w", ErrIncompleteBody, err)
	}
	return err
}

func (u *Upload) readBody(ctx context.Context, body io.Reader, sizeHint int64) error {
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
			defer u.releaseMemory()
			hashInput, spoolBuffer = background, u.allocateSpoolBuffer()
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

// allocateSpoolBuffer returns a buffer that lasts until releaseMemory.
func (u *Upload) allocateSpoolBuffer() []byte {
	if !u.uploader.UploadMemory.TryAcquire(spoolBlockBytes) {
		return make([]byte, minSpoolBufferBytes)
	}
	// A write that has stalled may still read the buffer, so it is not recycled.
	u.reservedBytes = spoolBlockBytes
	return make([]byte, spoolBlockBytes)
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
