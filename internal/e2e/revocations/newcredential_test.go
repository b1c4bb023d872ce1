//go:build unix

package revocations

import (
	"net/http"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
)

func startSoleGateway(t *testing.T) *clustertest.Cluster {
	return clustertest.Start(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.GatewayCount, options.Peers = 1, 1, localcluster.GeneratePeers(4)
		options.Settings.Target = 3
	})
}

func TestCreateNamesGatewayThatLacksCredential(t *testing.T) {
	c := startSoleGateway(t)
	c.ApplyToNodes(c.PauseNode, c.ListNodes(localcluster.RoleGateway)...)
	result := c.RunCommand("credentials", "create", "ada", "--cluster-file", c.Manifest().ClusterFile)
	if result.ExitCode != cliutil.ExitSuccess || !strings.Contains(result.Log, "have not confirmed the credential") {
		t.Errorf("create has exit code %d and the log %q; expected success, and the paused gateway as pending", result.ExitCode, result.Log)
	}
}

func TestCredentialThatSoleGatewayMissedIsNotInvalid(t *testing.T) {
	c := startSoleGateway(t)
	file, gateways := c.Upload(clustertest.MakeContent(1000)), c.ListNodes(localcluster.RoleGateway)
	c.ApplyToNodes(c.PauseNode, gateways...)
	// The first directory may wait in the gateway's socket.
	var credential struct{ Token string }
	for _, name := range []string{"first", "second"} {
		c.RequireOperatorCommand(cliutil.ExitSuccess, &credential, "credentials", "create", name)
	}
	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RoleCoordinator)...)
	c.ApplyToNodes(c.ResumeNode, gateways...)
	c.WaitUntil(func() error { return c.CheckRead(file) })
	response, err := c.SendRequest(0, http.MethodGet, "/v1/files/"+file.Hash, nil, "Authorization", "Bearer "+credential.Token)
	c.Require(err)
	if status := response.StatusCode; status != http.StatusOK && status != http.StatusServiceUnavailable {
		t.Errorf("the status is %d; expected 200 or 503", status)
	}
}

func TestAccessKeyThatClusterLacksIsInvalid(t *testing.T) {
	response := startSoleGateway(t).WaitForAnswer(0, http.MethodGet, "/v1/limits", nil, "Authorization", "Bearer "+identity.NewAccessKey()+".secret")
	if response.StatusCode != http.StatusUnauthorized {
		t.Errorf("the status is %d; expected 401", response.StatusCode)
	}
}
