package coordinator

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// startProxy relays to target. Closing the result refuses new connections, and keeps the established ones.
func startProxy(t *testing.T, target string) net.Listener {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	copyAndClose := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := new(net.Dialer).DialContext(t.Context(), "tcp", target)
			if err != nil {
				_ = client.Close()
				continue
			}
			go copyAndClose(client, server)
			go copyAndClose(server, client)
		}
	}()
	return listener
}

// startProxiedCoordinators also returns the proxy of the root group's leader.
func startProxiedCoordinators(t *testing.T) (*testCluster, *wire.Directory, net.Listener) {
	proxies := map[string]net.Listener{}
	c, directory := startThreeCoordinators(t, func(config *Config) {
		proxy := startProxy(t, config.ListenAddress)
		config.AdvertiseAddress = proxy.Addr().String()
		proxies[config.AdvertiseAddress] = proxy
	})
	preferred := directory.Groups[wire.RootGroup].Voters[0]
	testutil.WaitUntil(t, "the preferred coordinator leads", func() bool {
		_, err := wire.UpdateDirectory.Call(t.Context(), c.pool.Get(preferred), &wire.UpdateDirectoryRequest{})
		return err == nil
	})
	return c, directory, proxies[preferred]
}

func TestGatewayReachesLeaderThatAcceptsNoNewConnection(t *testing.T) {
	t.Parallel()
	c, directory, proxy := startProxiedCoordinators(t)
	testutil.RequireNoError(t, proxy.Close())
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := wire.UpdateDirectory.Call(ctx, c.newCutOffClient(directory.CoordinatorAddresses, "").GetLeader(wire.RootGroup), &wire.UpdateDirectoryRequest{})
	testutil.RequireNoError(t, err)
}

func TestBackupReachesCoordinatorThatItCannotDial(t *testing.T) {
	t.Parallel()
	c, directory, proxy := startProxiedCoordinators(t)
	// The followers open their connections for forwarding first.
	for groupID := range directory.Groups {
		for _, address := range directory.CoordinatorAddresses {
			request := &wire.ForwardToLeaderRequest{Group: uint32(groupID), LeaderAddress: proxy.Addr().String(), Method: uint32(wire.GetCoordinatorStatus.ID)}
			_, _ = wire.ForwardToLeader.Call(t.Context(), c.pool.Get(address), request)
		}
	}
	testutil.RequireNoError(t, proxy.Close())
	clusterFile := *c.configs[0].Cluster
	clusterFile.CoordinatorAddresses = directory.CoordinatorAddresses
	session := operator.NewSession(&clusterFile, 5*time.Second, c.configs[0].Logger)
	defer session.Close()
	_, err := operator.SaveBackup(t.Context(), filepath.Join(t.TempDir(), "catalog.backup"), session.WriteBackup)
	testutil.RequireNoError(t, err)
}

// A backup reads each export from the coordinator that began it, which may have handed over the leadership since.
func TestCallReachesFollowerThatAcceptsNoNewConnection(t *testing.T) {
	t.Parallel()
	c, directory, proxy := startProxiedCoordinators(t)
	address := proxy.Addr().String()
	groupID := slices.IndexFunc(directory.Groups, func(members *wire.GroupMembers) bool { return members.Voters[0] != address })
	testutil.WaitUntil(t, "the preferred coordinator leads the shard", func() bool {
		request := &wire.ShardRequest{Shard: wire.GetGroupShard(uint32(groupID))}
		_, err := wire.GetShardStatus.Call(t.Context(), c.pool.Get(directory.Groups[groupID].Voters[0]), request)
		return err == nil
	})
	testutil.RequireNoError(t, proxy.Close())
	client := c.newCutOffClient(directory.CoordinatorAddresses, "")
	_, err := wire.GetCoordinatorStatus.Call(t.Context(), client.GetCoordinator(uint32(groupID), address), &wire.Empty{})
	testutil.RequireNoError(t, err)
}
