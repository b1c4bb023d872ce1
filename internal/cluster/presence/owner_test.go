package presence

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestChecksOfPromptOwnersDoNotGrowWithTheirNumber(t *testing.T) {
	const seconds, readsPerSecond = 100, 100
	for _, gatewayCount := range []int{8, 64} {
		synctest.Test(t, func(t *testing.T) {
			var checkCount atomic.Int64
			view := newView(func(string) link.Caller {
				return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
					if request.Method == wire.WatchPresence.ID {
						syncutil.Sleep(ctx, time.Second)
					} else if request.Method != wire.ReadSegment.ID {
						checkCount.Add(1)
					}
					return link.Response{}, ctx.Err()
				})
			}, nil)
			defer view.Close()
			var addresses []string
			for index := range gatewayCount {
				addresses = append(addresses, fmt.Sprint("gateway-", index))
			}
			view.SetGateways(addresses, time.Second)
			for random, end := rand.New(rand.NewPCG(1, 1)), time.Now().Add(seconds*time.Second); time.Now().Before(end); time.Sleep(time.Second / readsPerSecond) {
				if _, err := wire.ReadSegment.Call(t.Context(), view.GetOwnerGateway(random.Uint64()), nil); err != nil {
					t.Fatal(err)
				}
			}
			if count := checkCount.Load(); count < seconds || count > seconds*(maxRefreshCount+1) {
				t.Errorf("%d owners got %d checks in %d s; expected 1 to %d a second", gatewayCount, count, seconds, maxRefreshCount+1)
			}
		})
	}
}
