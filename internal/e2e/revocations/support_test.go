//go:build unix

package revocations

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestMain(m *testing.M) {
	clustertest.Main(m, TestGatewayOnOldDiskProxiesReadsToRunningGateway, TestAllGatewaysStopAtOnce)
}

type credential struct {
	Token     string `json:"token"`
	AccessKey string `json:"access_key"`
}

// startCluster has three peers, so each holds every file. configure may be nil.
func startCluster(t *testing.T, gatewayCount int, configure func(*localcluster.Options)) *clustertest.Cluster {
	return clustertest.Start(t, func(options *localcluster.Options) {
		if options.GatewayCount, options.Peers = gatewayCount, localcluster.GeneratePeers(3); configure != nil {
			configure(options)
		}
	})
}

func allowPublicReads(options *localcluster.Options) { options.PublicRead = true }

func useThreeCoordinators(options *localcluster.Options) {
	options.CoordinatorCount, options.Settings.ReplicaCount = 3, 3
}

func createCredential(c *clustertest.Cluster) (created credential) {
	c.RequireOperatorCommand(cliutil.ExitSuccess, &created, "credentials", "create", "curator")
	return created
}

// testGateway sends requests to one gateway.
type testGateway struct {
	*clustertest.Cluster
	index         int
	name, address string
	headers       []string
}

func getGateway(c *clustertest.Cluster, index int) testGateway {
	g := testGateway{Cluster: c, index: index, name: c.ListNodes(localcluster.RoleGateway)[index]}
	for _, argument := range c.GetNode(g.name).Command {
		if address, isAddress := strings.CutPrefix(argument, "--link-address="); isAddress {
			g.address = address
		}
	}
	if c.Options.PublicRead {
		g.headers = []string{"Authorization", ""}
	}
	return g
}

func (g testGateway) withCredential(used credential) testGateway {
	g.headers = []string{"Authorization", "Bearer " + used.Token}
	return g
}

func getPath(file clustertest.File) string { return "/v1/files/" + file.Hash }

// waitForStatus repeats a GET while it fails or gets 503, and ends the test at once on any other unexpected status.
func (g testGateway) waitForStatus(path string, expected int) (response clustertest.Response) {
	g.T.Helper()
	g.WaitUntil(func() (err error) {
		if response, err = g.SendRequest(g.index, http.MethodGet, path, nil, g.headers...); err != nil || response.StatusCode == expected {
			return err
		}
		err = fmt.Errorf("%s has status %d at %s; expected %d: %.300q", path, response.StatusCode, g.name, expected, response.Body)
		if response.StatusCode != http.StatusServiceUnavailable {
			g.T.Fatal(err)
		}
		return err
	})
	return response
}

func (g testGateway) waitForFile(file clustertest.File) {
	g.T.Helper()
	if body := g.waitForStatus(getPath(file), http.StatusOK).Body; !bytes.Equal(body, file.Content) {
		g.T.Fatalf("%s returned %d bytes that are not the file", g.name, len(body))
	}
}

// waitForCopy returns once a gateway relays calls to a peer that has a copy of file, so that the gateways could serve that copy.
func waitForCopy(c *clustertest.Cluster, peer string, file clustertest.File) {
	c.T.Helper()
	id, err := hex.DecodeString(file.FileID)
	c.Require(err)
	attemptCount := 0
	relay := link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		attemptCount++
		request.Target = c.GetPeerID(peer)
		return c.GetPool().Get(getGateway(c, attemptCount%c.Options.GatewayCount).address).Call(ctx, request)
	})
	c.WaitUntil(func() error {
		answer, err := wire.Locate.Call(c.T.Context(), relay, &wire.LocateRequest{FileIds: [][]byte{id}})
		if err == nil && len(answer.Files) == 0 {
			err = fmt.Errorf("%s has no copy", peer)
		}
		return err
	})
}

// deleteFile repeats a delete by hash until it gets 204.
func (g testGateway) deleteFile(file clustertest.File) {
	g.T.Helper()
	g.WaitUntil(func() error {
		response, err := g.SendRequest(g.index, http.MethodDelete, getPath(file), nil)
		if err == nil && response.StatusCode != http.StatusNoContent {
			return fmt.Errorf("the delete has status %d: %s", response.StatusCode, response.Body)
		}
		return err
	})
}

// copyDisk returns a function that kills the gateway, and gives it the disk that it has now, with file in its cache.
func (g testGateway) copyDisk(file clustertest.File) (restoreDisk func()) {
	g.waitForFile(file)
	g.ApplyToNodes(g.StopNode, g.name)
	restoreDisk = g.CopyDisks(g.name)
	g.ApplyToNodes(g.StartNode, g.name)
	g.waitForStatus("/healthz", http.StatusOK)
	return restoreDisk
}

// uploadToAllPeers returns a file and its holders.
func uploadToAllPeers(c *clustertest.Cluster) (clustertest.File, []string) {
	file := c.Upload(clustertest.MakeContent(1000))
	return file, c.WaitForHolders(file, "online", len(c.Options.Peers))
}

// waitForLeaderCount waits until the running coordinators lead count groups. Until it steps down, a shard's leader would order
// a returning holder to remove its dead copies.
func waitForLeaderCount(c *clustertest.Cluster, count int) {
	c.WaitUntil(func() error {
		leaderCount := 0
		for _, address := range c.Client().GetDirectory().CoordinatorAddresses {
			status, _ := wire.GetCoordinatorStatus.Call(c.T.Context(), c.GetPool().Get(address), &wire.Empty{}) // A killed one leads nothing.
			for _, replica := range status.GetReplicas() {
				if replica.IsLeader {
					leaderCount++
				}
			}
		}
		if leaderCount != count {
			return fmt.Errorf("%d groups have a leader; expected %d", leaderCount, count)
		}
		return nil
	})
}

func (g testGateway) waitForLeasesToEnd() {
	g.WaitUntil(func() error {
		if !bytes.Contains(g.waitForStatus("/metrics", http.StatusOK).Body, []byte("\nholdfast_gateway_leased_shards 0\n")) {
			return fmt.Errorf("%s still has a lease", g.name)
		}
		return nil
	})
}
