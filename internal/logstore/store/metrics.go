package store

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/logstore"
)

var (
	failedMetric = prometheus.NewDesc("holdfast_log_store_failed", "1 while this process's log store cannot use its disk.", nil, nil)
	groupsMetric = prometheus.NewDesc("holdfast_log_store_groups", "Groups whose log the store has, including those that have just moved to other stores.", nil, nil)
	bytesMetric  = prometheus.NewDesc("holdfast_log_store_bytes", "Size of the store's snapshots and uncompressed entries.", nil, nil)
)

// Describe implements prometheus.Collector.
func (s *Store) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(s, descriptions)
}

// Collect implements prometheus.Collector.
func (s *Store) Collect(metrics chan<- prometheus.Metric) {
	values := map[*prometheus.Desc]uint64{failedMetric: 0, groupsMetric: 0, bytesMetric: 0}
	err := s.useDatabase(func(d *database) error {
		for _, state := range d.getStates() {
			if logstore.IsFilled(state) {
				values[groupsMetric]++
				values[bytesMetric] += state.AppendedBytes - state.Snapshots[0].AppendedBytes
			}
			for _, snapshot := range state.Snapshots {
				values[bytesMetric] += snapshot.SizeBytes
			}
		}
		return nil
	})
	if err != nil {
		values[failedMetric] = 1
	}
	for description, value := range values {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value))
	}
}
