//go:build unix

package revocations

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func removeSilentGateway(c *clustertest.Cluster) {
	c.WaitUntil(func() error {
		var list struct {
			Gateways []struct{ Address, State string }
		}
		c.RequireOperatorCommand(cliutil.ExitSuccess, &list, "gateways", "list")
		for _, gateway := range list.Gateways {
			if gateway.State == "down" {
				c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "gateways", "remove", gateway.Address)
				return nil
			}
		}
		return fmt.Errorf("no gateway is down: %+v", list)
	})
}

// deleteBehindRemovedGateway deletes a file while one holder is off, and the second gateway is paused and removed. Then it
// stops the other servers.
func deleteBehindRemovedGateway(t *testing.T) (c *clustertest.Cluster, path string, holders []string) {
	c = startCluster(t, 2)
	file, gateways := c.Upload(clustertest.MakeContent(1000)), c.ListNodes(localcluster.RoleGateway)
	path, holders = "/v1/files/"+file.Hash, c.WaitForHolders(file, "online", 3)
	c.WaitUntil(func() error { return checkSecondGateway(c, path, http.StatusOK) })
	c.ApplyToNodes(c.KillNode, holders[0])
	c.ApplyToNodes(c.PauseNode, gateways[1])
	// This change answers the gateway's pending watch, so that the removal does not wait in its socket.
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "create", "curator")
	removeSilentGateway(c)
	deleteFile(c, file)
	waitForTombstoneRecord(c, holders[1], file)
	c.ApplyToNodes(c.KillNode, slices.Concat(c.ListNodes(localcluster.RoleCoordinator), gateways[:1])...)
	return c, path, holders
}

func checkSecondGateway(c *clustertest.Cluster, path string, expected int) error {
	response, err := c.SendRequest(1, http.MethodGet, path, nil)
	if err == nil && response.StatusCode != expected {
		err = fmt.Errorf("%s has status %d; expected %d", path, response.StatusCode, expected)
	}
	return err
}

func TestRunningGatewayObeysItsRemoval(t *testing.T) {
	c, path, holders := deleteBehindRemovedGateway(t)
	c.ApplyToNodes(c.ResumeNode, c.ListNodes(localcluster.RoleGateway)[1])
	c.WaitUntil(func() error { return checkSecondGateway(c, "/healthz", http.StatusServiceUnavailable) })
	c.ApplyToNodes(c.StartNode, holders[0])
	if clustertest.Poll(confirmationPeriod, func() error { return checkSecondGateway(c, path, http.StatusOK) }) == nil {
		t.Error("the removed gateway serves the deleted file")
	}
}

// The gateway receives nothing that differs from an outage of the other servers.
func TestRemovalThatEveryReachablePeerMissed(t *testing.T) {
	c, path, holders := deleteBehindRemovedGateway(t)
	c.ApplyToNodes(c.KillNode, holders[1:]...)
	c.ApplyToNodes(c.ResumeNode, c.ListNodes(localcluster.RoleGateway)[1])
	c.ApplyToNodes(c.StartNode, holders[0])
	var symptom error
	if clustertest.Poll(time.Minute, func() error { return checkSecondGateway(c, path, http.StatusOK) }) == nil {
		symptom = errors.New("the deleted file is served")
	}
	testutil.ExpectFailure(t, "a running gateway that is removed while it is cut off from every peer that learns of that", symptom)
}
