package load

import (
	"errors"
	"fmt"

	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

// Merge adds the result of another slice of the same run. It may modify other.
func (r *Result) Merge(other *Result) error {
	r.Preload.Merge(other.Preload)
	if other.Audit != nil {
		if r.Audit == nil {
			r.Audit = &AuditReport{}
		}
		r.Audit.Merge(*other.Audit)
	}
	return r.Report.Merge(other.Report)
}

// Merge adds the report of another slice of the same run. Counts, rates and overall percentiles are exact. An hour's
// percentiles and the schedule lag become those of the worse slice, and the cluster's figures come from the slice that
// sampled them. It may modify other.
func (r *Report) Merge(other *Report) error {
	if len(r.Hours) == 0 || len(r.Hours) != len(other.Hours) || r.HourSeconds != other.HourSeconds {
		return fmt.Errorf("loads of %d hours of %v s and of %d hours of %v s are not slices of one run", len(r.Hours), r.HourSeconds, len(other.Hours), other.HourSeconds)
	}
	if r.StatusSampleCount > 0 && other.StatusSampleCount > 0 {
		return errors.New("two load reports have status samples; expected them only in slice 0")
	}
	if other.StatusSampleCount > 0 {
		*r, *other = *other, *r
	}
	readLatency, uploadLatency := stats.NewHistogram(runLatencyDigits), stats.NewHistogram(runLatencyDigits)
	err := errors.Join(readLatency.MergeEncoded(r.ReadHistogram, other.ReadHistogram), uploadLatency.MergeEncoded(r.UploadHistogram, other.UploadHistogram))
	if err != nil {
		return err
	}
	answeredCount, otherAnsweredCount := r.countAnsweredReads(), other.countAnsweredReads()
	r.CacheHitRate = (r.CacheHitRate*answeredCount + other.CacheHitRate*otherAnsweredCount) / max(answeredCount+otherAnsweredCount, 1)
	for index, added := range other.Hours {
		hour := &r.Hours[index]
		hour.ReadCount += added.ReadCount
		hour.MissCount += added.MissCount
		hour.UploadCount += added.UploadCount
		hour.RefusedUploadCount += added.RefusedUploadCount
		hour.P50Milliseconds = max(hour.P50Milliseconds, added.P50Milliseconds)
		hour.P99Milliseconds = max(hour.P99Milliseconds, added.P99Milliseconds)
	}
	r.sumHours()
	r.ScheduleLagP99Milliseconds = max(r.ScheduleLagP99Milliseconds, other.ScheduleLagP99Milliseconds)
	r.ConnectionRetryCount += other.ConnectionRetryCount
	r.UploadedBytes += other.UploadedBytes
	r.ReadsPerSecond += other.ReadsPerSecond
	r.ReadBytesPerSecond += other.ReadBytesPerSecond
	r.ViolationCount += other.ViolationCount
	r.ViolationExamples = append(r.ViolationExamples, other.ViolationExamples...)
	r.ViolationExamples = r.ViolationExamples[:min(len(r.ViolationExamples), maxViolationExamples)]
	r.ViolationsByKind = addCounts(r.ViolationsByKind, other.ViolationsByKind)
	r.UnfinishedReadCount += other.UnfinishedReadCount
	r.DeleteCount += other.DeleteCount
	r.UnconfirmedDeletes = addCounts(r.UnconfirmedDeletes, other.UnconfirmedDeletes)
	r.MissCauses = addCounts(r.MissCauses, other.MissCauses)
	r.RefusalCauses = addCounts(r.RefusalCauses, other.RefusalCauses)
	return r.setLatencies(readLatency, uploadLatency)
}

func (r *Report) countAnsweredReads() float64 {
	return float64(r.ReadCount - r.MissCount + r.MissCauses[causeLate])
}

func addCounts(terms ...map[string]int64) map[string]int64 {
	sums := map[string]int64{}
	for _, counts := range terms {
		for name, count := range counts {
			sums[name] += count
		}
	}
	return sums
}

// Merge adds the preload of another slice, which ran at the same time.
func (r *PreloadReport) Merge(other PreloadReport) {
	r.FileCount += other.FileCount
	r.Bytes += other.Bytes
	r.RetryCount += other.RetryCount
	r.Seconds = max(r.Seconds, other.Seconds)
}

// Merge adds the audit of another slice, which ran at the same time.
func (r *AuditReport) Merge(other AuditReport) {
	r.FileCount += other.FileCount
	r.UnreadableCount += other.UnreadableCount
	r.CacheHitCount += other.CacheHitCount
	r.Seconds = max(r.Seconds, other.Seconds)
}
