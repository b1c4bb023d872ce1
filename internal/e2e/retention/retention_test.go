//go:build unix

package retention

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// The voters confirm each later leader, which must neither end the retention nor keep it after the gateway's return.
func TestRetentionOutlastsElections(t *testing.T) {
	const bucketPath, objectPath = "/v1/buckets/family", "/v1/buckets/family/objects/photo"
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.GatewayCount, options.Peers = 3, 2, localcluster.GeneratePeers(3)
		options.Settings.ShardCount = 1
	})
	checkStatus := func(expected int, path string) error {
		response, err := c.SendRequest(0, http.MethodGet, path, nil)
		if err == nil && response.StatusCode != expected {
			return fmt.Errorf("%s has status %d; expected %d", path, response.StatusCode, expected)
		}
		return err
	}
	waitForConfirmation := func() {
		c.Require(clustertest.Poll(2*time.Minute, func() error { return checkStatus(http.StatusNotFound, "/v1/files/"+strings.Repeat("0", 64)) }))
	}
	// Each delete of a name also releases the references of the earlier ones.
	releaseReferences := func() {
		c.WaitForAnswer(0, http.MethodPut, bucketPath+"/objects/other", []byte("other"))
		c.WaitForAnswer(0, http.MethodDelete, bucketPath+"/objects/other", nil)
	}
	content, coordinators, absent := clustertest.MakeContent(1000), c.ListNodes(localcluster.RoleCoordinator), c.ListNodes(localcluster.RoleGateway)[1]
	filePath := fmt.Sprintf("/v1/files/%x", sha256.Sum256(content))
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, objectPath, content)
	unwanted := clustertest.MakeContent(1001)
	unwantedPath := fmt.Sprintf("/v1/files/%x", sha256.Sum256(unwanted))
	c.RequireStatus(http.StatusOK, http.MethodPut, objectPath+"2", unwanted)
	c.ApplyToNodes(c.KillNode, append([]string{absent}, coordinators...)...)
	c.ApplyToNodes(c.StartNode, coordinators...)
	waitForConfirmation()
	c.WaitForAnswer(0, http.MethodDelete, objectPath, nil)

	// A delete by hash is refused only for a name that exists. It is pending because of the absent gateway.
	for _, expected := range []int{http.StatusConflict, http.StatusAccepted} {
		key := fmt.Sprintf("request-that-expects-%d", expected)
		if response := c.WaitForAnswer(0, http.MethodDelete, unwantedPath, nil, "Idempotency-Key", key); response.StatusCode != expected {
			t.Fatalf("the delete by hash has status %d: %s; expected %d", response.StatusCode, response.Body, expected)
		}
		c.WaitForAnswer(0, http.MethodDelete, objectPath+"2", nil)
	}
	c.WaitUntil(func() error { return checkStatus(http.StatusNotFound, unwantedPath) })

	for _, address := range c.Client().GetDirectory().CoordinatorAddresses {
		c.WaitUntil(func() error {
			response, err := wire.ShareConfirmation.Call(t.Context(), c.GetPool().Get(address), &wire.ShareConfirmationRequest{})
			if err == nil && !response.HasConfirmedHistory {
				return fmt.Errorf("coordinator %s has no confirmed history", address)
			}
			return err
		})
	}
	for _, coordinator := range coordinators {
		c.ApplyToNodes(c.PauseNode, coordinator)
		waitForConfirmation()
		releaseReferences()
		c.ApplyToNodes(c.ResumeNode, coordinator)
	}
	c.WaitUntil(func() error { return checkStatus(http.StatusNotFound, objectPath) })
	if response := c.WaitForAnswer(0, http.MethodGet, filePath, nil); response.StatusCode != http.StatusOK {
		t.Fatalf("the file has status %d while a witness is absent; expected 200", response.StatusCode)
	}
	c.ApplyToNodes(c.StartNode, absent)
	c.WaitUntil(func() error { return checkStatus(http.StatusNotFound, filePath) })
}
