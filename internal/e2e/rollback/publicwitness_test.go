//go:build unix

package rollback

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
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
	response, err := c.SendRequest(0, http.MethodGet, metadataPath, nil, "Authorization", "")
	c.Require(err)
	var symptom error
	switch response.StatusCode {
	case http.StatusOK:
		symptom = errors.New("an anonymous read of the closed bucket answered 200")
	case http.StatusUnauthorized, http.StatusServiceUnavailable:
	default:
		t.Fatalf("the anonymous read has status %d; expected 401 or 503", response.StatusCode)
	}
	c.ApplyToNodes(c.StartNode, witnesses...)
	c.waitForStatus(http.StatusUnauthorized, 0, metadataPath, "Authorization", "")
	testutil.ExpectIntermittentFailure(t, "a closed bucket is public until a witness reports", symptom)
}
