package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/client/owner"
)

// A gateway verifies a whole response before it sends the first byte, so a large file is fetched as concurrent ranges
// that fit in the gateway's memory. Each download buffers one of them, so that blocked destinations hold up no other,
// and up to rangeWindow while the Client has fewer than maxRangeCount more.
// rangeBytes divides owner.BlockBytes, so each aligned range has one owner.
const (
	rangeBytes    = 4 << 20
	rangeWindow   = 8
	maxRangeCount = 32
)

var rangeBuffers = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, rangeBytes)) }}

// Download writes a file of known size to destination and verifies its hash. It saves Get's wait for the first range.
// received, if not nil, has the start of the file from an interrupted download; only the rest is fetched and written.
// After ErrHashMismatch, the caller must discard both.
func (c *Client) Download(ctx context.Context, file File, received io.Reader, destination io.Writer) (err error) {
	digest, offset := sha256.New(), int64(0)
	if received != nil {
		if offset, err = io.Copy(digest, received); err != nil {
			return err
		}
	}
	switch output := io.MultiWriter(digest, destination); {
	case file.Size <= 0 && offset == 0:
		_, err = c.Get(ctx, file.SHA256, destination)
		return err
	case file.Size <= rangeBytes && offset == 0:
		_, err = c.download(ctx, file.SHA256, 0, file.Size, output)
	default:
		_, err = c.downloadRanges(ctx, file.SHA256, offset, file.Size, output)
	}
	if err != nil {
		return err
	}
	return verifyDigest(digest, file.SHA256)
}

func verifyDigest(digest hash.Hash, expectedHash string) error {
	if actualHash := hex.EncodeToString(digest.Sum(nil)); !strings.EqualFold(actualHash, expectedHash) {
		return fmt.Errorf("%w: received %s; expected %s", ErrHashMismatch, actualHash, expectedHash)
	}
	return nil
}

// download copies up to length bytes from offset. The first range's response reveals the file's size.
func (c *Client) download(ctx context.Context, hash string, offset, length int64, destination io.Writer) (int64, error) {
	firstBytes, fileSize, err := c.downloadRange(ctx, hash, offset, length, destination)
	end := min(offset+length, fileSize)
	if err != nil || offset+firstBytes >= end {
		return firstBytes, err
	}
	restBytes, err := c.downloadRanges(ctx, hash, offset+firstBytes, end, destination)
	return firstBytes + restBytes, err
}

// downloadRange copies up to maxLength bytes, but only to the end of offset's aligned range unless a proxy ignores Range.
func (c *Client) downloadRange(ctx context.Context, hash string, offset, maxLength int64, destination io.Writer) (writtenBytes, fileSize int64, err error) {
	digest, err := parseHash(hash)
	if err != nil {
		return 0, 0, err
	}
	length := min(maxLength, rangeBytes-offset%rangeBytes)
	err = c.retryBlockRead(ctx, owner.ComputeKey(digest, offset), length, func(attempt *attempt) error {
		start := offset + writtenBytes
		response, err := attempt.send(http.MethodGet, formatFilePath(digest), func(request *http.Request) {
			request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", start, offset+length-1))
		})
		if err != nil {
			return err
		}
		defer response.Body.Close()
		contentRange, body := response.Header.Get("Content-Range"), attempt.trackReader(response.Body)
		if contentRange == "" && start == 0 {
			length = maxLength
			writtenBytes, err = io.Copy(destinationWriter{destination}, io.LimitReader(body, length))
			fileSize = writtenBytes
			return err
		}
		if fileSize, err = parseFileSize(contentRange, start); err != nil {
			return fmt.Errorf("gateway %s: %w", attempt.gateway, err)
		}
		count, err := io.CopyN(destinationWriter{destination}, body, min(offset+length, fileSize)-start)
		writtenBytes += count
		return err
	})
	return writtenBytes, fileSize, err
}

// parseFileSize returns the whole file's size from a Content-Range that must begin at offset.
func parseFileSize(contentRange string, offset int64) (int64, error) {
	_, sizeText, _ := strings.Cut(contentRange, "/")
	size, err := strconv.ParseInt(sizeText, 10, 64)
	if err != nil || size <= offset || !strings.HasPrefix(contentRange, fmt.Sprintf("bytes %d-", offset)) {
		return 0, fmt.Errorf("the Content-Range is %q; expected a range from offset %d, with the file's size", contentRange, offset)
	}
	return size, nil
}

type pendingRange struct {
	buffer *bytes.Buffer
	result chan error
	// slots has the slot that the buffer uses.
	slots *semaphore.Weighted
}

// downloadRanges copies the bytes from offset to end, which must not exceed the file's size.
func (c *Client) downloadRanges(parent context.Context, hash string, offset, end int64, destination io.Writer) (writtenBytes int64, err error) {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	window := make(chan pendingRange, rangeWindow-1)
	go func() {
		defer close(window)
		for ownSlot := semaphore.NewWeighted(1); offset < end && ctx.Err() == nil; {
			slots := c.rangeSlots
			if !slots.TryAcquire(1) {
				if slots = ownSlot; slots.Acquire(ctx, 1) != nil {
					return
				}
			}
			pending := pendingRange{rangeBuffers.Get().(*bytes.Buffer), make(chan error, 1), slots}
			window <- pending
			start, length := offset, min(rangeBytes-offset%rangeBytes, end-offset)
			go func() {
				_, _, err := c.downloadRange(ctx, hash, start, length, pending.buffer)
				pending.result <- err
			}()
			offset += length
		}
	}()
	for pending := range window {
		if rangeErr := <-pending.result; err == nil {
			if err = rangeErr; err == nil {
				var count int
				count, err = destination.Write(pending.buffer.Bytes())
				writtenBytes += int64(count)
			}
		}
		if err != nil {
			cancel()
		}
		pending.buffer.Reset()
		rangeBuffers.Put(pending.buffer)
		pending.slots.Release(1)
	}
	return writtenBytes, cmp.Or(err, parent.Err())
}
