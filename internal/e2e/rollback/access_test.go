//go:build unix

package rollback

import (
	"net/http"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

type credential struct {
	Token     string `json:"token"`
	AccessKey string `json:"access_key"`
}

func (c *testCluster) createCredential(name string) (created credential) {
	c.RequireOperatorCommand(cliutil.ExitSuccess, &created, "credentials", "create", name)
	c.waitForTokenStatus(http.StatusOK, created)
	return created
}

func (c *testCluster) revokeCredential(revoked credential) {
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", revoked.AccessKey)
	c.waitForTokenStatus(http.StatusUnauthorized, revoked)
}

func (c *testCluster) waitForTokenStatus(expected int, used credential) {
	c.T.Helper()
	for index := range c.gateways {
		c.waitForStatus(expected, index, originalPath, "Authorization", "Bearer "+used.Token)
	}
}

func (c *testCluster) setPublicRead(value string) {
	c.RequireCommand(cliutil.ExitSuccess, "bucket", "set", "family", "--public-read="+value)
}

func (c *testCluster) requireClosedBucket() {
	c.T.Helper()
	c.RequireStatus(http.StatusUnauthorized, http.MethodGet, originalPath, nil, "Authorization", "")
}

func TestOneDirectoryWinsAfterOldDisks(t *testing.T) {
	c := startCluster(t, 1, 2)
	revoked := c.createCredential("revoked")
	c.setPublicRead("true")
	restoreDisks := c.copyCoordinatorDisks()
	lost := c.createCredential("lost")
	c.createCredential("lost too")
	c.revokeCredential(revoked)
	c.setPublicRead("false")
	restoreDisks()
	c.ApplyToNodes(c.StartNode, c.coordinators...)

	c.waitForTokenStatus(http.StatusUnauthorized, lost)
	c.createCredential("new")
	// A gateway without a disk knows only what the root group has adopted.
	c.ApplyToNodes(c.WipeNode, c.gateways...)
	c.ApplyToNodes(c.StartNode, c.gateways...)
	c.waitForTokenStatus(http.StatusUnauthorized, revoked)
	c.requireClosedBucket()
}

func TestRestoreKeepsRevocationsAndClosesBuckets(t *testing.T) {
	for name, isGatewayStopped := range map[string]bool{"running gateway": false, "stopped gateway": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, 1)
			revoked, kept := c.createCredential("revoked"), c.createCredential("kept")
			c.setPublicRead("true")
			backupPath := c.takeBackup()
			c.revokeCredential(revoked)
			if isGatewayStopped {
				c.ApplyToNodes(c.KillNode, c.gateways...)
			}
			if closed := c.restoreBackup(backupPath); !slices.Equal(closed, []string{"family"}) {
				t.Errorf("restore closed the buckets %q, expected only family", closed)
			}
			if isGatewayStopped {
				c.ApplyToNodes(c.StartNode, c.gateways...)
			}
			c.waitForTokenStatus(http.StatusOK, kept)
			c.Require(c.checkStatus(http.StatusUnauthorized, 0, http.MethodGet, originalPath, "Authorization", "Bearer "+revoked.Token))
			c.requireClosedBucket()
			c.setPublicRead("true")
			c.RequireStatus(http.StatusOK, http.MethodGet, originalPath, nil, "Authorization", "")
		})
	}
}
