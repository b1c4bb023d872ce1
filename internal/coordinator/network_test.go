package coordinator

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestAbsenceQueriesShareCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int64
		gateway := link.NewMux()
		wire.GetLastSeen.Handle(gateway, func(context.Context, *wire.LastSeenRequest) (*wire.LastSeenResponse, error) {
			callCount.Add(1)
			time.Sleep(time.Millisecond)
			return &wire.LastSeenResponse{AbsencesMs: map[uint64]int64{1: 0, 2: 999, 3: 1000}}, nil
		})
		n := network{&coordinator{absenceQueries: newAbsenceBatcher(func(ctx context.Context, isMatch func(context.Context, string, link.Caller) bool) bool {
			return isMatch(ctx, "gateway", gateway)
		})}}
		var queries sync.WaitGroup
		for index := range uint64(1000) {
			queries.Go(func() {
				peerID := 1 + index%100
				if err := n.ConfirmAbsence(t.Context(), peerID, time.Second); (err != nil) != (peerID <= 2) {
					t.Errorf("the query for peer %d returned %v; expected an error only for the peers 1 and 2", peerID, err)
				}
			})
		}
		if queries.Wait(); callCount.Load() != 2 {
			t.Errorf("the gateway got %d calls; expected one for the first query and one for the rest", callCount.Load())
		}
	})
}
