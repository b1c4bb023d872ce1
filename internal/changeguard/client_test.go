package changeguard

import (
	"testing"
	"time"
)

func TestDisconnectDelayCoversRoundTripOfRecentRequest(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	for state, expected := range map[socketState]time.Duration{
		{}:                        0,
		{minRoundTrip: roundTrip}: 2 * roundTrip,
		{minRoundTrip: roundTrip, idleTime: maxAcknowledgementDelay}: 2 * roundTrip,
		{minRoundTrip: roundTrip, idleTime: time.Second}:             0,
		{minRoundTrip: time.Hour}:                                    maxDisconnectWait,
	} {
		if actual := state.computeDisconnectDelay(); actual != expected {
			t.Errorf("the delay for %+v is %v; expected %v", state, actual, expected)
		}
	}
}
