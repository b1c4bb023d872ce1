package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/gateway/locate"
	"github.com/selwyn-commons/holdfast/internal/gateway/readmeter"
	"github.com/selwyn-commons/holdfast/internal/gateway/shardclient"
	"github.com/selwyn-commons/holdfast/internal/gateway/upload"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const metricPrefix = "holdfast_gateway_"

// metrics resolves the label values of the hot paths in advance.
type metrics struct {
	reads                                  *readmeter.Meter
	servedBytes, fetchedBytes, copiedBytes *byteCounter
	coalescedReads, forwardedBytes         prometheus.Counter
	readFailures, admissionWaits           *prometheus.CounterVec

	lookups locate.Metrics

	fetches        fetch.Metrics
	probes         prometheus.Counter
	reports        *prometheus.CounterVec
	droppedReports prometheus.Counter

	uploads upload.Metrics

	collectors []prometheus.Collector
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

// newMetrics does not read g before it returns.
func newMetrics(g *Gateway) *metrics {
	var collectors []prometheus.Collector
	addCounter := func(name, help string) prometheus.Counter {
		counter := prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
		collectors = append(collectors, counter)
		return counter
	}
	addVector := func(name, help string, labels ...string) *prometheus.CounterVec {
		vector := prometheus.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, labels)
		collectors = append(collectors, vector)
		return vector
	}
	addHistogram := func(name, help string) prometheus.Histogram {
		histogram := prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.00025, 2, 18),
		})
		collectors = append(collectors, histogram)
		return histogram
	}
	addGauge := func(name, help string, getValue func() int64) {
		collectors = append(collectors, prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help},
			func() float64 { return float64(getValue()) }))
	}

	fetches := addVector("peer_fetches_total", "Read requests sent to peers, by result.", "result")
	hedges := addVector("hedges_total", "Read requests sent while an earlier one was pending, by reason.", "reason")
	fetchedBytes := &byteCounter{Counter: addCounter("peer_fetched_bytes_total", "Bytes received from peers for reads.")}
	refusals := addVector("upload_refusals_total", "Uploads that were not acknowledged, by reason.", "reason")
	m := &metrics{
		reads:          readmeter.New(func(length int64) time.Duration { return g.reader.ComputeDeadline(length) }),
		servedBytes:    &byteCounter{Counter: addCounter("read_bytes_total", "Verified bytes returned by reads.")},
		fetchedBytes:   fetchedBytes,
		coalescedReads: addCounter("coalesced_reads_total", "Reads that shared another read's fetch."),
		readFailures:   addVector("read_failures_total", "Failed reads, by reason.", "reason"),
		admissionWaits: addVector("admission_waits_total", "Requests that waited for admission, by kind and result.", "kind", "result"),
		lookups: locate.Metrics{
			Lookups:            addCounter("lookups_total", "Catalog lookups."),
			Hedges:             addCounter("lookup_hedges_total", "Lookup requests sent to a replica because the leader was slow or failed."),
			UnconfirmedLookups: addCounter("unconfirmed_lookups_total", "Lookups that ended without a current answer from the catalog."),
			SearchRounds:       addCounter("locate_rounds_total", "Batched queries of all online peers."),
			SearchCalls:        addCounter("locate_calls_total", "Calls to peers that those queries made."),
			LeaseLapses:        addCounter("file_lease_lapses_total", "Renewals of a shard's lease on files that came after its end."),
			IndexedLookups:     addCounter("indexed_lookups_total", "Files that a location index returned: this gateway's own, or another's while the shard's leader was slow."),
		},
		forwardedBytes: addCounter("owner_fetched_bytes_total", "Bytes received from the gateways that own them."),
		fetches: fetch.Metrics{
			Successes: fetches.WithLabelValues("success"), Failures: fetches.WithLabelValues("failure"), Cancellations: fetches.WithLabelValues("cancelled"),
			LatencyHedges: hedges.WithLabelValues("latency"), StallHedges: hedges.WithLabelValues("stall"),
			Bytes: fetchedBytes,
		},
		probes:         addCounter("peer_probes_total", "Liveness probes sent to silent peers."),
		reports:        addVector("copy_reports_total", "Copy reports queued for shard leaders, by kind.", "kind"),
		droppedReports: addCounter("dropped_copy_reports_total", "Copy reports dropped because the queue was full or the leader failed."),
		uploads: upload.Metrics{
			Uploads:         addVector("uploads_total", "Acknowledged uploads, by result.", "result"),
			UploadSeconds:   addHistogram("upload_seconds", "Time from the end of an upload's body to its acknowledgement."),
			WrittenBytes:    addCounter("peer_written_bytes_total", "Bytes that peers accepted for uploads."),
			AbandonedWrites: addCounter("abandoned_background_uploads_total", "Acknowledged uploads whose remaining writes were left to the leader."),
			CountRefusal:    func(ctx context.Context, cause error) { refusals.WithLabelValues(classifyFailure(ctx, cause)).Inc() },
		},
		copiedBytes: &byteCounter{Counter: addCounter("copied_bytes_total", "Bytes read from peers for repair and audits.")},
	}
	for class := range admission.ClassCount {
		addClassGauge := func(name, help string, getValue func(admission.Status) int64) {
			options := prometheus.GaugeOpts{Name: metricPrefix + name, Help: help, ConstLabels: prometheus.Labels{"kind": class.String()}}
			collectors = append(collectors, prometheus.NewGaugeFunc(options, func() float64 { return float64(getValue(g.admission.GetStatus(class))) }))
		}
		addClassGauge("admission_waiting", "Requests that wait for admission.", func(s admission.Status) int64 { return s.WaitingCount })
		addClassGauge("admission_in_flight", "Admitted requests in progress.", func(s admission.Status) int64 { return s.InFlightCount })
	}
	addGauge("admission_upload_limit", "Uploads that may be stored at once.", func() int64 { return g.admission.GetUploadLimit() })
	addGauge("cache_bytes", "Bytes of the segments cached in memory.", func() int64 { return g.reader.Memory.GetBytes() })
	addGauge("disk_cache_bytes", "Disk space of the cached segments.", func() int64 { return g.reader.Disk.GetCachedBytes() })
	addGauge("disk_transfer_bytes", "Disk space of large responses, retries and read-ahead.", func() int64 { return g.reader.Disk.GetTransferBytes() })
	addGauge("loading_segments", "Segments that are being loaded.", func() int64 { return g.reader.CountFlights() })
	collectors = append(collectors, prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: metricPrefix + "disk_cache_errors_total", Help: "Failed writes and damaged files of the disk cache."},
		func() float64 { return float64(g.reader.Disk.CountErrors()) }))
	addGauge("spool_bytes", "Disk space of the bodies of uploads.", func() int64 { return g.GetSpoolBytes() })
	addGauge("response_memory_bytes", "Memory reserved by responses.", func() int64 { return g.reader.ResponseMemory.GetUsed() + g.reader.SendMemory.GetUsed() })
	addGauge("upload_memory_bytes", "Memory reserved by uploads.", func() int64 { return g.UploadMemory.GetUsed() })
	addGauge("background_uploads", "Acknowledged uploads with writes in progress.", func() int64 { return g.CountBackgroundUploads() })
	addGauge("leased_shards", "Shards whose cache lease is valid.", g.newShardGauge((*locate.Resolver).CountLeases))
	addGauge("confirmed_shards", "Shards whose deletes the gateway has loaded, so that it serves their files.", g.newShardGauge((*locate.Resolver).CountConfirmedShards))
	addGauge("indexed_files", "Files in this gateway's location index.", g.newShardGauge((*locate.Resolver).CountIndexedFiles))
	addGauge("location_index_bytes", "Memory of this gateway's location index.", g.newShardGauge((*locate.Resolver).GetIndexBytes))
	collectors = append(collectors, m.reads)
	m.collectors = collectors
	return m
}

func (m *metrics) registerCollectors(registerer prometheus.Registerer) error {
	if registerer == nil {
		return nil
	}
	for _, collector := range m.collectors {
		if err := registerer.Register(collector); err != nil {
			return fmt.Errorf("register gateway metrics: %w", err)
		}
	}
	return nil
}

// GetReadMeter returns the meter that must wrap the handlers of clients' requests.
func (g *Gateway) GetReadMeter() *readmeter.Meter { return g.metrics.reads }

// GetReadTotals returns the counts since the gateway started.
func (g *Gateway) GetReadTotals() *wire.ReadTotals {
	m, totals := g.metrics, g.metrics.reads.GetTotals()
	totals.ServedBytes, totals.FetchedBytes, totals.CopiedBytes = m.servedBytes.total.Load(), m.fetchedBytes.total.Load(), m.copiedBytes.total.Load()
	return totals
}

// classifyFailure returns the value of a "reason" label.
func classifyFailure(ctx context.Context, err error) string {
	var catalogError *shardclient.CallError
	switch {
	case ctx.Err() != nil:
		return "cancelled"
	case errors.Is(err, ErrNotFound):
		return "not_found"
	case errors.Is(err, ErrInvalidRange):
		return "invalid_range"
	case errors.Is(err, ErrOverloaded):
		return "overloaded"
	case errors.Is(err, ErrTooLarge):
		return "too_large"
	case errors.Is(err, ErrIncompleteBody):
		return "incomplete_body"
	case errors.As(err, &catalogError), errors.Is(err, locate.ErrNoCatalogAnswer):
		return "catalog"
	}
	return "unavailable"
}
