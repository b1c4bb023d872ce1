package client

import "context"

// ReadCounts sums the gateways' reads of about the last minute. It is the body of GET /v1/reads, which needs no coordinator.
type ReadCounts struct {
	// ReadCount includes the late and the failed reads.
	ReadCount   int64 `json:"read_count"`
	LateCount   int64 `json:"late_count"`
	FailedCount int64 `json:"failed_count"`
	ReadCoverage
}

// ReadCoverage names the gateways whose reads a total lacks.
type ReadCoverage struct {
	// MissingGateways did not answer.
	MissingGateways []string `json:"missing_gateways,omitempty"`
	// NewGateways started within the minute, and have no record of the reads before that.
	NewGateways []string `json:"new_gateways,omitempty"`
}

// GetReadCounts returns the cluster's recent reads.
func (c *Client) GetReadCounts(ctx context.Context) (ReadCounts, error) {
	var counts ReadCounts
	err := c.getJSON(ctx, "/v1/reads", &counts)
	return counts, err
}
