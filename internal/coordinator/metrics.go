package coordinator

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/selwyn-commons/holdfast/internal/base/memorybudget"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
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
	waitingMetric      = prometheus.NewDesc("holdfast_raft_waiting", "1 while this replica waits for log stores or for the quorums of a cold start.", groupLabels, nil)
	haltedMetric       = prometheus.NewDesc("holdfast_raft_halted", "1 if the group has found that changes were lost.", groupLabels, nil)
	storesMetric       = prometheus.NewDesc("holdfast_raft_log_stores", "Log stores of the group.", groupLabels, nil)

	storeLabels        = []string{"group", "store"}
	storeFailingMetric = prometheus.NewDesc("holdfast_raft_log_store_failing", "1 while this leader cannot replicate to the log store.", storeLabels, nil)
	storeLagMetric     = prometheus.NewDesc("holdfast_raft_log_store_lag_entries", "Applied entries that the log store lacks, if this leader knows.", storeLabels, nil)
)

func newFlagMetric(description *prometheus.Desc, isSet bool, labels ...string) prometheus.Metric {
	value := 0.0
	if isSet {
		value = 1
	}
	return prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
}

func (c *coordinator) collectGroupMetrics(metrics chan<- prometheus.Metric) {
	for _, group := range c.host.ListGroups() {
		status, label := c.getGroupStatus(group), strconv.Itoa(int(group.ID()))
		for description, isSet := range map[*prometheus.Desc]bool{
			leaderMetric: status.IsLeader, hasLeaderMetric: status.Leader != "", recoveringMetric: status.Recovering,
			waitingMetric: status.WaitReason != "", haltedMetric: status.HaltReason != "",
		} {
			metrics <- newFlagMetric(description, isSet, label)
		}
		for address, progress := range status.StoreProgress {
			metrics <- newFlagMetric(storeFailingMetric, progress.Err != nil, label, address)
			if lag := status.AppliedIndex - min(status.AppliedIndex, progress.SyncedIndex); progress.SyncedIndex > 0 {
				metrics <- prometheus.MustNewConstMetric(storeLagMetric, prometheus.GaugeValue, float64(lag), label, address)
			}
		}
		metrics <- prometheus.MustNewConstMetric(storesMetric, prometheus.GaugeValue, float64(len(status.Stores)), label)
		metrics <- prometheus.MustNewConstMetric(appliedIndexMetric, prometheus.GaugeValue, float64(status.AppliedIndex), label)
		metrics <- prometheus.MustNewConstMetric(termMetric, prometheus.GaugeValue, float64(status.Term), label)
		metrics <- prometheus.MustNewConstMetric(votersMetric, prometheus.GaugeValue, float64(len(status.Voters)), label)
	}
}

// serveMetrics serves /metrics, and /healthz, which is 200 while every replica is current, knows its leader and can use its disk.
func (c *coordinator) serveMetrics(ctx context.Context, methods *link.Mux) error {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(c.collectGroupMetrics), collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(prometheus.CollectorFunc(c.background.Collect))
	registry.MustRegister(newCallCollector(methods), c.config.Memory.NewCollector(memorybudget.ComputeRequiredBytes))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) {
		groups := c.host.ListGroups()
		for _, group := range groups {
			if fault := group.GetStorageFault(); fault != nil {
				http.Error(writer, fmt.Sprintf("the replica of group %d has a storage fault: %v", group.ID(), fault), http.StatusServiceUnavailable)
				return
			}
			if status := c.getGroupStatus(group); status.HaltReason != "" {
				http.Error(writer, fmt.Sprintf("group %d is halted: %s", group.ID(), status.HaltReason), http.StatusServiceUnavailable)
				return
			} else if status.WaitReason != "" {
				http.Error(writer, fmt.Sprintf("group %d is waiting: %s", group.ID(), status.WaitReason), http.StatusServiceUnavailable)
				return
			} else if status.AppliedIndex < status.RequiredIndex {
				http.Error(writer, describeLag(group.ID(), status.RequiredIndex-status.AppliedIndex), http.StatusServiceUnavailable)
				return
			}
		}
		_, root := c.getRoot()
		for groupID, members := range root.Directory.GetGroups() {
			if slices.Contains(members.Voters, c.config.AdvertiseAddress) && c.host.GetGroup(uint32(groupID)) == nil {
				http.Error(writer, fmt.Sprintf("this coordinator has no replica of group %d; if the group has no other, run holdfast restore", groupID), http.StatusServiceUnavailable)
				return
			}
		}
		isReady := len(groups) > 0 && c.getPeerTable() != nil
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

// describeLag gives no count for a replica that is empty or from before a restore, because a restore skips 2^32 indexes.
func describeLag(groupID uint32, indexCount uint64) string {
	if indexCount > math.MaxInt32 {
		return fmt.Sprintf("the replica of group %d is catching up, and needs a snapshot", groupID)
	}
	return fmt.Sprintf("the replica of group %d is catching up, and lacks %d entries", groupID, indexCount)
}
