package peertable

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// silentGatewaySource has a gateway that it has never reached.
type silentGatewaySource struct{ departedSource }

func (silentGatewaySource) GetGatewaySilence() time.Duration { return math.MaxInt64 }

func TestRestartKeepsDelayOfExpiry(t *testing.T) {
	const earlierID, laterID, recordedDelay = 2, 3, 2 * day
	f := newHistoryFixture(t, 1, 1)
	commit := func(observation *wire.Observation) {
		history := &catalogpb.RecordHistory{Observations: []*wire.Observation{observation}}
		f.applyCommand(&catalogpb.RootCommand{Command: &catalogpb.RootCommand_RecordHistory{RecordHistory: history}})
	}
	// Only the earlier peer had expired when the gateway fell silent. The coordinator was then down for a day.
	f.recordObservation(11*day, []uint64{1, earlierID, laterID}, nil)
	f.recordObservation(6*day+time.Hour, nil, []uint64{earlierID})
	f.recordObservation(5*day, nil, []uint64{laterID})
	lastObservation := time.Now().Add(-day).UnixMilli()
	commit(&wire.Observation{PolicyMs: lastObservation, ExpiryDelayMs: recordedDelay.Milliseconds()})
	for restartCount := range 2 {
		r, err := Load(f.getHistory(""), func() *wire.Clock { return nil }, silentGatewaySource{})
		testutil.RequireNoError(t, err)
		if earlier, later := r.GetPeer(earlierID).State, r.GetPeer(laterID).State; earlier != policy.StateExpired || later != policy.StateDeparted {
			t.Fatalf("the states are %v and %v after %d restarts; expected expired and departed", earlier, later, restartCount+1)
		}
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		// Record returns after its first observation of the present.
		_ = r.Record(ctx, time.Duration(lastObservation)*time.Millisecond, func(observation *wire.Observation) error {
			commit(observation)
			return nil
		})
	}
}
