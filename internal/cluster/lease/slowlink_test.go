package lease

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	slowBytesPerSecond = 50 << 10
	backlogBytes       = 10 * slowBytesPerSecond
)

// backlogShard has backlogBytes of changes for a gateway without its cursor.
type backlogShard struct{ testShard }

func (s *backlogShard) ListChanges(request *wire.RenewLeasesRequest, after Cursor) (*wire.LeaseUpdate, error) {
	update, err := s.testShard.ListChanges(request, after)
	if after.ID != s.id {
		update.Names = []*wire.RevokedName{{Key: string(make([]byte, backlogBytes))}}
	}
	return update, err
}

// pooledCluster reaches one coordinator over a link.Pool.
type pooledCluster struct {
	*link.Pool
	directory *wire.Directory
}

func (c pooledCluster) GetDirectory() *wire.Directory { return c.directory }
func (c pooledCluster) GetPolledCoordinator(address string, _ bool) link.Caller {
	return c.Get(address)
}
func (pooledCluster) SetPresumedLeader(uint32, string) {}

func TestGatewayOnSlowLinkReceivesBacklogAndRegainsLease(t *testing.T) {
	for _, kind := range []Kind{Files, Names} {
		t.Run(kind.Method.Name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { checkBacklogOnSlowLink(t, kind) }) })
	}
}

func checkBacklogOnSlowLink(t *testing.T, kind Kind) {
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	mux, listener, authority, logger := link.NewMux(), testutil.NewPipeListener(), identity.NewAuthority(crypt.Key{1}), slog.New(slog.DiscardHandler)
	server, shard := StartServer(kind, mux, logger), &backlogShard{testShard{id: 1}}
	t.Cleanup(server.Close)
	server.AddTable(0, NewTable(kind, shard, shard.confirmLeadership))
	goroutines.Go(func() {
		_ = link.Serve(t.Context(), listener, authority.NewServerTLS(), func(tls.ConnectionState) (link.Options, error) { return link.Options{Handler: mux}, nil })
	})
	pool := link.NewPool(authority.NewClientTLS())
	t.Cleanup(pool.Close)
	pool.DialSocket = func(ctx context.Context, _ string) (net.Conn, error) {
		socket, err := testutil.DialListener(ctx, listener)
		return testutil.ThrottleReads(socket, slowBytesPerSecond), err
	}
	var updateCount atomic.Int64
	client := NewClient(ClientConfig{
		Kind: kind, Cluster: pooledCluster{pool, &wire.Directory{CoordinatorAddresses: []string{"coordinator:1"}}}, ShardCount: 1,
		ApplyUpdate: func(*wire.LeaseUpdate) { updateCount.Add(1) }, Lapses: &countingCounter{}, Logger: logger,
	})
	// The lease that comes with the backlog has ended during the transfer.
	renewals := make(chan bool, 100)
	client.config.OnRenewal = func(uint32) {
		select {
		case renewals <- client.GetHolding(0).IsValid():
		default:
		}
	}
	goroutines.Go(func() { client.Run(t.Context()) })

	time.Sleep(2 * backlogBytes / slowBytesPerSecond * time.Second)
	if isValid := client.GetHolding(0).IsValid(); !isValid || updateCount.Load() != 1 {
		t.Fatalf("the lease is valid: %t, after %d updates; expected true and 1", isValid, updateCount.Load())
	}
	if <-renewals {
		t.Error("the lease in the backlog's response was valid on arrival; expected it to count from before the transfer")
	}
}
