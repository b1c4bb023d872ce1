//go:build unix

package peers

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

var outdatedExecutable = flag.String("outdated-executable", "", "absolute path of the holdfast of one of the first two releases")

// restartPeer runs a peer, whose program is a symbolic link, with another executable.
func restartPeer(c *clustertest.Cluster, name, executable string) {
	c.Require(c.KillNode(name))
	program := c.GetNode(name).Command[0]
	c.Require(errors.Join(os.Remove(program), os.Symlink(executable, program), c.StartNode(name)))
}

func waitForOutdatedPeers(c *clustertest.Cluster, expected ...string) {
	c.WaitUntil(func() error {
		status, err := c.API.GetStatus(c.T.Context())
		if slices.Sort(status.OutdatedPeers); err == nil && !slices.Equal(status.OutdatedPeers, expected) {
			err = fmt.Errorf("outdated_peers is %v; expected %v", status.OutdatedPeers, expected)
		}
		return err
	})
}

func TestOutdatedPeersServeReadsAndDeletesAndLeaveAfterUpgrade(t *testing.T) {
	if *outdatedExecutable == "" {
		t.Skip("-outdated-executable is not set")
	}
	programDirectory := t.TempDir()
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.Settings.Target, options.GatewayCacheBytes = 3, 0
		options.EditNode = func(node *localcluster.Node) {
			node.Command[0] = filepath.Join(programDirectory, node.Name)
			testutil.RequireNoError(t, os.Symlink(clustertest.Executable, node.Command[0]))
		}
	})
	content := clustertest.MakeContent(1000)
	kept, deleted := c.UploadOnce(content), c.UploadOnce(clustertest.MakeContent(1000))
	holders := slices.Compact(slices.Sorted(slices.Values(append(c.ListDiskCopies(kept), c.ListDiskCopies(deleted)...))))
	leaving := c.ListDiskCopies(kept)[0]
	for _, name := range holders {
		restartPeer(c, name, *outdatedExecutable)
	}
	waitForOutdatedPeers(c, holders...)
	c.WaitUntil(func() error { return c.CheckRead(kept) })
	for range 8 {
		for _, name := range c.ListDiskCopies(c.Upload(clustertest.MakeContent(1 << 20))) {
			if slices.Contains(holders, name) {
				t.Fatalf("outdated %s got a new copy", name)
			}
		}
	}
	c.WaitForAnswer(0, http.MethodDelete, "/v1/files/"+deleted.Hash, nil)
	c.WaitForDiskCopies(deleted, 0)
	c.Upload(content)

	runPeerCommand := func(name string) *exec.Cmd {
		return exec.CommandContext(t.Context(), *outdatedExecutable, "peer", name, "--data-directory", c.GetNode(leaving).DataDirectory)
	}
	kill := c.StartCommand(runPeerCommand("leave"))
	c.WaitUntil(func() error {
		if output, _ := runPeerCommand("status").CombinedOutput(); !bytes.Contains(output, []byte("upgrade it")) {
			return fmt.Errorf("the peer's status is %s; expected a request to upgrade", output)
		}
		return nil
	})
	if kill(); !slices.Contains(c.ListDiskCopies(kept), leaving) {
		t.Fatalf("outdated %s has dropped its copy", leaving)
	}
	restartPeer(c, leaving, clustertest.Executable)
	c.WaitUntil(func() error {
		if slices.Contains(c.ListDiskCopies(kept), leaving) {
			return fmt.Errorf("upgraded %s still has its copy", leaving)
		}
		return c.CheckRead(kept)
	})
}
