package simulate

import (
	"math"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
)

// simulateAvailablePeers runs 200 peers that are online 70% of the time.
func simulateAvailablePeers(t *testing.T, description trace.GenerateOptions, configure func(*Options)) *Report {
	t.Helper()
	description.PeerCount, description.Seed, description.AbsenceReduction = 200, 1, 0.35
	options := NewDefaultOptions()
	options.BytesPerPeer, options.Step, options.IsSerial = 5e8, 15*time.Minute, true
	configure(&options)
	report, err := Run(t.Context(), trace.Generate(description), options)
	testutil.RequireNoError(t, err)
	return report
}

func TestCopiesDoNotErode(t *testing.T) {
	t.Parallel()
	for floor, maxLossPPM := range map[int]float64{6: 100, 3: 400} {
		report := simulateAvailablePeers(t, trace.GenerateOptions{Days: 180}, func(o *Options) { o.Settings.Floor, o.ReadBytesPerSecond = floor, 0 })
		if p := report.LastQuarter; p.ExpectedLossPPM > maxLossPPM || p.MeanExistingCopies < 7 || p.MeanExistingCopies > 9 || report.MaxCountedCopies > 12 {
			t.Errorf("floor %d: expected loss is %.0f ppm with %.2f copies, at most %d; expected at most %v ppm with 7 to 9, at most 12",
				floor, p.ExpectedLossPPM, p.MeanExistingCopies, report.MaxCountedCopies, maxLossPPM)
		}
		if isHigher := report.BelowFloorFileHours > report.BelowThreeFileHours; report.BelowThreeFileHours == 0 || isHigher != (floor > 3) {
			t.Errorf("floor %d: %d file-hours are below it, and %d below three", floor, report.BelowFloorFileHours, report.BelowThreeFileHours)
		}
	}
}

func TestDurabilityFollowsFromCopyCounts(t *testing.T) {
	var report PeriodReport
	report.summarizeDurability([]HourReport{{copyHistogram: copyHistogram{4: 1, 8: 1}}, {}, {copyHistogram: copyHistogram{5: 2}}})
	if expected := (8100 + 2*2430 + 65.61) / 4; math.Abs(report.ExpectedLossPPM-expected) > 0.01 || report.LowCopyShare != 0.25 || report.MeanExistingCopies != 5.5 {
		t.Errorf("got %v ppm, a low copy share of %v and %v copies; expected %v, 0.25 and 5.5", report.ExpectedLossPPM, report.LowCopyShare, report.MeanExistingCopies, expected)
	}
}

func TestMassDepartureDestroysItsShareOfCopies(t *testing.T) {
	report := simulateAvailablePeers(t, trace.GenerateOptions{Days: 30}, func(o *Options) {
		o.EndDay, o.Scenario.DepartureShare, o.Scenario.DepartureDay = 11, 0.5, 10.9
	})
	if actual := report.LastQuarter.MeanExistingCopies; actual < 3.5 || actual > 5.5 {
		t.Errorf("%.2f copies exist after half of the peers left; expected 3.5 to 5.5", actual)
	}
}

func TestTrafficCapsLowerTheOnlineUplink(t *testing.T) {
	measureUplink := func(readRate int64) float64 {
		report := simulateAvailablePeers(t, trace.GenerateOptions{Days: 12, CappedShare: 1}, func(o *Options) {
			// With larger volumes, some fast peers hold none by chance, and serve no reads.
			o.RooflineDay, o.ReadBytesPerSecond, o.VolumeBytes = 11, readRate, 32<<20
		})
		return report.Hours[len(report.Hours)-1].OnlineUplinkBytesPerSecond
	}
	if idle, busy := measureUplink(0), measureUplink(1e6); busy <= 0 || busy > idle/10 {
		t.Errorf("the online uplink is %.0f bytes per second with reads, and %.0f without; expected at most a tenth", busy, idle)
	}
}
