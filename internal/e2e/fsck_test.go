//go:build unix

package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestFsckClassifiesAndPagesFiles(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target, options.Settings.DepartureTimeoutMs = localcluster.GeneratePeers(4), 4, 3000
	})
	var expectedIDs []string
	for range 5 {
		expectedIDs = append(expectedIDs, cluster.uploadToAll(clustertest.MakeContent(1000)).FileID)
	}
	waitForProblem := func(code cliutil.ExitCode, problem string, count int64, flags ...string) {
		t.Helper()
		cluster.WaitUntil(func() error {
			var report operator.CheckReport
			err := clustertest.RunOperatorCommand(t.Context(), cluster.Manifest().ClusterFile, code, &report, append([]string{"fsck"}, flags...)...)
			if err == nil && report.ProblemCounts[problem] != count {
				return fmt.Errorf("problems are %v, expected %d %s", report.ProblemCounts, count, problem)
			}
			return err
		})
	}
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, nil, "fsck", "--verify")
	peers := cluster.ListNodes(localcluster.RolePeer)
	cluster.ApplyToNodes(cluster.KillNode, peers[:2]...)
	waitForProblem(cliutil.ExitDegraded, wire.ProblemBelowFloor, 5)
	waitForProblem(cliutil.ExitDegraded, wire.ProblemFewGroups, 5)

	var listedIDs []string
	for arguments := []string{"fsck", "--limit=2"}; arguments != nil; {
		var page operator.CheckReport
		cluster.RequireOperatorCommand(cliutil.ExitDegraded, &page, arguments...)
		for _, finding := range page.Findings {
			listedIDs = append(listedIDs, finding.FileID)
		}
		if arguments = []string{"fsck", "--limit=2", "--after", page.NextCursor}; page.NextCursor == "" {
			arguments = nil
		}
	}
	if !slices.Equal(slices.Sorted(slices.Values(listedIDs)), slices.Sorted(slices.Values(expectedIDs))) {
		t.Fatalf("the pages list %v, expected %v", listedIDs, expectedIDs)
	}

	// With no peer online, none can be observed, so none expires.
	cluster.ApplyToNodes(cluster.KillNode, peers[2:]...)
	waitForProblem(cliutil.ExitUnreadable, wire.ProblemUnreachable, 5)
	cluster.ApplyToNodes(cluster.WipeNode, peers[0])
	cluster.ApplyToNodes(cluster.StartNode, peers[0])
	waitForProblem(cliutil.ExitUnreadable, wire.ProblemLost, 5)
}

func TestFsckVerifyFindsDamagedCopies(t *testing.T) {
	cluster := startCluster(t, nil)
	file := cluster.uploadToAll(clustertest.MakeContent(2 << 20))
	cluster.ApplyToNodes(cluster.damageLargestFile, cluster.ListDiskCopies(file)...)
	var report operator.CheckReport
	cluster.RequireOperatorCommand(cliutil.ExitUnreadable, &report, "fsck", "--verify")
	if len(report.Findings) != 1 || report.Findings[0].FileID != file.FileID || !slices.Contains(report.Findings[0].Problems, wire.ProblemLost) {
		t.Fatalf("findings are %v, expected %s to be lost", report.Findings, file.FileID)
	}
}
