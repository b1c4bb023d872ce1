package load

import (
	"fmt"
	"math"
	"sync"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"
)

const maxRecordedLatency = time.Hour

// recorder accumulates the results of one run. It is safe for concurrent use.
type recorder struct {
	start        time.Time
	hourDuration time.Duration

	mutex                                   sync.Mutex
	report                                  Report
	readLatency, uploadLatency, scheduleLag *hdrhistogram.Histogram
	hourLatencies                           []*hdrhistogram.Histogram
	answeredCount, cacheHitCount, readBytes int64
	previousStatus                          *Status
	unreachableShareSum                     float64
}

func newRecorder(options *Options) *recorder {
	r := &recorder{
		start:        time.Now(),
		hourDuration: time.Duration(math.Ceil(min(float64(time.Hour)/options.TimeScale, math.MaxInt64/2))),
		readLatency:  newHistogram(3), uploadLatency: newHistogram(3), scheduleLag: newHistogram(2),
		report: Report{MissCauses: map[string]int64{}, RefusalCauses: map[string]int64{}},
	}
	for hour := range int((options.Duration-1)/r.hourDuration) + 1 {
		r.report.Hours = append(r.report.Hours, HourReport{Hour: hour})
		r.hourLatencies = append(r.hourLatencies, newHistogram(2))
	}
	return r
}

func newHistogram(significantDigits int) *hdrhistogram.Histogram {
	return hdrhistogram.New(1, maxRecordedLatency.Microseconds(), significantDigits)
}

func recordLatency(histogram *hdrhistogram.Histogram, latency time.Duration) {
	_ = histogram.RecordValue(min(max(latency, 0), maxRecordedLatency).Microseconds()) // The value is within range.
}

func getPercentileMilliseconds(histogram *hdrhistogram.Histogram, percentile float64) float64 {
	return float64(histogram.ValueAtPercentile(percentile)) / 1000
}

func computeRatio(numerator, denominator int64) float64 {
	if denominator == 0 {
		return 0
	}
	return float64(numerator) / float64(denominator)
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
		latency = max(latency, ComputeReadDeadline(read.file.size))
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
	recordLatency(r.readLatency, latency)
	recordLatency(r.hourLatencies[index], latency)
	recordLatency(r.scheduleLag, lag)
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
	recordLatency(r.uploadLatency, latency)
}

// buildReport is called once, after the last request has ended.
func (r *recorder) buildReport(elapsed time.Duration) (*Report, error) {
	report := &r.report
	for index := range report.Hours {
		hour := &report.Hours[index]
		hour.MissRate = computeRatio(hour.MissCount, hour.ReadCount)
		hour.P50Milliseconds = getPercentileMilliseconds(r.hourLatencies[index], 50)
		hour.P99Milliseconds = getPercentileMilliseconds(r.hourLatencies[index], 99)
		report.ReadCount += hour.ReadCount
		report.MissCount += hour.MissCount
		report.UploadCount += hour.UploadCount
		report.RefusedUploadCount += hour.RefusedUploadCount
		if hour.MissCount > report.Hours[report.WorstHour].MissCount {
			report.WorstHour = index
		}
	}
	report.Seconds, report.HourSeconds = max(elapsed, time.Microsecond).Seconds(), r.hourDuration.Seconds()
	report.WorstHourMissRate = report.Hours[report.WorstHour].MissRate
	report.MissRate = computeRatio(report.MissCount, report.ReadCount)
	report.RefusedUploadShare = computeRatio(report.RefusedUploadCount, report.UploadCount)
	report.CacheHitRate = computeRatio(r.cacheHitCount, r.answeredCount)
	report.ReadsPerSecond = float64(report.ReadCount-report.MissCount) / report.Seconds
	report.ReadBytesPerSecond = float64(r.readBytes) / report.Seconds
	report.P50Milliseconds = getPercentileMilliseconds(r.readLatency, 50)
	report.P99Milliseconds = getPercentileMilliseconds(r.readLatency, 99)
	report.P999Milliseconds = getPercentileMilliseconds(r.readLatency, 99.9)
	report.MaxMilliseconds = getPercentileMilliseconds(r.readLatency, 100)
	report.UploadP50Milliseconds = getPercentileMilliseconds(r.uploadLatency, 50)
	report.UploadP99Milliseconds = getPercentileMilliseconds(r.uploadLatency, 99)
	report.ScheduleLagP99Milliseconds = getPercentileMilliseconds(r.scheduleLag, 99)
	report.MeanUnreachableShare = r.unreachableShareSum / float64(max(report.StatusSampleCount, 1))

	readHistogram, err := r.readLatency.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, fmt.Errorf("encode read histogram: %w", err)
	}
	uploadHistogram, err := r.uploadLatency.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, fmt.Errorf("encode upload histogram: %w", err)
	}
	report.ReadHistogram, report.UploadHistogram = string(readHistogram), string(uploadHistogram)
	return report, nil
}
