package validate

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/simulate"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/policy"
)

func TestSimulationCoversWindowOfReplay(t *testing.T) {
	options := NewDefaultOptions().Replay
	options.PeerCount, options.Hours, options.Settings.Policy = 50, 30, policy.NameHoldfast
	subset, err := selectPeers(trace.Generate(trace.GenerateOptions{PeerCount: 80, Days: 12, Seed: 1}), &options)
	if err != nil {
		t.Fatal(err)
	}
	converted := convertOptions(&options, 200, 1)
	report, err := simulate.Run(t.Context(), subset, converted)
	if err != nil {
		t.Fatal(err)
	}
	if len(subset.Peers) != 50 || report.Volumes != 200 || len(report.Hours) != 30 || report.Hours[0].Hour != 7*24 || converted.DetectionDelay != 18*time.Minute {
		t.Errorf("simulated %d peers and %d volumes for %d hours from hour %d, with detection after %v; expected 50, 200, 30, 168 and 18m",
			len(subset.Peers), report.Volumes, len(report.Hours), report.Hours[0].Hour, converted.DetectionDelay)
	}
}

func TestWindowAndPeersMustFitTrace(t *testing.T) {
	source := trace.Generate(trace.GenerateOptions{PeerCount: 20, Days: 9, Seed: 1})
	for hours, expected := range map[float64]string{48: "hours is 48", 2.5: "hours is 2.5", 24: "peers is 520"} {
		options := NewDefaultOptions()
		options.Replay.Hours = hours
		if _, err := Run(t.Context(), source, options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v; expected one that contains %q", err, expected)
		}
	}
}

func TestCorrelation(t *testing.T) {
	for expected, second := range map[float64][]float64{1: {2, 4, 6}, -1: {9, 8, 7}, 0.5: {1, 3, 2}, 0: {5, 5, 5}} {
		if actual := computeCorrelation([]float64{1, 2, 3}, second); math.Abs(actual-expected) > 1e-9 {
			t.Errorf("correlation with %v is %v; expected %v", second, actual, expected)
		}
	}
}
