package reference

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/lab/reference/workload"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
	"github.com/selwyn-commons/holdfast/internal/lab/summary"
	"github.com/selwyn-commons/holdfast/internal/lab/usage"
)

const reportVersion = 2

// Report is the result of a run. README.md defines its fields.
type Report struct {
	Version        int            `json:"version"`
	Options        *Options       `json:"options"`
	StoredBytes    int64          `json:"stored_bytes"`
	PreloadSeconds float64        `json:"preload_s"`
	Phases         []*PhaseReport `json:"phases"`
}

// Period describes the requests that were scheduled in a phase or in a part of it.
type Period struct {
	workload.Counts
	MissRate              float64 `json:"miss_rate"`
	OfferedBytesPerSecond float64 `json:"offered_bytes_per_s"`
	GoodBytesPerSecond    float64 `json:"goodput_bytes_per_s"`
	GoodReadsPerSecond    float64 `json:"goodput_reads_per_s"`
	GoodUploadsPerSecond  float64 `json:"goodput_uploads_per_s"`
	Photo                 Latency `json:"photo_latency"`
}

// Latency summarizes a distribution, in which a failed read counts as workload.InfiniteLatency.
type Latency struct {
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`
	Max float64 `json:"max_ms"`
}

func (l Latency) String() string {
	return "p50 " + formatLatency(l.P50) + ", p99 " + formatLatency(l.P99)
}

func formatLatency(milliseconds float64) string {
	if milliseconds >= float64(workload.InfiniteLatency.Milliseconds()) {
		return "infinite"
	}
	return fmt.Sprintf("%.0f ms", milliseconds)
}

// PhaseReport is the result of a phase on all hosts.
type PhaseReport struct {
	Name string `json:"name"`
	Period
	Periods          []Period           `json:"periods"`
	WorstPeriod      Period             `json:"worst_period"`
	Causes           map[string]int64   `json:"causes"`
	Attribution      map[string]int64   `json:"attribution"`
	Unfinished       map[string]int64   `json:"unfinished_by_kind"`
	FailedChecks     map[string]int64   `json:"failed_health_checks"`
	KilledShardCount int                `json:"shards_of_killed_leaders"`
	Latencies        map[string]Latency `json:"latencies"`
	StalledShare     float64            `json:"stalled_share"`
	RecoverySeconds  *int               `json:"recovery_s,omitempty"`
	SettlingSeconds  *int               `json:"settling_s,omitempty"`
	Roofline         *Roofline          `json:"roofline,omitempty"`

	ReadBytes                int64   `json:"read_bytes"`
	ByteHitRate              float64 `json:"byte_hit_rate"`
	LocalByteHitRate         float64 `json:"local_byte_hit_rate"`
	PeerBytesPerByte         float64 `json:"peer_bytes_per_byte_read"`
	InterGatewayBytesPerByte float64 `json:"inter_gateway_bytes_per_byte_read"`
	GatewaySecondsPerGB      float64 `json:"gateway_cpu_s_per_gb"`
	GoodBytesPerCPUSecond    float64 `json:"bytes_in_time_per_gateway_cpu_s"`

	Households   Households         `json:"households"`
	Storage      Storage            `json:"storage"`
	Churn        *replay.Report     `json:"churn,omitempty"`
	Usage        usage.Report       `json:"usage"`
	BusyShares   map[role]float64   `json:"busiest_host_cpu_share"`
	GatewayCores map[int]CoreUsage  `json:"gateway_cores"`
	Counters     map[string]float64 `json:"gateway_counters"`

	MissExamples      []MissExample `json:"miss_examples"`
	ViolationExamples []string      `json:"violation_examples"`
	ReadsBySecond     []int64       `json:"reads_by_second"`
	MissesBySecond    []int64       `json:"misses_by_second"`
}

// Households describes the uplinks of the homes that were online throughout.
type Households struct {
	Count int `json:"homes"`
	// DelayP95 pools the time of all homes. The next three describe each home's own 95th percentile.
	DelayP95        int64   `json:"delay_p95_ms"`
	MedianHomeDelay int64   `json:"median_home_delay_p95_ms"`
	WorstHomeDelay  int64   `json:"worst_home_delay_p95_ms"`
	DelayedCount    int     `json:"homes_over_30_ms"`
	MeanUtilization float64 `json:"mean_uplink_utilization"`
}

// Storage summarizes the system's status during a phase.
type Storage struct {
	SampleCount           int     `json:"status_samples"`
	MinOnlineCount        int64   `json:"min_peers_online"`
	RepairBytes           int64   `json:"repair_bytes"`
	CompletionBytes       int64   `json:"completion_bytes"`
	WrittenBytes          int64   `json:"written_bytes"`
	CopiesPerFile         float64 `json:"copies_per_file"`
	WorstUnreachableShare float64 `json:"worst_unreachable_share"`
}

// MissExample is a missed read with the holders that its file has after the phase.
type MissExample struct {
	workload.Miss
	Holders []string `json:"holders"`
	// GatewayCores covers the time from the read's start to its end or its deadline.
	GatewayCores map[int]CoreUsage `json:"gateway_cores"`
}

// Err returns an error if any phase saw a violation.
func (r *Report) Err() error {
	for _, phase := range r.Phases {
		if phase.ViolationCount > 0 {
			return fmt.Errorf("phase %q has %d violations, such as %s", phase.Name, phase.ViolationCount, phase.ViolationExamples[0])
		}
	}
	return nil
}

// WriteSummary writes the report as text.
func (r *Report) WriteSummary(writer io.Writer) error {
	var table summary.Table
	table.AddRow("Reference workload", "%d members with %s uplinks, %.0f%% capped, %d gateways; %d files, %.1f GB, placed by %s in %.0f s",
		r.Options.MemberCount, r.Options.Uplinks, 100*r.Options.CappedShare, r.Options.GatewayCount, r.Options.FileCount, float64(r.StoredBytes)/1e9, r.Options.Placement, r.PreloadSeconds)
	if r.Options.isRival() {
		table.AddRow("System", "SeaweedFS with %d replicas behind nginx", seaweedReplicaCount)
	}
	if r.Options.UsesLoopback {
		table.AddRow("Links", "not emulated: each peer limits its own uplink and adds %v to %v; no loss, modem queue or downlink limit", minRoundTrip, maxRoundTrip)
	} else {
		table.AddRow("Links", "emulated below TCP: rate limits, round trips of %v to %v, loss and a modem queue", minRoundTrip, maxRoundTrip)
	}
	table.AddRow("Miss", "a read that fails, or takes over 1 s plus 2 s per MB of its file or page; wrong bytes are also a violation")
	for index, phase := range r.Phases {
		phase.addRows(&table, r.Options.Phases[index].Kind, !r.Options.UsesLoopback)
	}
	return table.WriteRows(writer)
}

func (p *PhaseReport) addRows(table *summary.Table, kind string, hasEmulatedLinks bool) {
	periodLabel := "  Period "
	if kind == kindEvening {
		periodLabel = "  Hour "
	}
	table.AddRow("Phase", "%s", p.Name)
	for index, period := range p.Periods {
		table.AddRow(fmt.Sprint(periodLabel, index+1), "%d of %d reads missed (%.3f%%); %.0f of %.0f MB/s in time; photos %v; %d of %d uploads refused",
			period.MissCount, period.ReadCount, 100*period.MissRate, period.GoodBytesPerSecond/1e6, period.OfferedBytesPerSecond/1e6,
			period.Photo, period.RefusedCount, period.UploadCount)
	}
	table.AddRow("  Causes", "%s; %d reads unfinished, %d without a byte for 60 s; %d violations", formatMap("%s: %d", p.Causes), p.UnfinishedCount, p.SilentCount, p.ViolationCount)
	for _, class := range slices.Sorted(maps.Keys(p.Attribution)) {
		table.AddRow("", "%d: %s", p.Attribution[class], class)
	}
	if p.KilledShardCount > 0 {
		table.AddRow("  Failures", "the killed coordinators led %d shards; %d misses involved the killed gateway", p.KilledShardCount, p.FaultyMissCount)
	}
	if len(p.FailedChecks) > 0 {
		table.AddRow("  Health checks", "failed without a fault, by gateway: %s", formatMap("%s: %d", p.FailedChecks))
	}
	table.AddRow("  Photos", "single %v; in galleries %v", p.Latencies[workload.LatencySinglePhoto], p.Latencies[workload.LatencyGalleryPhoto])
	if p.RecoverySeconds != nil {
		table.AddRow("  Event", "misses ended %d s after its start and %d s after its end; %d of %d involved a faulty gateway",
			*p.SettlingSeconds, *p.RecoverySeconds, p.FaultyMissCount, p.MissCount)
	}
	if r := p.Roofline; r != nil {
		table.AddRow("  Roofline", "%d reads in time of at most %.0f (%.1f%%); %d of %d photos missed", p.InTimeCount, r.ReadCount, 100*r.AchievedShare, p.PhotoMissCount, p.PhotoCount)
	}
	table.AddRow("  Players", "first byte %v; seek %v; both in Safari %v; %.2f%% stalled",
		p.Latencies[workload.LatencyPlayerFirstByte], p.Latencies[workload.LatencyPlayerSeek], p.Latencies[workload.LatencySafariFirstByte], 100*p.StalledShare)
	table.AddRow("  Video downloads", "first byte %v", p.Latencies[workload.LatencyVideoFirstByte])
	h, s := p.Households, p.Storage
	if hasEmulatedLinks {
		table.AddRow("  Per byte read", "%.2f cache hits, %.2f from peers, %.2f between gateways; %d reads redirected",
			p.ByteHitRate, p.PeerBytesPerByte, p.InterGatewayBytesPerByte, p.RedirectedCount)
		table.AddRow("  Households", "delay p95 %d ms; over 30 ms in %d of %d homes, at worst %d ms; uplinks %.0f%% used", h.DelayP95, h.DelayedCount, h.Count, h.WorstHomeDelay, 100*h.MeanUtilization)
	} else {
		table.AddRow("  Per byte read", "%.2f cache hits", p.ByteHitRate)
	}
	table.AddRow("  Storage", "%.2f copies per file; at worst %d peers online and %.3f%% of files unreachable; %.0f MB of repair, %.0f MB written",
		s.CopiesPerFile, s.MinOnlineCount, 100*s.WorstUnreachableShare, float64(s.RepairBytes)/1e6, float64(s.WrittenBytes)/1e6)
	// Usage is measured only on Linux.
	if len(p.Usage) > 0 {
		table.AddRow("  Gateways", "%.0f MB in time for each CPU second; %.2f CPU seconds per GB; at most %.0f MB of memory",
			p.GoodBytesPerCPUSecond/1e6, p.GatewaySecondsPerGB, float64(p.Usage[string(roleGateway)].MaxProcessPSSBytes)/1e6)
		if len(p.GatewayCores) > 0 {
			table.AddRow("", "busy share of their own cores: %s", formatMap("%d: %v", p.GatewayCores))
		}
		table.AddRow("  Test bed", "schedule lag %v; busiest hosts' CPU share: %s", p.Latencies[workload.LatencyScheduleLag], formatMap("%s %.2f", p.BusyShares))
	}
}

func formatMap[Key cmp.Ordered, Value any](entryFormat string, values map[Key]Value) string {
	var entries []string
	for _, key := range slices.Sorted(maps.Keys(values)) {
		entries = append(entries, fmt.Sprintf(entryFormat, key, values[key]))
	}
	return cmp.Or(strings.Join(entries, ", "), "none")
}
