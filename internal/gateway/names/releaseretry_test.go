package names

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestFailedReleaseIsRetriedBeforeNextSweep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var scanCount atomic.Int64
		mux := link.NewMux()
		wire.ScanNames.Handle(mux, func(context.Context, *wire.ScanNamesRequest) (*wire.ScanNamesResponse, error) {
			if scanCount.Add(1) == 1 {
				return nil, link.Errorf(link.CodeInvalid, "the first scan fails")
			}
			return &wire.ScanNamesResponse{}, nil
		})
		// This store has no periodic sweep, whose scans come at random times.
		store := &Store{ctx: t.Context(), config: Config{Logger: slog.New(slog.DiscardHandler)}}
		released := make(chan struct{}, 1)
		go store.releaseOnDemand(&shard{leader: mux, released: released})
		syncutil.Notify(released)
		for index, expected := range []int64{1, 2, 2} {
			if time.Sleep(releaseRetryInterval * 9 / 10); scanCount.Load() != expected {
				t.Fatalf("the shard got %d scans in %d periods; expected %d", scanCount.Load(), index+1, expected)
			}
		}
	})
}
