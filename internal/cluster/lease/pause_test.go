package lease

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// silentCluster renews the lease once, and then lets every call time out.
type silentCluster struct {
	directory  *wire.Directory
	hasRenewed bool
}

func (c *silentCluster) GetDirectory() *wire.Directory  { return c.directory }
func (*silentCluster) SetPresumedLeader(uint32, string) {}

func (c *silentCluster) GetPolledCoordinator(string, bool) link.Caller {
	mux := link.NewMux()
	Names.Method.Handle(mux, func(ctx context.Context, _ *wire.RenewLeasesRequest) (*wire.RenewLeasesResponse, error) {
		if c.hasRenewed {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		c.hasRenewed = true
		return &wire.RenewLeasesResponse{ClockId: 1, LeaseMs: 600, RenewedShards: []uint32{0}, StartOffsetsNs: []int64{0}}, nil
	})
	return mux
}

// A pause of the process makes the calls in progress time out, but lets no check run. A gateway that took that for an outage would
// serve deleted files from its cache without asking the catalog.
func TestTimeoutOfCallIsNoFailureBeforeTheChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &silentCluster{directory: &wire.Directory{CoordinatorAddresses: []string{"coordinator"}}}
		client := NewClient(ClientConfig{Kind: Names, Cluster: cluster, ShardCount: 1, Logger: slog.New(slog.DiscardHandler)})
		go client.Run(t.Context())
		time.Sleep(Names.callTimeout + checkInterval)
		if client.GetHolding(0).HasFailed() {
			t.Error("the shard has failed after one timeout; expected that only after failureCheckCount checks")
		}
		time.Sleep(failureCheckCount * checkInterval)
		if !client.GetHolding(0).HasFailed() {
			t.Error("the shard has not failed after failureCheckCount checks")
		}
	})
}
