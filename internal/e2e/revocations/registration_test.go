//go:build unix

package revocations

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestRemovedGatewayThatRegistersAgainServesNoDeletedFile(t *testing.T) {
	if err := registerAfterDelete(t, func(c *clustertest.Cluster, gateway string) { c.ApplyToNodes(c.ResumeNode, gateway) }); err != nil {
		t.Error(err)
	}
}

func TestEmptyGatewayThatRegistersServesNoDeletedFile(t *testing.T) {
	symptom := registerAfterDelete(t, func(c *clustertest.Cluster, gateway string) {
		c.ApplyToNodes(c.WipeNode, gateway)
		c.ApplyToNodes(c.StartNode, gateway)
	})
	testutil.RequireNoError(t, symptom)
}

// The stopped gateway never sees a directory that lacks it.
func TestGatewayThatMergeRegistersServesNoDeletedFile(t *testing.T) {
	testutil.RequireNoError(t, registerAfterDelete(t, func(c *clustertest.Cluster, gateway string) {
		c.ApplyToNodes(c.KillNode, gateway)
		leader := c.Client().GetLeader(wire.RootGroup)
		// After a rollback, another gateway sends such a directory.
		c.WaitUntil(func() error {
			lost, err := clusterclient.UpdateDirectory(t.Context(), leader, &wire.UpdateDirectoryRequest{})
			if err != nil {
				return err
			}
			for _, argument := range c.GetNode(gateway).Command {
				if address, isAddress := strings.CutPrefix(argument, "--link-address="); isAddress {
					lost.GatewayAddresses = append(lost.GatewayAddresses, address)
				}
			}
			_, err = clusterclient.UpdateDirectory(t.Context(), leader, &wire.UpdateDirectoryRequest{MergeDirectory: lost})
			return err
		})
		c.ApplyToNodes(c.StartNode, gateway)
	}))
}

// The root group's voters are the first three coordinators, and the shard's the last three.
func registerAfterDelete(t *testing.T, resumeGateway func(c *clustertest.Cluster, gateway string)) (symptom error) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.GatewayCount, options.Peers = 4, 2, localcluster.GeneratePeers(3)
		options.Settings.ShardCount, options.Settings.ReplicaCount = 1, 3
	})
	file, gateways := c.Upload(clustertest.MakeContent(1000)), c.ListNodes(localcluster.RoleGateway)
	path, holders := "/v1/files/"+file.Hash, c.WaitForHolders(file, "online", 3)
	c.WaitUntil(func() error { return checkSecondGateway(c, path, http.StatusOK) })
	c.ApplyToNodes(c.KillNode, holders[0])
	c.ApplyToNodes(c.PauseNode, gateways[1])
	removeSilentGateway(c)
	deleteFile(c, file)
	shardVoters := c.ListNodes(localcluster.RoleCoordinator)[2:]
	c.ApplyToNodes(c.KillNode, gateways[0], shardVoters[0], shardVoters[1])
	// Until it steps down, the shard's leader would order the returning holder to remove its copy.
	c.WaitUntil(func() error {
		var list struct {
			Coordinators []struct {
				LeaderCount int `json:"leader_count"`
			}
		}
		c.RequireOperatorCommand(cliutil.ExitSuccess, &list, "coordinators", "list")
		if list.Coordinators[0].LeaderCount+list.Coordinators[1].LeaderCount != 1 {
			return fmt.Errorf("the coordinators are %+v; expected only the root group's leader", list)
		}
		return nil
	})
	resumeGateway(c, gateways[1])
	c.WaitUntil(func() error {
		directory, err := wire.UpdateDirectory.Call(t.Context(), c.Client().GetLeader(wire.RootGroup), &wire.UpdateDirectoryRequest{})
		if err == nil && len(directory.GatewayAddresses) != 2 {
			return fmt.Errorf("the root group has the gateways %v; expected 2", directory.GatewayAddresses)
		}
		return err
	})
	c.ApplyToNodes(c.StartNode, holders[0])
	if clustertest.Poll(confirmationPeriod, func() error { return checkSecondGateway(c, path, http.StatusOK) }) == nil {
		symptom = errors.New("the gateway serves the deleted file")
	}
	c.ApplyToNodes(c.StartNode, gateways[0], shardVoters[0], shardVoters[1])
	c.WaitUntil(func() error { return checkSecondGateway(c, path, http.StatusNotFound) })
	return symptom
}
