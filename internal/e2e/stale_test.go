//go:build unix

package e2e

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// fetchStatusCode returns the status of a GET, or 0 without a response. token may be empty.
func (c *testCluster) fetchStatusCode(url, token string) int {
	request := mustSucceed(http.NewRequestWithContext(c.T.Context(), http.MethodGet, url, nil))(c.T)
	if request.Close = true; token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	c.Require(response.Body.Close())
	return response.StatusCode
}

// waitThroughUnavailability fails at once on a response that is neither expected nor 503.
func (c *testCluster) waitThroughUnavailability(url, token string, expected int) {
	c.T.Helper()
	c.WaitUntil(func() error {
		status := c.fetchStatusCode(url, token)
		if status == expected {
			return nil
		}
		err := fmt.Errorf("%s returned status %d; expected %d", url, status, expected)
		if !slices.Contains([]int{0, http.StatusServiceUnavailable}, status) {
			c.T.Fatal(err)
		}
		return err
	})
}

func TestGatewayWithOldDiskWaitsForConfirmation(t *testing.T) {
	c := startS3Cluster(t, func(options *localcluster.Options) { options.GatewayCount = 2 })
	file, gatewayURL := c.UploadOnce(clustertest.MakeContent(1000)), c.Manifest().Gateways[0]
	fileURL := gatewayURL + "/v1/files/" + file.Hash
	var revoked, current struct {
		Token     string `json:"token"`
		AccessKey string `json:"access_key"`
	}
	c.RequireOperatorCommand(cliutil.ExitSuccess, &revoked, "credentials", "create", "revoked")
	c.WaitUntil(func() error {
		if c.fetchStatusCode(fileURL, revoked.Token) != http.StatusOK {
			return errors.New("gateway-0 has not received the new token")
		}
		return nil
	})
	c.putObject("key", "text/plain", file.Content)
	signer := mustSucceed(client.New(client.Options{Gateways: []string{gatewayURL}, Token: revoked.Token}))(t)
	defer signer.Close()
	revokedLink := mustSucceed(signer.CreateLink(t.Context(), client.Name{Bucket: *s3Bucket, Key: "key"}, client.LinkOptions{}))(t)

	dataDirectory, oldDisk := c.GetNode("gateway-0").DataDirectory, t.TempDir()
	c.ApplyToNodes(c.KillNode, "gateway-0")
	c.Require(os.CopyFS(oldDisk, os.DirFS(dataDirectory)))
	c.RequireOperatorCommand(cliutil.ExitSuccess, &current, "credentials", "create", "current")
	c.RequireOperatorCommand(cliutil.ExitUnavailable, nil, "credentials", "revoke", revoked.AccessKey)
	c.WaitUntil(func() error {
		if c.fetchStatusCode(c.Manifest().Gateways[1]+"/metrics", revoked.Token) != http.StatusUnauthorized {
			return errors.New("gateway-1 accepts the revoked token")
		}
		return nil
	})
	startFromOldDisk := func() {
		c.Require(errors.Join(os.RemoveAll(dataDirectory), os.CopyFS(dataDirectory, os.DirFS(oldDisk))))
		c.ApplyToNodes(c.StartNode, "gateway-0")
	}
	waitForCurrentCredentials := func() {
		c.waitThroughUnavailability(fileURL, revoked.Token, http.StatusUnauthorized)
		c.waitThroughUnavailability(revokedLink.URL, "", http.StatusForbidden)
		c.waitThroughUnavailability(fileURL, current.Token, http.StatusOK)
	}

	// gateway-1 kept running, and answers.
	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RoleCoordinator)...)
	startFromOldDisk()
	waitForCurrentCredentials()

	// A gateway that has restarted too answers nothing.
	c.ApplyToNodes(c.KillNode, "gateway-0", "gateway-1")
	c.ApplyToNodes(c.StartNode, "gateway-1")
	startFromOldDisk()
	for _, url := range []string{fileURL, gatewayURL + "/v1/status", gatewayURL + "/dashboard/api/repair", gatewayURL + "/metrics"} {
		c.waitThroughUnavailability(url, revoked.Token, http.StatusServiceUnavailable)
		c.waitThroughUnavailability(url, current.Token, http.StatusServiceUnavailable)
	}
	c.waitThroughUnavailability(revokedLink.URL, "", http.StatusServiceUnavailable)
	c.ApplyToNodes(c.StartNode, c.ListNodes(localcluster.RoleCoordinator)...)
	waitForCurrentCredentials()
	c.waitThroughUnavailability(gatewayURL+"/healthz", "", http.StatusOK)
}

func TestCoordinatorThatMissedRepairsDoesNotAnswer(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.Settings.Target, options.Settings.ShardCount = 3, 3, 1
	})
	file := c.UploadOnce(clustertest.MakeContent(1000))
	holders := c.WaitForHolders(file, "online", 3)
	clusterFile := mustSucceed(identity.LoadClusterFile(c.Manifest().ClusterFile))(t)
	id, replica := clusterFile.Key.ComputeFileID(sha256.Sum256(file.Content)), c.GetPool().Get(clusterFile.CoordinatorAddresses[2])
	lookUpFile := func() error {
		_, err := wire.Lookup.Call(t.Context(), replica, &wire.LookupRequest{FileId: id[:]})
		return err
	}
	c.WaitUntil(lookUpFile)
	// The log write of a later upload syncs the applied state.
	later := clusterFile.Key.ComputeFileID(sha256.Sum256(c.UploadOnce(clustertest.MakeContent(10)).Content))
	c.WaitUntil(func() error {
		_, err := wire.Lookup.Call(t.Context(), replica, &wire.LookupRequest{FileId: later[:]})
		return err
	})
	c.ApplyToNodes(c.KillNode, "coordinator-2", holders[1], holders[2])
	c.WaitForHolders(file, "departed", 2)
	c.WaitUntil(func() error {
		if online, err := c.ListHolders(file, "online"); len(online) < 2 {
			return errors.Join(err, fmt.Errorf("the online holders are %v; expected a repair", online))
		}
		return nil
	})
	c.ApplyToNodes(c.KillNode, "coordinator-0", "coordinator-1", holders[0])
	c.ApplyToNodes(c.StartNode, "coordinator-2")
	var batch *wire.LookupBatchResponse
	c.WaitUntil(func() (err error) {
		batch, err = wire.LookupBatch.Call(t.Context(), replica, wire.NewLookupBatchRequest([]crypt.FileID{id}, 1))
		return err
	})
	for _, location := range batch.ListLocations(1) {
		if location.IsFound() {
			t.Errorf("the unconfirmed replica returned %+v", location)
		}
	}
	if err := lookUpFile(); link.GetCode(err) != link.CodeNotLeader {
		t.Errorf("a lookup on the unconfirmed replica returned %v; expected code not_leader", err)
	}
	c.Require(c.CheckRead(file))
}

// The coordinator restarts without one gateway, which needs three log stores.
func TestDeleteIsPendingUntilEveryGatewayConfirms(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.GatewayCount, options.PublicRead = 3, true })
	gateways := c.Manifest().Gateways
	c.API = c.Connect(gateways[0])
	deleted, kept := c.UploadOnce(clustertest.MakeContent(1000)), c.UploadOnce(clustertest.MakeContent(1000))
	offline := c.WaitForHolders(deleted, "online", 8)[0]
	c.ApplyToNodes(c.KillNode, offline)
	c.ApplyToNodes(c.PauseNode, "gateway-1")
	c.expectError(c.API.Delete(t.Context(), deleted.Hash), client.ErrDeletePending)
	c.expectError(c.CheckRead(deleted), client.ErrNotFound)

	c.ApplyToNodes(c.KillNode, "coordinator-0", "gateway-1")
	c.ApplyToNodes(c.StartNode, "coordinator-0")
	c.WaitForPeersOnline(11)
	c.expectError(c.API.Delete(t.Context(), deleted.Hash), client.ErrDeletePending)
	c.runClient(cliutil.ExitUnavailable, "rm", deleted.Hash)
	c.ApplyToNodes(c.StartNode, "gateway-1")
	c.WaitUntil(func() error { return c.API.Delete(t.Context(), deleted.Hash) })

	// The holder that missed the removal returns to restarted gateways during an outage.
	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RoleGateway)...)
	c.ApplyToNodes(c.StartNode, c.ListNodes(localcluster.RoleGateway)...)
	for _, url := range gateways {
		c.waitThroughUnavailability(url+"/healthz", "", http.StatusOK)
	}
	c.ApplyToNodes(c.KillNode, "coordinator-0")
	c.ApplyToNodes(c.StartNode, offline)
	c.WaitUntil(func() error {
		linkCount := 0
		for _, address := range c.Client().GetDirectory().GatewayAddresses {
			if seen, err := wire.GetLastSeen.Call(t.Context(), c.GetPool().Get(address), &wire.LastSeenRequest{PeerIds: []uint64{c.GetPeerID(offline)}}); err == nil && len(seen.AbsencesMs) > 0 {
				linkCount++
			}
		}
		if linkCount < 2 {
			return fmt.Errorf("%s has connected to %d gateways; expected both of its own", offline, linkCount)
		}
		return nil
	})
	for _, url := range gateways {
		c.waitThroughUnavailability(url+"/v1/files/"+kept.Hash, "", http.StatusOK)
		c.waitThroughUnavailability(url+"/v1/files/"+deleted.Hash, "", http.StatusServiceUnavailable)
	}
}
