//go:build unix

package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestStatusAgreesWithUploadsWhilePeersAreFull(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) {
		// With one peer per network, the spread rule admits no third holder that lacks capacity.
		options.Peers, options.Settings.ShardCount = localcluster.GeneratePeers(4), 1
		for index, peer := range options.Peers {
			peer.Spec.Network = fmt.Sprint("network-", index)
		}
	})
	cluster.WaitForHolders(cluster.UploadOnce(clustertest.MakeContent(2<<20)), "online", 4)
	setQuotas := func(quota string, expectedGroupCount int64) {
		for _, name := range cluster.ListNodes(localcluster.RolePeer)[:3] {
			cluster.runPeerCommand(cluster.GetNode(name).DataDirectory, "set", "--quota", quota)
		}
		cluster.WaitUntil(func() error {
			status := cluster.GetStatus()
			if status.ChurnGroupsOnline != 4 || status.ChurnGroupsAccepting != expectedGroupCount || status.AcceptingUploads != (expectedGroupCount >= 3) {
				return fmt.Errorf("status is %+v; expected %d of 4 churn groups to accept uploads", status, expectedGroupCount)
			}
			return nil
		})
	}
	setQuotas("2130kB", 1) // Less than 1/32 of this quota is free.
	if _, err := cluster.API.PutBytes(t.Context(), clustertest.MakeContent(100)); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("the upload returned %v; expected ErrUnavailable", err)
	}
	setQuotas("2600kB", 4) // A small file fits, but the 1 MiB of a whole volume does not.
	cluster.UploadOnce(clustertest.MakeContent(100))
}
