package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"strings"
	"sync"
)

// A gateway verifies a whole response before it sends the first byte, so a large file is fetched as concurrent ranges
// that fit in the gateway's memory. A Client buffers at most maxRangeCount of them, and rangeWindow for one file.
const (
	rangeBytes    = 4 << 20
	rangeWindow   = 8
	maxRangeCount = 32
)

var rangeBuffers = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, rangeBytes)) }}

// Download writes a file of known size to destination and verifies its hash. It is faster than Get for a large file.
// received, if not nil, has the start of the file from an interrupted download; only the rest is fetched and written.
// After ErrHashMismatch, the caller must discard both.
func (c *Client) Download(ctx context.Context, file File, received io.Reader, destination io.Writer) (err error) {
	digest, offset := sha256.New(), int64(0)
	if received != nil {
		if offset, err = io.Copy(digest, received); err != nil {
			return err
		}
	}
	if output := io.MultiWriter(digest, destination); offset == 0 && file.Size <= rangeBytes {
		_, err = c.download(ctx, file.SHA256, 0, -1, output)
	} else {
		err = c.downloadRanges(ctx, file, offset, output)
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

type pendingRange struct {
	buffer *bytes.Buffer
	result chan error
}

func (c *Client) downloadRanges(parent context.Context, file File, offset int64, destination io.Writer) (err error) {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	window := make(chan pendingRange, rangeWindow-1)
	go func() {
		defer close(window)
		for offset < file.Size && c.rangeSlots.Acquire(ctx, 1) == nil {
			pending := pendingRange{rangeBuffers.Get().(*bytes.Buffer), make(chan error, 1)}
			window <- pending
			start, length := offset, min(rangeBytes-offset%rangeBytes, file.Size-offset)
			go func() {
				_, err := c.download(ctx, file.SHA256, start, length, pending.buffer)
				pending.result <- err
			}()
			offset += length
		}
	}()
	for pending := range window {
		if rangeErr := <-pending.result; err == nil {
			if err = rangeErr; err == nil {
				_, err = destination.Write(pending.buffer.Bytes())
			}
		}
		if err != nil {
			cancel()
		}
		pending.buffer.Reset()
		rangeBuffers.Put(pending.buffer)
		c.rangeSlots.Release(1)
	}
	if err != nil {
		return err
	}
	return parent.Err()
}
