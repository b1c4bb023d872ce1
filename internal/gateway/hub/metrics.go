package hub

import "github.com/prometheus/client_golang/prometheus"

type metrics struct {
	dials                          *prometheus.CounterVec
	stalledDataLinks, relayedBytes prometheus.Counter
	servedBytes                    prometheus.Counter
}

func newMetrics() metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return metrics{
		dials: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "holdfast_gateway_data_link_dials_total", Help: "Requests to peers for a data link, by result: linked, failed or unsupported.",
		}, []string{"result"}),
		stalledDataLinks: newCounter("holdfast_gateway_data_link_stalls_total", "Data links that were closed because only another route delivered."),
		relayedBytes:     newCounter("holdfast_gateway_relayed_bytes_total", "Payload bytes forwarded between peers and other servers."),
		servedBytes:      newCounter("holdfast_gateway_server_payload_bytes_total", "Payload bytes of other servers' calls to this gateway itself, in both directions."),
	}
}

// RegisterMetrics adds the hub's metrics to registry.
func (h *Hub) RegisterMetrics(registry prometheus.Registerer) {
	registry.MustRegister(h.metrics.dials, h.metrics.stalledDataLinks, h.metrics.relayedBytes, h.metrics.servedBytes,
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "holdfast_gateway_data_links", Help: "Data links from peers."}, func() float64 {
			h.dataLinks.mutex.Lock()
			defer h.dataLinks.mutex.Unlock()
			return float64(h.dataLinks.linkCount)
		}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "holdfast_gateway_slow", Help: "1 while this gateway is much slower than the others."}, func() float64 {
			if h.view.IsSlow() {
				return 1
			}
			return 0
		}))
}
