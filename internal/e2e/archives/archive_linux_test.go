package archives

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/lab/archiverun"
	"github.com/selwyn-commons/holdfast/internal/lab/labcli"
	"github.com/selwyn-commons/holdfast/internal/lab/load"
	"github.com/selwyn-commons/holdfast/internal/lab/swarm"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && (os.Args[1] == swarm.HostCommandName || os.Args[1] == "archive") {
		cliutil.Main(labcli.NewRootCommand())
	}
	clustertest.Main(m)
}

func TestMainJobOnAGeneratedArchive(t *testing.T) {
	// A loopback address of its own keeps the run's fixed ports free.
	host := fmt.Sprintf("127.2.%d.%d", rand.N(256), 1+rand.N(254))
	options := archiverun.RunOptions{
		Plan: archiverun.NewPlanOptions(), Measure: archiverun.NewMeasureOptions(), Host: host, Directory: filepath.Join(t.TempDir(), "run"),
		Executable: clustertest.Executable, ReadyTimeout: 3 * time.Minute, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	plan, measure := &options.Plan, &options.Measure
	plan.Hosts = map[string][]string{
		archiverun.RoleCoordinator: {host}, archiverun.RoleGateway: {host, host}, archiverun.RolePeers: {host}, archiverun.RoleGenerator: {host},
	}
	plan.Scale, plan.MeanFileSize, plan.WarmupDays, plan.PeerDelay, plan.LostShare, plan.BasePort = 1e-4, 1024, 2.8334, 0, 0.6, 17200
	plan.Settings.HeartbeatIntervalMs = 500
	measure.ReadFactor, measure.UploadFactor, measure.DeleteFactor, measure.Drain = 2, 200, 3000, time.Second
	measure.Phases = []archiverun.Phase{{Name: "quiet", Duration: time.Second}}
	cluster, err := archiverun.StartLocalCluster(t.Context(), options)
	testutil.RequireNoError(t, err)
	defer cluster.Stop()

	// measureUntil repeats a phase until isDone, so that a slow machine only takes longer. Any violation fails the test.
	measureUntil := func(name, condition string, isDone func(*load.Result, *archiverun.PhaseReport) bool) {
		for deadline := time.Now().Add(3 * time.Minute); ; {
			measure.Seed++
			measure.Name, measure.Phases = fmt.Sprint(measure.Seed), []archiverun.Phase{{Name: name, Duration: 4 * time.Second}}
			report, err := cluster.Measure(t.Context(), *measure)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, report.Err())
			if last := report.Measurements[len(report.Measurements)-1]; isDone(last.Load, last.Phases[0]) {
				return
			} else if time.Now().After(deadline) {
				testutil.RequireNoError(t, report.WriteSummary(t.Output()))
				t.Fatalf("timed out waiting until %s", condition)
			}
		}
	}
	var onlineCount int64
	finished := map[string]bool{}
	measureUntil("scrape+dashboard+search+backup", "each kind of request has succeeded", func(result *load.Result, phase *archiverun.PhaseReport) bool {
		counts := map[string]int64{
			"read": phase.ReadCount - phase.MissCount, "upload": phase.UploadCount - phase.RefusedUploadCount, "delete": result.DeleteCount,
			"status": phase.PeersOnline, "sample": int64(len(phase.Roles) / 4),
		}
		for _, count := range result.UnconfirmedDeletes {
			counts["delete"] -= count
		}
		for _, activity := range phase.Activities {
			counts[activity.Name] = int64(activity.FinishedCount - activity.FailedCount)
		}
		for kind, count := range counts {
			if count > 0 {
				finished[kind] = true
			}
		}
		onlineCount = max(onlineCount, phase.PeersOnline)
		return len(finished) == 9
	})
	measureUntil("loss", "the loss has started repairs", func(_ *load.Result, phase *archiverun.PhaseReport) bool {
		return phase.PeersOnline > 0 && phase.PeersOnline < onlineCount*3/4 && phase.RepairBytes > 0
	})
	measure.AuditCount = 40
	measureUntil("quiet", "the audit has read the uploads and a sample", func(result *load.Result, _ *archiverun.PhaseReport) bool {
		return result.Audit.FileCount > measure.AuditCount/2
	})
}
