package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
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

// Put stores the first size bytes of content. It hashes them before it sends them, and stores nothing if they change
// meanwhile: it then fails with ErrModified for a LocalFile or a StatReaderAt, and otherwise with ErrHashMismatch.
func (c *Client) Put(ctx context.Context, content io.ReaderAt, size int64) (PutResult, error) {
	return c.PutWithProgress(ctx, content, size, nil)
}

// PutWithProgress is Put, and passes onProgress the number of bytes that the current attempt has sent.
func (c *Client) PutWithProgress(ctx context.Context, content io.ReaderAt, size int64, onProgress func(sentBytes int64)) (PutResult, error) {
	body, err := c.prepareBody(ctx, content, size, "", onProgress)
	if err != nil {
		return PutResult{}, err
	}
	var result PutResult
	if err := c.retry(ctx, func(attempt *attempt) error {
		response, err := attempt.send(http.MethodPut, filesPath, func(request *http.Request) {
			request.Header.Set("Content-Type", "application/octet-stream")
			attempt.setBody(request, body)
		})
		if err != nil {
			return err
		}
		defer response.Body.Close()
		result.Created = response.StatusCode == http.StatusCreated
		return decodeJSON(response, &result.File)
	}); err != nil {
		return PutResult{}, err
	}
	if result.SHA256 != body.hash {
		return PutResult{}, fmt.Errorf("%w: the gateway stored %s; expected %s", ErrHashMismatch, result.SHA256, body.hash)
	}
	return result, nil
}

// uploadBody is the content of an upload, with the hash that the gateway must find.
type uploadBody struct {
	content    io.ReaderAt
	size       int64
	hash       string
	onProgress func(sentBytes int64)
}

// prepareBody computes hash if that is empty. onProgress may be nil.
func (c *Client) prepareBody(ctx context.Context, content io.ReaderAt, size int64, hash string, onProgress func(int64)) (uploadBody, error) {
	content, err := guardContent(content, size)
	if err == nil && hash == "" {
		hash, err = c.ComputeUploadHash(ctx, content, size)
	}
	return uploadBody{content, size, hash, onProgress}, err
}

// Confirm reports whether holders in three churn groups prove now that they have a file, which is what an upload's
// acknowledgement promises. If they do not, or the file is unknown, uploading it replaces the lost copies.
func (c *Client) Confirm(ctx context.Context, hash string) (bool, error) {
	var result Confirmation
	err := c.getFileCheck(ctx, hash, "confirmation", &result)
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return result.IsConfirmed, err
}

// Confirmation is the body of GET /v1/files/{sha256}/confirmation.
type Confirmation struct {
	IsConfirmed bool `json:"confirmed"`
}

// getFileCheck reads a subresource of a file.
func (c *Client) getFileCheck(ctx context.Context, hash, subresource string, result any) error {
	path, err := makeFilePath(hash)
	if err != nil {
		return err
	}
	return c.retry(ctx, func(attempt *attempt) error {
		return attempt.exchangeJSON(http.MethodGet, path+"/"+subresource, result, nil)
	})
}

// PutBytes stores content, as Put does.
func (c *Client) PutBytes(ctx context.Context, content []byte) (PutResult, error) {
	return c.Put(ctx, bytes.NewReader(content), int64(len(content)))
}

// Get writes a file to destination, verifies its hash, and returns the number of bytes written. A large file is read as
// concurrent ranges. An interrupted one resumes on the next gateway. After an error, the caller must discard what was written.
func (c *Client) Get(ctx context.Context, hash string, destination io.Writer) (int64, error) {
	digest := sha256.New()
	size, err := c.download(ctx, hash, 0, math.MaxInt64, io.MultiWriter(digest, destination))
	// An empty file has no range.
	if response, ok := errors.AsType[*Error](err); err != nil && (!ok || response.StatusCode != http.StatusRequestedRangeNotSatisfiable) {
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

// Stat returns a file's size without transferring it.
func (c *Client) Stat(ctx context.Context, hash string) (File, error) {
	path, err := makeFilePath(hash)
	if err != nil {
		return File{}, err
	}
	var file File
	err = c.retryRead(ctx, func(attempt *attempt) error {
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
// confirmed the delete after every attempt. It also purges the file's retained versions, or fails with ErrDenied if the
// credential may not. It cannot be undone.
func (c *Client) Delete(ctx context.Context, hash string) error {
	path, err := makeFilePath(hash)
	if err != nil {
		return err
	}
	return c.callJSON(ctx, http.MethodDelete, path, nil)
}

func parseHash(hash string) ([sha256.Size]byte, error) {
	decoded, err := hex.DecodeString(hash)
	if err != nil || len(decoded) != sha256.Size {
		return [sha256.Size]byte{}, fmt.Errorf("%w: %q; expected 64 hexadecimal digits", ErrInvalidHash, hash)
	}
	return [sha256.Size]byte(decoded), nil
}

func formatFilePath(digest [sha256.Size]byte) string {
	return filesPath + "/" + hex.EncodeToString(digest[:])
}

func makeFilePath(hash string) (string, error) {
	digest, err := parseHash(hash)
	return formatFilePath(digest), err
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
