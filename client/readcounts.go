package client

import (
	"context"
	"time"
)

// ReadCounts sums the gateways' reads of about the last minute. It is the body of GET /v1/reads, which needs no coordinator.
type ReadCounts struct {
	// ReadCount includes the late and the failed reads.
	ReadCount   int64 `json:"read_count"`
	LateCount   int64 `json:"late_count"`
	FailedCount int64 `json:"failed_count"`
	ReadCoverage
	// UplinkPeak is nil while no peer's uplink is known.
	UplinkPeak *UplinkPeak `json:"uplink_peak,omitempty"`
}

// UplinkPeak is the hour of the last day in which reads and repair used the largest fraction of the online peers' uplinks.
// A peer with a monthly cap counts at the rate that it can sustain.
type UplinkPeak struct {
	Hour           time.Time `json:"hour"`
	Fraction       float64   `json:"fraction"`
	IsNearCapacity bool      `json:"is_near_capacity"`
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
