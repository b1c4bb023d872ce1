//go:build unix

package revocations

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// confirmationPeriod outlasts the time in which three peers can confirm a gateway's disk.
const confirmationPeriod = 5 * time.Second

// waitForRecentPeers returns once the first gateway's disk lists every peer as recent.
func waitForRecentPeers(c *clustertest.Cluster) {
	c.WaitUntil(func() error {
		var lastSeen struct {
			RecentBootIDs map[uint64]uint64 `json:"recent_boot_ids"`
		}
		data, err := os.ReadFile(filepath.Join(c.GetNode(c.ListNodes(localcluster.RoleGateway)[0]).DataDirectory, "last-seen.json"))
		if err = errors.Join(err, json.Unmarshal(data, &lastSeen)); err == nil && len(lastSeen.RecentBootIDs) != len(c.Options.Peers) {
			err = fmt.Errorf("recent_boot_ids is %v; expected %d peers", lastSeen.RecentBootIDs, len(c.Options.Peers))
		}
		return err
	})
}

// startSevenPeers returns a file, one of its holders with two more peers, and the other peers. The gateway's disk lists all as recent.
func startSevenPeers(t *testing.T) (c *clustertest.Cluster, file clustertest.File, minority, majority []string) {
	c = clustertest.Start(t, func(options *localcluster.Options) {
		options.GatewayCount, options.Peers = 1, localcluster.GeneratePeers(7)
	})
	file = c.Upload(clustertest.MakeContent(1000))
	waitForRecentPeers(c)
	holder := c.ListDiskCopies(file)[0]
	others := slices.DeleteFunc(c.ListNodes(localcluster.RolePeer), func(name string) bool { return name == holder })
	return c, file, []string{holder, others[0], others[1]}, others[2:]
}

func deleteFile(c *clustertest.Cluster, file clustertest.File) {
	c.WaitUntil(func() error {
		response, err := c.SendRequest(0, http.MethodDelete, "/v1/files/"+file.Hash, nil)
		if err == nil && response.StatusCode != http.StatusNoContent {
			return fmt.Errorf("the delete has status %d", response.StatusCode)
		}
		return err
	})
}

// disconnectPeers pauses peers until the gateway has closed their links, so that no call waits in their sockets.
func disconnectPeers(c *clustertest.Cluster, peers ...string) (reconnect func()) {
	// Just after a gateway's start, a shard leader also counts peers with open links as not online.
	c.WaitForPeersOnline(len(c.Options.Peers))
	c.ApplyToNodes(c.PauseNode, peers...)
	c.WaitForPeersOnline(len(c.Options.Peers) - len(peers))
	return func() { c.ApplyToNodes(c.ResumeNode, peers...) }
}

func stopPeers(c *clustertest.Cluster, peers ...string) (restart func()) {
	c.ApplyToNodes(c.KillNode, peers...)
	return func() { c.ApplyToNodes(c.StartNode, peers...) }
}

// peerFault is disconnectPeers or stopPeers.
type peerFault func(c *clustertest.Cluster, peers ...string) (endFault func())

// loseChange makes a change while offlinePeers have a fault. Then only those run, and the gateway on a disk from before the change.
func loseChange(c *clustertest.Cluster, file clustertest.File, fault peerFault, offlinePeers, onlinePeers []string, makeChange func()) {
	restoreDisks := copyGatewayDisks(c, file)
	endFault := fault(c, offlinePeers...)
	makeChange()
	c.ApplyToNodes(c.KillNode, slices.Concat(onlinePeers, c.ListNodes(localcluster.RoleCoordinator))...)
	restoreDisks()
	endFault()
	c.ApplyToNodes(c.StartNode, c.ListNodes(localcluster.RoleGateway)...)
}

func TestPeersThatMissedDeleteDoNotConfirmOldDisk(t *testing.T) {
	c, file, minority, majority := startSevenPeers(t)
	gateways := c.ListNodes(localcluster.RoleGateway)
	loseChange(c, file, disconnectPeers, minority, majority, func() { deleteFile(c, file) })
	// At the second start, the disk's latest visits are those of the minority.
	for start := 1; start <= 2; start++ {
		if clustertest.Poll(confirmationPeriod, func() error { return c.CheckRead(file) }) == nil {
			t.Fatalf("start %d: the gateway serves the deleted file from an old disk", start)
		}
		c.ApplyToNodes(c.KillNode, gateways...)
		c.ApplyToNodes(c.StartNode, gateways...)
	}
}

// checkLostDelete returns an error if a file that every peer has kept during a fault is served within timeout.
func checkLostDelete(t *testing.T, fault peerFault, timeout time.Duration) error {
	c := startCluster(t, 1)
	file := c.Upload(clustertest.MakeContent(1000))
	loseChange(c, file, fault, c.ListNodes(localcluster.RolePeer), nil, func() { deleteFile(c, file) })
	if clustertest.Poll(timeout, func() error { return c.CheckRead(file) }) == nil {
		return errors.New("the deleted file is served")
	}
	return nil
}

func TestDeleteThatEveryStoppedPeerMissed(t *testing.T) {
	testutil.RequireNoError(t, checkLostDelete(t, stopPeers, confirmationPeriod))
}

// Nothing that runs differs from a cluster in which the gateway crashed before the delete.
func TestDeleteThatEveryReachablePeerMissed(t *testing.T) {
	testutil.ExpectFailure(t, "a delete that no running server and no reachable peer has", checkLostDelete(t, disconnectPeers, time.Minute))
}

// Nothing that runs differs from TestPeersThatMissedDeleteDoNotConfirmOldDisk.
func TestRestartedGatewayServesFileWithMostPeersOffline(t *testing.T) {
	c, file, _, majority := startSevenPeers(t)
	gateways := c.ListNodes(localcluster.RoleGateway)
	c.ApplyToNodes(c.KillNode, slices.Concat(gateways, c.ListNodes(localcluster.RoleCoordinator))...)
	c.ApplyToNodes(c.PauseNode, majority...)
	c.ApplyToNodes(c.StartNode, gateways...)
	symptom := clustertest.Poll(confirmationPeriod, func() error { return c.CheckRead(file) })
	c.ApplyToNodes(c.ResumeNode, majority[0])
	c.WaitUntil(func() error { return c.CheckRead(file) })
	testutil.ExpectFailure(t, "a gateway that restarts alone while most of its peers are offline", symptom)
}

// Nothing that runs differs from TestDeleteThatEveryStoppedPeerMissed.
func TestRestartedGatewayServesFileOfRestartedPeers(t *testing.T) {
	c := startCluster(t, 1)
	file := c.Upload(clustertest.MakeContent(1000))
	waitForRecentPeers(c)
	restarted, coordinators := slices.Concat(c.ListNodes(localcluster.RoleGateway), c.ListNodes(localcluster.RolePeer)), c.ListNodes(localcluster.RoleCoordinator)
	c.ApplyToNodes(c.KillNode, slices.Concat(restarted, coordinators)...)
	c.ApplyToNodes(c.StartNode, restarted...)
	symptom := clustertest.Poll(confirmationPeriod, func() error { return c.CheckRead(file) })
	c.ApplyToNodes(c.StartNode, coordinators...)
	c.WaitUntil(func() error { return c.CheckRead(file) })
	testutil.ExpectFailure(t, "a gateway that restarts alone together with its peers", symptom)
}

func TestOldDiskWithoutTombstoneEndsPublicReads(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.GatewayCount, options.PublicRead, options.Peers = 1, true, localcluster.GeneratePeers(3)
	})
	kept, deleted := c.Upload(clustertest.MakeContent(1000)), c.Upload(clustertest.MakeContent(1001))
	gateways, holders := c.ListNodes(localcluster.RoleGateway), c.WaitForHolders(deleted, "online", 3)
	restoreDisks := copyGatewayDisks(c, kept)
	c.ApplyToNodes(c.KillNode, holders[0])
	deleteFile(c, deleted)
	waitForTombstoneRecord(c, holders[1], deleted)
	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RoleCoordinator)...)
	restoreDisks()
	c.ApplyToNodes(c.StartNode, gateways...)
	checkStatus := func(path string, expected int) func() error {
		return func() error {
			response, err := c.SendRequest(0, http.MethodGet, path, nil, "Authorization", "")
			if err == nil && response.StatusCode != expected {
				err = fmt.Errorf("%s has status %d; expected %d", path, response.StatusCode, expected)
			}
			return err
		}
	}
	c.WaitUntil(checkStatus("/healthz", http.StatusOK))
	c.WaitUntil(checkStatus("/v1/files/"+kept.Hash, http.StatusServiceUnavailable))
	c.ApplyToNodes(c.StartNode, holders[0])
	if clustertest.Poll(confirmationPeriod, checkStatus("/v1/files/"+deleted.Hash, http.StatusOK)) == nil {
		t.Error("the gateway serves the deleted file from an old disk")
	}
	c.ApplyToNodes(c.StartNode, c.ListNodes(localcluster.RoleCoordinator)...)
	c.WaitUntil(checkStatus("/v1/files/"+kept.Hash, http.StatusOK))
}

// Anonymous reads await no confirmation, so the peers' restart does not prevent this one.
func TestPublicReadOfDeleteThatEveryReachablePeerMissed(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.GatewayCount, options.PublicRead, options.Peers = 1, true, localcluster.GeneratePeers(3)
	})
	file := c.Upload(clustertest.MakeContent(1000))
	loseChange(c, file, stopPeers, c.ListNodes(localcluster.RolePeer), nil, func() { deleteFile(c, file) })
	refusal := clustertest.Poll(time.Minute, func() error {
		response, err := c.SendRequest(0, http.MethodGet, "/v1/files/"+file.Hash, nil, "Authorization", "")
		if err == nil && response.StatusCode != http.StatusOK {
			err = fmt.Errorf("the read has status %d", response.StatusCode)
		}
		return err
	})
	var symptom error
	if refusal == nil {
		symptom = errors.New("the deleted file is served")
	}
	testutil.ExpectFailure(t, "an anonymous read of a file whose delete no running server and no reachable peer has", symptom)
}
