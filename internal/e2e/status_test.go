//go:build unix

package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

func TestStatusAgreesWithUploadsWhilePeersAreFull(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) {
		// With one peer per network, the spread rule admits no third holder that lacks capacity.
		options.Peers, options.Settings.ShardCount = localcluster.GeneratePeers(4), 1
		for index, peer := range options.Peers {
			peer.Spec.Network = fmt.Sprint("network-", index)
		}
	})
	cluster.waitForHolders(cluster.upload(makeContent(2<<20)), "online", 4)
	setQuotas := func(quota string, expectedGroupCount int64) {
		for _, name := range cluster.listNodes(localcluster.RolePeer)[:3] {
			cluster.runPeerCommand(cluster.getDataDirectory(name), "set", "--quota", quota)
		}
		cluster.waitUntil(func() error {
			status := cluster.getStatus()
			if status.ChurnGroupsOnline != 4 || status.ChurnGroupsAccepting != expectedGroupCount || status.AcceptingUploads != (expectedGroupCount >= 3) {
				return fmt.Errorf("status is %+v; expected %d of 4 churn groups to accept uploads", status, expectedGroupCount)
			}
			return nil
		})
	}
	setQuotas("2130kB", 1) // Less than 1/32 of this quota is free.
	if _, err := cluster.client.PutBytes(t.Context(), makeContent(100)); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("the upload returned %v; expected ErrUnavailable", err)
	}
	setQuotas("2600kB", 4) // A small file fits, but the 1 MiB of a whole volume does not.
	cluster.upload(makeContent(100))
}
