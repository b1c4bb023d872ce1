package simulate

import (
	"fmt"
	"io"
	"strings"
)

// Report is the result of a simulation. README.md defines its fields.
type Report struct {
	Policy      string  `json:"policy"`
	Members     int     `json:"members"`
	Days        float64 `json:"days"`
	Shards      int     `json:"shards"`
	Volumes     int     `json:"volumes"`
	StoredBytes int64   `json:"stored_bytes"`

	PeriodReport
	// LastQuarter covers the last quarter of the time after the warm-up.
	LastQuarter PeriodReport `json:"last_quarter"`

	LostFiles             int64   `json:"lost_files"`
	UploadsRefusedPercent float64 `json:"uploads_refused_percent"`

	RepairBytes      int64 `json:"repair_bytes"`
	WrittenBytes     int64 `json:"written_bytes"`
	StartedRepairs   int   `json:"started_repairs"`
	CompletedRepairs int   `json:"completed_repairs"`

	CopiesWrittenPerFile float64 `json:"copies_written_per_file"`
	MeanInitialCopies    float64 `json:"mean_initial_copies"`
	MaxCountedCopies     int     `json:"max_counted_copies"`
	OverLimitFiles       int64   `json:"over_limit_files"`

	ExcessReadShare float64 `json:"excess_read_share"`
	PeersOverQuota  int     `json:"peers_over_quota"`

	Outages []OutageReport `json:"outages,omitempty"`
	Hours   []HourReport   `json:"hours,omitempty"`
}

// HourReport describes one hour, numbered from the trace's start. Counts and shares are those at its end.
type HourReport struct {
	Hour               int     `json:"hour"`
	OnlinePeers        int     `json:"online_peers"`
	UnavailablePPM     float64 `json:"unavailable_ppm"`
	RepairPercent      float64 `json:"repair_percent"`
	BelowFloorPercent  float64 `json:"below_floor_percent"`
	StableStorageShare float64 `json:"stable_storage_share"`
	// ReportedStableStorageShare is for the peers that a coordinator calls stable at that time.
	ReportedStableStorageShare float64 `json:"reported_stable_storage_share"`
	LowUplinkPPM               float64 `json:"low_uplink_ppm"`
	// CapacityBytes is the StoredBytes at which uploads are refused.
	StoredBytes   int64 `json:"stored_bytes"`
	CapacityBytes int64 `json:"capacity_bytes"`
	// The next three are set in the hours that Options.RooflineDay and Options.RooflineIntervalHours select.
	OnlineUplinkBytesPerSecond float64 `json:"online_uplink_bytes_per_s,omitempty"`
	RooflineBytesPerSecond     float64 `json:"roofline_bytes_per_s,omitempty"`
	LateReadPPM                float64 `json:"late_read_ppm,omitempty"`

	totals                           totals
	readRate, stableReadRate         float64
	countedCopies, volumeCount       float64
	belowFloorCount, belowThreeCount int64
	// copyHistogram is sampled in the last hour of each day, and of the run.
	copyHistogram copyHistogram
}

// OutageReport describes the duration of one injected outage.
type OutageReport struct {
	StartDay                float64 `json:"start_day"`
	PeerCount               int     `json:"peer_count"`
	UnavailablePPM          float64 `json:"unavailable_ppm"`
	PeakUnavailablePPM      float64 `json:"peak_unavailable_ppm"`
	WorstHourUnavailablePPM float64 `json:"worst_hour_unavailable_ppm"`
	RepairPercent           float64 `json:"repair_percent"`
	// RecoverySeconds is the time from the outage's start until at most 100 ppm of files stay unreachable. It equals
	// the outage's length if only the peers' return achieves that.
	RecoverySeconds float64 `json:"recovery_s"`

	currentHourPPM float64
}

// WriteSummary writes the report without its hours.
func (r *Report) WriteSummary(writer io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "Policy %s, simulated: %d members, %.1f TB in %d volumes, %.1f days\n",
		r.Policy, r.Members, float64(r.StoredBytes)/1e12, r.Volumes, r.Days)
	fmt.Fprintf(&text, "Unreachable  %.2f ppm of file-time, %.0f ppm in the worst hour; %d files lost; %.2f%% of uploads refused\n",
		r.UnavailablePPM, r.WorstHourUnavailablePPM, r.LostFiles, r.UploadsRefusedPercent)
	fmt.Fprintf(&text, "Repair       %.2f%% of stored bytes per day, %.2f%% in the peak hour, %.2f%% per evening\n",
		r.RepairPercentPerDay, r.PeakRepairPercentPerHour, r.EveningRepairPercent)
	causes := &r.RepairBreakdown
	fmt.Fprintf(&text, "Causes       %.2f%% per day for destroyed copies, %.2f%% for long absences, %.2f%% for routine ones; %.2f%% made no copy\n",
		causes.Replacement, causes.LongAbsence, causes.Routine, causes.Incomplete+causes.Verification)
	fmt.Fprintf(&text, "Low uplink   %.2f ppm of file-time under 4 Mbit/s, %.0f ppm in the worst hour\n", r.LowUplinkPPM, r.WorstHourLowUplinkPPM)
	if r.UsableUplinkShare > 0 {
		fmt.Fprintf(&text, "Roofline     %.1f%% of the online uplinks, %.1f%% in the worst measured hour; %.0f ppm of reads late\n",
			100*r.UsableUplinkShare, 100*r.WorstHourUsableUplinkShare, r.LateReadPPM)
	}
	fmt.Fprintf(&text, "Copies       %.2f written per file, %.2f counted on average, %d at most; %d files over the limit\n",
		r.CopiesWrittenPerFile, r.MeanCountedCopies, r.MaxCountedCopies, r.OverLimitFiles)
	fmt.Fprintf(&text, "Durability   in the last quarter, %.2f copies exist; %.3f%% of files have at most %d; losing %.0f%% of the peers would destroy %.0f ppm\n",
		r.LastQuarter.MeanExistingCopies, 100*r.LastQuarter.LowCopyShare, maxLowCopyCount, 100*massDepartureShare, r.LastQuarter.ExpectedLossPPM)
	fmt.Fprintf(&text, "Waiting      %.2f%% of file-time below floor, %.2f%% below three reachable copies\n", 100*r.BelowFloorShare, 100*r.BelowThreeShare)
	fmt.Fprintf(&text, "Stable 5%%    %.1f%% of bytes, %.1f%% of reads\n", 100*r.StablePeerStorageShare, 100*r.StablePeerReadShare)
	fmt.Fprintf(&text, "Limits       %d peers over quota; %.2f%% of reads beyond an uplink\n", r.PeersOverQuota, 100*r.ExcessReadShare)
	for _, outage := range r.Outages {
		fmt.Fprintf(&text, "Outage       day %v, %d peers: %.0f ppm unreachable, %.0f ppm at the peak, %.1f%% repaired, recovered after %.0f s\n",
			outage.StartDay, outage.PeerCount, outage.UnavailablePPM, outage.PeakUnavailablePPM, outage.RepairPercent, outage.RecoverySeconds)
	}
	_, err := io.WriteString(writer, text.String())
	return err
}
