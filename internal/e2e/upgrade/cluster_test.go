//go:build unix

package upgrade

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/childprocess"
	"github.com/selwyn-commons/holdfast/internal/base/httpfetch"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

var oldExecutable = flag.String("old-executable", "", "absolute path of an earlier release's holdfast")

func TestMain(m *testing.M) { clustertest.Main(m, TestUpgradeWaitsForEveryServer) }

// mustSucceed lets a test write mustSucceed(call())(t).
func mustSucceed[Value any](value Value, err error) func(*testing.T) Value {
	return func(t *testing.T) Value {
		t.Helper()
		testutil.RequireNoError(t, err)
		return value
	}
}

// testCluster gives each node a symbolic link of its own as its program.
type testCluster struct{ *clustertest.Cluster }

// openCluster starts no node. An upgraded cluster is no trial, so its peers are one churn group without separatesComputers,
// whose flag earlier releases refuse.
func openCluster(t *testing.T, directory string, separatesComputers bool) testCluster {
	programDirectory := t.TempDir()
	c := testCluster{&clustertest.Cluster{T: t, Options: localcluster.Options{
		Directory: directory, Executable: clustertest.Executable, GatewayCacheBytes: localcluster.NoGatewayCache, StartsNoNode: true,
		EditNode: func(node *localcluster.Node) {
			node.Command[0] = filepath.Join(programDirectory, node.Name)
			// Earlier releases refuse this flag.
			node.Command = slices.DeleteFunc(node.Command, func(argument string) bool { return strings.HasPrefix(argument, "--s3-domain=") })
			if separatesComputers && node.Role == localcluster.RolePeer {
				node.Command = append(node.Command, "--computer-name="+node.Name)
			}
		},
	}}}
	c.Open()
	return c
}

// startOldCluster runs a cluster that the earlier release has created with the flags of cluster up.
func startOldCluster(t *testing.T, flags ...string) testCluster {
	if *oldExecutable == "" {
		t.Skip("-old-executable is not set; run make check-upgrade")
	}
	directory := t.TempDir()
	command := exec.CommandContext(t.Context(), *oldExecutable, append([]string{"cluster", "up", "--directory", directory}, flags...)...)
	launcher := mustSucceed(childprocess.Start(command, filepath.Join(t.TempDir(), "launcher.log"), func(*os.ProcessState) {}))(t)
	(&clustertest.Cluster{T: t}).WaitUntil(func() error {
		_, err := os.Stat(filepath.Join(directory, localcluster.ManifestFileName))
		return err
	})
	testutil.RequireNoError(t, launcher.Stop(clustertest.WaitTimeout))
	c := openCluster(t, directory, false)
	c.restartNodes(*oldExecutable, c.listAllNodes()...)
	c.waitForService()
	return c
}

func (c testCluster) listCoordinators() []string { return c.ListNodes(localcluster.RoleCoordinator) }
func (c testCluster) listGateways() []string     { return c.ListNodes(localcluster.RoleGateway) }
func (c testCluster) listPeers() []string        { return c.ListNodes(localcluster.RolePeer) }
func (c testCluster) listAllNodes() []string     { return slices.Concat(c.ListServers(), c.listPeers()) }

// restartNodes stops those of the nodes that run, and then starts all of them with executable.
func (c testCluster) restartNodes(executable string, names ...string) {
	c.T.Helper()
	for _, name := range names {
		if c.IsNodeRunning(name) {
			c.Require(c.StopNode(name))
		}
	}
	for _, name := range names {
		program := c.GetNode(name).Command[0]
		c.Require(errors.Join(os.RemoveAll(program), os.Symlink(executable, program), c.StartNode(name)))
	}
}

func (c testCluster) upgradeNodes(names ...string) {
	c.T.Helper()
	c.restartNodes(clustertest.Executable, names...)
}

func (c testCluster) getAddress(name string) string { return c.GetNodeFlag(name, "--link-address") }

func (c testCluster) waitForGateways(names ...string) {
	c.T.Helper()
	for _, name := range names {
		c.WaitUntil(func() error {
			_, err := httpfetch.FetchBody(c.T.Context(), "http://"+c.GetNodeFlag(name, "--http-address")+"/healthz")
			return err
		})
	}
}

func (c testCluster) waitForService() {
	c.T.Helper()
	c.waitForGateways(c.listGateways()...)
	c.WaitForPeersOnline(len(c.listPeers()))
}

// waitForProblem waits until one problem of holdfast log-stores list has all of texts.
func (c testCluster) waitForProblem(texts ...string) (log client.CatalogLog) {
	c.T.Helper()
	c.WaitUntil(func() error {
		c.RequireOperatorCommand(cliutil.ExitSuccess, &log, "log-stores", "list")
		for _, problem := range log.Problems {
			if !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(problem, text) }) {
				return nil
			}
		}
		return fmt.Errorf("the problems are %q; expected one with %q", log.Problems, texts)
	})
	return log
}

// waitForLog waits until the log of one of the nodes has text.
func (c testCluster) waitForLog(text string, names ...string) {
	c.T.Helper()
	c.WaitUntil(func() error {
		for _, name := range names {
			if bytes.Contains(mustSucceed(os.ReadFile(c.GetNode(name).LogFile))(c.T), []byte(text)) {
				return nil
			}
		}
		return fmt.Errorf("no log of %v has %q", names, text)
	})
}

// runOldCommand runs an operator's command of the earlier release. Its error includes the standard error.
func (c testCluster) runOldCommand(arguments ...string) (output []byte, err error) {
	ctx, cancel := context.WithTimeout(c.T.Context(), clustertest.WaitTimeout)
	defer cancel()
	output, err = exec.CommandContext(ctx, *oldExecutable, append(arguments, "--json", "--cluster-file", c.Manifest().ClusterFile)...).Output()
	if failure, isExit := errors.AsType[*exec.ExitError](err); isExit {
		err = fmt.Errorf("holdfast %q: %w: %s%s", arguments, err, failure.Stderr, output)
	}
	return output, err
}

// putObject repeats a refused upload, as a client would.
func (c testCluster) putObject(name client.Name, content []byte) {
	c.T.Helper()
	c.WaitUntil(func() error {
		_, err := c.API.PutObject(c.T.Context(), name, bytes.NewReader(content), int64(len(content)), client.PutOptions{Overwrite: true, ContentType: "image/jpeg"})
		return err
	})
}

// requireContent ends the test unless the first answer other than 503 has expected, or is 404 if that is nil.
func (c testCluster) requireContent(path string, expected []byte) {
	c.T.Helper()
	if expected == nil {
		c.RequireStatus(http.StatusNotFound, http.MethodGet, path, nil)
	} else if response := c.RequireStatus(http.StatusOK, http.MethodGet, path, nil); !bytes.Equal(response.Body, expected) {
		c.T.Fatalf("%s has wrong bytes", path)
	}
}

func (c testCluster) requireFiles(files ...clustertest.File) {
	c.T.Helper()
	for _, file := range files {
		c.requireContent("/v1/files/"+file.Hash, file.Content)
	}
}

func getObjectPath(name client.Name) string {
	return "/v1/buckets/" + name.Bucket + "/objects/" + name.Key
}
