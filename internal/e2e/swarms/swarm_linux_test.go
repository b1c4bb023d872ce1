package swarms

import (
	"fmt"
	"os"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/lab/labcli"
	"github.com/selwyn-commons/holdfast/internal/lab/mainjob"
	"github.com/selwyn-commons/holdfast/internal/lab/swarm"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == swarm.HostCommandName {
		fmt.Fprintln(os.Stderr, labcli.NewRootCommand().Execute())
		os.Exit(1)
	}
	clustertest.Main(m)
}

func TestMainJobOnASwarm(t *testing.T) {
	options := mainjob.NewBenchmarkOptions()
	cluster, traffic := &options.Replay, &options.Load
	cluster.Directory, cluster.Executable = t.TempDir(), clustertest.Executable
	cluster.PeerCount, cluster.PeersPerProcess, cluster.GatewayCount, cluster.Settings.ShardCount = 60, 30, 3, 1
	cluster.WarmupDays, cluster.Hours, cluster.TimeScale = 1.875, 3, 3600
	traffic.FileCount, traffic.MeanFileSize, traffic.NameShare = 60, 1000, 0.5
	traffic.ReadRate, traffic.UploadRate, traffic.DeleteRate = 100, 5, 5
	options.DiskScanCount = 0

	report, err := mainjob.Run(t.Context(), options)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, report.Err())
	if churn := report.Replay; churn.ArrivalCount == 0 || churn.SilentDepartureCount == 0 || churn.SilentDepartureCount == churn.DepartureCount {
		t.Errorf("events are %+v; expected arrivals, and both kinds of departure", churn.EventCounts)
	}
	if processCount := report.Replay.Usage[localcluster.RolePeer].MeanProcessCount; processCount < 1 || processCount > 2 {
		t.Errorf("the peers ran in %v processes; expected 1 to 2", processCount)
	}
	expectedCount := int64(traffic.FileCount) + report.UploadCount - report.RefusedUploadCount - report.DeleteCount
	if report.DeleteCount == 0 || int64(report.Audit.FileCount) != expectedCount || int64(report.Checks.FileCountOnDisk) < expectedCount {
		t.Errorf("after %d deletes, the audit read %d files and the disks had %d; expected %d",
			report.DeleteCount, report.Audit.FileCount, report.Checks.FileCountOnDisk, expectedCount)
	}
}
