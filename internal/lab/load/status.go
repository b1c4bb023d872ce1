package load

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

const (
	statusSamplesPerHour = 6
	minStatusInterval    = 250 * time.Millisecond
	maxStatusInterval    = time.Second
	minProgressInterval  = 3 * time.Second
	maxProgressInterval  = 10 * time.Second
)

// FetchStatus returns the cluster's current status.
func (g *Generator) FetchStatus() (client.Status, error) {
	var status client.Status
	err := g.FetchJSON("/v1/status", &status)
	return status, err
}

// monitorCluster samples the status and logs progress until the run's duration ends.
func (r *recorder) monitorCluster(ctx context.Context, g *Generator) {
	statusInterval := min(max(r.hourDuration/statusSamplesPerHour, minStatusInterval), maxStatusInterval)
	statusInterval = cmp.Or(g.options.StatusInterval, statusInterval)
	progressInterval := min(max(r.hourDuration, minProgressInterval), maxProgressInterval)
	nextProgress, end := r.start.Add(progressInterval), r.start.Add(g.options.Duration)
	for {
		next := time.Now().Add(statusInterval)
		if next.After(end) || !sleepUntil(ctx, next) {
			return
		}
		r.sampleStatus(g)
		if time.Now().After(nextProgress) {
			nextProgress = nextProgress.Add(progressInterval)
			g.options.Logger.Info("progress", r.listProgressAttributes()...)
		}
	}
}

// sampleStatus does nothing outside the first slice, because the status is that of the whole cluster.
func (r *recorder) sampleStatus(g *Generator) {
	if g.options.Slice.Index > 0 {
		return
	}
	status, err := g.FetchStatus()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := &r.report
	if err != nil {
		report.StatusErrorCount++
		return
	}
	hour := &report.Hours[r.getHourIndex(time.Now())]
	if previous := r.previousStatus; previous != nil {
		// Increments are summed, so that a counter which a leader change resets does not cancel earlier traffic.
		repairBytes := max(status.RepairBytesTotal-previous.RepairBytesTotal, 0)
		hour.RepairBytes += repairBytes
		report.RepairBytes += repairBytes
		report.CompletionBytes += max(status.CompletionBytesTotal-previous.CompletionBytesTotal, 0)
		report.WrittenBytes += max(status.WrittenBytesTotal-previous.WrittenBytesTotal, 0)
	}
	r.previousStatus = &status
	unreachableShare := stats.DivideOrZero(status.UnreachableFiles, status.FileCount)
	r.unreachableShareSum += unreachableShare
	hour.PeersOnline = status.PeersOnline
	hour.WorstUnreachableShare = max(hour.WorstUnreachableShare, unreachableShare)
	report.StatusSampleCount++
	report.WorstUnreachableShare = max(report.WorstUnreachableShare, unreachableShare)
	report.FileCount, report.StoredBytes, report.WrittenBytesTotal = status.FileCount, status.StoredBytes, status.WrittenBytesTotal
	report.CopiesPerFile = status.MeanCountedCopies
	report.MaxCountedCopies = max(report.MaxCountedCopies, status.MaxCountedCopies)
	report.MaxOverLimitFiles = max(report.MaxOverLimitFiles, status.OverLimitFiles)
}

// listProgressAttributes returns the totals so far, as slog key-value pairs.
func (r *recorder) listProgressAttributes() []any {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var readCount, missCount, uploadCount, refusedCount int64
	for _, hour := range r.report.Hours {
		readCount += hour.ReadCount
		missCount += hour.MissCount
		uploadCount += hour.UploadCount
		refusedCount += hour.RefusedUploadCount
	}
	attributes := []any{
		"hour", fmt.Sprintf("%d/%d", r.getHourIndex(time.Now()), len(r.report.Hours)), "reads", readCount, "misses", missCount,
		"p99_ms", fmt.Sprintf("%.1f", r.readLatency.ComputePercentile(99)), "uploads", uploadCount, "refused", refusedCount,
	}
	if r.previousStatus != nil {
		attributes = append(attributes, "peers_online", r.previousStatus.PeersOnline, "repair_bytes", r.report.RepairBytes)
	}
	return attributes
}
