package namesim

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/locate"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const cacheBytes = 1 << 20

// gatewayProcess is one run of a gateway, whose sender's context ends with it. It implements gateway.Cluster.
type gatewayProcess struct {
	simulation *simulation
	sender
	index int
	kill  context.CancelFunc
	mux   *link.Mux
	files *gateway.Gateway
	store *names.Store
}

func formatGatewayAddress(index int) string { return fmt.Sprint("gateway ", index) }

func formatShardName(index uint32) string { return fmt.Sprint("shard ", index) }

func (s *simulation) startGateway(index int) {
	address := formatGatewayAddress(index)
	g := &gatewayProcess{simulation: s, index: index, mux: link.NewMux()}
	g.ctx, g.kill = context.WithCancel(s.ctx)
	g.name, g.gateway = address, g
	var err error
	g.files, err = gateway.New(gateway.Config{
		Key: clusterKey, Peers: s.peers, Cluster: g, Address: address, Resources: s.directory.GatewayIncarnations[address].Resources,
		GetGateway: func(other string) link.Caller {
			return s.connectToGateway(g.sender, slices.Index(s.directory.GatewayAddresses, other))
		},
		SpoolDirectory: s.scratchDirectory, CacheDirectory: filepath.Join(s.scratchDirectory, address), CacheBytes: cacheBytes, Logger: discardLogger,
	})
	s.require(err)
	g.store = names.New(names.Config{Key: clusterKey, Files: g.files, Cluster: g, CacheBytes: cacheBytes})
	g.files.RegisterHandlers(g.mux)
	g.store.RegisterHandlers(g.mux)
	g.register()
	s.gateways[index] = g
	s.goroutines.Go(func() { <-g.ctx.Done(); g.store.Close(); g.files.Close() })
}

// register makes the gateway discard what it knows about files.
func (g *gatewayProcess) register() {
	directory := g.GetDirectory()
	g.files.SetRegistration(locate.Registration{Epoch: directory.Epoch, ShardCount: directory.Settings.ShardCount, IncarnationID: directory.Version})
}

// crash ends the process, and starts another. What the process has sent may still arrive.
func (g *gatewayProcess) crash(call string) {
	s := g.simulation
	downtime := drawDuration(s.faultRandom, 10*time.Millisecond, 3*time.Second)
	s.recordFault(faultCrash, downtime, "%s crashes %s, for %v", g.name, call, downtime.Round(time.Millisecond))
	g.kill()
	s.goroutines.Go(func() {
		if s.sleep(downtime) {
			s.startGateway(g.index)
		}
	})
}

func (g *gatewayProcess) GetDirectory() *wire.Directory { return g.simulation.directory }

func (g *gatewayProcess) WaitForDirectory(context.Context) (*wire.Directory, error) {
	return g.GetDirectory(), nil
}

func (g *gatewayProcess) GetLeader(groupID uint32) link.Caller {
	if groupID == wire.RootGroup {
		return g.GetPolledCoordinator(coordinatorAddress, false)
	}
	return leaderCaller{g.simulation, g.sender, wire.GetGroupShard(groupID)}
}

func (g *gatewayProcess) GetLeaderAddress(groupID uint32) string {
	return fmt.Sprint("leader ", groupID)
}

func (g *gatewayProcess) ListReplicas(groupID uint32) []link.Caller {
	return []link.Caller{g.GetLeader(groupID)}
}

func (g *gatewayProcess) GetPolledCoordinator(string, bool) link.Caller {
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		return g.simulation.transmit(ctx, g.sender, g.simulation.coordinator.mux, request, callFault{})
	})
}

func (*gatewayProcess) SetPresumedLeader(uint32, string) {}
