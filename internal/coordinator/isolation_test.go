package coordinator

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// startMockGateway returns the address of a gateway that accepts only the first connections.
func (c *testCluster) startMockGateway(maxConnections int64) string {
	return c.serveWatches(maxConnections, func(ctx context.Context) { syncutil.Sleep(ctx, 50*time.Millisecond) })
}

// serveWatches is startMockGateway whose watches respond once waitForChange returns.
func (c *testCluster) serveWatches(maxConnections int64, waitForChange func(context.Context)) string {
	listener, err := new(net.ListenConfig).Listen(c.t.Context(), "tcp", "127.0.0.1:0")
	testutil.RequireNoError(c.t, err)
	mux, stopped := link.NewMux(), make(chan struct{})
	wire.WatchPresence.Handle(mux, func(ctx context.Context, _ *wire.WatchPresenceRequest) (*wire.WatchPresenceResponse, error) {
		waitForChange(ctx)
		return &wire.WatchPresenceResponse{Incarnation: 1, Snapshot: true, Settled: true}, nil
	})
	var connectionCount atomic.Int64
	go func() {
		defer close(stopped)
		_ = link.Serve(c.t.Context(), listener, identity.NewAuthority(c.configs[0].Cluster.Key).NewServerTLS(), func(tls.ConnectionState) (link.Options, error) {
			if connectionCount.Add(1) > maxConnections {
				return link.Options{}, errors.New("the coordinator is cut off")
			}
			return link.Options{Handler: mux}, nil
		})
	}()
	c.t.Cleanup(func() { <-stopped })
	return listener.Addr().String()
}

func TestCoordinatorWithoutGatewaysLeadsNoGroup(t *testing.T) {
	for name, connectionLimits := range map[string][]int64{"the only gateway": {2}, "one of three, beside a dead one": {100, 0, 2}} {
		t.Run(name, func(t *testing.T) { testCutOffCoordinator(t, connectionLimits) })
	}
}

func startThreeCoordinators(t *testing.T, configurators ...func(*Config)) (*testCluster, *wire.Directory) {
	c := newTestCluster(t, 0)
	third, addresses := c.configs[0], reserveAddresses(t, 4) // Blocks of another size would overlap.
	third.DataDirectory, third.ListenAddress, third.MetricsAddress = t.TempDir(), addresses[0], addresses[1]
	c.configs, c.settings.ShardCount, c.settings.ReplicaCount = append(c.configs, third), 3, 3
	var coordinators []string
	for index := range c.configs {
		for _, configure := range configurators {
			configure(&c.configs[index])
		}
		coordinators = append(coordinators, cmp.Or(c.configs[index].AdvertiseAddress, c.configs[index].ListenAddress))
	}
	directory, err := wire.NewDirectory(coordinators, c.settings, &wire.Credential{AccessKey: identity.NewAccessKey(), Name: "test"})
	testutil.RequireNoError(t, err)
	c.start()
	for _, address := range coordinators {
		testutil.WaitUntil(t, "the coordinator has its replicas", func() bool {
			_, err := wire.Bootstrap.Call(t.Context(), c.pool.Get(address), &wire.BootstrapRequest{Directory: directory})
			return err == nil
		})
	}
	c.waitForHealth(http.StatusOK)
	// The root group's leader records the store by itself, which would otherwise change the directory's version during a test.
	testutil.WaitUntil(t, "the directory has the log store", func() bool {
		for _, address := range coordinators {
			if current, err := wire.UpdateDirectory.Call(t.Context(), c.pool.Get(address), &wire.UpdateDirectoryRequest{}); err == nil && len(current.LogStoreAddresses) > 0 {
				directory = current
				return true
			}
		}
		return false
	})
	return c, directory
}

func (c *testCluster) registerMockGateway(coordinators []string, maxConnections int64) {
	c.registerGateway(coordinators, c.startMockGateway(maxConnections))
}

func (c *testCluster) registerGateway(coordinators []string, gatewayAddress string) {
	request := &wire.UpdateDirectoryRequest{AddGateway: gatewayAddress}
	testutil.WaitUntil(c.t, "the gateway is registered", func() bool {
		return slices.ContainsFunc(coordinators, func(address string) bool {
			_, err := wire.UpdateDirectory.Call(c.t.Context(), c.pool.Get(address), request)
			return err == nil
		})
	})
}

func testCutOffCoordinator(t *testing.T, connectionLimits []int64) {
	t.Parallel()
	c, directory := startThreeCoordinators(t)
	coordinators := directory.CoordinatorAddresses
	countLeaders := func(unreachedCount uint32) (coordinatorCount, groupCount int) {
		for _, address := range coordinators {
			status, _ := wire.GetCoordinatorStatus.Call(t.Context(), c.pool.Get(address), &wire.Empty{})
			led := slices.DeleteFunc(status.GetReplicas(), func(replica *wire.ReplicaStatus) bool { return !replica.IsLeader })
			if len(led) > 0 && status.GetUnreachedGatewayCount() == unreachedCount {
				coordinatorCount, groupCount = coordinatorCount+1, groupCount+len(led)
			}
		}
		return coordinatorCount, groupCount
	}
	testutil.WaitUntil(t, "each coordinator leads a group", func() bool { count, _ := countLeaders(0); return count == 3 })
	for _, limit := range connectionLimits {
		c.registerMockGateway(coordinators, limit)
	}
	testutil.WaitUntil(t, "the two coordinators that reach the last gateway lead every group", func() bool {
		coordinatorCount, groupCount := countLeaders(uint32(len(connectionLimits) / 2))
		return coordinatorCount <= 2 && groupCount == len(directory.Groups)
	})
}

func TestGatewayIsUnreachedUntilItsFirstResponse(t *testing.T) {
	t.Parallel()
	c, directory := startThreeCoordinators(t)
	var hasWatchEnded atomic.Bool
	c.registerGateway(directory.CoordinatorAddresses, c.serveWatches(math.MaxInt64, func(ctx context.Context) {
		<-ctx.Done()
		hasWatchEnded.Store(true)
	}))
	for _, address := range directory.CoordinatorAddresses {
		testutil.WaitUntil(t, "the coordinator reports the gateway as unreached", func() bool {
			status, _ := wire.GetCoordinatorStatus.Call(t.Context(), c.pool.Get(address), &wire.Empty{})
			return status.GetUnreachedGatewayCount() == 1
		})
	}
	if hasWatchEnded.Load() {
		t.Fatal("a gateway that never responded counted as reached until its first watch timed out")
	}
}

// newCutOffClient returns a gateway's client of the coordinators, whose dials of blockedAddress fail.
func (c *testCluster) newCutOffClient(coordinators []string, blockedAddress string) *clusterclient.Client {
	pool := link.NewPool(identity.NewAuthority(c.configs[0].Cluster.Key).NewClientTLS())
	pool.DialSocket = func(ctx context.Context, address string) (net.Conn, error) {
		if address == blockedAddress {
			return nil, errors.New("the coordinator is cut off")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	client := clusterclient.New(clusterclient.Options{Pool: pool, CoordinatorAddresses: coordinators, Logger: c.configs[0].Logger})
	c.t.Cleanup(func() { client.Close(); pool.Close() })
	return client
}

// findUnreachedLeader returns an error unless each client reaches the root group's leader in twice the time that a transfer needs.
func (c *testCluster) findUnreachedLeader(clients ...*clusterclient.Client) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*(isolationTimeout+c.settings.GetHeartbeatInterval()))
	defer cancel()
	var calls errgroup.Group
	for _, client := range clients {
		calls.Go(func() error {
			_, err := wire.UpdateDirectory.Call(ctx, client.GetLeader(wire.RootGroup), &wire.UpdateDirectoryRequest{})
			return err
		})
	}
	return calls.Wait()
}

func TestGatewayReachesLeaderThatItCannotDial(t *testing.T) {
	t.Parallel()
	c, directory := startThreeCoordinators(t)
	coordinators, preferred := directory.CoordinatorAddresses, directory.Groups[wire.RootGroup].Voters[0]
	c.registerMockGateway(coordinators, math.MaxInt64)
	testutil.WaitUntil(t, "the preferred coordinator leads", func() bool {
		_, err := wire.UpdateDirectory.Call(t.Context(), c.pool.Get(preferred), &wire.UpdateDirectoryRequest{})
		return err == nil
	})
	testutil.RequireNoError(t, c.findUnreachedLeader(c.newCutOffClient(coordinators, "")))
	testutil.RequireNoError(t, c.findUnreachedLeader(c.newCutOffClient(coordinators, preferred)))
}

func TestGatewaysReachLeaderWhileEachLacksOneVoter(t *testing.T) {
	t.Parallel()
	c, directory := startThreeCoordinators(t)
	coordinators := directory.CoordinatorAddresses
	var clients []*clusterclient.Client
	for _, address := range coordinators {
		c.registerMockGateway(coordinators, math.MaxInt64)
		clients = append(clients, c.newCutOffClient(coordinators, address))
	}
	testutil.RequireNoError(t, c.findUnreachedLeader(c.newCutOffClient(coordinators, "")))
	testutil.RequireNoError(t, c.findUnreachedLeader(clients...))
}
