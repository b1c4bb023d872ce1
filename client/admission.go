package client

import (
	"context"
	"fmt"
	"net/url"
)

// Admission is the body of GET /v1/buckets/{bucket}/admission/{key}.
type Admission struct {
	// GrowthBytes is what the write would add to its bucket's usage. It is negative if the write frees space.
	GrowthBytes int64 `json:"growth_bytes"`
	// FreeBytes is what is left of the bucket's quota before the write, or nil without a quota.
	FreeBytes *int64 `json:"free_bytes,omitempty"`
}

// CheckAdmission changes nothing. It fails as a write of file to name would for a takedown, and returns the numbers that decide on the quota.
func (c *Client) CheckAdmission(ctx context.Context, name Name, file File) (admission Admission, err error) {
	err = c.getJSON(ctx, fmt.Sprintf("%s?sha256=%s&size=%d", name.makePath("admission"), url.QueryEscape(file.SHA256), file.Size), &admission)
	return admission, err
}
