//go:build unix

package revocations

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
)

func TestCreateNamesGatewayThatLacksCredential(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.ApplyToNodes(c.PauseNode, getGateway(c, 0).name)
	result := c.RunCommand("credentials", "create", "ada", "--cluster-file", c.Manifest().ClusterFile)
	if result.ExitCode != cliutil.ExitSuccess || !strings.Contains(result.Log, "have not confirmed the credential") {
		t.Errorf("create has exit code %d and the log %q; expected success, and the paused gateway as pending", result.ExitCode, result.Log)
	}
}

func TestCredentialThatSoleGatewayMissedIsNotInvalid(t *testing.T) {
	c := startCluster(t, 3, nil)
	file, gateways := c.Upload(clustertest.MakeContent(1000)), c.ListNodes(localcluster.RoleGateway)
	c.ApplyToNodes(c.PauseNode, gateways[0])
	// The first directory may wait in the gateway's socket.
	var credential struct{ Token string }
	for _, name := range []string{"first", "second"} {
		c.RequireOperatorCommand(cliutil.ExitSuccess, &credential, "credentials", "create", name)
	}
	c.ApplyToNodes(c.KillNode, slices.Concat(c.ListNodes(localcluster.RoleCoordinator), gateways[1:])...)
	c.ApplyToNodes(c.ResumeNode, gateways[0])
	c.WaitUntil(func() error { return c.CheckRead(file) })
	response, err := c.SendRequest(0, http.MethodGet, "/v1/files/"+file.Hash, nil, "Authorization", "Bearer "+credential.Token)
	c.Require(err)
	if status := response.StatusCode; status != http.StatusOK && status != http.StatusServiceUnavailable {
		t.Errorf("the status is %d; expected 200 or 503", status)
	}
}

func TestAccessKeyThatClusterLacksIsInvalid(t *testing.T) {
	response := startCluster(t, 1, nil).WaitForAnswer(0, http.MethodGet, "/v1/limits", nil, "Authorization", "Bearer "+identity.NewAccessKey()+".secret")
	if response.StatusCode != http.StatusUnauthorized {
		t.Errorf("the status is %d; expected 401", response.StatusCode)
	}
}
