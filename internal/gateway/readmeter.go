package gateway

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var (
	clockOrigin = time.Now()

	readsDescription       = prometheus.NewDesc(metricPrefix+"reads_total", "Successful reads, by cache result.", []string{"cache"}, nil)
	readBytesDescription   = prometheus.NewDesc(metricPrefix+"read_bytes_total", "Verified bytes returned by reads.", nil, nil)
	missedReadsDescription = prometheus.NewDesc(metricPrefix+"missed_reads_total", "Reads that failed or passed their deadline.", []string{"reason"}, nil)
	readSecondsDescription = prometheus.NewDesc(metricPrefix+"read_seconds", "Time until a read was verified.", nil, nil)
	missSecondsDescription = prometheus.NewDesc(metricPrefix+"read_miss_seconds", "Time until a read that missed the cache was verified.", nil, nil)
)

// readMonotonicClock costs half as much as time.Now, which also reads the wall clock.
func readMonotonicClock() time.Duration { return time.Since(clockOrigin) }

// readMeter counts clients' reads for both Prometheus and the dashboard. A read from memory takes two atomic additions.
type readMeter struct {
	hits, misses                        latencyHistogram
	servedBytes, lateCount, failedCount atomic.Int64
}

type latencyHistogram struct {
	counts [wire.LatencyBucketCount]atomic.Int64
	// microseconds leaves out the first bucket, which saves an addition for reads from memory.
	microseconds atomic.Int64
}

func (m *readMeter) addSuccess(content *Content, duration, deadline time.Duration) {
	histogram, bucket := &m.misses, wire.GetLatencyBucket(duration)
	if content.CacheHit {
		histogram = &m.hits
	}
	m.servedBytes.Add(content.Length)
	if histogram.counts[bucket].Add(1); bucket > 0 {
		histogram.microseconds.Add(duration.Microseconds())
	}
	if duration > deadline {
		m.lateCount.Add(1)
	}
}

// addFailure ignores correct refusals, and clients that left before the deadline. reason is from classifyFailure.
func (m *readMeter) addFailure(reason string, duration, deadline time.Duration) {
	if reason != "not_found" && reason != "invalid_range" && (reason != "cancelled" || duration > deadline) {
		m.failedCount.Add(1)
	}
}

// Describe implements prometheus.Collector.
func (m *readMeter) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(m, descriptions)
}

// Collect implements prometheus.Collector.
func (m *readMeter) Collect(metrics chan<- prometheus.Metric) {
	addCounter := func(description *prometheus.Desc, value int64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value), labels...)
	}
	var counts [wire.LatencyBucketCount]int64
	var seconds float64
	// Each call exports the sum of the histograms so far, and returns the count of the added one.
	addHistogram := func(description *prometheus.Desc, added *latencyHistogram) (addedCount int64) {
		total, buckets := uint64(0), map[float64]uint64{}
		for bucket := range counts {
			count := added.counts[bucket].Load()
			addedCount, counts[bucket] = addedCount+count, counts[bucket]+count
			total += uint64(counts[bucket])
			buckets[wire.GetLatencyBound(bucket).Seconds()] = total
		}
		seconds += float64(added.microseconds.Load()) / 1e6
		metrics <- prometheus.MustNewConstHistogram(description, total, seconds, buckets)
		return addedCount
	}
	addCounter(readsDescription, addHistogram(missSecondsDescription, &m.misses), "miss")
	addCounter(readsDescription, addHistogram(readSecondsDescription, &m.hits), "hit")
	addCounter(readBytesDescription, m.servedBytes.Load())
	addCounter(missedReadsDescription, m.lateCount.Load(), "late")
	addCounter(missedReadsDescription, m.failedCount.Load(), "failed")
}

// byteCounter is a counter whose additions can be read back.
type byteCounter struct {
	prometheus.Counter
	total atomic.Int64
}

// Add implements prometheus.Counter.
func (c *byteCounter) Add(byteCount float64) {
	c.Counter.Add(byteCount)
	c.total.Add(int64(byteCount))
}

// GetReadTotals returns the counts since the gateway started.
func (g *Gateway) GetReadTotals() *wire.ReadTotals {
	m := g.metrics.reads
	totals := &wire.ReadTotals{
		LateCount: m.lateCount.Load(), FailedCount: m.failedCount.Load(), ServedBytes: m.servedBytes.Load(),
		FetchedBytes: g.metrics.fetchedBytes.total.Load(), CopiedBytes: g.metrics.copiedBytes.total.Load(),
	}
	for bucket := range wire.LatencyBucketCount {
		totals.LatencyCounts = append(totals.LatencyCounts, m.hits.counts[bucket].Load()+m.misses.counts[bucket].Load())
	}
	return totals
}
