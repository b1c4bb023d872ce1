//go:build unix

package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// deployment is a cluster that the test builds with init and the role commands. Its testCluster has no launcher.
type deployment struct {
	*testCluster
	directory, clusterFile      string
	gatewayAddress, httpAddress string
	processes                   map[string]*exec.Cmd
}

func (d *deployment) startProcess(name, role string, flags ...string) {
	log, err := os.OpenFile(filepath.Join(d.directory, name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	d.Require(err)
	defer log.Close()
	command := exec.CommandContext(d.T.Context(), clustertest.Executable, append([]string{role, "--data-directory", filepath.Join(d.directory, name)}, flags...)...)
	command.Stderr = log
	d.Require(command.Start())
	d.processes[name] = command
}

func (d *deployment) killProcess(name string) {
	_ = d.processes[name].Process.Kill()
	_ = d.processes[name].Wait()
	delete(d.processes, name)
}

// startCoordinator names the process and its data directory after its address.
func (d *deployment) startCoordinator(address string) string {
	d.startProcess(address, "coordinator", "--cluster-file", d.clusterFile, "--link-address", address)
	return address
}

func (d *deployment) startGateway() {
	d.startProcess("gateway", "gateway", "--cluster-file", d.clusterFile, "--link-address", d.gatewayAddress, "--http-address", d.httpAddress, "--cache-bytes=0")
}

func (d *deployment) runCommand(expected cliutil.ExitCode, result any, arguments ...string) {
	d.T.Helper()
	d.Require(clustertest.RunOperatorCommand(d.T.Context(), d.clusterFile, expected, result, arguments...))
}

// startDeployment follows the documented steps, and returns the coordinators' addresses.
func startDeployment(t *testing.T, coordinatorCount int) (*deployment, []string) {
	t.Parallel()
	d := &deployment{testCluster: &testCluster{&clustertest.Cluster{T: t}}, directory: t.TempDir(), processes: map[string]*exec.Cmd{}}
	d.clusterFile, d.gatewayAddress, d.httpAddress = filepath.Join(d.directory, "cluster-file.json"), d.SelectAddress(), d.SelectAddress()
	t.Cleanup(func() {
		for name := range d.processes {
			d.killProcess(name)
			if log, err := os.ReadFile(filepath.Join(d.directory, name+".log")); err == nil && t.Failed() {
				t.Logf("log of %s:\n%s", name, log[max(0, len(log)-3000):])
			}
		}
	})
	addresses := make([]string, coordinatorCount)
	for index := range addresses {
		addresses[index] = d.SelectAddress()
	}
	var credential struct{ Token string }
	initialized := make(chan error, 1)
	go func() {
		initialized <- clustertest.RunOperatorCommand(t.Context(), d.clusterFile, cliutil.ExitSuccess, &credential,
			"init", "--trial", "--coordinators", strings.Join(addresses, ","), "--shards=3", "--target=4", "--heartbeat-interval=1s")
	}()
	d.WaitUntil(func() error { _, err := os.Stat(d.clusterFile); return err })
	for _, address := range addresses {
		d.startCoordinator(address)
	}
	d.Require(<-initialized)
	d.startGateway()
	var invitation struct{ Invitation string }
	d.runCommand(cliutil.ExitSuccess, &invitation, "invite", "--gateway-addresses", d.gatewayAddress)
	invitationPath := filepath.Join(d.directory, "invitation.txt")
	d.Require(os.WriteFile(invitationPath, []byte(invitation.Invitation), 0o600))
	for index := range 4 {
		name := fmt.Sprintf("peer-%d", index)
		d.startProcess(name, "peer", "--invitation-file", invitationPath, "--name", name, "--quota=1GB", "--isp", name, fmt.Sprintf("--time-zone=+%02d:00", 3*index))
	}
	var err error
	d.API, err = client.New(client.Options{Gateways: []string{"http://" + d.httpAddress}, Token: credential.Token, MaxAttempts: 1})
	d.Require(err)
	t.Cleanup(d.API.Close)
	d.WaitForPeersOnline(4)
	return d, addresses
}

// startLoad uploads and reads back files until stop is called, which returns the acknowledged ones.
func (d *deployment) startLoad() (stop func() []clustertest.File) {
	ctx, cancel := context.WithCancel(d.T.Context())
	var files []clustertest.File
	var worker sync.WaitGroup
	worker.Go(func() {
		refusedCount := 0
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			file := clustertest.File{Content: clustertest.MakeContent(2000)}
			result, err := d.API.PutBytes(ctx, file.Content)
			if err == nil {
				file.Hash = result.SHA256
				files = append(files, file)
				_, err = d.API.Stat(ctx, files[rand.IntN(len(files))].Hash)
			}
			if errors.Is(err, client.ErrUnavailable) {
				refusedCount++
			} else if err != nil && ctx.Err() == nil {
				d.T.Errorf("request under load: %v", err)
			}
		}
		d.T.Logf("%d uploads were acknowledged and %d requests refused", len(files), refusedCount)
	})
	stop = func() []clustertest.File { cancel(); worker.Wait(); return files }
	d.T.Cleanup(func() { stop() })
	return stop
}

func (c *testCluster) waitForCoordinators(clusterFile string, count int) {
	c.T.Helper()
	c.WaitUntil(func() error {
		var list struct{ Coordinators []struct{ State string } }
		err := clustertest.RunOperatorCommand(c.T.Context(), clusterFile, cliutil.ExitSuccess, &list, "coordinators", "list")
		if states := fmt.Sprint(list.Coordinators); err == nil && (len(list.Coordinators) != count || strings.Count(states, "current") != count) {
			return fmt.Errorf("coordinators are %s, expected %d current ones", states, count)
		}
		return err
	})
}

func (d *deployment) requireServing(files []clustertest.File) {
	d.T.Helper()
	if len(files) == 0 {
		d.T.Fatal("no upload was acknowledged")
	}
	d.waitUntilReadable(files...)
	d.UploadOnce(clustertest.MakeContent(1000))
}

func TestCoordinatorsChangeUnderLoad(t *testing.T) {
	d, original := startDeployment(t, 3)
	stopLoad := d.startLoad()
	d.runCommand(cliutil.ExitConflict, nil, "coordinators", "remove", original[0])
	d.runCommand(cliutil.ExitNotFound, nil, "coordinators", "remove", d.gatewayAddress)
	added := d.SelectAddress()
	d.runCommand(cliutil.ExitUnavailable, nil, "coordinators", "add", added)
	d.runCommand(cliutil.ExitSuccess, nil, "coordinators", "add", d.startCoordinator(added))
	d.waitForCoordinators(d.clusterFile, 4)

	// A coordinator restarts with an old disk, and then with an empty one.
	dataDirectory, oldDisk := filepath.Join(d.directory, original[1]), filepath.Join(d.directory, "old-disk")
	d.killProcess(original[1])
	d.Require(os.CopyFS(oldDisk, os.DirFS(dataDirectory)))
	d.startCoordinator(original[1])
	d.waitForCoordinators(d.clusterFile, 4)
	d.runCommand(cliutil.ExitSuccess, nil, "coordinators", "remove", original[0])
	d.killProcess(original[0])
	for _, hasOldDisk := range []bool{true, false} {
		d.killProcess(original[1])
		d.Require(os.RemoveAll(dataDirectory))
		if hasOldDisk {
			d.Require(os.Rename(oldDisk, dataDirectory))
		}
		d.startCoordinator(original[1])
		d.waitForCoordinators(d.clusterFile, 3)
	}

	// One coordinator is replaced while it is down, and one while it runs. None of the first three is left.
	d.killProcess(original[2])
	d.runCommand(cliutil.ExitSuccess, nil, "coordinators", "replace", original[2], d.startCoordinator(d.SelectAddress()))
	d.runCommand(cliutil.ExitSuccess, nil, "coordinators", "replace", original[1], d.startCoordinator(d.SelectAddress()))
	d.killProcess(original[1])
	d.waitForCoordinators(d.clusterFile, 3)
	d.requireServing(stopLoad())
}

func TestSoleCoordinatorIsReplacedThenRestoredAtNewAddresses(t *testing.T) {
	d, original := startDeployment(t, 1)
	stopLoad := d.startLoad()
	replacement := d.startCoordinator(d.SelectAddress())
	d.runCommand(cliutil.ExitSuccess, nil, "coordinators", "replace", original[0], replacement)
	d.killProcess(original[0])
	path := filepath.Join(d.directory, "catalog.backup")
	d.runCommand(cliutil.ExitSuccess, nil, "backup", path)
	later := d.UploadOnce(clustertest.MakeContent(1000))
	d.killProcess(replacement)
	files := append(stopLoad(), later)

	addresses := []string{d.startCoordinator(d.SelectAddress()), d.startCoordinator(d.SelectAddress()), d.startCoordinator(d.SelectAddress())}
	d.runCommand(cliutil.ExitSuccess, nil, "restore", path, "--coordinators", strings.Join(addresses, ","), "--replicas=3")
	d.WaitForPeersOnline(4)
	d.requireServing(files)
}

func TestCredentialsGatewaysAndRevocations(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.GatewayCount = 2 })
	file, manifest := cluster.UploadOnce(clustertest.MakeContent(1000)), cluster.Manifest()
	var created struct {
		Token     string `json:"token"`
		AccessKey string `json:"access_key"`
		SecretKey string `json:"secret_key"`
	}
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, &created, "credentials", "create", "mirror", "--read-only")
	reader, err := client.New(client.Options{Gateways: manifest.Gateways[:1], Token: created.Token, MaxAttempts: 1})
	cluster.Require(err)
	defer reader.Close()
	cluster.WaitUntil(func() error { _, err := reader.Stat(t.Context(), file.Hash); return err })
	if err := reader.Delete(t.Context(), file.Hash); !errors.Is(err, client.ErrDenied) || created.SecretKey == "" {
		t.Fatalf("delete with the read-only credential %+v returned %v", created, err)
	}
	cluster.RequireOperatorCommand(cliutil.ExitConflict, nil, "credentials", "revoke", manifest.S3.AccessKey)
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", created.AccessKey)
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", created.AccessKey)
	cluster.RequireOperatorCommand(cliutil.ExitNotFound, nil, "credentials", "revoke", "HFUNKNOWN")
	cluster.WaitUntil(func() error {
		if _, err := reader.Stat(t.Context(), file.Hash); !errors.Is(err, client.ErrDenied) {
			return errors.Join(errors.New("the revoked credential is not denied"), err)
		}
		return nil
	})

	peers := cluster.ListNodes(localcluster.RolePeer)
	cluster.RequireOperatorCommand(cliutil.ExitNotFound, nil, "revoke", "peer", "nobody")
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, nil, "revoke", "peer", strings.ToUpper(peers[0]))
	invitation, err := os.ReadFile(filepath.Join(cluster.Options.Directory, "invitations", peers[1]+".txt"))
	cluster.Require(err)
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, nil, "revoke", "invitation", string(invitation), "--expel-peers", "--confirm")
	cluster.WaitForPeersOnline(10)

	var list struct {
		Gateways []struct{ Address, State string }
	}
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, &list, "gateways", "list")
	cluster.RequireOperatorCommand(cliutil.ExitConflict, nil, "gateways", "remove", list.Gateways[0].Address)
	cluster.ApplyToNodes(cluster.KillNode, cluster.ListNodes(localcluster.RoleGateway)[1])
	cluster.RequireOperatorCommand(cliutil.ExitSuccess, &list, "gateways", "list")
	for _, gateway := range list.Gateways {
		if gateway.State == "down" {
			cluster.RequireOperatorCommand(cliutil.ExitSuccess, nil, "gateways", "remove", gateway.Address, "--confirm-stopped")
		}
	}
	if cluster.RequireOperatorCommand(cliutil.ExitSuccess, &list, "gateways", "list"); len(list.Gateways) != 1 || list.Gateways[0].State != "running" {
		t.Fatalf("gateways are %v, expected only the running one", list.Gateways)
	}
}
