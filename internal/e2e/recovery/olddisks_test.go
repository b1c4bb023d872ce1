//go:build unix

package recovery

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/peer"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// snapshotDisks returns a function that kills every server, and starts them with the disks that coordinators have now.
func (c testCluster) snapshotDisks(coordinators ...string) (restartServers func()) {
	c.T.Helper()
	c.ApplyToNodes(c.PauseNode, coordinators...)
	restoreDisks := c.CopyDisks(coordinators...)
	c.ApplyToNodes(c.ResumeNode, coordinators...)
	return func() {
		c.T.Helper()
		c.ApplyToNodes(c.KillNode, c.ListServers()...)
		restoreDisks()
		c.startPeers(c.ListServers()...)
	}
}

// sweepReferences removes each reference without a name, regardless of its age.
func (c testCluster) sweepReferences() {
	c.T.Helper()
	clusterFile, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	store := names.New(names.Config{Key: clusterFile.Key, Cluster: c.Client()})
	defer store.Close()
	c.WaitUntil(func() error { return store.Sweep(c.T.Context(), time.Now(), time.Time{}) })
}

// applyNameCommand changes shard 0.
func (c testCluster) applyNameCommand(command *wire.NameCommand) {
	c.T.Helper()
	c.WaitUntil(func() error {
		_, err := wire.ApplyName.Call(c.T.Context(), c.Client().GetLeader(wire.GetShardGroup(0)), &wire.ApplyNameRequest{Command: command})
		return err
	})
}

// addReference leaves a file in the state between the two commits of a put by name.
func (c testCluster) addReference(file clustertest.File) *wire.FileReference {
	c.T.Helper()
	reference := &wire.FileReference{FileId: c.locateFile(file).File.FileId, Reference: wire.NewReference(0, time.Now())}
	c.applyNameCommand(&wire.NameCommand{Command: &wire.NameCommand_AddReference{AddReference: reference}})
	return reference
}

// Some shards have only old disks and others a current one, and a name's shard is independent of its file's.
func TestOldDisksOfSomeShardsKeepCopiedAndMovedObjects(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.Settings.ReplicaCount, options.Settings.ShardCount = 5, 3, 5
	})
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	contents := make([][]byte, 40)
	for index := range contents {
		contents[index] = clustertest.MakeContent(100)
		c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath(fmt.Sprint("inbox/", index)), contents[index])
	}
	addresses := c.Client().GetDirectory().Groups[1].Voters
	voters := slices.DeleteFunc(slices.Clone(c.coordinators), func(name string) bool {
		return !slices.ContainsFunc(addresses, func(address string) bool { return slices.Contains(c.GetNode(name).Command, "--link-address="+address) })
	})
	if len(voters) != 3 {
		t.Fatalf("group 1 has the voters %v; expected 3", voters)
	}
	restartServers := c.snapshotDisks(voters...)
	for index := range contents {
		query := fmt.Sprintf("?%s_from=archive/inbox/%d", []string{"copy", "move"}[index%2], index)
		c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath(fmt.Sprint("sorted/", index))+query, nil)
	}

	restartServers()
	for index := 0; index < len(contents); index += 2 {
		c.RequireStatus(http.StatusNoContent, http.MethodDelete, getObjectPath(fmt.Sprint("inbox/", index)), nil)
	}
	c.sweepReferences()
	for index, content := range contents {
		c.requireContent(getObjectPath(fmt.Sprint("sorted/", index)), content)
		c.RequireStatus(http.StatusNotFound, http.MethodGet, getObjectPath(fmt.Sprint("inbox/", index)), nil)
	}
	c.waitForExitCode(cliutil.ExitSuccess, "fsck", "--verify", "--names")
}

func TestOldDisksWithPendingUploadKeepItsFile(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(3), 3
	})
	content := clustertest.MakeContent(1000)
	var upload sync.WaitGroup
	c.ApplyToNodes(c.PauseNode, c.peers[0])
	upload.Go(func() { _, _ = c.API.PutBytes(t.Context(), content) }) // A long pause refuses it, so Upload repeats it.
	c.WaitUntil(func() error {
		if copies, err := peer.Inspect(c.GetNode(c.peers[1]).DataDirectory); len(copies) == 0 {
			return errors.Join(err, errors.New("the running peer has no copy"))
		}
		return nil
	})
	restartServers := c.snapshotDisks(c.coordinators...)
	c.ApplyToNodes(c.ResumeNode, c.peers[0])
	upload.Wait()
	file := c.Upload(content)

	restartServers()
	c.WaitForHolders(file, "online", 3)
	c.requireFiles(file)
	c.waitForExitCode(cliutil.ExitSuccess, "fsck", "--verify")
}

func TestSweepAfterOldDisksKeepsReferenceOfLaterName(t *testing.T) {
	c := startCluster(t, nil)
	file, _ := c.uploadNewFile()
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	reference := c.addReference(file)
	restartServers := c.snapshotDisks(c.coordinators...)
	c.applyNameCommand(&wire.NameCommand{Command: &wire.NameCommand_ChangeName{ChangeName: &wire.ChangeName{
		Kind: wire.ChangeName_KIND_PUT, OperationId: reference.Reference, Bucket: "archive", Key: "photo",
		Object: &wire.ObjectRecord{FileId: reference.FileId, Reference: reference.Reference},
	}}})

	c.killHolders(c.peers...)
	restartServers()
	c.sweepReferences()
	c.RequireStatus(http.StatusConflict, http.MethodDelete, getFilePath(file), nil)
	c.startPeers(c.peers...)
	c.requireFiles(file)
}

func TestUploadAfterOldDisksThatLackItsDeleteIsKept(t *testing.T) {
	c := startCluster(t, nil)
	file, _ := c.uploadNewFile()
	restartServers := c.snapshotDisks(c.coordinators...)
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 0)

	restartServers()
	c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(file), nil)
	_, holders := c.uploadToAll(file.Content)
	c.requireRecovery(0)
	c.requireDiskCopies(file, holders...)
	c.ApplyToNodes(c.KillNode, c.coordinators...)
	c.requireFiles(file)
}

func TestDeleteAwaitsGatewayThatOldDisksLack(t *testing.T) {
	c := startCluster(t, nil)
	file, _ := c.uploadNewFile()
	restartServers := c.snapshotDisks(c.coordinators...)
	c.updateDirectory(&wire.UpdateDirectoryRequest{AddGateway: c.SelectAddress()})
	restartServers()
	c.RequireStatus(http.StatusAccepted, http.MethodDelete, getFilePath(file), nil)
}
