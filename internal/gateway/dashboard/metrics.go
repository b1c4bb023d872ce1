package dashboard

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// scrapeTimeout is short so that a gateway's own metrics stay available while coordinators are down. It exceeds
// callTimeout and the timeout of Config.Delegate, so that one silent server does not hide every figure.
const scrapeTimeout = callTimeout + 1500*time.Millisecond

// Describe implements prometheus.Collector. It sends nothing: describing by collecting would query the coordinators.
func (*Dashboard) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector. It leaves out the figures that a missing shard would make too low.
func (d *Dashboard) Collect(metrics chan<- prometheus.Metric) {
	addGauge := func(name, help string, value float64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("holdfast_cluster_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	if samples := d.samples.listSamples(); len(samples) > 0 {
		description := prometheus.NewDesc("holdfast_cluster_eager_repair_bytes_total", "Bytes that replacing every departed copy at once would have copied.", nil, nil)
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(samples[len(samples)-1].DepartedBytes))
	}
	if directory := d.config.Cluster.GetDirectory(); directory != nil {
		addGauge("shards", "Catalog shards.", float64(directory.GetSettings().GetShardCount()), nil)
	}
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	overview, err := d.getSharedOverview(ctx)
	if err != nil {
		return
	}
	for state, count := range overview.PeersByState {
		addGauge("peers", "Peers by state.", float64(count), prometheus.Labels{"state": state})
	}
	addGauge("uplink_bytes_per_second", "Uplink capacity of the online peers; 0 while unknown.", overview.UplinkBytesPerSecond, nil)
	addGauge("quota_bytes", "Quotas of the peers that are neither expired nor revoked.", float64(overview.Capacity.QuotaBytes), nil)
	if len(overview.MissingShards) > 0 {
		return
	}
	addGauge("files_at_risk", "Files with fewer than three reachable copies, or than floor if that is lower.", float64(overview.FilesAtRisk), nil)
	addGauge("low_copy_files", "Files with at most half of the target's copies on online and recently departed peers.", float64(overview.LowCopyFiles), nil)
	addGauge("free_bytes", "Unused quota of the peers that are neither expired nor revoked, less the reserve for repair.", float64(overview.Capacity.FreeBytes), nil)
	if days := overview.Capacity.DaysLeft; days != nil {
		addGauge("capacity_left_seconds", "Time until the free quota is used at the last week's growth.", *days*daySeconds, nil)
	}
}

// getSharedOverview prefers the overview that one gateway loads for all, because a load reads every shard and the whole peer table.
func (d *Dashboard) getSharedOverview(ctx context.Context) (*Overview, error) {
	overview := &Overview{}
	if d.config.Delegate != nil && d.config.Delegate(ctx, func(ctx context.Context, owner link.Caller) error {
		_, payload, err := wire.GetOverview.CallWithPayload(ctx, owner, &wire.Empty{}, nil)
		return cmp.Or(err, json.Unmarshal(payload, overview))
	}) {
		return overview, nil
	}
	current, err := d.metricsSnapshot.getValue(ctx)
	if err != nil {
		return nil, err
	}
	return &current.overview, nil
}

// ServeOverview serves wire.GetOverview.
func (d *Dashboard) ServeOverview(ctx context.Context, _ *wire.Empty, _ []byte) (*wire.Empty, []byte, error) {
	current, err := d.metricsSnapshot.getValue(ctx)
	if err != nil {
		return nil, nil, err
	}
	payload, err := json.Marshal(&current.overview)
	return nil, payload, err
}
