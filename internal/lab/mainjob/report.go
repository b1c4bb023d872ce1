package mainjob

import (
	"io"

	"github.com/selwyn-commons/holdfast/internal/lab/load"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
	"github.com/selwyn-commons/holdfast/internal/lab/summary"
)

const reportVersion = 1

// Report is the result of a benchmark. The load's fields are at the top level of its JSON, and come last.
type Report struct {
	Version     int                `json:"version"`
	Options     Options            `json:"options"`
	Replay      replay.Report      `json:"replay"`
	Preload     load.PreloadReport `json:"preload"`
	Checks      CheckReport        `json:"checks"`
	Audit       load.AuditReport   `json:"audit"`
	PeerTraffic TrafficReport      `json:"peer_traffic"`
	// GatewayCounters has the increase of the gateways' metrics during the window.
	GatewayCounters map[string]float64 `json:"gateway_counters"`
	Faults          []FaultReport      `json:"faults,omitempty"`
	*load.Report
}

// WriteSummary writes the report as text.
func (r *Report) WriteSummary(writer io.Writer) error {
	if err := r.Replay.WriteSummary(writer); err != nil {
		return err
	}
	var table summary.Table
	table.AddRow("Audit", "%d acknowledged files read back, %d unreadable", r.Audit.FileCount, r.Audit.UnreadableCount)
	table.AddRow("Checks", "%d acknowledgements; %d disk scans found at most %d copies of a file (limit %d)",
		r.Checks.AcknowledgementCount, r.Checks.DiskScanCount, r.Checks.MaxCopiesOnDisk, r.Options.Replay.Settings.GetCopyLimit())
	traffic := r.PeerTraffic
	table.AddRow("Peer traffic", "%.2f kbit/s sent (at most %.1f) and %.2f received (at most %.1f)", traffic.MeanSent, traffic.MaxSent, traffic.MeanReceived, traffic.MaxReceived)
	for _, fault := range r.Faults {
		fault.addRow(&table)
	}
	if err := table.WriteRows(writer); err != nil {
		return err
	}
	return r.Report.WriteSummary(writer)
}
