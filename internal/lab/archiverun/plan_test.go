package archiverun

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// newTestOptions gives each node its own host, and the servers three sites.
func newTestOptions(scale float64, coordinatorCount, gatewayCount int) PlanOptions {
	options := NewPlanOptions()
	options.Scale, options.Logger = scale, slog.New(slog.DiscardHandler)
	for role, count := range map[string]int{RoleCoordinator: coordinatorCount, RoleGateway: gatewayCount, RolePeers: 1, RoleGenerator: 1} {
		for index := range count {
			options.Hosts[role] = append(options.Hosts[role], fmt.Sprintf("%s%d@site%d", role, index, index%3))
		}
	}
	return options
}

func TestWholePlanHasTheArchivesSizesAndDefaultBudgets(t *testing.T) {
	options := newTestOptions(1, 6, 8)
	p, err := options.buildPlan()
	testutil.RequireNoError(t, err)
	if p.FileCount != 200_000_000 || p.Settings.ShardCount != 84 || p.countVolumes()/1000 != 1200 || p.Settings.ReplicaCount != 3 {
		t.Errorf("the plan has %d files in %d volumes, and the settings %v", p.FileCount, p.countVolumes(), p.Settings)
	}
	if expected := (Budgets{16 << 30, 16 << 30, 5_864_062, 93_824_992}); p.Budgets != expected {
		t.Errorf("budgets are %+v; expected %+v", p.Budgets, expected)
	}
	for _, node := range p.listNodes(RoleCoordinator) {
		if node.DiskBytes/1e9 != 47 {
			t.Errorf("%s needs %d bytes; expected 47 GB, for half of the files", node.getName(), node.DiskBytes)
		}
	}
}

func TestThirtiethKeepsEachRatio(t *testing.T) {
	wholeOptions, options := newTestOptions(1, 6, 8), newTestOptions(1.0/30, 3, 4)
	listRatios := func(options PlanOptions) []float64 {
		p, err := options.buildPlan()
		testutil.RequireNoError(t, err)
		fileCount, gatewayCount := float64(p.FileCount), float64(len(p.listNodes(RoleGateway)))
		return []float64{
			float64(p.countVolumes()) / fileCount, float64(p.GatewayDiskCacheBytes) * gatewayCount / fileCount,
			float64(p.GatewayCacheBytes) * gatewayCount / fileCount, float64(p.GatewayMemoryBytes) * gatewayCount / fileCount,
			float64(p.CoordinatorMemoryBytes) * float64(len(p.listNodes(RoleCoordinator))) / fileCount,
		}
	}
	expected, actual := listRatios(wholeOptions), listRatios(options)
	if !slices.EqualFunc(actual, expected, func(left, right float64) bool { return left/right > 0.999 && left/right < 1.001 }) {
		t.Errorf("volumes, caches and memory for each file are %v; expected %v", actual, expected)
	}
}

func TestInvalidPlansAreRefused(t *testing.T) {
	for expected, edit := range map[string]func(*PlanOptions){
		"scale is 0":           func(o *PlanOptions) { o.Scale = 0 },
		"gateway has no host":  func(o *PlanOptions) { o.Hosts[RoleGateway] = nil },
		"role peers twice":     func(o *PlanOptions) { o.Hosts[RolePeers] = []string{"a", "a"} },
		`is "a:1"`:             func(o *PlanOptions) { o.Hosts[RoleGateway] = []string{"a:1"} },
		"base port is 65534":   func(o *PlanOptions) { o.BasePort = 65534 },
		"time scale is 0":      func(o *PlanOptions) { o.TimeScale = 0 },
		"lost share is 2":      func(o *PlanOptions) { o.LostShare = 2 },
		"mean file size is 10": func(o *PlanOptions) { o.MeanFileSize = 10 },
	} {
		options := newTestOptions(0.01, 3, 3)
		if edit(&options); !strings.Contains(fmt.Sprint(options.Validate()), expected) {
			t.Errorf("error is %v; expected it to contain %q", options.Validate(), expected)
		}
	}
}

func TestHoldersFollowTheTraceAndTheLimits(t *testing.T) {
	p, err := WritePlan(t.Context(), filepath.Join(t.TempDir(), "plan"), newTestOptions(0.0005, 1, 1))
	testutil.RequireNoError(t, err)
	holders, err := p.loadHolders()
	testutil.RequireNoError(t, err)
	warmup, err := p.loadWarmup()
	testutil.RequireNoError(t, err)
	volumes, replayOptions := slices.Concat(holders...), p.makeReplayOptions()
	if len(volumes) != 600 || p.MeanCopyCount <= float64(p.Settings.Target) {
		t.Errorf("%d volumes have a mean of %v copies; expected 600, with some from repairs", len(volumes), p.MeanCopyCount)
	}
	for index, peerIndexes := range volumes {
		distinctCount := len(slices.Compact(slices.Sorted(slices.Values(peerIndexes))))
		if distinctCount != len(peerIndexes) || distinctCount < 3 || distinctCount > p.Settings.GetCopyLimit() {
			t.Fatalf("volume %d has the holders %v; expected 3 to %d distinct ones", index, peerIndexes, p.Settings.GetCopyLimit())
		}
		for _, peerIndex := range peerIndexes {
			if start := warmup.Peers[peerIndex].Sessions[0].Start; start > replayOptions.GetWarmupDuration() {
				t.Fatalf("volume %d is on a peer that joins at %v, after the warm-up", index, start)
			}
		}
	}
}

func FuzzParsePhases(f *testing.F) {
	for _, text := range []string{DefaultPhases, "", "quiet", "quiet=1.5s", "scrape+=1s", "loss=2h,loss=1s", "cold=-1s"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		phases, err := ParsePhases(text)
		if total := sumDurations(phases); err == nil && (len(phases) != strings.Count(text, ",")+1 || total <= 0 || total > maxDuration) {
			t.Errorf("%q gives %v", text, phases)
		} else if err != nil && text == DefaultPhases {
			t.Error(err)
		}
	})
}
