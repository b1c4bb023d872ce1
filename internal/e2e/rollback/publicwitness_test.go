//go:build unix

package rollback

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/localcluster"
)

func TestOldDiskDoesNotReopenBucketBeforeWitnessReports(t *testing.T) {
	c := startCluster(t, 1, 3)
	witnesses := slices.Concat(c.gateways[1:], c.ListNodes(localcluster.RolePeer))
	// This read needs no peer.
	metadataPath := strings.Replace(originalPath, "/objects/", "/metadata/", 1)
	c.setPublicRead("true")
	c.ApplyToNodes(c.KillNode, c.gateways[0])
	restoreDisks := c.copyCoordinatorDisks()
	c.waitForStatus(http.StatusOK, 1, metadataPath)
	c.setPublicRead("false")
	c.ApplyToNodes(c.KillNode, witnesses...)
	restoreDisks()
	c.ApplyToNodes(c.StartNode, c.coordinators[0], c.gateways[0])

	c.waitForStatus(http.StatusOK, 0, metadataPath)
	c.Require(c.checkStatus(http.StatusServiceUnavailable, 0, http.MethodGet, metadataPath, "Authorization", ""))
	c.ApplyToNodes(c.StartNode, witnesses...)
	c.waitForStatus(http.StatusUnauthorized, 0, metadataPath, "Authorization", "")
	c.setPublicRead("true")
	c.waitForStatus(http.StatusOK, 0, metadataPath, "Authorization", "")
}
