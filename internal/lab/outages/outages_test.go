package outages

import (
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/lab/simulate"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/policy"
)

func newTestOptions() Options {
	options := Options{Simulation: simulate.NewDefaultOptions(), Baselines: []string{policy.NameCarbonite}, ZoneCount: 1}
	options.Simulation.BytesPerPeer, options.Simulation.ReadBytesPerSecond, options.Simulation.Step = 2e9, 0, 4*options.Simulation.Step
	options.Simulation.Scenario.OutageDays = []float64{9.5}
	return options
}

func TestLosingLargestZoneLeavesFewerFilesUnreachableThanCarbonite(t *testing.T) {
	source := trace.Generate(trace.GenerateOptions{PeerCount: 400, Days: 11, Seed: 1})
	report, err := Run(t.Context(), source, newTestOptions())
	if err != nil {
		t.Fatal(err)
	}
	own, baseline := report.Results[0], report.Results[1]
	if own.Target.TimeZone != "0" || own.LostFiles != 0 || own.Outages[0].UnavailablePPM >= baseline.Outages[0].UnavailablePPM {
		t.Errorf("%v: %d files are lost and the outage is %+v; Carbonite's is %+v", own.Target, own.LostFiles, own.Outages, baseline.Outages)
	}
}

// Only a few volumes have every holder at one ISP, and some traces have none, so the test sums several traces.
func TestObservedOutageProtectsAgainstUndeclaredISP(t *testing.T) {
	options := newTestOptions()
	options.Baselines, options.ZoneCount, options.ISPCount, options.Simulation.Scenario.StripLabels = nil, 0, 1, 1
	var unobservedPPM float64
	for seed := uint64(1); seed <= 3; seed++ {
		source := trace.Generate(trace.GenerateOptions{PeerCount: 400, Days: 11, Seed: seed, HasTrueLabels: true})
		var unavailablePPM, repairPercent []float64
		for _, options.ObservedDay = range []float64{0, 4.5} {
			report, err := Run(t.Context(), source, options)
			if err != nil {
				t.Fatal(err)
			}
			outage := report.Results[0].Outages[0]
			unavailablePPM, repairPercent = append(unavailablePPM, outage.UnavailablePPM), append(repairPercent, outage.RepairPercent)
		}
		if unavailablePPM[1] > unavailablePPM[0]/2 || repairPercent[1] >= repairPercent[0]/2 {
			t.Errorf("seed %d: without and with an observed outage, unreachable ppm are %v and repair percentages %v; expected both to fall by half",
				seed, unavailablePPM, repairPercent)
		}
		unobservedPPM += unavailablePPM[0]
	}
	if unobservedPPM == 0 {
		t.Error("no file is unreachable without an observed outage; expected traces in which the protection matters")
	}
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	source := trace.Generate(trace.GenerateOptions{PeerCount: 20, Days: 11, Seed: 1})
	for expected, change := range map[string]func(*Options){
		"outage days":  func(o *Options) { o.Simulation.Scenario.OutageDays = []float64{3} },
		"observed day": func(o *Options) { o.ObservedDay = 10 },
		"zones is 0":   func(o *Options) { o.ZoneCount = 0 },
		"policy is":    func(o *Options) { o.Baselines = []string{"other"} },
	} {
		options := newTestOptions()
		change(&options)
		if _, err := Run(t.Context(), source, options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v; expected one about %q", err, expected)
		}
	}
}
