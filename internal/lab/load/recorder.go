package load

import (
	"math"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

// Significant digits of the histograms: those of a whole run's latencies, and the others.
const (
	runLatencyDigits = 3
	coarseDigits     = 2
)

// recorder accumulates the results of one run. It is safe for concurrent use.
type recorder struct {
	options      *Options
	start        time.Time
	hourDuration time.Duration

	mutex                                   sync.Mutex
	report                                  Report
	readLatency, uploadLatency, scheduleLag stats.Histogram
	hourLatencies                           []stats.Histogram
	answeredCount, cacheHitCount, readBytes int64
	previousStatus                          *client.Status
	unreachableShareSum                     float64
}

func newRecorder(options *Options) *recorder {
	r := &recorder{
		options: options, start: time.Now(),
		hourDuration: time.Duration(math.Ceil(min(float64(time.Hour)/options.TimeScale, math.MaxInt64/2))),
		readLatency:  stats.NewHistogram(runLatencyDigits), uploadLatency: stats.NewHistogram(runLatencyDigits),
		scheduleLag: stats.NewHistogram(coarseDigits),
		report:      Report{MissCauses: map[string]int64{}, RefusalCauses: map[string]int64{}},
	}
	r.report.UnconfirmedDeletes = map[string]int64{}
	for hour := range int((options.Duration-1)/r.hourDuration) + 1 {
		r.report.Hours = append(r.report.Hours, HourReport{Hour: hour})
		r.hourLatencies = append(r.hourLatencies, stats.NewHistogram(coarseDigits))
	}
	return r
}

func (r *recorder) getHourIndex(instant time.Time) int {
	return min(max(int(instant.Sub(r.start)/r.hourDuration), 0), len(r.report.Hours)-1)
}

func (r *recorder) recordRead(read scheduledRead, result outcome, latency, lag time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := r.getHourIndex(read.scheduled)
	hour := &r.report.Hours[index]
	hour.ReadCount++
	if result.cause == "" {
		r.readBytes += read.file.size
	} else {
		hour.MissCount++
		r.report.MissCauses[result.cause]++
		// A fast failure must not improve the percentiles.
		latency = max(latency, r.options.computeDeadline(read.file.size))
	}
	if result.cause == "" || result.cause == causeLate {
		r.answeredCount++
		if result.cacheHit {
			r.cacheHitCount++
		}
	}
	if result.retried {
		r.report.ConnectionRetryCount++
	}
	r.readLatency.RecordLatency(latency)
	r.hourLatencies[index].RecordLatency(latency)
	r.scheduleLag.RecordLatency(lag)
}

func (r *recorder) recordUnfinishedRead() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.UnfinishedReadCount++
}

func (r *recorder) recordUpload(scheduled time.Time, size int64, result outcome) {
	latency := time.Since(scheduled)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hour := &r.report.Hours[r.getHourIndex(scheduled)]
	hour.UploadCount++
	if result.retried {
		r.report.ConnectionRetryCount++
	}
	if result.cause != "" {
		hour.RefusedUploadCount++
		r.report.RefusalCauses[result.cause]++
		return
	}
	r.report.UploadedBytes += size
	r.uploadLatency.RecordLatency(latency)
}

// buildReport is called once, after the last request has ended.
func (r *recorder) buildReport(elapsed time.Duration) (*Report, error) {
	report := &r.report
	for index := range report.Hours {
		report.Hours[index].P50Milliseconds = r.hourLatencies[index].ComputePercentile(50)
		report.Hours[index].P99Milliseconds = r.hourLatencies[index].ComputePercentile(99)
	}
	report.sumHours()
	report.Seconds, report.HourSeconds = max(elapsed, time.Microsecond).Seconds(), r.hourDuration.Seconds()
	report.CacheHitRate = stats.DivideOrZero(r.cacheHitCount, r.answeredCount)
	report.ReadsPerSecond = float64(report.ReadCount-report.MissCount) / report.Seconds
	report.ReadBytesPerSecond = float64(r.readBytes) / report.Seconds
	report.ScheduleLagP99Milliseconds = r.scheduleLag.ComputePercentile(99)
	report.MeanUnreachableShare = r.unreachableShareSum / float64(max(report.StatusSampleCount, 1))
	return report, report.setLatencies(r.readLatency, r.uploadLatency)
}
