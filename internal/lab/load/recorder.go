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
	options      *Options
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
		options: options, start: time.Now(),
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
		report.Hours[index].P50Milliseconds = getPercentileMilliseconds(r.hourLatencies[index], 50)
		report.Hours[index].P99Milliseconds = getPercentileMilliseconds(r.hourLatencies[index], 99)
	}
	report.sumHours()
	report.Seconds, report.HourSeconds = max(elapsed, time.Microsecond).Seconds(), r.hourDuration.Seconds()
	report.CacheHitRate = computeRatio(r.cacheHitCount, r.answeredCount)
	report.ReadsPerSecond = float64(report.ReadCount-report.MissCount) / report.Seconds
	report.ReadBytesPerSecond = float64(r.readBytes) / report.Seconds
	report.ScheduleLagP99Milliseconds = getPercentileMilliseconds(r.scheduleLag, 99)
	report.MeanUnreachableShare = r.unreachableShareSum / float64(max(report.StatusSampleCount, 1))
	return report, report.setLatencies(r.readLatency, r.uploadLatency)
}

// sumHours derives the totals and the miss rates from the hours' counts.
func (r *Report) sumHours() {
	r.ReadCount, r.MissCount, r.UploadCount, r.RefusedUploadCount, r.WorstHour = 0, 0, 0, 0, 0
	for index := range r.Hours {
		hour := &r.Hours[index]
		hour.MissRate = computeRatio(hour.MissCount, hour.ReadCount)
		r.ReadCount += hour.ReadCount
		r.MissCount += hour.MissCount
		r.UploadCount += hour.UploadCount
		r.RefusedUploadCount += hour.RefusedUploadCount
		if hour.MissCount > r.Hours[r.WorstHour].MissCount {
			r.WorstHour = index
		}
	}
	r.WorstHourMissRate = r.Hours[r.WorstHour].MissRate
	r.MissRate = computeRatio(r.MissCount, r.ReadCount)
	r.RefusedUploadShare = computeRatio(r.RefusedUploadCount, r.UploadCount)
}

// setLatencies stores the histograms and their percentiles.
func (r *Report) setLatencies(readLatency, uploadLatency *hdrhistogram.Histogram) error {
	r.P50Milliseconds = getPercentileMilliseconds(readLatency, 50)
	r.P99Milliseconds = getPercentileMilliseconds(readLatency, 99)
	r.P999Milliseconds = getPercentileMilliseconds(readLatency, 99.9)
	r.MaxMilliseconds = getPercentileMilliseconds(readLatency, 100)
	r.UploadP50Milliseconds = getPercentileMilliseconds(uploadLatency, 50)
	r.UploadP99Milliseconds = getPercentileMilliseconds(uploadLatency, 99)
	readHistogram, err := readLatency.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return fmt.Errorf("encode read histogram: %w", err)
	}
	uploadHistogram, err := uploadLatency.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return fmt.Errorf("encode upload histogram: %w", err)
	}
	r.ReadHistogram, r.UploadHistogram = string(readHistogram), string(uploadHistogram)
	return nil
}
