//go:build unix

package revocations

import (
	"encoding/hex"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cliutil"
	"github.com/selwyn-commons/holdfast/internal/clustertest"
	"github.com/selwyn-commons/holdfast/internal/localcluster"
	"github.com/selwyn-commons/holdfast/internal/testutil"
)

// copyGatewayDisks returns a function that kills the gateways, and puts the copies back.
func copyGatewayDisks(c *clustertest.Cluster, file clustertest.File) (restoreDisks func()) {
	gateways := c.ListNodes(localcluster.RoleGateway)
	c.ApplyToNodes(c.KillNode, gateways...)
	restoreDisks = c.CopyDisks(gateways...)
	c.ApplyToNodes(c.StartNode, gateways...)
	c.WaitUntil(func() error { return c.CheckRead(file) })
	return restoreDisks
}

func waitForTombstoneRecord(c *clustertest.Cluster, peer string, file clustertest.File) {
	c.WaitUntil(func() error {
		record, err := os.ReadFile(filepath.Join(c.GetNode(peer).DataDirectory, "holdfast-revocations"))
		if err == nil && !strings.Contains(hex.EncodeToString(record), file.FileID) {
			return errors.New("the peer's record lacks the tombstone")
		}
		return err
	})
}

// One holder is offline during the delete, so only the gateway's tombstone hides its copy.
func TestOldDiskWithoutTombstoneServesNothing(t *testing.T) {
	c := startCluster(t, 1)
	kept, deleted := c.Upload(clustertest.MakeContent(1000)), c.Upload(clustertest.MakeContent(1001))
	gateways, holders := c.ListNodes(localcluster.RoleGateway), c.WaitForHolders(deleted, "online", 3)
	restoreDisks := copyGatewayDisks(c, kept)
	c.ApplyToNodes(c.KillNode, holders[0])
	deleteFile(c, deleted)
	waitForTombstoneRecord(c, holders[1], deleted)
	c.ApplyToNodes(c.KillNode, slices.Concat(c.ListNodes(localcluster.RoleCoordinator), gateways)...)
	c.ApplyToNodes(c.StartNode, holders[0], gateways[0])
	c.WaitUntil(func() error { return c.CheckRead(kept) })

	restoreDisks()
	c.ApplyToNodes(c.StartNode, gateways...)
	if clustertest.Poll(5*time.Second, func() error { return c.CheckRead(deleted) }) == nil {
		t.Error("the gateway serves the deleted file from an old disk")
	}
}

// Nothing that runs has the revocation.
func TestRevocationThatEveryReachablePeerMissed(t *testing.T) {
	c := startCluster(t, 1)
	file, curator, peers := c.Upload(clustertest.MakeContent(1000)), createCredential(c), c.ListNodes(localcluster.RolePeer)
	restoreDisks := copyGatewayDisks(c, file)
	c.ApplyToNodes(c.KillNode, peers...)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", curator.AccessKey)
	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RoleCoordinator)...)
	restoreDisks()
	c.ApplyToNodes(c.StartNode, slices.Concat(peers, c.ListNodes(localcluster.RoleGateway))...)
	c.WaitUntil(func() error { return c.CheckRead(file) })
	response, err := c.SendRequest(0, http.MethodGet, "/v1/limits", nil, "Authorization", "Bearer "+curator.Token)
	var symptom error
	if c.Require(err); response.StatusCode == http.StatusOK {
		symptom = errors.New("the revoked token is accepted")
	}
	testutil.ExpectFailure(t, "a revocation that no running server and no reachable peer has", symptom)
}
