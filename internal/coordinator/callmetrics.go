package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

var callsMetric = prometheus.NewDesc("holdfast_coordinator_calls_total", "Calls of other servers that this coordinator has finished.", []string{"method"}, nil)

func newCallCollector(mux *link.Mux) prometheus.Collector {
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		for name, count := range mux.CountCalls() {
			metrics <- prometheus.MustNewConstMetric(callsMetric, prometheus.CounterValue, float64(count), name)
		}
	})
}
