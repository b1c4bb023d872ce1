package simulate

import (
	"fmt"
	"math"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/policy"
)

func runSimulation(t *testing.T, source *trace.Trace, modify func(*Options)) *Report {
	t.Helper()
	options := NewDefaultOptions()
	modify(&options)
	report, err := Run(t.Context(), source, options)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// buildSteadyTrace returns peers that are online for 101 hours, each on its own ISP, with uplinks of 1 MB/s.
func buildSteadyTrace(peerCount int) *trace.Trace {
	result := &trace.Trace{Duration: 101 * time.Hour}
	for index := range peerCount {
		result.Peers = append(result.Peers, trace.Peer{
			ID: fmt.Sprint(index), ISP: fmt.Sprint("isp-", index), HasTimeZone: true, CapacityBytes: 1e12, UplinkBytesPerSecond: 1e6,
			Sessions: []trace.Session{{End: result.Duration}},
		})
	}
	return result
}

// configureOneVolume stores one volume of 600 MB on three peers, without reads.
func configureOneVolume(options *Options) {
	options.WarmupDays, options.BytesPerPeer, options.VolumeBytes, options.ReadBytesPerSecond = 0, 1, 600e6, 0
	options.Settings.Target, options.Settings.Floor = 3, 3
}

func TestUnreachableTimeIsExact(t *testing.T) {
	source := buildSteadyTrace(3)
	for index := range source.Peers {
		source.Peers[index].RemoveInterval(50*time.Hour+7*time.Second, 50*time.Hour+907*time.Second)
	}
	report := runSimulation(t, source, configureOneVolume)
	if math.Abs(report.WorstHourUnavailablePPM-250_000) > 1 || report.RepairBytes != 0 || report.LostFiles != 0 || report.CopiesWrittenPerFile != 3 {
		t.Errorf("got %+v; expected a quarter of one hour unreachable, and only the initial copies", report)
	}
}

func TestRepairBytesFollowUplinkAndIncludeCancelledTransfers(t *testing.T) {
	for absence, expected := range map[time.Duration]Report{
		10 * time.Second:  {},
		330 * time.Second: {StartedRepairs: 1, RepairBytes: 300e6},
		time.Hour:         {StartedRepairs: 1, CompletedRepairs: 1, RepairBytes: 600e6},
	} {
		// Peer 3 joins after the upload, so it is the destination.
		source := buildSteadyTrace(4)
		source.Peers[3].Sessions[0].Start = 40 * time.Hour
		source.Peers[0].RemoveInterval(50*time.Hour, 50*time.Hour+absence)
		report := runSimulation(t, source, func(options *Options) {
			configureOneVolume(options)
			options.Settings.Name = policy.NameCarbonite
		})
		if report.StartedRepairs != expected.StartedRepairs || report.CompletedRepairs != expected.CompletedRepairs || report.RepairBytes != expected.RepairBytes {
			t.Errorf("absence of %v: %d started, %d completed, %d bytes; expected %+v", absence, report.StartedRepairs, report.CompletedRepairs, report.RepairBytes, expected)
		}
	}
}

func TestWipingEveryHolderLosesFiles(t *testing.T) {
	source := buildSteadyTrace(3)
	for index := range source.Peers {
		source.Peers[index].Sessions = []trace.Session{{End: 50 * time.Hour}, {Start: 51 * time.Hour, End: source.Duration, Wiped: true}}
	}
	if report := runSimulation(t, source, configureOneVolume); report.LostFiles != 400 {
		t.Errorf("%d files are lost; expected the volume's 400", report.LostFiles)
	}
}

func TestUploadsAreRefusedWithoutThreeGroups(t *testing.T) {
	if report := runSimulation(t, buildSteadyTrace(2), configureOneVolume); report.UploadsRefusedPercent != 100 {
		t.Errorf("%v%% of uploads are refused; expected 100%%", report.UploadsRefusedPercent)
	}
}

func TestResultDoesNotDependOnCoreCount(t *testing.T) {
	source := trace.Generate(trace.GenerateOptions{PeerCount: 60, Days: 10, Seed: 1})
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	serial := runSimulation(t, source, func(*Options) {})
	runtime.GOMAXPROCS(4)
	if parallel := runSimulation(t, source, func(*Options) {}); !reflect.DeepEqual(serial, parallel) {
		t.Errorf("got %+v on one core and %+v on four", serial, parallel)
	}
}

func TestPoliciesRankAsExpected(t *testing.T) {
	options := NewDefaultOptions()
	options.BytesPerPeer, options.Step = 2e9, time.Minute
	comparison, err := Compare(t.Context(), trace.Generate(trace.GenerateOptions{PeerCount: 200, Days: 15, Seed: 1}), options)
	if err != nil {
		t.Fatal(err)
	}
	if err := comparison.SavePlot(filepath.Join(t.TempDir(), "plot.png")); err != nil {
		t.Error(err)
	}
	order := []string{NameOracle, policy.NameHoldfast, policy.NameCarbonite, policy.NameTotalRecall, policy.NameEager}
	for index, name := range order[1:] {
		if lower, higher := comparison.findRun(order[index]).RepairBytes, comparison.findRun(name).RepairBytes; 2*lower >= higher {
			t.Errorf("%s repairs %d bytes and %s repairs %d; expected over twice as many", order[index], lower, name, higher)
		}
	}
	own := comparison.findRun(policy.NameHoldfast).Report
	if own.MaxCountedCopies > 12 || own.LostFiles > 0 || own.UnavailablePPM > 20 || own.StablePeerStorageShare > 0.15 {
		t.Errorf("holdfast misses a target: %+v", own)
	}
	if share := comparison.findRun(policy.NameMostAvailable).StablePeerStorageShare; share < 0.25 {
		t.Errorf("most-available stores %.2f of the bytes on the stable peers; expected a pile-up", share)
	}
	if series := comparison.buildTradeOffPanel().Series; len(series) != 3 {
		t.Errorf("the trade-off panel has %d series; expected Holdfast and two floors of Carbonite", len(series))
	}
}

func TestScenarioCutsOffSelectedPeersAndHidesLabels(t *testing.T) {
	source := buildSteadyTrace(3)
	report := runSimulation(t, source, func(options *Options) {
		configureOneVolume(options)
		options.Scenario = Scenario{OutageTimeZone: "+0", OutageDays: []float64{2}, OutageHours: 12, StripLabels: 1}
	})
	if outage := report.Outages[0]; outage.PeerCount != 3 || math.Abs(outage.UnavailablePPM-1e6) > 1 || outage.RecoverySeconds != 12*3600 {
		t.Errorf("got %+v; expected every file to be unreachable for 12 hours", outage)
	}
	if len(source.Peers[0].Sessions) != 1 || source.Peers[0].ISP == "" {
		t.Errorf("the source trace was modified: %+v", source.Peers[0])
	}
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	for expected, modify := range map[string]func(*Options){
		`policy is "other"`:    func(o *Options) { o.Settings.Name = "other" },
		"floor is 9":           func(o *Options) { o.Settings.Floor = 9 },
		"warm-up days is NaN":  func(o *Options) { o.WarmupDays = math.NaN() },
		"warm-up days is 7":    func(*Options) {},
		"step is 7s":           func(o *Options) { o.Step = 7 * time.Second },
		"expected at most":     func(o *Options) { o.WarmupDays, o.VolumeBytes = 0, 1 },
		"needs both its days":  func(o *Options) { o.Scenario.OutageISP = "a" },
		`outage ISP is "none"`: func(o *Options) { o.Scenario.OutageISP, o.Scenario.OutageDays = "none", []float64{1} },
	} {
		options := NewDefaultOptions()
		modify(&options)
		if _, err := Run(t.Context(), buildSteadyTrace(3), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v; expected one that contains %q", err, expected)
		}
	}
}
