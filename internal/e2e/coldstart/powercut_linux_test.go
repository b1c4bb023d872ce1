package coldstart

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/lab/loopdisk"
)

func TestPowerCutThatDestroysTwoServersNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for _, coordinatorCount := range []int{3, 5} {
		t.Run(fmt.Sprint(coordinatorCount, " coordinators"), func(t *testing.T) { testPowerCut(t, coordinatorCount) })
	}
}

func testPowerCut(t *testing.T, coordinatorCount int) {
	// The image is in memory, so that its syncs do not wait for the writes of other tests.
	imageDirectory := t.TempDir()
	if err := unix.Mount("tmpfs", imageDirectory, "tmpfs", 0, ""); err != nil {
		t.Skipf("a mount needs root: %v", err)
	}
	t.Cleanup(func() { testutil.RequireNoError(t, unix.Unmount(imageDirectory, unix.MNT_DETACH)) })
	// One file system has all servers' data, so that they lose their unsynced writes at the same moment.
	disk := loopdisk.Disk{MountPoint: filepath.Join(imageDirectory, "servers")}
	if err := disk.Create(); err != nil {
		t.Skipf("a loop mount needs root: %v", err)
	}
	t.Cleanup(func() { testutil.RequireNoError(t, disk.Unmount()) })
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.GatewayCount, options.GatewayHost, options.Peers = coordinatorCount, 3, "127.0.0.2", localcluster.GeneratePeers(6)
		options.Settings.IsTrial = new(false)
		options.EditNode = func(node *localcluster.Node) {
			if node.Role != localcluster.RolePeer {
				node.DataDirectory = filepath.Join(disk.MountPoint, node.Name)
				node.Command = append(node.Command, "--data-directory="+node.DataDirectory)
			}
		}
	})
	file := c.Upload(clustertest.MakeContent(1000))
	l := startLoad(c)
	c.RequireStatus(http.StatusOK, http.MethodPut, bucketPath+"/objects/last", file.Content)

	coordinators, gateways := c.ListNodes(localcluster.RoleCoordinator), c.ListNodes(localcluster.RoleGateway)
	c.ApplyToNodes(c.PauseNode, slices.Concat(coordinators, gateways)...)
	c.Require(disk.CutPower())
	c.ApplyToNodes(c.KillNode, slices.Concat(coordinators, gateways)...)
	c.Require(errors.Join(disk.Unmount(), disk.Mount()))
	startTime := time.Now()
	c.ApplyToNodes(c.StartNode, slices.Concat(coordinators[1:], gateways[:2])...)

	for _, path := range []string{"/v1/files/" + file.Hash, bucketPath + "/objects/last"} {
		if !bytes.Equal(c.RequireStatus(http.StatusOK, http.MethodGet, path, nil).Body, file.Content) {
			t.Errorf("%s has wrong bytes", path)
		}
	}
	if listing := c.RequireStatus(http.StatusOK, http.MethodGet, bucketPath+"?prefix=la", nil).Body; !bytes.Contains(listing, []byte(`"last"`)) {
		t.Errorf("the listing lacks the last object: %s", listing)
	}
	c.RequireStatus(http.StatusOK, http.MethodPut, bucketPath+"/objects/next", clustertest.MakeContent(1000))
	// The usual time is under a second, so only a wait for a destroyed server exceeds this.
	const maxOutage = 10 * time.Second
	outage := time.Since(startTime)
	if t.Logf("reads, a listing and an upload succeeded %v after the power returned", outage); outage > maxOutage {
		t.Errorf("the outage lasted %v; expected at most %v", outage, maxOutage)
	}
	l.waitForChanges()
	l.verifyObjects(1)
}
