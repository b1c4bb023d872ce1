package evaluate

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/lab/simulate"
)

func newSmallOptions() Options {
	options := NewDefaultOptions()
	options.Scenarios, options.PeerCount, options.UsesTuningSeeds = []string{"habit-change"}, 40, true
	options.Model.BytesPerPeer, options.Model.Step = 2e9, 5*time.Minute
	return options
}

func TestExtraInitialCopiesCountAsRepairAndBaselinesKeepTheirTarget(t *testing.T) {
	options := newSmallOptions()
	options.Model.Settings.Target, options.Model.Settings.Spare = 10, 2
	options.Model.MaxExtraDestinations = 0 // The written bytes then equal those that peers send.
	report, err := Run(t.Context(), options)
	testutil.RequireNoError(t, err)
	if len(report.Cases) != 2 {
		t.Fatalf("got %d cases; expected one per uplink population", len(report.Cases))
	}
	for _, c := range report.Cases {
		countExtraBytes := func(run *simulate.Report) int64 { return run.WrittenBytes - baselineTarget*run.StoredBytes }
		if expected := float64(countExtraBytes(c.Holdfast)) / float64(c.Carbonite.RepairBytes); math.Abs(c.RepairRatio/expected-1) > 0.01 {
			t.Errorf("%s: the repair ratio is %v; expected %v", c.Uplinks, c.RepairRatio, expected)
		}
		if countExtraBytes(c.Carbonite) != c.Carbonite.RepairBytes || c.Carbonite.MaxCountedCopies <= c.LimitedCarbonite.MaxCountedCopies {
			t.Errorf("%s: got %+v; expected %d initial copies and no copy limit", c.Uplinks, c.Carbonite, baselineTarget)
		}
	}
}

func TestEachDisasterChangesTheResult(t *testing.T) {
	options := newSmallOptions()
	options.Scenarios, options.Populations, options.Disasters, options.Baselines = []string{"60-days"}, []string{"online-70"}, ListDisasters(), nil
	options.Model.ReadBytesPerSecond = 0
	report, err := Run(t.Context(), options)
	testutil.RequireNoError(t, err)
	var summary strings.Builder
	testutil.RequireNoError(t, report.WriteSummary(&summary))
	repairBytes := map[int64]bool{}
	for _, c := range report.Cases {
		repairBytes[c.Holdfast.RepairBytes] = true
	}
	if len(repairBytes) != len(options.Disasters) || strings.Count(summary.String(), "holdfast") != 2*len(options.Disasters) {
		t.Errorf("got %d distinct amounts of repair, and the summary\n%s\nexpected %d, each with two rows", len(repairBytes), summary.String(), len(options.Disasters))
	}
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	for expected, modify := range map[string]func(*Options){
		`scenario is "other"`: func(o *Options) { o.Scenarios = []string{"other"} },
		"seed offset is 90":   func(o *Options) { o.SeedOffset = 90 },
		"scenarios is empty":  func(o *Options) { o.Scenarios = nil },
		`population is "x"`:   func(o *Options) { o.Populations = []string{"x"} },
		`disaster is "x"`:     func(o *Options) { o.Disasters = []string{"x"} },
		`baseline is "x"`:     func(o *Options) { o.Baselines = []string{"x"} },
		"storage scale is 0":  func(o *Options) { o.StorageScale = 0 },
		"floor is 9":          func(o *Options) { o.BaselineFloor = 9 },
		"seed count is 91":    func(o *Options) { o.SeedCount = maxSeedCount + 1 },
		"peers is -1":         func(o *Options) { o.PeerCount = -1 },
	} {
		options := newSmallOptions()
		modify(&options)
		if _, err := Run(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v; expected one that contains %q", err, expected)
		}
	}
}
