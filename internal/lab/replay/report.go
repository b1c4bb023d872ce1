package replay

import (
	"fmt"
	"io"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/lab/summary"
	"github.com/selwyn-commons/holdfast/internal/lab/usage"
)

// PeerStatus is the replay's own knowledge of a peer, which does not come from the cluster.
type PeerStatus struct {
	Name, DataDirectory   string
	IsRunning, HasStarted bool
	// IsCounted is set when the peer is online or recently departed, so that its copies count toward the limit.
	// A peer that has just joined or returned from expiry is not counted until its grace has passed.
	IsCounted bool
}

// EventCounts counts the events applied during the window.
type EventCounts struct {
	ArrivalCount         int `json:"arrivals"`
	DepartureCount       int `json:"departures"`
	SilentDepartureCount int `json:"silent_departures"`
	WipeCount            int `json:"wipes"`
}

// Report describes a replay and how closely it followed the trace.
type Report struct {
	PeerCount           int `json:"peers"`
	PeersPerProcess     int `json:"peers_per_process"`
	OnlineAtStartCount  int `json:"peers_online_at_start"`
	LeftCount           int `json:"peers_left_permanently"`
	WithoutZoneCount    int `json:"peers_without_time_zone"`
	WithoutNetworkCount int `json:"peers_without_isp"`
	// IsResampled is set when the trace had too few members, so that peers were repeated with shifts of whole days.
	IsResampled bool `json:"resampled"`
	// ChurnGroups says where the peers' labels came from.
	ChurnGroups string  `json:"churn_groups"`
	Hours       float64 `json:"hours"`
	TimeScale   float64 `json:"time_scale"`
	// DetectionTraceMinutes is the trace time for which a silent departure goes unnoticed.
	DetectionTraceMinutes float64 `json:"detection_trace_minutes"`
	EventCounts
	// Event lag is the real time from an event's schedule until its process was started, paused or ended.
	EventLagP50Milliseconds float64 `json:"event_lag_p50_ms"`
	EventLagP99Milliseconds float64 `json:"event_lag_p99_ms"`
	EventLagMaxMilliseconds float64 `json:"event_lag_max_ms"`
	// Shares and Usage cover the window and this machine's nodes.
	Shares *StableShares `json:"stable_peers,omitempty"`
	Usage  usage.Report  `json:"usage,omitempty"`
}

func (r *Report) describePeers(p *plan) {
	for _, peer := range p.peers {
		if peer.onlineAtStart {
			r.OnlineAtStartCount++
		}
		if !peer.returnsAfterEnd {
			r.LeftCount++
		}
		if peer.spec.TimeZoneMinutes == nil {
			r.WithoutZoneCount++
		}
		if strings.HasPrefix(peer.spec.Network, unlabelledNetworkPrefix) {
			r.WithoutNetworkCount++
		}
	}
	r.describeChurnGroups()
}

func (r *Report) describeChurnGroups() {
	r.ChurnGroups = "time zones and ISPs as declared in the trace"
	if r.WithoutZoneCount+r.WithoutNetworkCount > 0 {
		r.ChurnGroups = fmt.Sprintf("%d peers without an ISP each declare their own network; %d without a time zone declare none, and the policy infers it from their history",
			r.WithoutNetworkCount, r.WithoutZoneCount)
	}
}

// WriteSummary writes the report as text.
func (r *Report) WriteSummary(writer io.Writer) error {
	var table summary.Table
	resampled := ""
	if r.IsResampled {
		resampled = ", resampled with shifts of whole days"
	}
	kind := "peer processes"
	if r.PeersPerProcess > 1 {
		kind = fmt.Sprintf("peers, %d in each process", r.PeersPerProcess)
	}
	table.AddRow("Replay", "%d %s%s; %g trace hours at %g times real time", r.PeerCount, kind, resampled, r.Hours, r.TimeScale)
	table.AddRow("Churn groups", "%s", r.ChurnGroups)
	table.AddRow("Churn", "%d arrivals (%d wiped), %d departures (%d silent)", r.ArrivalCount, r.WipeCount, r.DepartureCount, r.SilentDepartureCount)
	table.AddRow("Failure detection", "%.1f trace minutes", r.DetectionTraceMinutes)
	table.AddRow("Event lag", "p50 %.1f ms, p99 %.1f ms, max %.1f ms", r.EventLagP50Milliseconds, r.EventLagP99Milliseconds, r.EventLagMaxMilliseconds)
	if s := r.Shares; s != nil {
		table.AddRow("Stable peers", "%d hold %.1f%% of the stored bytes and served %.1f%% of the fetches, with %.1f%% of their bytes",
			s.PeerCount, 100*s.StoredShare, 100*s.ReadShare, 100*s.ReadBytesShare)
	}
	if err := table.WriteRows(writer); err != nil {
		return err
	}
	return r.Usage.WriteSummary(writer)
}

// Merge adds the report of another slice. Lag percentiles become those of the worse slice.
func (r *Report) Merge(other *Report) error {
	if r.Hours != other.Hours || r.TimeScale != other.TimeScale {
		return fmt.Errorf("replays of %v hours at time scale %v and of %v hours at %v are not slices of one run", r.Hours, r.TimeScale, other.Hours, other.TimeScale)
	}
	r.PeerCount += other.PeerCount
	r.OnlineAtStartCount += other.OnlineAtStartCount
	r.LeftCount += other.LeftCount
	r.WithoutZoneCount += other.WithoutZoneCount
	r.WithoutNetworkCount += other.WithoutNetworkCount
	r.describeChurnGroups()
	r.ArrivalCount += other.ArrivalCount
	r.DepartureCount += other.DepartureCount
	r.SilentDepartureCount += other.SilentDepartureCount
	r.WipeCount += other.WipeCount
	r.EventLagP50Milliseconds = max(r.EventLagP50Milliseconds, other.EventLagP50Milliseconds)
	r.EventLagP99Milliseconds = max(r.EventLagP99Milliseconds, other.EventLagP99Milliseconds)
	r.EventLagMaxMilliseconds = max(r.EventLagMaxMilliseconds, other.EventLagMaxMilliseconds)
	if r.Shares != nil && other.Shares != nil {
		r.Shares.add(other.Shares)
	}
	r.Usage = usage.Merge(r.Usage, other.Usage)
	return nil
}
