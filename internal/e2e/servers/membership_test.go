//go:build unix

package servers

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestMain(m *testing.M) { clustertest.Main(m, TestReplaceResumesAfterTheRelease) }

type cluster struct{ *clustertest.Cluster }

func startCluster(t *testing.T, coordinatorCount int) cluster {
	return cluster{clustertest.Start(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.Peers = coordinatorCount, localcluster.GeneratePeers(4)
	})}
}

func (c cluster) getFlag(name, flag string) string {
	command := c.GetNode(name).Command
	index := slices.IndexFunc(command, func(argument string) bool { return strings.HasPrefix(argument, flag+"=") })
	return strings.TrimPrefix(command[index], flag+"=")
}

// getSpareAddress returns an address in the cluster's reserved block of ports that none of its nodes uses.
func (c cluster) getSpareAddress() string {
	address, err := net.ResolveTCPAddr("tcp", c.getFlag("gateway-0", "--http-address"))
	c.Require(err)
	return fmt.Sprint("127.0.0.1:", address.Port+40)
}

// startProcess runs holdfast until the test ends or the returned function is called.
func (c cluster) startProcess(arguments ...string) (kill func()) {
	return c.StartCommand(c.NewCommand(arguments...))
}

func (c cluster) startCoordinator(address string, flags ...string) (kill func()) {
	kill = c.startProcess(append([]string{
		"coordinator", "--cluster-file", c.Manifest().ClusterFile, "--data-directory", c.T.TempDir(), "--link-address", address,
	}, flags...)...)
	c.WaitUntil(func() error {
		_, err := wire.GetCoordinatorStatus.Call(c.T.Context(), c.GetPool().Get(address), &wire.Empty{})
		return err
	})
	return kill
}

// startMockCoordinator serves only the program's version.
func (c cluster) startMockCoordinator(address string) (stop func()) {
	file, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	ctx, cancel := context.WithCancel(c.T.Context())
	c.T.Cleanup(cancel)
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	c.Require(err)
	mux := link.NewMux()
	wire.HandleProgramVersion(mux)
	var server sync.WaitGroup
	server.Go(func() {
		_ = link.Serve(ctx, listener, identity.NewAuthority(file.Key).NewServerTLS(), func(tls.ConnectionState) (link.Options, error) {
			return link.Options{Handler: mux}, nil
		})
	})
	return func() { cancel(); server.Wait() }
}

func (c cluster) updateDirectory(request *wire.UpdateDirectoryRequest) (directory *wire.Directory) {
	c.T.Helper()
	c.WaitUntil(func() (err error) {
		directory, err = clusterclient.UpdateDirectory(c.T.Context(), c.Client().GetLeader(wire.RootGroup), request)
		return err
	})
	return directory
}

func (c cluster) requireClusterFile(expected ...string) {
	c.T.Helper()
	file, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	if c.Require(err); !slices.Equal(file.CoordinatorAddresses, expected) {
		c.T.Fatalf("the cluster file has the coordinators %v; expected %v", file.CoordinatorAddresses, expected)
	}
}

func (c cluster) putObject() (path string) {
	c.WaitForAnswer(0, http.MethodPut, "/v1/buckets/photos", nil)
	path = "/v1/buckets/photos/objects/a.jpg"
	c.RequireStatus(http.StatusOK, http.MethodPut, path, []byte("content"))
	return path
}

func TestCoordinatorRefusesAnotherAdvertisedAddress(t *testing.T) {
	c := startCluster(t, 1)
	path := c.putObject()
	c.Require(c.KillNode("coordinator-0"))
	c.RequireCommand(cliutil.ExitConflict, slices.Concat(c.GetNode("coordinator-0").Command[1:], []string{"--advertise-address", c.getSpareAddress()})...)
	c.Require(c.StartNode("coordinator-0"))
	c.RequireStatus(http.StatusOK, http.MethodGet, path, nil)
}

func TestLeavingCoordinatorIsFoundWhileItsReplacementIsDown(t *testing.T) {
	c := startCluster(t, 1)
	path, oldAddress, newAddress := c.putObject(), c.getFlag("coordinator-0", "--link-address"), c.getSpareAddress()
	// NEW dies between the checks of the change and its first snapshot.
	stopMock := c.startMockCoordinator(newAddress)
	c.updateDirectory(&wire.UpdateDirectoryRequest{AddCoordinator: newAddress, RemoveCoordinator: oldAddress})
	stopMock()
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "backup", filepath.Join(t.TempDir(), "catalog.backup"))
	c.Require(c.WipeNode("gateway-0"))
	c.Require(c.StartNode("gateway-0"))
	c.RequireStatus(http.StatusOK, http.MethodGet, path, nil)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "coordinators", "replace", newAddress, oldAddress)
	c.requireClusterFile(oldAddress)
}

func TestMisadvertisedCoordinatorIsRefused(t *testing.T) {
	c := startCluster(t, 1)
	member, added := c.getFlag("coordinator-0", "--link-address"), c.getSpareAddress()
	c.startCoordinator(added, "--advertise-address", member)
	result := c.RunCommand("coordinators", "add", added, "--wait", "5s", "--cluster-file", c.Manifest().ClusterFile)
	addresses := c.updateDirectory(&wire.UpdateDirectoryRequest{}).CoordinatorAddresses
	if result.ExitCode == cliutil.ExitSuccess || !strings.Contains(result.Log, "advertises "+member) || len(addresses) != 1 {
		t.Fatalf("the command exited with %d and left the coordinators %v; expected a refusal that names %s:\n%s", result.ExitCode, addresses, member, result.Log)
	}
}

func TestReplaceResumesAfterTheRelease(t *testing.T) {
	c := startCluster(t, 1)
	oldAddress, newAddress := c.getFlag("coordinator-0", "--link-address"), c.getSpareAddress()
	c.startCoordinator(newAddress)
	file, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	session := operator.NewSession(file, clustertest.WaitTimeout, slog.New(slog.DiscardHandler))
	defer session.Close()
	errInterrupted := errors.New("interrupted before the final cluster file")
	_, err = session.ChangeCoordinators(t.Context(), newAddress, []string{oldAddress}, clustertest.WaitTimeout, func(addresses []string) error {
		if !slices.Contains(addresses, oldAddress) {
			return errInterrupted
		}
		file.CoordinatorAddresses = addresses
		return file.Save(c.Manifest().ClusterFile)
	})
	if !errors.Is(err, errInterrupted) {
		t.Fatalf("the first run returned %v; expected %v", err, errInterrupted)
	}
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "coordinators", "replace", oldAddress, newAddress)
	c.requireClusterFile(newAddress)
	c.RequireOperatorCommand(cliutil.ExitNotFound, nil, "coordinators", "remove", oldAddress)
}

func TestGatewayRemovesItsFormerAddress(t *testing.T) {
	c := startCluster(t, 1)
	file := c.Upload(clustertest.MakeContent(1000))
	alias := strings.Replace(c.getFlag("gateway-0", "--link-address"), "127.0.0.1", "localhost", 1)
	c.Require(c.KillNode("gateway-0"))
	c.startProcess(slices.Concat(c.GetNode("gateway-0").Command[1:], []string{"--advertise-address", alias})...)
	c.WaitUntil(func() error {
		if addresses := c.updateDirectory(&wire.UpdateDirectoryRequest{}).GatewayAddresses; !slices.Equal(addresses, []string{alias}) {
			return fmt.Errorf("the gateways are %v; expected only %s", addresses, alias)
		}
		return c.CheckRead(file)
	})
	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "gateways", "remove", alias)
}

func TestGatewayRefusesAddressOfAnotherGateway(t *testing.T) {
	c := cluster{clustertest.Start(t, func(options *localcluster.Options) {
		options.GatewayCount, options.Peers = 2, localcluster.GeneratePeers(4)
	})}
	c.Require(c.KillNode("gateway-1"))
	command := c.NewCommand(slices.Concat(c.GetNode("gateway-1").Command[1:], []string{"--advertise-address", c.getFlag("gateway-0", "--link-address")})...)
	var output strings.Builder
	command.Stderr = &output
	c.Require(command.Start())
	t.Cleanup(func() { _ = command.Process.Kill() })
	var hasExited atomic.Bool
	go func() { _ = command.Wait(); hasExited.Store(true) }()
	testutil.WaitUntil(t, "the gateway has exited", hasExited.Load)
	if command.ProcessState.Success() || !strings.Contains(output.String(), "another server answers at the advertised address") {
		t.Errorf("the gateway ended with %v and this output: %s", command.ProcessState, &output)
	}
	if addresses := c.updateDirectory(&wire.UpdateDirectoryRequest{}).GatewayAddresses; len(addresses) != 2 {
		t.Errorf("the gateways are %v; expected both", addresses)
	}
}

func TestClusterReopensAfterRevocations(t *testing.T) {
	c := startCluster(t, 1)
	file, revoked, peers := c.Upload(clustertest.MakeContent(1000)), c.Manifest(), c.ListNodes(localcluster.RolePeer)
	c.updateDirectory(&wire.UpdateDirectoryRequest{
		RevokePeerId: c.GetPeerID(peers[0]), RemoveAccessKey: revoked.S3.AccessKey, AddCredential: &wire.Credential{AccessKey: identity.NewAccessKey()},
	})
	c.Stop()
	reopened, err := localcluster.Start(t.Context(), c.Options)
	c.Require(err)
	c.Cluster.Cluster = reopened
	c.RequireStatus(http.StatusOK, http.MethodGet, "/v1/files/"+file.Hash, nil)
	c.RequireStatus(http.StatusUnauthorized, http.MethodGet, "/v1/files/"+file.Hash, nil, "Authorization", "Bearer "+revoked.Token)
	if c.IsNodeRunning(peers[0]) {
		t.Errorf("the revoked peer %s is running", peers[0])
	}
}
