package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/liveness/livenesstest"
	"github.com/selwyn-commons/holdfast/internal/localcluster"
	"github.com/selwyn-commons/holdfast/internal/wire"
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

// listDirections returns both directions of every connection to a gateway, once peerCount peers have two links each.
func (c *proxiedCluster) listDirections(peerCount int) (directions []*livenesstest.Gate) {
	c.waitUntil(func() error {
		directions = nil
		for _, proxy := range c.proxies {
			for _, connection := range proxy.ListConnections() {
				directions = append(directions, &connection.ToClient, &connection.ToBackend)
			}
		}
		// Each gateway is also dialed by the other two and by the coordinator.
		if expected := 2*peerCount + 9; len(directions) != 2*expected {
			return fmt.Errorf("the gateways have %d connections; expected %d", len(directions)/2, expected)
		}
		return nil
	})
	return directions
}

// stallEachDirection runs requestCount concurrent requests while each direction in turn delivers nothing.
func (c *proxiedCluster) stallEachDirection(directions []*livenesstest.Gate, requestCount int, sendRequest func(index int) error) {
	var durations []time.Duration
	for directionIndex, direction := range directions {
		time.Sleep(200 * time.Millisecond) // Lets the last stalled route become preferred again.
		direction.Pause()
		start := time.Now()
		var requests errgroup.Group
		for index := range requestCount {
			requests.Go(func() error { return sendRequest(directionIndex*requestCount + index) })
		}
		if err := requests.Wait(); err != nil {
			c.t.Errorf("with direction %d stalled, a request failed within %v: %v", directionIndex, time.Since(start), err)
		}
		durations = append(durations, time.Since(start).Round(time.Millisecond))
		direction.Resume()
	}
	c.t.Logf("the slowest request of each stall took %v", slices.Sorted(slices.Values(durations)))
}

func TestReadFromOnlyHolderSurvivesAnyStalledConnection(t *testing.T) {
	const readsPerStall = 18
	t.Parallel()
	for name, cacheBytes := range map[string]int64{"no_cache": -1, "partitioned_cache": 64 << 20} {
		t.Run(name, func(t *testing.T) {
			c := startProxiedCluster(t, cacheBytes)
			gateways := c.connectEachGateway()
			var files []testFile
			for range readsPerStall * len(c.listDirections(3)) {
				files = append(files, c.upload(makeContent(20_000)))
			}
			c.forNodes(c.KillNode, c.listNodes(localcluster.RolePeer)[1:]...)
			c.stallEachDirection(c.listDirections(1), readsPerStall, func(index int) error {
				return c.checkReadThrough(gateways[index%len(gateways)], files[index])
			})
		})
	}
}

func TestUploadThatNeedsEveryPeerSurvivesAnyStalledConnection(t *testing.T) {
	c := startProxiedCluster(t, -1)
	gateways := c.connectEachGateway()
	c.stallEachDirection(c.listDirections(3), len(gateways), func(index int) error {
		_, err := gateways[index%len(gateways)].PutBytes(t.Context(), makeContent(2*wire.PartSize+1))
		return err
	})
}
