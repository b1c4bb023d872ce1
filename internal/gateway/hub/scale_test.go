package hub

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// BenchmarkMassReconnect connects b.N peers to one gateway, until a coordinator's view has them all.
// Run it with -benchtime 5000x; it needs two file descriptors per peer.
func BenchmarkMassReconnect(b *testing.B) {
	c := startCluster(b, 1, 5*time.Second)
	g := c.gateways[0]
	g.stop()
	g.Hub = New(g.config)
	g.SetDirectory(c.directory)
	backendAddress := make(chan string, 1)
	g.proxy.Serve(b, func(ctx context.Context, listener net.Listener) error {
		backendAddress <- listener.Addr().String()
		return g.Serve(ctx, listener)
	})
	address := <-backendAddress
	peers := make([]*mockPeer, b.N)
	for index := range peers {
		peers[index] = c.newPeer(fmt.Sprint("peer-", index))
	}
	var nextIndex atomic.Int64
	var group errgroup.Group
	b.ResetTimer()
	for range 256 {
		group.Go(func() error {
			for index := nextIndex.Add(1); index <= int64(len(peers)); index = nextIndex.Add(1) {
				p := peers[index-1]
				config := identity.NewPeerTLS(c.authority.GetPublicKey(), p.privateKey, p.certificate)
				conn, err := link.Dial(b.Context(), address, config, link.Options{Handler: p.handler})
				if err != nil {
					return err
				}
				if _, err := wire.Hello.Call(b.Context(), conn, p.hello); err != nil {
					return err
				}
			}
			return nil
		})
	}
	expectCode(b, group.Wait(), link.CodeOK)
	waitUntil(b, "every peer is online", func() bool { return len(c.view.ListOnlinePeers()) == len(peers) })
	b.StopTimer()
}
