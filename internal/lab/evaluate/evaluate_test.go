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

func TestInvalidOptionsAreNamed(t *testing.T) {
	for expected, modify := range map[string]func(*Options){
		`scenario is "other"`: func(o *Options) { o.Scenarios = []string{"other"} },
		"scenarios is empty":  func(o *Options) { o.Scenarios = nil },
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
