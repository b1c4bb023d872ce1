package dashboard

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// scrapeTimeout is short so that a gateway's own metrics stay available while coordinators are down. It exceeds
	// callTimeout and loaderHedgeDelay, so that one silent server does not hide every figure.
	scrapeTimeout = callTimeout + 1500*time.Millisecond
	// loaderHedgeDelay is the time after which a scrape also asks the next gateway for the overview.
	loaderHedgeDelay = time.Second
)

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
	overview := d.getSharedOverview(ctx)
	if overview == nil {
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
	if files := overview.Capacity.Files; files != nil {
		addGauge("capacity_limit_bytes", "Size of the files, without their copies, beyond which uploads are refused.", float64(files.LimitBytes), nil)
		addGauge("capacity_room_bytes", "What is left of that limit.", float64(files.RoomBytes), nil)
		addGauge("repairable_loss_ratio", "Largest share of the peers whose loss the others have space to repair.", files.RepairableLoss, nil)
	}
	addGauge("feed_age_seconds", "Age of the oldest change from which a consumer of the change feed can continue.", overview.Feed.AgeSeconds, nil)
	addGauge("full_feed_shards", "Shards whose change feed drops changes because of their number.", float64(overview.Feed.FullShardCount), nil)
	if days := overview.Capacity.DaysLeft; days != nil {
		addGauge("capacity_left_seconds", "Time until uploads are refused, at the last week's growth.", *days*daySeconds, nil)
	}
}

// getSharedOverview returns the overview of the first gateway that answers, because a load reads every shard and the whole peer table.
// All gateways ask in one order, and each itself last. So however many there are, a silent server causes only a few more loads.
// It returns nil if none answers.
func (d *Dashboard) getSharedOverview(ctx context.Context) *Overview {
	var loaders []link.Caller
	if d.config.ListLoaders != nil {
		loaders = d.config.ListLoaders()
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	overviews := make(chan *Overview, len(loaders)+1)
	for index, pendingCount := 0, 0; ctx.Err() == nil && (index <= len(loaders) || pendingCount > 0); index++ {
		if index < len(loaders) {
			calls.Go(func() { overviews <- fetchOverview(ctx, loaders[index]) })
			pendingCount++
		} else if index == len(loaders) {
			calls.Go(func() { overviews <- d.getOwnOverview(ctx) })
			pendingCount++
		}
		select {
		case overview := <-overviews:
			if pendingCount--; overview != nil {
				return overview
			}
		case <-time.After(loaderHedgeDelay):
		}
	}
	return nil
}

// fetchOverview returns nil after any failure, and so does getOwnOverview.
func fetchOverview(ctx context.Context, loader link.Caller) *Overview {
	overview := &Overview{}
	if _, payload, err := wire.GetOverview.CallWithPayload(ctx, loader, &wire.Empty{}, nil); err != nil || json.Unmarshal(payload, overview) != nil {
		return nil
	}
	return overview
}

func (d *Dashboard) getOwnOverview(ctx context.Context) *Overview {
	current, err := d.metricsSnapshot.getValue(ctx)
	if err != nil {
		return nil
	}
	return &current.overview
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
