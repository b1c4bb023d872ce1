//go:build unix

package recovery

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const bucketPath = "/v1/buckets/archive"

var absentFile = clustertest.File{Hash: strings.Repeat("0", 64)}

func TestMain(m *testing.M) {
	clustertest.Main(m, TestRestoreAtNewAddressesLosesNothing, TestOldDisksOfEveryServerHaltUntilLossIsAccepted)
}

type testCluster struct {
	*clustertest.Cluster
	coordinators, gateways, peers []string
}

// startCluster starts six peers, which all hold each file, and one shard. configure may be nil.
func startCluster(t *testing.T, configure func(*localcluster.Options)) testCluster {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target, options.Settings.ShardCount = localcluster.GeneratePeers(6), 6, 1
		options.Settings.SetRetention(0)
		if configure != nil {
			configure(options)
		}
	})
	return testCluster{c, c.ListNodes(localcluster.RoleCoordinator), c.ListNodes(localcluster.RoleGateway), c.ListNodes(localcluster.RolePeer)}
}

func useThreeOfEachServer(options *localcluster.Options) {
	options.CoordinatorCount, options.GatewayCount, options.Settings.ShardCount = 3, 3, 2
}

func useTwelvePeers(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(12) }

func (c testCluster) uploadToAll(content []byte) (file clustertest.File, holders []string) {
	c.T.Helper()
	file = c.Upload(content)
	return file, c.WaitForHolders(file, "online", int(c.Options.Settings.Target))
}

func (c testCluster) uploadNewFile() (file clustertest.File, holders []string) {
	c.T.Helper()
	return c.uploadToAll(clustertest.MakeContent(1000))
}

// killHolders kills the coordinators first, which would otherwise repair a file between the kills of two holders.
func (c testCluster) killHolders(holders ...string) {
	c.T.Helper()
	c.ApplyToNodes(c.KillNode, slices.Concat(c.coordinators, holders)...)
}

func (c testCluster) startPeers(names ...string) {
	c.T.Helper()
	c.ApplyToNodes(c.StartNode, names...)
	c.WaitForPeersOnline(len(slices.DeleteFunc(slices.Clone(c.peers), func(name string) bool { return !c.IsNodeRunning(name) })))
}

// loseServers destroys every server, and continues from a backup.
func (c testCluster) loseServers(backupPath string, returningPeers ...string) {
	c.T.Helper()
	c.DestroyNodes(c.ListServers()...)
	c.AcceptLoss(backupPath)
	c.startPeers(returningPeers...)
}

func (c testCluster) updateDirectory(request *wire.UpdateDirectoryRequest) (directory *wire.Directory) {
	c.T.Helper()
	clusterFile, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	session := operator.NewSession(clusterFile, clustertest.WaitTimeout, slog.New(slog.DiscardHandler))
	defer session.Close()
	directory, err = session.UpdateDirectory(c.T.Context(), request)
	c.Require(err)
	return directory
}

// requireRecovery runs recover, which must be complete and record recoveredCount files.
func (c testCluster) requireRecovery(recoveredCount int64, flags ...string) (report operator.RecoveryReport) {
	c.T.Helper()
	if c.RequireOperatorCommand(cliutil.ExitSuccess, &report, append([]string{"recover"}, flags...)...); report.RecoveredFiles != recoveredCount {
		c.T.Fatalf("recover reported %+v; expected %d recovered files", report, recoveredCount)
	}
	return report
}

// waitForExitCode repeats an operator's command until it has the expected exit code.
func (c testCluster) waitForExitCode(expected cliutil.ExitCode, arguments ...string) {
	c.T.Helper()
	c.WaitUntil(func() error {
		return clustertest.RunOperatorCommand(c.T.Context(), c.Manifest().ClusterFile, expected, nil, arguments...)
	})
}

func getFilePath(file clustertest.File) string { return "/v1/files/" + file.Hash }

func getObjectPath(key string) string { return bucketPath + "/objects/" + key }

// deleteByHash repeats a delete until it has status 204 or 404.
func (c testCluster) deleteByHash(file clustertest.File) {
	c.T.Helper()
	c.WaitUntil(func() error {
		if code := c.WaitForAnswer(0, http.MethodDelete, getFilePath(file), nil).StatusCode; code != http.StatusNoContent && code != http.StatusNotFound {
			return fmt.Errorf("the delete has status %d", code)
		}
		return nil
	})
}

// requireContent ends the test unless the first answer other than 503 has content.
func (c testCluster) requireContent(path string, content []byte, headers ...string) {
	c.T.Helper()
	if !bytes.Equal(c.RequireStatus(http.StatusOK, http.MethodGet, path, nil, headers...).Body, content) {
		c.T.Fatalf("%s has other content than the last acknowledged", path)
	}
}

func (c testCluster) requireFiles(files ...clustertest.File) {
	c.T.Helper()
	for _, file := range files {
		c.requireContent(getFilePath(file), file.Content)
	}
}

func (c testCluster) requireUnavailable(path string) {
	c.T.Helper()
	response, err := c.SendRequest(0, http.MethodGet, path, nil)
	if c.Require(err); response.StatusCode != http.StatusServiceUnavailable {
		c.T.Fatalf("%s has status %d; expected 503", path, response.StatusCode)
	}
}

func (c testCluster) requireDiskCopies(file clustertest.File, peers ...string) {
	c.T.Helper()
	if copies := c.ListDiskCopies(file); slices.ContainsFunc(peers, func(name string) bool { return !slices.Contains(copies, name) }) {
		c.T.Fatalf("the copies are on %v; expected them on %v", copies, peers)
	}
}

// startServer starts a further server on a free port and an empty disk.
func (c testCluster) startServer(role string) (address string, kill func()) {
	c.T.Helper()
	address = c.SelectAddress()
	return address, c.startServerAt(role, address, c.T.TempDir())
}

func (c testCluster) startServerAt(role, address, dataDirectory string) (kill func()) {
	c.T.Helper()
	var log bytes.Buffer
	c.T.Cleanup(func() {
		if c.T.Failed() {
			c.T.Logf("log of %s %s:\n%s", role, address, log.Bytes()[max(0, log.Len()-3000):])
		}
	})
	command := c.NewCommand(role, "--cluster-file", c.Manifest().ClusterFile, "--data-directory", dataDirectory, "--link-address", address)
	command.Stderr = &log
	return c.StartCommand(command)
}

// killRestoreAt runs restore until it logs text, and kills it.
func (c testCluster) killRestoreAt(text string, arguments ...string) {
	c.T.Helper()
	command := c.NewCommand(append([]string{"restore", "--cluster-file", c.Manifest().ClusterFile}, arguments...)...)
	log, err := command.StderrPipe()
	c.Require(err)
	defer c.StartCommand(command)()
	var seen strings.Builder
	for lines := bufio.NewScanner(io.TeeReader(log, &seen)); lines.Scan(); {
		if strings.Contains(lines.Text(), text) {
			return
		}
	}
	c.T.Fatalf("restore ended without logging %q:\n%s", text, &seen)
}
