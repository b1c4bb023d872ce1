//go:build unix

package revocations

import (
	"encoding/hex"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// uploadToShard returns a new file of shardIndex, and its ID.
func uploadToShard(c *clustertest.Cluster, shardIndex uint32) (clustertest.File, []byte) {
	for size := 1000; ; size++ {
		file := c.Upload(clustertest.MakeContent(size))
		id, err := hex.DecodeString(file.FileID)
		if c.Require(err); wire.GetFileShard(crypt.FileID(id), c.Options.Settings.ShardCount) == shardIndex {
			return file, id
		}
	}
}

func waitForResponseStatus(c *clustertest.Cluster, path string, expected int) {
	c.T.Helper()
	c.WaitUntil(func() error {
		response, err := c.SendRequest(0, http.MethodGet, path, nil)
		if err == nil && response.StatusCode != expected {
			err = errors.New(path + " has status " + http.StatusText(response.StatusCode))
		}
		return err
	})
}

// Without the last two of four coordinators, the root group and shard 3 have a majority, and shard 0 has none.
func TestLoadOfOtherShardDoesNotHideOldDisk(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.GatewayCount, options.Peers = 4, 1, localcluster.GeneratePeers(4)
		options.Settings.ShardCount, options.Settings.ReplicaCount = 4, 3
	})
	first, _ := uploadToShard(c, 0)
	last, _ := uploadToShard(c, 3)
	holders := c.WaitForHolders(first, "online", 4)
	c.WaitForHolders(last, "online", 4)
	restoreDisks := copyGatewayDisks(c, first)
	c.ApplyToNodes(c.KillNode, holders[0])
	deleteFile(c, first)
	deleteFile(c, last)
	for _, peer := range holders[1:] {
		waitForTombstoneRecord(c, peer, last)
	}
	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RoleCoordinator)[2:]...)
	restoreDisks()
	c.ApplyToNodes(c.StartNode, c.ListNodes(localcluster.RoleGateway)...)
	waitForResponseStatus(c, "/v1/files/"+last.Hash, http.StatusNotFound)
	waitForResponseStatus(c, "/healthz", http.StatusOK)
	c.ApplyToNodes(c.StartNode, holders[0])
	if clustertest.Poll(confirmationPeriod, func() error { return c.CheckRead(first) }) == nil {
		t.Error("the gateway serves the deleted file from an old disk")
	}
}

func TestCoordinatorWithoutQuorumDoesNotConfirmOldTombstones(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.GatewayCount, options.Peers = 3, 1, localcluster.GeneratePeers(3)
		options.Settings.ReplicaCount = 3
	})
	file, id := uploadToShard(c, 0)
	gateways, coordinators := c.ListNodes(localcluster.RoleGateway), c.ListNodes(localcluster.RoleCoordinator)
	restoreDisks := copyGatewayDisks(c, file)
	restartPeers := stopPeers(c, c.ListNodes(localcluster.RolePeer)...)
	deleteFile(c, file)
	c.WaitUntil(func() error {
		for _, replica := range c.Client().ListReplicas(wire.GetShardGroup(0)) {
			if answer, _ := wire.Lookup.Call(t.Context(), replica, &wire.LookupRequest{FileId: id}); answer.GetFound() {
				return errors.New("a replica lacks the delete")
			}
		}
		return nil
	})
	c.ApplyToNodes(c.KillNode, coordinators[1:]...)
	restoreDisks()
	restartPeers()
	// The second start shows whether the first has stored the restarted peers as recent.
	for start, stopped := range [][]string{nil, slices.Concat(gateways, coordinators[:1])} {
		c.ApplyToNodes(c.KillNode, stopped...)
		c.ApplyToNodes(c.StartNode, gateways...)
		if start == 0 {
			waitForResponseStatus(c, "/v1/limits", http.StatusOK)
		}
		if clustertest.Poll(confirmationPeriod, func() error { return c.CheckRead(file) }) == nil {
			t.Fatalf("start %d: the gateway serves the deleted file from an old disk", start+1)
		}
	}
}

func TestRestartedGatewayServesFileAfterLastReplicaStops(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.GatewayCount, options.Peers = 3, 1, localcluster.GeneratePeers(3)
		options.Settings.ShardCount, options.Settings.ReplicaCount = 1, 3
	})
	file, id := uploadToShard(c, 0)
	waitForRecentPeers(c)
	c.WaitUntil(func() error {
		for _, replica := range c.Client().ListReplicas(wire.GetShardGroup(0)) {
			if answer, _ := wire.Lookup.Call(t.Context(), replica, &wire.LookupRequest{FileId: id}); !answer.GetFound() {
				return errors.New("a replica lacks the file")
			}
		}
		return nil
	})
	restarted, coordinators := slices.Concat(c.ListNodes(localcluster.RoleGateway), c.ListNodes(localcluster.RolePeer)), c.ListNodes(localcluster.RoleCoordinator)
	c.ApplyToNodes(c.KillNode, slices.Concat(restarted, coordinators[1:])...)
	c.ApplyToNodes(c.StartNode, restarted...)
	// The gateway searches the peers for an unknown file only once it has the replica's tombstones.
	c.WaitUntil(func() error {
		response, err := c.SendRequest(0, http.MethodGet, "/v1/files/"+strings.Repeat("0", 64), nil)
		if err == nil && !strings.Contains(string(response.Body), "no current copy was found") {
			err = errors.New(string(response.Body))
		}
		return err
	})
	c.ApplyToNodes(c.KillNode, coordinators[0])
	c.WaitUntil(func() error { return c.CheckRead(file) })
}
