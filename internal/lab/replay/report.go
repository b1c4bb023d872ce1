package replay

import (
	"fmt"
	"io"
	"strings"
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
	PeerCount          int `json:"peers"`
	OnlineAtStartCount int `json:"peers_online_at_start"`
	LeftCount          int `json:"peers_left_permanently"`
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
}

func (r *Report) describePeers(p *plan) {
	var withoutZoneCount, withoutNetworkCount int
	for _, peer := range p.peers {
		if peer.onlineAtStart {
			r.OnlineAtStartCount++
		}
		if !peer.returnsAfterEnd {
			r.LeftCount++
		}
		if peer.spec.TimeZoneMinutes == nil {
			withoutZoneCount++
		}
		if strings.HasPrefix(peer.spec.Network, unlabelledNetworkPrefix) {
			withoutNetworkCount++
		}
	}
	r.ChurnGroups = "time zones and ISPs as declared in the trace"
	if withoutZoneCount+withoutNetworkCount > 0 {
		r.ChurnGroups = fmt.Sprintf("%d peers without an ISP each declare their own network; %d without a time zone declare none, and the policy infers it from their history",
			withoutNetworkCount, withoutZoneCount)
	}
}

// WriteSummary prints the report for a person.
func (r *Report) WriteSummary(writer io.Writer) error {
	var text strings.Builder
	addRow := func(label, format string, values ...any) {
		fmt.Fprintf(&text, "%-20s%s\n", label, fmt.Sprintf(format, values...))
	}
	resampled := ""
	if r.IsResampled {
		resampled = ", resampled with shifts of whole days"
	}
	addRow("Replay", "%d peer processes%s; %g trace hours at %g times real time", r.PeerCount, resampled, r.Hours, r.TimeScale)
	addRow("Churn groups", "%s", r.ChurnGroups)
	addRow("Churn", "%d arrivals (%d wiped), %d departures (%d silent)", r.ArrivalCount, r.WipeCount, r.DepartureCount, r.SilentDepartureCount)
	addRow("Failure detection", "%.1f trace minutes", r.DetectionTraceMinutes)
	addRow("Event lag", "p50 %.1f ms, p99 %.1f ms, max %.1f ms", r.EventLagP50Milliseconds, r.EventLagP99Milliseconds, r.EventLagMaxMilliseconds)
	_, err := io.WriteString(writer, text.String())
	return err
}
