// Package readmeter counts clients' reads for Prometheus and the dashboard.
//
// It observes requests and responses outside every other handler. So each read counts once, on the gateway that its client
// dialed, whichever stage is slow or fails. A Meter is safe for concurrent use.
package readmeter

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const metricPrefix = "holdfast_gateway_"

var (
	clockOrigin = time.Now()

	readsDescription       = prometheus.NewDesc(metricPrefix+"reads_total", "Successful reads, by cache result.", []string{"cache"}, nil)
	missedReadsDescription = prometheus.NewDesc(metricPrefix+"missed_reads_total", "Reads that failed or passed their deadline.", []string{"reason"}, nil)
	readSecondsDescription = prometheus.NewDesc(metricPrefix+"read_seconds", "Time from a successful read's arrival to the start of its response.", nil, nil)
	missSecondsDescription = prometheus.NewDesc(metricPrefix+"read_miss_seconds", "The same as read_seconds, for reads that missed the cache.", nil, nil)
)

// readMonotonicClock costs half as much as time.Now, which also reads the wall clock.
func readMonotonicClock() time.Duration { return time.Since(clockOrigin) }

// Meter counts reads. A read from memory takes one atomic addition.
type Meter struct {
	computeDeadline func(length int64) time.Duration
	// uncached has the reads that did not use this gateway's cache: proxied ones, and those without a body.
	hits, misses, uncached latencyHistogram
	lateCount, failedCount atomic.Int64
}

// New returns a Meter. computeDeadline returns the time within which a response of length bytes should start.
func New(computeDeadline func(length int64) time.Duration) *Meter {
	return &Meter{computeDeadline: computeDeadline}
}

type latencyHistogram struct {
	counts [wire.LatencyBucketCount]atomic.Int64
	// microseconds leaves out the first bucket, which saves an addition for reads from memory.
	microseconds atomic.Int64
}

func (h *latencyHistogram) addDuration(duration time.Duration) {
	bucket := wire.GetLatencyBucket(duration)
	if h.counts[bucket].Add(1); bucket > 0 {
		h.microseconds.Add(duration.Microseconds())
	}
}

// Describe implements prometheus.Collector.
func (m *Meter) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(m, descriptions)
}

// Collect implements prometheus.Collector.
func (m *Meter) Collect(metrics chan<- prometheus.Metric) {
	addCounter := func(description *prometheus.Desc, value int64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value), labels...)
	}
	var counts [wire.LatencyBucketCount]int64
	var seconds float64
	addReads := func(added *latencyHistogram, label string) {
		var addedCount int64
		for bucket := range counts {
			count := added.counts[bucket].Load()
			addedCount, counts[bucket] = addedCount+count, counts[bucket]+count
		}
		seconds += float64(added.microseconds.Load()) / 1e6
		addCounter(readsDescription, addedCount, label)
	}
	// addHistogram exports the sum of the reads that were added so far.
	addHistogram := func(description *prometheus.Desc) {
		total, buckets := uint64(0), map[float64]uint64{}
		for bucket, count := range counts {
			total += uint64(count)
			buckets[wire.GetLatencyBound(bucket).Seconds()] = total
		}
		metrics <- prometheus.MustNewConstHistogram(description, total, seconds, buckets)
	}
	addReads(&m.misses, "miss")
	addHistogram(missSecondsDescription)
	addReads(&m.hits, "hit")
	addReads(&m.uncached, "unused")
	addHistogram(readSecondsDescription)
	addCounter(missedReadsDescription, m.lateCount.Load(), "late")
	addCounter(missedReadsDescription, m.failedCount.Load(), "failed")
}

// GetTotals returns the counts of reads, without their bytes.
func (m *Meter) GetTotals() *wire.ReadTotals {
	totals := &wire.ReadTotals{LateCount: m.lateCount.Load(), FailedCount: m.failedCount.Load()}
	for bucket := range wire.LatencyBucketCount {
		totals.LatencyCounts = append(totals.LatencyCounts, m.hits.counts[bucket].Load()+m.misses.counts[bucket].Load()+m.uncached.counts[bucket].Load())
	}
	return totals
}
