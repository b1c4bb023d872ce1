package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cluster/liveness/livenesstest"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// proxiedCluster has three peers that each hold every file, three gateways behind proxies, and the production
// heartbeat interval, which is too long to rescue a request.
type proxiedCluster struct {
	*testCluster
	proxies []*livenesstest.Proxy
}

func startProxiedCluster(t *testing.T, cacheBytes int64) *proxiedCluster {
	c := &proxiedCluster{}
	c.testCluster = startCluster(t, func(options *localcluster.Options) {
		options.GatewayCount, options.GatewayCacheBytes, options.Peers = 3, cacheBytes, localcluster.GeneratePeers(3)
		options.Settings.Target, options.Settings.HeartbeatIntervalMs = 3, wire.NewDefaultSettings().HeartbeatIntervalMs
		options.EditNode = func(node *localcluster.Node) {
			for _, argument := range node.Command {
				if address, ok := strings.CutPrefix(argument, "--link-address="); ok && node.Role == localcluster.RoleGateway {
					proxy, listenAddress := livenesstest.NewProxyAt(t, address), strings.Replace(address, "127.0.0.1", "127.0.0.2", 1)
					proxy.SetBackend(listenAddress)
					c.proxies = append(c.proxies, proxy)
					node.Command = append(node.Command, "--link-address="+listenAddress, "--advertise-address="+address)
				}
			}
		}
	})
	return c
}

// countConnections returns the connections to all gateways: two home links and a data link of each peer, and one to each
// gateway from the other two and from the coordinator.
func countConnections(peerCount int) int { return 3*peerCount + 9 }

// refreshConnections replaces the elements that are nil or closed, as a data link is after a stall. It calls
// requestDataLinks until as many connections are open as there are elements.
func (c *proxiedCluster) refreshConnections(connections []*livenesstest.Connection, requestDataLinks func() error) {
	var open []*livenesstest.Connection
	c.WaitUntil(func() error {
		open = nil
		for _, proxy := range c.proxies {
			open = append(open, proxy.ListConnections()...)
		}
		if len(open) != len(connections) {
			return errors.Join(fmt.Errorf("the gateways have %d connections; expected %d", len(open), len(connections)), requestDataLinks())
		}
		return nil
	})
	added := slices.DeleteFunc(slices.Clone(open), func(connection *livenesstest.Connection) bool { return slices.Contains(connections, connection) })
	for index, connection := range connections {
		if !slices.Contains(open, connection) {
			connections[index], added = added[0], added[1:]
		}
	}
}

// stallEachDirection runs requestCount concurrent requests while each direction of each connection in turn delivers
// nothing. Each call of sendRequest gets the next index.
func (c *proxiedCluster) stallEachDirection(peerCount, requestCount int, sendRequest func(index int) error) {
	var durations []time.Duration
	var sentCount atomic.Int64
	sendNextRequest := func() error { return sendRequest(int(sentCount.Add(1) - 1)) }
	connections := make([]*livenesstest.Connection, countConnections(peerCount))
	for directionIndex := range 2 * len(connections) {
		c.refreshConnections(connections, sendNextRequest)
		connection := connections[directionIndex/2]
		direction := [2]*livenesstest.Gate{&connection.ToClient, &connection.ToBackend}[directionIndex%2]
		time.Sleep(200 * time.Millisecond) // Lets the last stalled route become preferred again.
		direction.Pause()
		start := time.Now()
		var requests errgroup.Group
		for range requestCount {
			requests.Go(sendNextRequest)
		}
		if err := requests.Wait(); err != nil {
			c.T.Errorf("with direction %d stalled, a request failed within %v: %v", directionIndex, time.Since(start), err)
		}
		durations = append(durations, time.Since(start).Round(time.Millisecond))
		direction.Resume()
	}
	c.T.Logf("the slowest request of each stall took %v", slices.Sorted(slices.Values(durations)))
}

func TestReadFromOnlyHolderSurvivesAnyStalledConnection(t *testing.T) {
	const readsPerStall = 18
	t.Parallel()
	for name, cacheBytes := range map[string]int64{"no_cache": -1, "partitioned_cache": 64 << 20} {
		t.Run(name, func(t *testing.T) {
			c := startProxiedCluster(t, cacheBytes)
			gateways := c.connectEachGateway()
			var files []clustertest.File
			// A third of the files is for the reads that reopen the data link.
			for range readsPerStall * 3 * countConnections(1) {
				files = append(files, c.UploadOnce(clustertest.MakeContent(20_000)))
			}
			c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RolePeer)[1:]...)
			c.stallEachDirection(1, readsPerStall, func(index int) error {
				if index >= len(files) {
					return fmt.Errorf("all %d uncached files were read", len(files))
				}
				return c.checkReadThrough(gateways[index%len(gateways)], files[index])
			})
		})
	}
}

func TestUploadThatNeedsEveryPeerSurvivesAnyStalledConnection(t *testing.T) {
	c := startProxiedCluster(t, -1)
	gateways := c.connectEachGateway()
	c.stallEachDirection(3, len(gateways), func(index int) error {
		_, err := gateways[index%len(gateways)].PutBytes(t.Context(), clustertest.MakeContent(2*wire.PartSize+1))
		return err
	})
}
