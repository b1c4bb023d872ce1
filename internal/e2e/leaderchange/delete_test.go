//go:build unix

package leaderchange

import (
	"bytes"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// minLeaseWait is less than the time for which a delete waits for the lease of a gateway that has just been paused.
const minLeaseWait = 2 * time.Second

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestDeleteAcrossLeaderChangeKeepsLaterUpload(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.GatewayCount, options.Peers = 3, 2, localcluster.GeneratePeers(6)
		options.Settings.ShardCount = 1
	})
	c.WaitUntil(func() error { return interruptDelete(c) })
}

// interruptDelete kills the leader while a committed delete waits for a lease, and the content has been uploaded again.
// It ends the test if that upload is lost, and returns an error if the steps did not take place in this order.
func interruptDelete(c *clustertest.Cluster) error {
	file, pausedGateway := c.Upload(clustertest.MakeContent(1000)), c.ListNodes(localcluster.RoleGateway)[1]
	path := "/v1/files/" + file.Hash
	// After a 204, each gateway has the lease.
	other := c.Upload(clustertest.MakeContent(1000))
	if status := c.WaitForAnswer(0, http.MethodDelete, "/v1/files/"+other.Hash, nil).StatusCode; status != http.StatusNoContent {
		return fmt.Errorf("a delete without a fault has status %d", status)
	}
	leader, err := c.FindLeader(c.T.Context(), wire.GetShardGroup(0))
	if err != nil {
		return err
	}
	pausedAt := time.Now()
	c.ApplyToNodes(c.PauseNode, pausedGateway)
	var deletion sync.WaitGroup
	var deleteResponse clustertest.Response
	var deleteErr error
	deletion.Go(func() { deleteResponse, deleteErr = c.SendRequest(0, http.MethodDelete, path, nil) })
	err = clustertest.Poll(minLeaseWait, func() error {
		if status := c.WaitForAnswer(0, http.MethodGet, path, nil).StatusCode; status != http.StatusNotFound {
			return fmt.Errorf("the deleted file has status %d", status)
		}
		return nil
	})
	if response := c.WaitForAnswer(0, http.MethodPut, "/v1/files", file.Content); response.StatusCode >= http.StatusMultipleChoices {
		c.T.Fatalf("the second upload has status %d: %s", response.StatusCode, response.Body)
	}
	c.ApplyToNodes(c.KillNode, leader)
	elapsed := time.Since(pausedAt)
	c.ApplyToNodes(c.ResumeNode, pausedGateway)
	c.ApplyToNodes(c.StartNode, leader)
	deletion.Wait()
	if c.Require(deleteErr); err != nil {
		return err
	}
	if response := c.WaitForAnswer(0, http.MethodGet, path, nil); !bytes.Equal(response.Body, file.Content) {
		c.T.Fatalf("the upload that followed the delete has status %d; the delete had status %d", response.StatusCode, deleteResponse.StatusCode)
	}
	if status := deleteResponse.StatusCode; elapsed > minLeaseWait || status == http.StatusServiceUnavailable {
		return fmt.Errorf("the leader was killed after %v, and the delete has status %d", elapsed, status)
	} else if status != http.StatusNoContent && status != http.StatusAccepted {
		c.T.Fatalf("the delete has status %d: %s; expected 204 or 202", status, deleteResponse.Body)
	}
	return nil
}
