package dashboard

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/protocol/compat"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// statusTimeout is below the page's timeout for the reads, so that the page can tell its own gateway's silence from another's.
const statusTimeout = 2 * time.Second

// readCountsPath belongs to the HTTP API. It is served here to share the page's cache.
const readCountsPath = "/v1/reads"

// ReadFigures describes about the last minute. A figure is nil without a read to compute it from.
type ReadFigures struct {
	// ReadCount includes the late and the failed reads.
	ReadCount      int64    `json:"read_count"`
	LateCount      int64    `json:"late_count"`
	FailedCount    int64    `json:"failed_count"`
	MissedFraction *float64 `json:"missed_fraction"`
	// The latencies are upper bounds, at most twice the true value above the first bucket.
	MedianMs *float64 `json:"median_ms"`
	P99Ms    *float64 `json:"p99_ms"`

	ReadsPerSecond        float64 `json:"reads_per_second"`
	ServedBytesPerSecond  float64 `json:"served_bytes_per_second"`
	FetchedBytesPerSecond float64 `json:"fetched_bytes_per_second"`
	CopiedBytesPerSecond  float64 `json:"copied_bytes_per_second"`
}

// Gateway is one row of the gateway table.
type Gateway struct {
	Address string `json:"address"`
	// State is "serving", "starting", "slow", "unreachable", or "outdated" for a release that reports no figures.
	State string `json:"state"`
	// CertificateDaysLeft is negative after the expiry, and nil without HTTPS.
	CertificateDaysLeft *float64 `json:"certificate_days_left"`
	ReadFigures
}

// Reads sums the gateways that answered. It needs no coordinator.
type Reads struct {
	ReadFigures
	client.ReadCoverage
	// CacheHitFraction is the part of the served bytes that no peer sent. One gateway has none, because it fetches for the others.
	CacheHitFraction *float64           `json:"cache_hit_fraction"`
	Gateways         []Gateway          `json:"gateways"`
	Chart            ReadChart          `json:"chart"`
	UplinkPeak       *client.UplinkPeak `json:"uplink_peak,omitempty"`
}

// ReadChart has the reads of each minute.
type ReadChart struct {
	Axis
	TimelyCounts []int64 `json:"timely_counts"`
	MissedCounts []int64 `json:"missed_counts"`
	// PartialGatewayCount is the number of gateways that did not answer, or started after the chart's first minute.
	PartialGatewayCount int `json:"partial_gateway_count"`
}

func (d *Dashboard) getReads(request *http.Request) (any, error) {
	return d.reads.getValue(request.Context())
}

func (d *Dashboard) getReadCounts(request *http.Request) (any, error) {
	reads, err := d.reads.getValue(request.Context())
	if err != nil {
		return nil, err
	}
	return client.ReadCounts{
		ReadCount: reads.ReadCount, LateCount: reads.LateCount, FailedCount: reads.FailedCount, ReadCoverage: reads.ReadCoverage, UplinkPeak: reads.UplinkPeak,
	}, nil
}

func (d *Dashboard) loadReads(ctx context.Context, _ *Reads) (*Reads, error) {
	directory := d.config.Cluster.GetDirectory()
	if directory == nil {
		return nil, errNoDirectory
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	addresses := slices.Sorted(slices.Values(directory.GatewayAddresses))
	statuses, reads := make([]*wire.GatewayStatus, len(addresses)), &Reads{Gateways: make([]Gateway, len(addresses))}
	var group sync.WaitGroup
	for index, address := range addresses {
		group.Go(func() {
			status, err := wire.GetGatewayStatus.Call(ctx, d.config.GetGateway(address), &wire.Empty{})
			statuses[index], reads.Gateways[index] = status, describeGateway(address, status, err)
		})
	}
	group.Wait()
	reads.ReadFigures, reads.Chart = summarizeReads(statuses...), chartReads(statuses, time.Now())
	reads.UplinkPeak = findUplinkPeak(statuses)
	for index, status := range statuses {
		if status == nil {
			reads.MissingGateways = append(reads.MissingGateways, addresses[index])
		} else if status.RecentMs < time.Minute.Milliseconds() {
			reads.NewGateways = append(reads.NewGateways, addresses[index])
		}
	}
	if reads.ServedBytesPerSecond > 0 {
		reads.CacheHitFraction = new(max(0, 1-reads.FetchedBytesPerSecond/reads.ServedBytesPerSecond))
	}
	return reads, nil
}

func describeGateway(address string, status *wire.GatewayStatus, err error) Gateway {
	gateway := Gateway{Address: address, State: "serving", ReadFigures: summarizeReads(status)}
	switch {
	case errors.Is(err, compat.ErrOutdated):
		gateway.State = "outdated"
	case err != nil:
		gateway.State = "unreachable"
	case !status.IsReady:
		gateway.State = "starting"
	case status.IsSlow:
		gateway.State = "slow"
	}
	if expiryMs := status.GetCertificateExpiryMs(); expiryMs != 0 {
		gateway.CertificateDaysLeft = new(time.Until(time.UnixMilli(expiryMs)).Hours() / 24)
	}
	return gateway
}

// summarizeReads takes nil for a gateway that did not answer.
func summarizeReads(statuses ...*wire.GatewayStatus) (figures ReadFigures) {
	total := &wire.ReadTotals{}
	for _, status := range statuses {
		recent, seconds := status.GetRecent(), max(1, float64(status.GetRecentMs())/1000)
		total.AddTotals(recent, 1)
		figures.ReadsPerSecond += float64(recent.CountSuccesses()+recent.GetFailedCount()) / seconds
		figures.ServedBytesPerSecond += float64(recent.GetServedBytes()) / seconds
		figures.FetchedBytesPerSecond += float64(recent.GetFetchedBytes()) / seconds
		figures.CopiedBytesPerSecond += float64(recent.GetCopiedBytes()) / seconds
	}
	figures.ReadCount, figures.LateCount, figures.FailedCount = total.CountSuccesses()+total.FailedCount, total.LateCount, total.FailedCount
	if figures.ReadCount > 0 {
		figures.MissedFraction = new(float64(total.LateCount+total.FailedCount) / float64(figures.ReadCount))
	}
	figures.MedianMs, figures.P99Ms = computeQuantileMs(total, 0.5), computeQuantileMs(total, 0.99)
	return figures
}

func computeQuantileMs(totals *wire.ReadTotals, quantile float64) *float64 {
	remaining := quantile * float64(totals.CountSuccesses())
	for bucket, count := range totals.LatencyCounts {
		if remaining -= float64(count); count > 0 && remaining <= 0 {
			return new(float64(wire.GetLatencyBound(bucket).Microseconds()) / 1000)
		}
	}
	return nil
}

func chartReads(statuses []*wire.GatewayStatus, now time.Time) ReadChart {
	end := now.Round(time.Minute).Unix()
	chart := ReadChart{
		Axis: Axis{Start: end - 60*chartMinutes, End: end, Step: 60}, TimelyCounts: make([]int64, chartMinutes), MissedCounts: make([]int64, chartMinutes),
	}
	for _, status := range statuses {
		if len(status.GetTimelyCounts()) < chartMinutes {
			chart.PartialGatewayCount++
		}
		for age, count := range status.GetTimelyCounts() {
			chart.TimelyCounts[chartMinutes-1-age] += count
			chart.MissedCounts[chartMinutes-1-age] += status.MissedCounts[age]
		}
	}
	return chart
}
