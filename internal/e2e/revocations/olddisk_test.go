//go:build unix

package revocations

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// copyGatewayDisks returns a function that kills the gateways, and puts the copies back.
func copyGatewayDisks(c *clustertest.Cluster, file clustertest.File) (restoreDisks func()) {
	gateways := c.ListNodes(localcluster.RoleGateway)
	waitForRecentPeers(c)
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

// checkLostRevocation returns an error if a token that was revoked during a fault of every peer is accepted within timeout.
func checkLostRevocation(t *testing.T, fault peerFault, timeout time.Duration) error {
	c := startCluster(t, 1)
	file, curator := c.Upload(clustertest.MakeContent(1000)), createCredential(c)
	loseChange(c, file, fault, c.ListNodes(localcluster.RolePeer), nil, func() {
		c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", curator.AccessKey)
	})
	refusal := clustertest.Poll(timeout, func() error {
		response, err := c.SendRequest(0, http.MethodGet, "/v1/limits", nil, "Authorization", "Bearer "+curator.Token)
		if err == nil && response.StatusCode != http.StatusOK {
			err = fmt.Errorf("the token gets status %d", response.StatusCode)
		}
		return err
	})
	if refusal == nil {
		return errors.New("the revoked token is accepted")
	}
	return nil
}

func TestRevocationThatEveryStoppedPeerMissed(t *testing.T) {
	testutil.RequireNoError(t, checkLostRevocation(t, stopPeers, confirmationPeriod))
}

// Nothing that runs differs from a cluster in which the gateway crashed before the revocation.
func TestRevocationThatEveryReachablePeerMissed(t *testing.T) {
	testutil.ExpectFailure(t, "a revocation that no running server and no reachable peer has", checkLostRevocation(t, disconnectPeers, time.Minute))
}
