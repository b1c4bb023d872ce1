//go:build unix

package revocations

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func waitForTombstoneRemoval(c *clustertest.Cluster, peers []string, file clustertest.File) {
	c.T.Helper()
	fileID, err := hex.DecodeString(file.FileID)
	c.Require(err)
	for _, peer := range peers {
		c.WaitUntil(func() error {
			record, err := os.ReadFile(filepath.Join(c.GetNode(peer).DataDirectory, "holdfast-revocations"))
			if err == nil && bytes.Contains(record, fileID) {
				return fmt.Errorf("the record of %s has the tombstone of %s", peer, file.FileID)
			}
			return err
		})
	}
}

// The catalog does not list a tombstone whose copies are gone, so the new disk never gets it.
func TestReplacedDiskServesReadsWithoutCatalog(t *testing.T) {
	c := startCluster(t, 1)
	kept, deleted := c.Upload(clustertest.MakeContent(1000)), c.Upload(clustertest.MakeContent(1001))
	gateways, peers := c.ListNodes(localcluster.RoleGateway), c.ListNodes(localcluster.RolePeer)
	deleteFile(c, deleted)
	for _, peer := range peers {
		waitForTombstoneRecord(c, peer, deleted)
	}
	c.WaitUntil(func() error {
		for shard := range c.Options.Settings.ShardCount {
			page, err := wire.ListDeadCopies.Call(t.Context(), c.Client().GetLeader(wire.GetShardGroup(shard)), &wire.ListDeadCopiesRequest{Shard: shard})
			if err != nil || len(page.Tombstones) > 0 {
				return errors.Join(err, fmt.Errorf("shard %d lists %v", shard, page))
			}
		}
		return nil
	})
	c.ApplyToNodes(c.WipeNode, gateways...)
	c.ApplyToNodes(c.StartNode, gateways...)
	c.WaitUntil(func() error { return c.CheckRead(kept) })
	c.RequireStatus(http.StatusOK, http.MethodGet, "/healthz", nil)
	waitForTombstoneRemoval(c, peers, deleted)

	c.ApplyToNodes(c.KillNode, slices.Concat(c.ListNodes(localcluster.RoleCoordinator), gateways)...)
	c.ApplyToNodes(c.StartNode, gateways...)
	c.WaitUntil(func() error { return c.CheckRead(kept) })
}

// Deletes do not wait for a removed gateway, whose own directory still lists it.
func TestRemovedGatewayEndsPublicReads(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.GatewayCount, options.PublicRead, options.Peers = 2, true, localcluster.GeneratePeers(3)
	})
	kept, deleted := c.Upload(clustertest.MakeContent(1000)), c.Upload(clustertest.MakeContent(1001))
	gateways, holders := c.ListNodes(localcluster.RoleGateway), c.WaitForHolders(deleted, "online", 3)
	checkStatus := func(path string, expected int) func() error {
		return func() error {
			response, err := c.SendRequest(1, http.MethodGet, path, nil, "Authorization", "")
			if err == nil && response.StatusCode != expected {
				err = fmt.Errorf("%s has status %d; expected %d", path, response.StatusCode, expected)
			}
			return err
		}
	}
	c.WaitUntil(checkStatus("/v1/files/"+kept.Hash, http.StatusOK))
	c.ApplyToNodes(c.KillNode, holders[0], gateways[1])
	removeSilentGateway(c)
	deleteFile(c, deleted)
	waitForTombstoneRecord(c, holders[1], deleted)
	c.ApplyToNodes(c.KillNode, append(c.ListNodes(localcluster.RoleCoordinator), gateways[0])...)
	c.ApplyToNodes(c.StartNode, gateways[1])
	c.WaitUntil(func() error {
		if err := checkStatus("/v1/files/"+kept.Hash, http.StatusServiceUnavailable)(); err != nil {
			return err
		}
		// An anonymous client is not told the cause.
		log, err := os.ReadFile(c.GetNode(gateways[1]).LogFile)
		if err == nil && !bytes.Contains(log, []byte("this gateway is not registered")) {
			err = errors.New("no peer has shown the gateway its removal")
		}
		return err
	})
	c.ApplyToNodes(c.StartNode, holders[0])
	if clustertest.Poll(confirmationPeriod, checkStatus("/v1/files/"+deleted.Hash, http.StatusOK)) == nil {
		t.Error("the removed gateway serves the deleted file")
	}
}
