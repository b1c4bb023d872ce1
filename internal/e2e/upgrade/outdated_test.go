//go:build unix

package upgrade

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/compat/compattest"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// outdatedGateway is a mock with the certificate and catalog version of the third release.
type outdatedGateway struct {
	testCluster
	address string
	pool    *link.Pool
	// receivedMethods is a set of method IDs.
	receivedMethods sync.Map
	ctx             context.Context
	workers         sync.WaitGroup
	stop            func()
}

// startBesideOutdatedGateway upgrades every node but gateway-2, at whose address it starts the mock.
func startBesideOutdatedGateway(t *testing.T) *outdatedGateway {
	c := openFixture(t, restoredFixtureName)
	config := compattest.NewOutdatedTLS(t, mustSucceed(identity.LoadClusterFile(c.Manifest().ClusterFile))(t).Key)
	ctx, cancel := context.WithCancel(t.Context())
	g, mux := &outdatedGateway{testCluster: c, address: c.getAddress("gateway-2"), pool: link.NewPool(config), ctx: ctx}, link.NewMux()
	g.stop = func() { cancel(); g.workers.Wait() }
	t.Cleanup(func() { g.stop(); g.pool.Close() })
	wire.GetProgramVersion.Handle(mux, func(context.Context, *wire.Empty) (*wire.ProgramVersion, error) {
		return &wire.ProgramVersion{CatalogVersion: wire.CatalogVersion3}, nil
	})
	handler := link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		g.receivedMethods.Store(request.Method, true)
		if request.Method == wire.Hello.ID { // A peer exits if a gateway does not know the method.
			return link.Response{}, link.Errorf(link.CodeUnavailable, "the mock admits no peer")
		}
		return mux.Call(ctx, request)
	})
	listener := mustSucceed(new(net.ListenConfig).Listen(ctx, "tcp", g.address))(t)
	g.workers.Go(func() {
		_ = link.Serve(ctx, listener, config, func(tls.ConnectionState) (link.Options, error) { return link.Options{Handler: handler}, nil })
	})
	c.upgradeNodes(append(append(c.listPeers(), c.listCoordinators()...), "gateway-0", "gateway-1")...)
	c.waitForProblem(g.address, "has sent no request")
	return g
}

// startReports repeats a request with position to each shard, at one coordinator.
func (g *outdatedGateway) startReports(position *wire.HistoryPosition) {
	coordinator := g.pool.Get(g.getAddress("coordinator-0"))
	for shard := range uint32(2) {
		header := mustSucceed(proto.Marshal(&wire.PositionReportFields{Report: &wire.PositionReport{Shard: shard, GatewayAddress: g.address, Position: position}}))(g.T)
		g.workers.Go(func() {
			for syncutil.Sleep(g.ctx, 100*time.Millisecond) {
				_, _ = coordinator.Call(g.ctx, link.Request{Method: wire.OutdatedLeaseMethodID, Header: header})
			}
		})
	}
}

func (g *outdatedGateway) checkRefusal(name string, request link.Request) error {
	if _, err := g.pool.Get(g.getAddress(name)).Call(g.T.Context(), request); !strings.Contains(fmt.Sprint(err), refusalText) {
		return errors.Join(fmt.Errorf("%s did not refuse method %d", name, request.Method), err)
	}
	return nil
}

func TestOutdatedGatewayOnlyReadsFromPeers(t *testing.T) {
	g := startBesideOutdatedGateway(t)
	g.startReports(nil)
	g.API = g.Connect(g.Manifest().Gateways[0])
	g.requireBackedUpContent()
	if err := g.API.Delete(t.Context(), storedLateFile.Hash); !errors.Is(err, client.ErrDeletePending) {
		t.Errorf("a delete returned %v; expected %v", err, client.ErrDeletePending)
	}
	if _, isReceived := g.receivedMethods.Load(wire.ConfirmDelete.ID); isReceived {
		t.Error("the outdated gateway was asked to confirm a delete")
	}
	for _, method := range []uint16{wire.BeginUpload.ID, wire.LookupBatch.ID, wire.UpdateDirectory.ID, wire.WatchDirectory.ID, wire.CommitRestore.ID} {
		g.Require(g.checkRefusal("coordinator-0", link.Request{Method: method}))
	}
	var search link.Request
	g.WaitUntil(func() (err error) {
		for _, name := range g.listPeers() {
			search = link.Request{Method: wire.Locate.ID, Target: g.GetPeerID(name)}
			if _, err = g.pool.Get(g.getAddress("gateway-0")).Call(t.Context(), search); err == nil {
				break
			}
		}
		return err
	})
	for _, request := range []link.Request{{Method: wire.Remove.ID, Target: search.Target}, {Method: wire.CopyFiles.ID}, {Method: wire.GetConfirmedDirectory.ID}} {
		g.Require(g.checkRefusal("gateway-0", request))
	}

	g.stop()
	g.upgradeNodes("gateway-2")
	g.WaitUntil(func() error { return g.checkRefusal("gateway-0", search) })
	// An earlier release exits if it cannot remove such an entry.
	leftovers := mustSucceed(filepath.Glob(filepath.Join(g.GetNode("gateway-2").DataDirectory, "spool", "spool-*")))(t)
	if len(leftovers) != 1 || os.Remove(leftovers[0]) == nil {
		t.Errorf("the spool had %q; expected one entry that cannot be removed", leftovers)
	}
}

func TestOutdatedGatewayWithLaterPositionHaltsUpgrade(t *testing.T) {
	g := startBesideOutdatedGateway(t)
	g.startReports(&wire.HistoryPosition{Epoch: 1, TermId: 1, ChangeCount: 1, GenerationBase: 1 << 60})
	g.waitForProblem(client.LogHalted, g.address)
}
