package reference

import (
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
)

var errIsolation error

func TestMain(m *testing.M) {
	errIsolation = homelink.Isolate()
	os.Exit(m.Run())
}

func skipWithoutKernelSupport(t *testing.T) {
	if errIsolation != nil {
		testutil.ReportMissingPrerequisite(t, errIsolation)
	}
	if err := CheckEmulation(); err != nil {
		testutil.ReportMissingPrerequisite(t, err)
	}
}

func buildExecutable(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "holdfast")
	if output, err := exec.Command("go", "build", "-o", path, "../../../cmd/holdfast").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return path
}

// runShortPhase fails unless files are read correctly from peers.
func runShortPhase(t *testing.T, options Options) *PhaseReport {
	phase, err := ParsePhase("scan,online=1,cache=1,warmup=0s,duration=3s,drain=5s,reads=0.3", NewDefaultPhase())
	testutil.RequireNoError(t, err)
	options.MemberCount, options.FileCount, options.GatewayCount, options.PreloadDelay, options.Phases = 30, 10, 2, 0, []Phase{phase}
	options.CoordinatorCount, options.GatewayCoreCount, options.Placement = 1, 0, placementNoon
	options.Directories, options.Logger = []string{t.TempDir()}, slog.New(slog.DiscardHandler)
	report, err := Run(t.Context(), options)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, report.Err())
	p := report.Phases[0]
	if p.ReadBytes == 0 || p.Counters[fetchedBytesCounter] == 0 || p.Roofline.ReachableCount < int(p.ReadCount) {
		t.Errorf("phase is %+v; expected bytes from peers, and holders of every file", p)
	}
	return p
}

func TestDemoReadsWithoutEmulatedLinks(t *testing.T) {
	if runtime.GOOS == "windows" || (errIsolation != nil && homelink.IsIsolated()) {
		t.Skip("needs Unix and a loopback device")
	}
	options := NewDemoOptions()
	options.UsesLoopback, options.Executable, options.Settings.Target, options.Settings.Floor = true, buildExecutable(t), 3, 3
	if p := runShortPhase(t, options); p.Households.Count != 0 {
		t.Errorf("measured %d homes; expected none", p.Households.Count)
	}
}

func TestRunMeasuresEveryPhaseOfASmallCluster(t *testing.T) {
	skipWithoutKernelSupport(t)
	options := NewDefaultOptions()
	options.MemberCount, options.FileCount, options.GatewayCount, options.PreloadDelay = 20, 10, 3, 0
	options.Settings.ReplicaCount, options.Settings.Target, options.Settings.Floor = 3, 3, 3
	options.GatewayCoreCount, options.CappedShare = 0, 0.1
	options.Directories, options.Executable, options.Logger = []string{t.TempDir(), t.TempDir()}, buildExecutable(t), slog.New(slog.DiscardHandler)
	for _, text := range []string{"evening,hours=1,cache=0", "scan,fault=kill,client=owner,online=1,protocol=http"} {
		phase, err := ParsePhase(text+",warmup=0s,duration=3s,drain=0s,reads=0.3", NewDefaultPhase())
		testutil.RequireNoError(t, err)
		options.Phases = append(options.Phases, phase)
	}
	report, err := Run(t.Context(), options)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, report.Err())
	for _, p := range report.Phases {
		if p.ReadCount == 0 || p.ReadCount != p.InTimeCount+p.MissCount+p.UnfinishedCount || p.PeerBytesPerByte == 0 || p.Households.Count == 0 {
			t.Errorf("phase is %+v; expected reads from peers, each with one result", p)
		}
	}
	if evening, scan := report.Phases[0], report.Phases[1]; evening.Churn.DepartureCount == 0 || scan.Roofline.ReachableCount < int(scan.ReadCount) {
		t.Errorf("churn is %+v and roofline is %+v; expected departures, and %d reachable reads", evening.Churn, scan.Roofline, scan.ReadCount)
	}
	if evening := report.Phases[0]; evening.KilledShardCount == 0 {
		t.Errorf("phase is %+v; expected the kill of a coordinator that leads shards", evening)
	}
	for _, directory := range options.Directories {
		if entries, _ := os.ReadDir(directory); len(entries) > 0 {
			t.Errorf("the run left %v", entries)
		}
	}
}
