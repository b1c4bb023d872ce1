package httpapi

import (
	"context"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
)

// clusterScrapeTimeout is short so that a gateway's own metrics stay available while coordinators are down.
const clusterScrapeTimeout = 2 * time.Second

type requestMetrics struct {
	requests  *prometheus.CounterVec
	durations *prometheus.HistogramVec
}

func newRequestMetrics(registerer prometheus.Registerer) requestMetrics {
	metrics := requestMetrics{
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "holdfast_http_requests_total", Help: "HTTP requests by operation and status; 499 means that the client left.",
		}, []string{"operation", "status"}),
		durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "holdfast_http_request_duration_seconds", Help: "Time from a request's header to the end of its response.",
			Buckets: []float64{0.001, 0.005, 0.025, 0.1, 0.25, 0.5, 1, 2.5, 5, 15, 60},
		}, []string{"operation"}),
	}
	registerer.MustRegister(metrics.requests, metrics.durations)
	return metrics
}

// operationMetrics holds one operation's series, so that a successful request looks up no labels.
type operationMetrics struct {
	requests  *prometheus.CounterVec
	successes prometheus.Counter
	duration  prometheus.Observer
}

func (m requestMetrics) bindOperation(name string) *operationMetrics {
	requests := m.requests.MustCurryWith(prometheus.Labels{"operation": name})
	return &operationMetrics{requests, requests.WithLabelValues("200"), m.durations.WithLabelValues(name)}
}

func (m *operationMetrics) recordRequest(status int, duration time.Duration) {
	m.duration.Observe(duration.Seconds())
	if status == http.StatusOK {
		m.successes.Inc()
	} else {
		m.requests.WithLabelValues(strconv.Itoa(status)).Inc()
	}
}

func newMetricsHandler(config Config) http.Handler {
	config.Metrics.MustRegister(clusterCollector{config.Backend})
	return promhttp.HandlerFor(config.Metrics, promhttp.HandlerOpts{
		ErrorHandling: promhttp.ContinueOnError,
		ErrorLog:      slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
	})
}

func (h *Handler) serveMetrics(current exchange) (int, error) {
	h.newBodyWriter(current).ExtendDeadline(httpbody.MaxWriteBytes)
	h.metricsHandler.ServeHTTP(current.writer, current.request)
	return http.StatusOK, nil
}

// clusterCollector exports the cluster's status, fetched at each scrape.
type clusterCollector struct{ backend Backend }

// Describe sends nothing: describing by collecting would query the coordinators during start-up.
func (clusterCollector) Describe(chan<- *prometheus.Desc) {}

func (c clusterCollector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), clusterScrapeTimeout)
	defer cancel()
	shards, err := c.backend.ScrapeShardStatuses(ctx)
	metrics <- newGauge("status_up", "1 when every shard answered this scrape.", convertBool(err == nil))
	if err == nil {
		for _, metric := range listClusterMetrics(summarizeShards(shards)) {
			metrics <- metric
		}
	}
}

func listClusterMetrics(status client.Status) []prometheus.Metric {
	metrics := []prometheus.Metric{
		newGauge("peers_online", "Peers that are online.", status.PeersOnline),
		newGauge("peers_known", "Peers on record.", status.PeersKnown),
		newGauge("churn_groups_online", "Churn groups with an online peer.", status.ChurnGroupsOnline),
		newGauge("churn_groups_accepting", "Churn groups with an online peer that has space for new files.", status.ChurnGroupsAccepting),
		newGauge("accepting_uploads", "1 when there is capacity for new files, in enough churn groups.", convertBool(status.AcceptingUploads)),
		newGauge("files", "Stored files.", status.FileCount),
		newGauge("stored_bytes", "Sum of the files' sizes, each counted once.", status.StoredBytes),
		newGauge("versions", "Retained versions of deleted and overwritten objects.", status.VersionCount),
		newGauge("version_bytes", "Sum of the retained versions' sizes.", status.VersionBytes),
		newGauge("volumes", "Volumes.", status.VolumeCount),
		newGauge("unreachable_files", "Files without a reachable copy.", status.UnreachableFiles),
		newGauge("over_limit_files", "Files above the copy limit.", status.OverLimitFiles),
		newGauge("mean_counted_copies", "Mean copies per file on online and recently departed peers.", status.MeanCountedCopies),
		newGauge("max_counted_copies", "Most copies of one file on online and recently departed peers.", status.MaxCountedCopies),
		newGauge("active_transfers", "Running transfers between peers.", status.ActiveTransfers),
		newCounter("repair_bytes_total", "Bytes read for repair.", status.RepairBytesTotal),
		newCounter("completion_bytes_total", "Bytes read to deliver missed initial copies.", status.CompletionBytesTotal),
		newCounter("written_bytes_total", "Bytes of every copy confirmed on a peer.", status.WrittenBytesTotal),
	}
	addHistogram := func(name, help string, fileCounts []int64) {
		description := describeMetric(name, help, "copies")
		for copyCount, fileCount := range fileCounts {
			metrics = append(metrics, prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(fileCount), strconv.Itoa(copyCount)))
		}
	}
	addHistogram("files_by_reachable_copies", "Files by their number of reachable copies.", status.FilesByReachableCopies)
	addHistogram("files_by_counted_copies", "Files by their number of copies on online and recently departed peers.", status.FilesByCountedCopies)
	return metrics
}

func describeMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("holdfast_cluster_"+name, help, labels, nil)
}

func newGauge[Number int64 | float64](name, help string, value Number) prometheus.Metric {
	return prometheus.MustNewConstMetric(describeMetric(name, help), prometheus.GaugeValue, float64(value))
}

func newCounter(name, help string, value int64) prometheus.Metric {
	return prometheus.MustNewConstMetric(describeMetric(name, help), prometheus.CounterValue, float64(value))
}

func convertBool(value bool) int64 {
	if value {
		return 1
	}
	return 0
}
