package stats

import (
	"fmt"
	"slices"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"
)

const maxRecordedLatency = time.Hour

// Percentiles summarizes latencies in milliseconds. Every field is 0 if there is no latency.
type Percentiles struct{ P50, P99, P999, Max float64 }

// ComputePercentiles sorts latencies in place, and returns their exact percentiles.
func ComputePercentiles(latencies []time.Duration) Percentiles {
	count := len(latencies)
	if count == 0 {
		return Percentiles{}
	}
	slices.Sort(latencies)
	getMilliseconds := func(index int) float64 { return 1000 * latencies[index].Seconds() }
	return Percentiles{P50: getMilliseconds(count / 2), P99: getMilliseconds(count * 99 / 100), P999: getMilliseconds(count * 999 / 1000), Max: getMilliseconds(count - 1)}
}

// Histogram counts latencies in microseconds, in constant memory. It is not safe for concurrent use.
type Histogram struct{ counts *hdrhistogram.Histogram }

// NewHistogram returns an empty histogram whose values keep significantDigits decimal digits.
func NewHistogram(significantDigits int) Histogram {
	return Histogram{hdrhistogram.New(1, maxRecordedLatency.Microseconds(), significantDigits)}
}

// RecordLatency counts latency, clamped to between 0 and one hour.
func (h Histogram) RecordLatency(latency time.Duration) {
	_ = h.counts.RecordValue(min(max(latency, 0), maxRecordedLatency).Microseconds()) // The value is within range.
}

// ComputePercentiles returns the percentiles of the recorded latencies.
func (h Histogram) ComputePercentiles() Percentiles {
	return Percentiles{P50: h.ComputePercentile(50), P99: h.ComputePercentile(99), P999: h.ComputePercentile(99.9), Max: h.ComputePercentile(100)}
}

// ComputePercentile returns the latency in milliseconds at percentile, which is from 0 to 100.
func (h Histogram) ComputePercentile(percentile float64) float64 {
	return float64(h.counts.ValueAtPercentile(percentile)) / 1000
}

// Encode returns the histogram in HdrHistogram's compressed V2 encoding.
func (h Histogram) Encode() (string, error) {
	encoding, err := h.counts.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return "", fmt.Errorf("encode latency histogram: %w", err)
	}
	return string(encoding), nil
}

// MergeEncoded adds the histograms that Encode returned as encodings.
func (h Histogram) MergeEncoded(encodings ...string) error {
	for _, encoding := range encodings {
		decoded, err := hdrhistogram.Decode([]byte(encoding))
		if err != nil {
			return fmt.Errorf("decode latency histogram: %w", err)
		}
		h.counts.Merge(decoded)
	}
	return nil
}
