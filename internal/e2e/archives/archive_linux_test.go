package archives

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/lab/archiverun"
	"github.com/selwyn-commons/holdfast/internal/lab/labcli"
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
	measure.ReadFactor, measure.UploadFactor, measure.DeleteFactor, measure.AuditCount, measure.Drain = 2, 200, 3000, 40, time.Second
	var err error
	measure.Phases, err = archiverun.ParsePhases("scrape+dashboard+search+backup=5s,loss=8s")
	testutil.RequireNoError(t, err)

	report, err := archiverun.Run(t.Context(), options)
	testutil.RequireNoError(t, err)
	var text strings.Builder
	testutil.RequireNoError(t, report.WriteSummary(&text))
	t.Log(text.String())
	testutil.RequireNoError(t, report.Err())
	result, background, loss := report.Measurements[0].Load, report.Measurements[0].Phases[0], report.Measurements[0].Phases[1]
	if background.ReadCount == background.MissCount || background.ReadCount+loss.ReadCount != result.ReadCount || len(background.Roles) != 4 {
		t.Error("expected answered reads, each in one phase, and the hardware of four roles")
	}
	if result.UploadCount == result.RefusedUploadCount || result.DeleteCount == 0 || result.Audit.FileCount < measure.AuditCount {
		t.Error("expected uploads, deletes and an audit")
	}
	if loss.PeersOnline >= background.PeersOnline || loss.RepairBytes == 0 {
		t.Error("expected the loss to remove peers, and to start repairs")
	}
	for _, activity := range background.Activities {
		if activity.FailedCount > 0 {
			t.Errorf("%s failed: %s", activity.Name, activity.FirstError)
		}
	}
	if len(background.Activities) != 4 {
		t.Errorf("%d activities ran; expected 4", len(background.Activities))
	}
}
