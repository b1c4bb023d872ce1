package client

import (
	"context"
	"fmt"
	"io"
)

// minPreflightBytes is the size from which hashing takes long enough to ask for the limit first.
const minPreflightBytes = 256 << 20

// Limits is the body of GET /v1/limits.
type Limits struct {
	MaxFileBytes int64 `json:"max_file_bytes"`
}

// GetLimits returns the limits of one gateway.
func (c *Client) GetLimits(ctx context.Context) (limits Limits, err error) {
	err = c.getJSON(ctx, "/v1/limits", &limits)
	return limits, err
}

// ComputeUploadHash is ComputeHash, but fails with ErrTooLarge before it reads large content that a gateway would refuse.
func (c *Client) ComputeUploadHash(ctx context.Context, content io.ReaderAt, size int64) (string, error) {
	if size >= minPreflightBytes {
		limits, err := c.GetLimits(ctx)
		if err != nil {
			return "", err
		}
		if err := limits.CheckFileSize(size); err != nil {
			return "", err
		}
	}
	return ComputeHash(ctx, content, size)
}

// CheckFileSize fails with ErrTooLarge if the gateway would refuse an upload of size bytes.
func (l Limits) CheckFileSize(size int64) error {
	if size > l.MaxFileBytes {
		return fmt.Errorf("%w: it has %d bytes; the gateway's --max-file-bytes is %d", ErrTooLarge, size, l.MaxFileBytes)
	}
	return nil
}
