package stats

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestPercentilesOfKnownLatencies(t *testing.T) {
	var latencies []time.Duration
	histogram := NewHistogram(3)
	if exact, approximate := ComputePercentiles(latencies), histogram.ComputePercentiles(); exact != (Percentiles{}) || approximate != exact {
		t.Errorf("percentiles of no latency are %+v and %+v; expected zeros", exact, approximate)
	}
	for _, seconds := range rand.New(rand.NewPCG(1, 2)).Perm(1001) {
		latency := time.Duration(seconds) * time.Second
		latencies = append(latencies, latency)
		histogram.RecordLatency(latency / 1e6)
	}
	if actual, expected := ComputePercentiles(latencies), (Percentiles{500_000, 990_000, 999_000, 1_000_000}); actual != expected {
		t.Errorf("exact percentiles are %+v; expected %+v", actual, expected)
	}
	if actual, expected := histogram.ComputePercentiles(), (Percentiles{0.5, 0.99, 0.999, 1}); actual != expected {
		t.Errorf("histogram percentiles are %+v; expected %+v", actual, expected)
	}
}

func TestSampleZipfMatchesDistribution(t *testing.T) {
	const rankCount, sampleCount = 10, 100_000
	random := rand.New(rand.NewPCG(1, 2))
	for _, exponent := range []float64{0, 0.5, 0.9, 1, 2} {
		var counts [rankCount]float64
		for range sampleCount {
			counts[SampleZipf(random, rankCount, exponent)]++
		}
		var totalWeight float64
		for index := range counts {
			totalWeight += math.Pow(float64(index+1), -exponent)
		}
		for index, count := range counts {
			expected := sampleCount * math.Pow(float64(index+1), -exponent) / totalWeight
			if math.Abs(count-expected) > 5*math.Sqrt(expected) {
				t.Errorf("exponent %v: index %d has %v samples; expected %.0f", exponent, index, count, expected)
			}
		}
	}
}
