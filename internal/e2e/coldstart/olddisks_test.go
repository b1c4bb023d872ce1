//go:build unix

package coldstart

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/peer"
)

func TestMain(m *testing.M) { clustertest.Main(m, TestOldDisksOnAllCoordinatorsLoseNothing) }

// copyCoordinatorDisks returns a function that kills the coordinators, and gives them the disks that they have now.
func copyCoordinatorDisks(c *clustertest.Cluster) (restoreDisks func()) {
	coordinators := c.ListNodes(localcluster.RoleCoordinator)
	c.ApplyToNodes(c.PauseNode, coordinators...)
	defer c.ApplyToNodes(c.ResumeNode, coordinators...)
	return c.CopyDisks(coordinators...)
}

// checkCopyLimit counts the copies of every file on the disks of all peers.
func checkCopyLimit(c *clustertest.Cluster) error {
	limit, counts := c.Options.Settings.Target+c.Options.Settings.Spare, map[string]uint32{}
	for _, name := range c.ListNodes(localcluster.RolePeer) {
		copies, err := peer.Inspect(c.GetNode(name).DataDirectory)
		c.Require(err)
		for _, status := range copies {
			id := fmt.Sprint(status.FileID)
			if counts[id]++; counts[id] > limit {
				return fmt.Errorf("file %s has more than %d copies", id, limit)
			}
		}
	}
	return nil
}

func TestOldDisksOnAllCoordinatorsLoseNothing(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.GatewayCount, options.Peers = 3, 3, localcluster.GeneratePeers(6)
		options.Settings.Target, options.Settings.Spare, options.Settings.DepartureTimeoutMs = 3, 0, 4000
		options.Settings.SetRetention(0)
	})
	const photoPath = "/v1/buckets/gallery/objects/photo"
	var credential struct {
		Token     string `json:"token"`
		AccessKey string `json:"access_key"`
	}
	c.RequireOperatorCommand(cliutil.ExitSuccess, &credential, "credentials", "create", "curator")
	c.WaitForAnswer(0, http.MethodPut, "/v1/buckets/gallery", nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, photoPath, []byte("photo"))
	c.RequireCommand(cliutil.ExitSuccess, "bucket", "set", "gallery", "--public-read")
	authorizations := []string{"", "Bearer " + credential.Token}
	for _, authorization := range authorizations {
		c.RequireStatus(http.StatusOK, http.MethodGet, photoPath, nil, "Authorization", authorization)
	}
	moved, deleted := c.Upload(clustertest.MakeContent(1000)), c.Upload(clustertest.MakeContent(1000))
	holders := c.WaitForHolders(moved, "online", 3)
	l := startLoad(c)
	restoreDisks := copyCoordinatorDisks(c)

	// Two holders expire and are replaced. At their return, two copies are evicted.
	c.ApplyToNodes(c.KillNode, holders[:2]...)
	c.WaitForDiskCopies(moved, 5)
	c.ApplyToNodes(c.StartNode, holders[:2]...)
	c.WaitForPeersOnline(6)
	c.WaitUntil(func() error { return checkCopyLimit(c) })
	holders = c.ListDiskCopies(moved)
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, "/v1/files/"+deleted.Hash, nil)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", credential.AccessKey)
	c.RequireCommand(cliutil.ExitSuccess, "bucket", "set", "gallery", "--public-read=false")
	l.waitForChanges()

	restoreDisks()
	c.ApplyToNodes(c.StartNode, c.ListNodes(localcluster.RoleCoordinator)...)
	l.waitForChanges()
	l.verifyObjects(0)
	// A gateway that starts has only what the catalog tells it.
	c.ApplyToNodes(c.KillNode, "gateway-0")
	c.ApplyToNodes(c.StartNode, "gateway-0")
	for gatewayIndex := range c.Options.GatewayCount {
		for _, authorization := range authorizations {
			if status := c.WaitForAnswer(gatewayIndex, http.MethodGet, photoPath, nil, "Authorization", authorization).StatusCode; status != http.StatusUnauthorized {
				t.Errorf("authorization %.10q has status %d at gateway %d; expected 401", authorization, status, gatewayIndex)
			}
		}
		if status := c.WaitForAnswer(gatewayIndex, http.MethodGet, "/v1/files/"+deleted.Hash, nil).StatusCode; status != http.StatusNotFound {
			t.Errorf("the deleted file has status %d at gateway %d; expected 404", status, gatewayIndex)
		}
	}
	if recorded := c.WaitForHolders(moved, "online", 3); !slices.Equal(slices.Sorted(slices.Values(recorded)), holders) {
		t.Errorf("the catalog lists the holders %v; expected %v, as after the evictions", recorded, holders)
	}
	c.Require(checkCopyLimit(c))
	c.WaitUntil(func() error {
		return clustertest.RunOperatorCommand(t.Context(), c.Manifest().ClusterFile, cliutil.ExitSuccess, nil, "fsck", "--names")
	})
}

// hashPacks returns the digest of each peer's pack files.
func hashPacks(c *clustertest.Cluster) map[string][sha256.Size]byte {
	digests := map[string][sha256.Size]byte{}
	for _, name := range c.ListNodes(localcluster.RolePeer) {
		c.Require(filepath.WalkDir(c.GetNode(name).DataDirectory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != ".pack" {
				return err
			}
			content, err := os.ReadFile(path)
			digests[path] = sha256.Sum256(content)
			return err
		}))
	}
	return digests
}

func TestCatalogWaitsForStoresThatHaveTheTail(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.GatewayCount, options.Peers, options.Settings.Target = 3, 3, localcluster.GeneratePeers(3), 3
		options.Settings.SetRetention(0)
	})
	const overwrittenPath, addedPath = bucketPath + "/objects/overwritten", bucketPath + "/objects/added"
	c.WaitForAnswer(0, http.MethodPut, bucketPath, nil)
	// The upload by hash keeps the first content, so that no removal is under way when the packs are compared.
	c.Upload([]byte("first"))
	c.RequireStatus(http.StatusOK, http.MethodPut, overwrittenPath, []byte("first"))
	c.WaitForAnswer(2, http.MethodGet, overwrittenPath, nil)
	restoreDisks := copyCoordinatorDisks(c)
	c.ApplyToNodes(c.KillNode, "gateway-2")
	c.RequireStatus(http.StatusOK, http.MethodPut, overwrittenPath, []byte("second"))
	c.RequireStatus(http.StatusOK, http.MethodPut, addedPath, []byte("added"))
	restoreDisks()
	c.ApplyToNodes(c.KillNode, "gateway-0", "gateway-1")
	packs := hashPacks(c)

	c.ApplyToNodes(c.StartNode, append(c.ListNodes(localcluster.RoleCoordinator), "gateway-2")...)
	refusedCount := 0
	c.WaitUntil(func() error {
		var requests sync.WaitGroup
		statuses := make([]int, 5)
		for offset, request := range [][3]string{
			{http.MethodGet, overwrittenPath}, {http.MethodGet, addedPath}, {http.MethodGet, bucketPath},
			{http.MethodPut, bucketPath + "/objects/refused", "refused"}, {http.MethodPut, "/v1/files", "refused"},
		} {
			requests.Go(func() {
				response, _ := c.SendRequest(2, request[0], request[1], []byte(request[2])) // The gateway may not listen yet.
				statuses[offset] = response.StatusCode
			})
		}
		requests.Wait()
		if slices.ContainsFunc(statuses, func(status int) bool { return status != 0 && status != http.StatusServiceUnavailable }) {
			t.Fatalf("the statuses are %v; expected 503", statuses)
		} else if !slices.Contains(statuses, 0) {
			refusedCount++
		}
		log, err := os.ReadFile(c.GetNode("coordinator-0").LogFile)
		if refusedCount == 0 || !bytes.Contains(log, []byte("2 of the log stores")) {
			return errors.Join(err, errors.New("the coordinator has not reported that it waits for the stores"))
		}
		return nil
	})
	if current := hashPacks(c); len(packs) == 0 || !maps.Equal(current, packs) {
		t.Fatalf("the packs changed from %x to %x", packs, current)
	}

	c.ApplyToNodes(c.StartNode, "gateway-0")
	for path, expected := range map[string]string{overwrittenPath: "second", addedPath: "added"} {
		for _, gatewayIndex := range []int{2, 0} {
			if response := c.WaitForAnswer(gatewayIndex, http.MethodGet, path, nil); string(response.Body) != expected {
				t.Errorf("%s has status %d and content %q; expected %q", path, response.StatusCode, response.Body, expected)
			}
		}
	}
	c.Upload(clustertest.MakeContent(1000))
}
