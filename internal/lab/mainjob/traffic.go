package mainjob

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/lab/replay"
	"github.com/selwyn-commons/holdfast/internal/peer"
)

const (
	trafficQueryConcurrency = 32
	trafficQueryTimeout     = 2 * time.Second
)

// TrafficReport has the peers' own counts of their traffic, file bytes included, in kbit/s. It covers the peers that
// answered before and after the window.
type TrafficReport struct {
	PeerCount    int     `json:"peers"`
	MeanSent     float64 `json:"mean_sent_kbit_s"`
	MaxSent      float64 `json:"max_sent_kbit_s"`
	MeanReceived float64 `json:"mean_received_kbit_s"`
	MaxReceived  float64 `json:"max_received_kbit_s"`
}

type trafficSample struct {
	peer.Totals
	time time.Time
}

// sampleTraffic returns the totals of the running peers by name.
func sampleTraffic(ctx context.Context, peers []replay.PeerStatus) map[string]trafficSample {
	var (
		group errgroup.Group
		mutex sync.Mutex
	)
	group.SetLimit(trafficQueryConcurrency)
	samples := map[string]trafficSample{}
	for _, queried := range peers {
		if !queried.IsRunning {
			continue
		}
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, trafficQueryTimeout)
			defer cancel()
			if status, err := peer.Control(ctx, queried.DataDirectory, peer.Change{}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				samples[queried.Name] = trafficSample{status.Lifetime, time.Now()}
			}
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	return samples
}

func buildTrafficReport(before, after map[string]trafficSample) (report TrafficReport) {
	for name, last := range after {
		first, ok := before[name]
		// A killed process forgets its latest traffic.
		if !ok || last.SentBytes < first.SentBytes || last.ReceivedBytes < first.ReceivedBytes {
			continue
		}
		scale := 8e-3 / last.time.Sub(first.time).Seconds()
		sent, received := scale*float64(last.SentBytes-first.SentBytes), scale*float64(last.ReceivedBytes-first.ReceivedBytes)
		report.PeerCount++
		report.MeanSent += (sent - report.MeanSent) / float64(report.PeerCount)
		report.MeanReceived += (received - report.MeanReceived) / float64(report.PeerCount)
		report.MaxSent, report.MaxReceived = max(report.MaxSent, sent), max(report.MaxReceived, received)
	}
	return report
}
