package load

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/selwyn-commons/holdfast/internal/lab/stats"
	"github.com/selwyn-commons/holdfast/internal/lab/summary"
)

// Violations counts broken promises.
type Violations struct {
	ViolationsByKind map[string]int64 `json:"violations_by_kind"`
	// ViolationExamples describes the first few.
	ViolationExamples []string `json:"violation_examples"`
	ViolationCount    int64    `json:"violations"`
}

// Err returns nil when there is no violation.
func (v Violations) Err() error {
	if v.ViolationCount == 0 {
		return nil
	}
	return fmt.Errorf("violations is %d, expected 0; the first is %s", v.ViolationCount, v.ViolationExamples[0])
}

// HourReport covers the requests scheduled, and the status samples taken, in one trace hour since the start of the run.
type HourReport struct {
	Hour                  int     `json:"hour"`
	ReadCount             int64   `json:"reads"`
	MissCount             int64   `json:"misses"`
	MissRate              float64 `json:"miss_rate"`
	P50Milliseconds       float64 `json:"p50_ms"`
	P99Milliseconds       float64 `json:"p99_ms"`
	UploadCount           int64   `json:"uploads"`
	RefusedUploadCount    int64   `json:"uploads_refused"`
	PeersOnline           int64   `json:"peers_online"`
	RepairBytes           int64   `json:"repair_bytes"`
	WorstUnreachableShare float64 `json:"worst_unreachable_share"`
}

// Report is the result of a run. The fields are ordered so that the end of its JSON holds the headline figures.
type Report struct {
	Hours []HourReport `json:"hours"`
	// The histograms hold microseconds in HdrHistogram's compressed V2 encoding, and can be merged across runs.
	ReadHistogram   string `json:"read_histogram"`
	UploadHistogram string `json:"upload_histogram"`

	Seconds     float64 `json:"duration_s"`
	HourSeconds float64 `json:"hour_s"`
	// ScheduleLagP99Milliseconds is the generator's own delay in starting reads. Latencies include it.
	ScheduleLagP99Milliseconds float64 `json:"schedule_lag_p99_ms"`
	ConnectionRetryCount       int64   `json:"connection_retries"`
	Violations
	DeleteReport

	UploadCount int64 `json:"uploads"`
	// RefusedUploadCount counts every upload that was not acknowledged; RefusalCauses says why.
	RefusedUploadCount    int64            `json:"uploads_refused"`
	RefusedUploadShare    float64          `json:"uploads_refused_share"`
	RefusalCauses         map[string]int64 `json:"upload_refusal_causes"`
	UploadedBytes         int64            `json:"uploaded_bytes"`
	UploadP50Milliseconds float64          `json:"upload_p50_ms"`
	UploadP99Milliseconds float64          `json:"upload_p99_ms"`

	// The cluster's figures come from /v1/status, and mean nothing when StatusSampleCount is 0.
	StatusSampleCount     int64   `json:"status_samples"`
	StatusErrorCount      int64   `json:"status_errors"`
	FileCount             int64   `json:"file_count"`
	StoredBytes           int64   `json:"stored_bytes"`
	WrittenBytesTotal     int64   `json:"written_bytes_total"`
	WrittenBytes          int64   `json:"written_bytes"`
	CompletionBytes       int64   `json:"completion_bytes"`
	CopiesPerFile         float64 `json:"copies_per_file"`
	MaxCountedCopies      int64   `json:"max_counted_copies"`
	MaxOverLimitFiles     int64   `json:"max_over_limit_files"`
	MeanUnreachableShare  float64 `json:"mean_unreachable_share"`
	WorstUnreachableShare float64 `json:"worst_unreachable_share"`

	// UnfinishedReadCount counts the reads that Options.Drain ended within their deadlines. The other fields omit them.
	UnfinishedReadCount int64 `json:"reads_unfinished"`
	ReadCount           int64 `json:"reads"`
	// ReadsPerSecond and ReadBytesPerSecond count only reads that were correct and met their deadline.
	ReadsPerSecond     float64          `json:"reads_per_s"`
	ReadBytesPerSecond float64          `json:"read_bytes_per_s"`
	CacheHitRate       float64          `json:"cache_hit_rate"`
	P50Milliseconds    float64          `json:"p50_ms"`
	P99Milliseconds    float64          `json:"p99_ms"`
	P999Milliseconds   float64          `json:"p999_ms"`
	MaxMilliseconds    float64          `json:"max_ms"`
	MissCauses         map[string]int64 `json:"miss_causes"`
	MissCount          int64            `json:"misses"`
	WorstHour          int              `json:"worst_hour"`
	WorstHourMissRate  float64          `json:"worst_hour_miss_rate"`
	MissRate           float64          `json:"miss_rate"`
	RepairBytes        int64            `json:"repair_bytes"`
}

// sumHours derives the totals and the miss rates from the hours' counts.
func (r *Report) sumHours() {
	r.ReadCount, r.MissCount, r.UploadCount, r.RefusedUploadCount, r.WorstHour = 0, 0, 0, 0, 0
	for index := range r.Hours {
		hour := &r.Hours[index]
		hour.MissRate = stats.DivideOrZero(hour.MissCount, hour.ReadCount)
		r.ReadCount += hour.ReadCount
		r.MissCount += hour.MissCount
		r.UploadCount += hour.UploadCount
		r.RefusedUploadCount += hour.RefusedUploadCount
		if hour.MissCount > r.Hours[r.WorstHour].MissCount {
			r.WorstHour = index
		}
	}
	r.WorstHourMissRate = r.Hours[r.WorstHour].MissRate
	r.MissRate = stats.DivideOrZero(r.MissCount, r.ReadCount)
	r.RefusedUploadShare = stats.DivideOrZero(r.RefusedUploadCount, r.UploadCount)
}

// setLatencies stores the histograms and their percentiles.
func (r *Report) setLatencies(readLatency, uploadLatency stats.Histogram) (err error) {
	reads, uploads := readLatency.ComputePercentiles(), uploadLatency.ComputePercentiles()
	r.P50Milliseconds, r.P99Milliseconds, r.P999Milliseconds, r.MaxMilliseconds = reads.P50, reads.P99, reads.P999, reads.Max
	r.UploadP50Milliseconds, r.UploadP99Milliseconds = uploads.P50, uploads.P99
	if r.ReadHistogram, err = readLatency.Encode(); err != nil {
		return err
	}
	r.UploadHistogram, err = uploadLatency.Encode()
	return err
}

// WriteSummary writes the report as text, with the miss rate and repair bytes last.
func (r *Report) WriteSummary(writer io.Writer) error {
	var table summary.Table
	table.AddRow("Reads", "%d in %.0f s (%.0f/s in time), %.1f%% from cache", r.ReadCount, r.Seconds, r.ReadsPerSecond, 100*r.CacheHitRate)
	table.AddRow("Read latency", "p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.0f ms", r.P50Milliseconds, r.P99Milliseconds, r.P999Milliseconds, r.MaxMilliseconds)
	table.AddRow("Uploads", "%d, %d refused%s; p50 %.1f ms, p99 %.1f ms", r.UploadCount, r.RefusedUploadCount, formatCounts(r.RefusalCauses), r.UploadP50Milliseconds, r.UploadP99Milliseconds)
	if r.DeleteCount > 0 {
		table.AddRow("Deletes", "%d; unconfirmed:%s", r.DeleteCount, cmp.Or(formatCounts(r.UnconfirmedDeletes), " none"))
	}
	table.AddRow("Violations", "%d%s", r.ViolationCount, formatCounts(r.ViolationsByKind))
	if r.StatusSampleCount > 0 {
		table.AddRow("Stored", "%s in %d files; %s written in all copies", formatBytes(r.StoredBytes), r.FileCount, formatBytes(r.WrittenBytesTotal))
		table.AddRow("Copies per file", "%.2f mean, %d max", r.CopiesPerFile, r.MaxCountedCopies)
		table.AddRow("Unreachable files", "%.4f%% mean, %.4f%% worst", 100*r.MeanUnreachableShare, 100*r.WorstUnreachableShare)
	}
	table.AddRow("Miss rate", "%.6f, %d misses%s; %.6f in the worst hour (%d)", r.MissRate, r.MissCount, formatCounts(r.MissCauses), r.WorstHourMissRate, r.WorstHour)
	switch {
	case r.StatusSampleCount > 0:
		table.AddRow("Repair bytes", "%d (%s), and %s to complete initial copies", r.RepairBytes, formatBytes(r.RepairBytes), formatBytes(r.CompletionBytes))
	case r.StatusErrorCount == 0:
		table.AddRow("Repair bytes", "unknown: only slice 0 requests /v1/status")
	default:
		table.AddRow("Repair bytes", "unknown: every request for /v1/status failed")
	}
	return table.WriteRows(writer)
}

func formatBytes(count int64) string { return humanize.IBytes(uint64(max(count, 0))) }

func formatCounts(counts map[string]int64) string {
	if len(counts) == 0 {
		return ""
	}
	return " " + strings.TrimPrefix(fmt.Sprint(counts), "map")
}
