package coordinator

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const metricsHeaderTimeout = 10 * time.Second

var (
	groupLabels        = []string{"group"}
	leaderMetric       = prometheus.NewDesc("holdfast_raft_is_leader", "1 if this replica leads the group.", groupLabels, nil)
	hasLeaderMetric    = prometheus.NewDesc("holdfast_raft_has_leader", "1 if this replica knows the group's leader.", groupLabels, nil)
	recoveringMetric   = prometheus.NewDesc("holdfast_raft_recovering", "1 while this replica may not vote.", groupLabels, nil)
	appliedIndexMetric = prometheus.NewDesc("holdfast_raft_applied_index", "Index of the last applied entry.", groupLabels, nil)
	termMetric         = prometheus.NewDesc("holdfast_raft_term", "The current term, which increases with each election.", groupLabels, nil)
	votersMetric       = prometheus.NewDesc("holdfast_raft_voters", "Voting members of the group.", groupLabels, nil)
)

func (c *coordinator) collectGroupMetrics(metrics chan<- prometheus.Metric) {
	for _, group := range c.host.ListGroups() {
		status, label := group.GetStatus(), strconv.Itoa(int(group.ID()))
		for description, isSet := range map[*prometheus.Desc]bool{
			leaderMetric: status.IsLeader, hasLeaderMetric: status.Leader != "", recoveringMetric: status.Recovering,
		} {
			value := 0.0
			if isSet {
				value = 1
			}
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, label)
		}
		metrics <- prometheus.MustNewConstMetric(appliedIndexMetric, prometheus.GaugeValue, float64(status.AppliedIndex), label)
		metrics <- prometheus.MustNewConstMetric(termMetric, prometheus.GaugeValue, float64(status.Term), label)
		metrics <- prometheus.MustNewConstMetric(votersMetric, prometheus.GaugeValue, float64(len(status.Voters)), label)
	}
}

// serveMetrics serves /metrics, and /healthz, which is 200 while every replica is current, knows its leader and can use its disk.
func (c *coordinator) serveMetrics(ctx context.Context) error {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(c.collectGroupMetrics), collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) {
		groups := c.host.ListGroups()
		for _, group := range groups {
			if fault := group.GetStorageFault(); fault != nil {
				http.Error(writer, fmt.Sprintf("the replica of group %d has a storage fault: %v", group.ID(), fault), http.StatusServiceUnavailable)
				return
			}
		}
		isReady := len(groups) > 0 && c.getRoster() != nil
		for _, group := range groups {
			status := group.GetStatus()
			isReady = isReady && status.Leader != "" && !status.Recovering
		}
		if !isReady {
			http.Error(writer, "a replica is recovering or has no leader, or uptime history is being loaded", http.StatusServiceUnavailable)
		}
	})
	server := &http.Server{Addr: c.config.MetricsAddress, Handler: mux, ReadHeaderTimeout: metricsHeaderTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	return server.ListenAndServe()
}
