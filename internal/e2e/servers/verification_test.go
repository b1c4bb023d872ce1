//go:build unix

package servers

import (
	"fmt"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestVerificationOutlastsCoordinatorsAndWaitsForHolder(t *testing.T) {
	const fileCount = 8
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(4), 4
	})
	for range fileCount {
		c.WaitForHolders(c.Upload(clustertest.MakeContent(1000)), "online", 4)
	}
	c.RequireOperatorCommand(cliutil.ExitNotFound, nil, "fsck", "--job=status")
	c.RequireOperatorCommand(cliutil.ExitUsage, nil, "fsck", "--job=start", "--sample=0.5")
	absent := c.ListNodes(localcluster.RolePeer)[0]
	c.ApplyToNodes(c.KillNode, absent)
	c.WaitForPeersOnline(3)

	var started, report client.CheckReport
	c.RequireOperatorCommand(cliutil.ExitSuccess, &started, "fsck", "--job=start", "--wait-for-holders=1h")
	if peers := waitForPendingCopies(c, fileCount).UnverifiedPeers; len(peers) != 1 || peers[0].Name != absent {
		t.Fatalf("the unverified peers are %+v; expected only %s", peers, absent)
	}
	coordinators := c.ListNodes(localcluster.RoleCoordinator)
	c.ApplyToNodes(c.KillNode, coordinators...)
	c.ApplyToNodes(c.StartNode, coordinators...)
	if job := waitForPendingCopies(c, fileCount); !job.StartedAt.Equal(started.Verification.StartedAt) {
		t.Fatalf("the job is %+v; expected that of %v", job, started.Verification.StartedAt)
	}
	c.ApplyToNodes(c.StartNode, absent)
	c.WaitUntil(func() error {
		return clustertest.RunOperatorCommand(t.Context(), c.Manifest().ClusterFile, cliutil.ExitSuccess, &report, "fsck", "--job=status")
	})
	if job := report.Verification; job.State != client.VerificationFinished || job.VerifiedCopies != 4*fileCount || job.UnverifiedPeerCount != 0 {
		t.Errorf("the job is %+v; expected its end with %d verified copies", job, 4*fileCount)
	}
}

// waitForPendingCopies returns the job once it has that many pending copies.
func waitForPendingCopies(c *clustertest.Cluster, count int64) *client.VerificationReport {
	var report client.CheckReport
	c.WaitUntil(func() error {
		err := clustertest.RunOperatorCommand(c.T.Context(), c.Manifest().ClusterFile, cliutil.ExitUnavailable, &report, "fsck", "--job=status")
		if job := report.Verification; err == nil && (job == nil || job.PendingCopies != count) {
			err = fmt.Errorf("the job is %+v; expected %d pending copies", job, count)
		}
		return err
	})
	return report.Verification
}
