package simulate

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/trace"
)

func TestLowUplinkTimeIsExact(t *testing.T) {
	// Three holders have 4.5 Mbit/s together, and two have 3.
	source := buildSteadyTrace(3)
	for index := range source.Peers {
		source.Peers[index].UplinkBytesPerSecond = 187_500
	}
	source.Peers[0].RemoveInterval(50*time.Hour+7*time.Second, 50*time.Hour+367*time.Second)
	report := runSimulation(t, source, configureOneVolume)
	if math.Abs(report.WorstHourLowUplinkPPM-100_000) > 1 || report.UnavailablePPM != 0 || report.LastQuarter.LowUplinkPPM != 0 {
		t.Errorf("got %+v; expected low uplink for a tenth of one hour, before the last quarter", report.PeriodReport)
	}
}

func TestCausesAddUpToAllRepair(t *testing.T) {
	report := runSimulation(t, trace.Generate(trace.GenerateOptions{PeerCount: 200, Days: 60, Seed: 1}), func(options *Options) {
		options.BytesPerPeer, options.Step, options.EndDay = 2e9, time.Minute, 40
	})
	causes := report.RepairBreakdown
	sum := causes.Replacement + causes.LongAbsence + causes.Routine + causes.Incomplete + causes.Verification
	if math.Abs(sum/report.RepairPercentPerDay-1) > 0.01 || min(causes.Replacement, causes.LongAbsence, causes.Routine) <= 0 {
		t.Errorf("the causes are %+v; expected positive ones that add up to %v", causes, report.RepairPercentPerDay)
	}
}

func TestOnlyPermanentDeparturesAndWipesDestroyCopies(t *testing.T) {
	source := buildSteadyTrace(4)
	source.Duration = 30 * day
	source.Peers[0].Sessions = []trace.Session{{End: source.Duration}}
	source.Peers[1].Sessions = []trace.Session{{End: 2 * day}}
	source.Peers[2].Sessions = []trace.Session{{End: 2 * day}, {Start: 3 * day, End: source.Duration, Wiped: true}}
	source.Peers[3].Sessions = []trace.Session{{End: 2 * day}, {Start: 20 * day, End: source.Duration}}
	report := runSimulation(t, source, func(options *Options) {
		options.WarmupDays, options.PreloadedVolumeCount, options.EndDay, options.Settings.Floor = 0, 1, 10, 1
	})
	if actual := report.RepairBreakdown.Destroyed; math.Abs(actual-20) > 0.01 {
		t.Errorf("%v%% are destroyed per day; expected two copies in ten days", actual)
	}
}

func TestReadsFollowIdleUplinks(t *testing.T) {
	source, options := buildSteadyTrace(3), NewDefaultOptions()
	source.Peers[0].UplinkBytesPerSecond = 4e6
	configureOneVolume(&options)
	options.PreloadedVolumeCount, options.ShardCount, options.ReadBytesPerSecond = 1, 1, 1e6
	s, err := newSimulation(source, options)
	if err != nil {
		t.Fatal(err)
	}
	for s.now < 3*time.Hour {
		s.runStep()
	}
	for index, p := range s.peers {
		if math.Abs(p.readRate/p.uplink-0.5) > 0.01 {
			t.Errorf("peer %d serves %v of %v bytes per second; expected half", index, p.readRate, p.uplink)
		}
	}
}

func TestLateReadsFollowUplinkAndLoad(t *testing.T) {
	for _, test := range []struct {
		name                             string
		uplink, rate, minShare, maxShare float64
	}{
		{"two idle holders have 4 Mbit/s together", 250e3, 1e-3, 0, 0},
		// At 2 Mbit/s, reads above 0.4 MB are late. That is 0.745 sigma below the median size.
		{"half of that", 125e3, 1e-3, 0.76, 0.78},
		{"a light load", 5e6, 1e6, 0, 1e-3},
		{"twice the capacity", 5e6, 20e6, 0.5, 0.95},
	} {
		volumes := [][]holderShare{{{peerIndex: 0}, {peerIndex: 1}}}
		share := estimateLateShare([]float64{test.uplink, test.uplink}, volumes, test.rate, rand.New(rand.NewPCG(1, 1)))
		if share < test.minShare || share > test.maxShare {
			t.Errorf("%s: %v of reads are late; expected %v to %v", test.name, share, test.minShare, test.maxShare)
		}
	}
}
