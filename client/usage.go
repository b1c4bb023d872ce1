package client

import "context"

// Usage counts names, and sums their sizes. Equal content counts once for each name, although it is stored once.
type Usage struct {
	ObjectCount int64 `json:"object_count"`
	ObjectBytes int64 `json:"object_bytes"`
	// VersionCount and VersionBytes cover the retained versions.
	VersionCount int64 `json:"version_count"`
	VersionBytes int64 `json:"version_bytes"`
	// PartCount and PartBytes cover the parts of unfinished multipart uploads.
	PartCount int64 `json:"part_count"`
	PartBytes int64 `json:"part_bytes"`
	// TotalBytes is what a quota limits: the sum of the three sizes, in which the names that moves and undeletes
	// have derived from one version under a quota count once.
	TotalBytes int64 `json:"total_bytes"`
}

// BucketUsage is the body of GET /v1/buckets/{bucket}/usage.
type BucketUsage struct {
	Bucket string `json:"bucket"`
	Usage
	// QuotaBytes is nil for a bucket without a quota.
	QuotaBytes *int64 `json:"quota_bytes,omitempty"`
}

// UsageList is the body of GET /v1/usage.
type UsageList struct {
	Buckets []BucketUsage `json:"buckets"`
}

// GetUsage reads a bucket's counters, in a time that does not depend on its size.
func (c *Client) GetUsage(ctx context.Context, bucket string) (usage BucketUsage, err error) {
	err = c.getJSON(ctx, makeBucketPath(bucket)+"/usage", &usage)
	return usage, err
}

// ListUsage is GetUsage for every bucket that the credential may list, by name. It includes deleted buckets with retained versions.
func (c *Client) ListUsage(ctx context.Context) ([]BucketUsage, error) {
	var list UsageList
	err := c.getJSON(ctx, "/v1/usage", &list)
	return list.Buckets, err
}
