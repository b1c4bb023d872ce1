package gateway

import (
	"context"
	"errors"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
)

// metrics resolves the label values of the hot paths in advance.
type metrics struct {
	readHits, readMisses, readBytes, coalescedReads prometheus.Counter
	readFailures, admissionWaits                    *prometheus.CounterVec
	missSeconds                                     prometheus.Histogram

	lookups, lookupHedges, unconfirmedLookups, locateRounds prometheus.Counter

	fetchSuccesses, fetchFailures, fetchCancellations, fetchedBytes prometheus.Counter
	latencyHedges, stallHedges, probes                              prometheus.Counter
	reports                                                         *prometheus.CounterVec
	droppedReports                                                  prometheus.Counter

	uploads, refusals                          *prometheus.CounterVec
	uploadSeconds                              prometheus.Histogram
	writtenBytes, copiedBytes, abandonedWrites prometheus.Counter
}

func newMetrics(g *Gateway, registerer prometheus.Registerer) (*metrics, error) {
	const prefix = "holdfast_gateway_"
	var collectors []prometheus.Collector
	addCounter := func(name, help string) prometheus.Counter {
		counter := prometheus.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
		collectors = append(collectors, counter)
		return counter
	}
	addVector := func(name, help string, labels ...string) *prometheus.CounterVec {
		vector := prometheus.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, labels)
		collectors = append(collectors, vector)
		return vector
	}
	addHistogram := func(name, help string) prometheus.Histogram {
		histogram := prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.00025, 2, 18),
		})
		collectors = append(collectors, histogram)
		return histogram
	}
	addGauge := func(name, help string, getValue func() int64) {
		collectors = append(collectors, prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help},
			func() float64 { return float64(getValue()) }))
	}

	reads := addVector("reads_total", "Successful reads, by cache result.", "cache")
	fetches := addVector("peer_fetches_total", "Read requests sent to peers, by result.", "result")
	hedges := addVector("hedges_total", "Read requests sent while an earlier one was pending, by reason.", "reason")
	m := &metrics{
		readHits:           reads.WithLabelValues("hit"),
		readMisses:         reads.WithLabelValues("miss"),
		readBytes:          addCounter("read_bytes_total", "Verified bytes returned by reads."),
		coalescedReads:     addCounter("coalesced_reads_total", "Reads that shared another read's fetch."),
		readFailures:       addVector("read_failures_total", "Failed reads, by reason.", "reason"),
		admissionWaits:     addVector("admission_waits_total", "Requests that waited for admission, by kind and result.", "kind", "result"),
		missSeconds:        addHistogram("read_miss_seconds", "Time until a read that missed the cache was verified."),
		lookups:            addCounter("lookups_total", "Catalog lookups."),
		lookupHedges:       addCounter("lookup_hedges_total", "Lookup requests sent to a replica because the leader was slow or failed."),
		unconfirmedLookups: addCounter("unconfirmed_lookups_total", "Lookups that ended without a current answer from the catalog."),
		locateRounds:       addCounter("locate_rounds_total", "Batched queries of all online peers."),
		fetchSuccesses:     fetches.WithLabelValues("success"),
		fetchFailures:      fetches.WithLabelValues("failure"),
		fetchCancellations: fetches.WithLabelValues("cancelled"),
		fetchedBytes:       addCounter("peer_fetched_bytes_total", "Bytes received from peers for reads."),
		latencyHedges:      hedges.WithLabelValues("latency"),
		stallHedges:        hedges.WithLabelValues("stall"),
		probes:             addCounter("peer_probes_total", "Liveness probes sent to silent peers."),
		reports:            addVector("copy_reports_total", "Copy reports queued for shard leaders, by kind.", "kind"),
		droppedReports:     addCounter("dropped_copy_reports_total", "Copy reports dropped because the queue was full or the leader failed."),
		uploads:            addVector("uploads_total", "Acknowledged uploads, by result.", "result"),
		refusals:           addVector("upload_refusals_total", "Uploads that were not acknowledged, by reason.", "reason"),
		uploadSeconds:      addHistogram("upload_seconds", "Time from the end of an upload's body to its acknowledgement."),
		writtenBytes:       addCounter("peer_written_bytes_total", "Bytes that peers accepted for uploads."),
		copiedBytes:        addCounter("copied_bytes_total", "Bytes read from peers for repair and audits."),
		abandonedWrites:    addCounter("abandoned_background_uploads_total", "Acknowledged uploads whose remaining writes were left to the leader."),
	}
	addGauge("admission_waiting_reads", "Uncached reads that wait for CPU.", g.admission.reads.CountWaiting)
	addGauge("admission_waiting_uploads", "Received uploads that wait for a slot.", g.admission.uploads.CountWaiting)
	addGauge("cache_bytes", "Bytes of cached bodies.", g.cache.getBodyBytes)
	addGauge("spool_bytes", "Reserved spool space.", g.spool.space.used.Load)
	addGauge("response_memory_bytes", "Memory reserved by responses.", g.responseMemory.used.Load)
	addGauge("upload_memory_bytes", "Memory reserved by uploads.", g.uploadMemory.used.Load)
	addGauge("background_uploads", "Acknowledged uploads with writes in progress.", g.backgroundUploads.countOperations)
	addGauge("leased_shards", "Shards whose cache lease is valid.", g.countLeases)
	if registerer == nil {
		return m, nil
	}
	for _, collector := range collectors {
		if err := registerer.Register(collector); err != nil {
			return nil, fmt.Errorf("register gateway metrics: %w", err)
		}
	}
	return m, nil
}

// classifyFailure returns the value of a "reason" label.
func classifyFailure(ctx context.Context, err error) string {
	var catalogError *leaderError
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
	case errors.As(err, &catalogError):
		return "catalog"
	}
	return "unavailable"
}
