package peertable

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/coordinator/changeset"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

type onlineSource struct{}

func (onlineSource) GetObservationVersion() uint64        { return 1 }
func (onlineSource) GetGatewaySilence() time.Duration     { return 0 }
func (onlineSource) IsBehindPartition(uint64) bool        { return false }
func (onlineSource) ResumePartition(map[uint64]time.Time) {}
func (onlineSource) ListOnlinePeers() []uint64            { return []uint64{1} }
func (onlineSource) GetPeer(uint64) (presence.State, *wire.PeerPresence) {
	return presence.Online, &wire.PeerPresence{}
}

func TestHistoryStaysOrderedWhenNewLeadersClockIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &PeerTable{source: onlineSource{}, reports: map[uint64]*wire.PeerPresence{}, clock: newClock(func() *wire.Clock { return nil }, 0), table: Table{
			Population: policy.NewPopulation(ConvertSettings(wire.NewDefaultSettings())), indexes: map[uint64]policy.PeerIndex{},
		}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		go r.Run(ctx, changeset.New[uint64, struct{}]())
		time.Sleep(time.Second)
		lastObservation := r.clock.getTime() + 72*time.Hour
		previousMs := lastObservation.Milliseconds()
		_ = r.Record(ctx, lastObservation, func(observation *wire.Observation) error {
			if observation.PolicyMs < previousMs {
				t.Errorf("an observation at %d ms follows one at %d ms", observation.PolicyMs, previousMs)
			}
			previousMs = observation.PolicyMs
			return nil
		})
		if elapsed := time.Duration(previousMs)*time.Millisecond - lastObservation; elapsed < 50*time.Second || elapsed > time.Minute {
			t.Fatalf("the history grew by %v in one minute", elapsed)
		}
	})
}
