package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	filesPath = "/v1/files"
	// A larger upload waits for 100 Continue, so that a rejection wastes no bandwidth.
	expectContinueBytes = 1 << 20
)

// File identifies stored content.
type File struct {
	// SHA256 is in lower-case hexadecimal.
	SHA256 string `json:"sha256"`
	Size   int64  `json:"size"`
}

// PutResult describes an acknowledged upload.
type PutResult struct {
	File
	// Created is false when the content was already stored, possibly by an earlier attempt of the same call.
	Created bool `json:"created"`
}

// Put stores the first size bytes of content, and checks the acknowledged hash against its own.
func (c *Client) Put(ctx context.Context, content io.ReaderAt, size int64) (PutResult, error) {
	return c.PutWithProgress(ctx, content, size, nil)
}

// PutWithProgress is Put, and passes onProgress the number of bytes that the current attempt has sent.
func (c *Client) PutWithProgress(ctx context.Context, content io.ReaderAt, size int64, onProgress func(sentBytes int64)) (PutResult, error) {
	if size < 0 {
		return PutResult{}, newSizeError(size)
	}
	var expectedHash string
	var result PutResult
	// The hash is needed only after the upload, so both run at once.
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		expectedHash, err = ComputeHash(groupContext, content, size)
		return err
	})
	group.Go(func() error { return c.sendFile(groupContext, content, size, onProgress, &result) })
	if err := group.Wait(); err != nil {
		return PutResult{}, err
	}
	if result.SHA256 != expectedHash {
		return PutResult{}, fmt.Errorf("%w: the gateway stored %s; expected %s", ErrHashMismatch, result.SHA256, expectedHash)
	}
	return result, nil
}

func (c *Client) sendFile(ctx context.Context, content io.ReaderAt, size int64, onProgress func(int64), result *PutResult) error {
	return c.retry(ctx, func(attempt *attempt) error {
		response, err := attempt.send(http.MethodPut, filesPath, func(request *http.Request) {
			request.Header.Set("Content-Type", "application/octet-stream")
			attempt.setBody(request, content, size, onProgress)
		})
		if err != nil {
			return err
		}
		defer response.Body.Close()
		result.Created = response.StatusCode == http.StatusCreated
		return decodeJSON(response, &result.File)
	})
}

// PutBytes stores content, as Put does.
func (c *Client) PutBytes(ctx context.Context, content []byte) (PutResult, error) {
	return c.Put(ctx, bytes.NewReader(content), int64(len(content)))
}

// Get writes a file to destination, verifies its hash, and returns the number of bytes written. An interrupted
// transfer resumes on the next gateway. After an error, the caller must discard what was written.
func (c *Client) Get(ctx context.Context, hash string, destination io.Writer) (int64, error) {
	digest := sha256.New()
	size, err := c.download(ctx, hash, 0, -1, io.MultiWriter(digest, destination))
	if err != nil {
		return size, err
	}
	return size, verifyDigest(digest, hash)
}

// GetRange writes up to length bytes of a file, from offset, and returns the number written. The gateway verifies
// them; the client cannot, because the hash covers the whole file.
func (c *Client) GetRange(ctx context.Context, hash string, offset, length int64, destination io.Writer) (int64, error) {
	if offset < 0 || length < 1 || length > math.MaxInt64-offset {
		return 0, fmt.Errorf("offset is %d and length is %d; expected a non-empty byte range", offset, length)
	}
	return c.download(ctx, hash, offset, length, destination)
}

// download copies a byte range to destination. A length of -1 means the rest of the file.
func (c *Client) download(ctx context.Context, hash string, offset, length int64, destination io.Writer) (int64, error) {
	path, err := makeFilePath(hash)
	if err != nil {
		return 0, err
	}
	var writtenBytes int64
	err = c.retry(ctx, func(attempt *attempt) error {
		start := offset + writtenBytes
		isRange := start > 0 || length >= 0
		response, err := attempt.send(http.MethodGet, path, func(request *http.Request) {
			if length >= 0 {
				request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", start, offset+length-1))
			} else if isRange {
				request.Header.Set("Range", fmt.Sprintf("bytes=%d-", start))
			}
		})
		if err != nil {
			return err
		}
		defer response.Body.Close()
		contentRange := response.Header.Get("Content-Range")
		if isRange && !strings.HasPrefix(contentRange, fmt.Sprintf("bytes %d-", start)) {
			return fmt.Errorf("gateway %s sent Content-Range %q; expected a range from offset %d", attempt.gateway, contentRange, start)
		}
		count, err := io.Copy(destinationWriter{destination}, attempt.trackReader(response.Body))
		writtenBytes += count
		return err
	})
	return writtenBytes, err
}

// Stat returns a file's size without transferring it.
func (c *Client) Stat(ctx context.Context, hash string) (File, error) {
	path, err := makeFilePath(hash)
	if err != nil {
		return File{}, err
	}
	var file File
	err = c.retry(ctx, func(attempt *attempt) error {
		response, err := attempt.send(http.MethodHead, path, nil)
		if err != nil {
			return err
		}
		file = File{SHA256: strings.ToLower(hash), Size: response.ContentLength}
		return response.Body.Close()
	})
	return file, err
}

// Delete removes a file. Deleting an unknown file succeeds. It fails with ErrDeletePending if a gateway has not
// confirmed the delete after every attempt.
func (c *Client) Delete(ctx context.Context, hash string) error {
	path, err := makeFilePath(hash)
	if err != nil {
		return err
	}
	return c.callJSON(ctx, http.MethodDelete, path, nil)
}

func makeFilePath(hash string) (string, error) {
	if decoded, err := hex.DecodeString(hash); err != nil || len(decoded) != sha256.Size {
		return "", fmt.Errorf("%w: %q; expected 64 hexadecimal digits", ErrInvalidHash, hash)
	}
	return filesPath + "/" + strings.ToLower(hash), nil
}

func newSizeError(size int64) error { return fmt.Errorf("size is %d; expected at least 0", size) }

// ComputeHash returns the SHA-256 of the first size bytes of content, in lower-case hexadecimal.
func ComputeHash(ctx context.Context, content io.ReaderAt, size int64) (string, error) {
	if size < 0 {
		return "", newSizeError(size)
	}
	const stepBytes = 16 << 20
	digest, reader := sha256.New(), io.NewSectionReader(content, 0, size)
	for offset := int64(0); offset < size; offset += stepBytes {
		if err := ctx.Err(); err != nil {
			return "", err
		}
		if _, err := io.CopyN(digest, reader, min(stepBytes, size-offset)); err != nil {
			return "", fmt.Errorf("read %d bytes of content: %w", size, err)
		}
	}
	return hex.EncodeToString(digest.Sum(nil)), nil
}

// destinationWriter marks the errors of the caller's writer as permanent.
type destinationWriter struct{ writer io.Writer }

func (w destinationWriter) Write(data []byte) (int, error) {
	count, err := w.writer.Write(data)
	if err != nil {
		return count, permanentError{err}
	}
	return count, nil
}
