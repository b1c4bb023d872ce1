package policy

import (
	"testing"
	"time"
)

func TestTimeAtRiskBeginsWithDecisiveDeparture(t *testing.T) {
	population := NewPopulation(defaultSettings)
	var holders []PeerIndex
	for range 5 {
		holders = append(holders, population.AddPeer(PeerSpec{}))
		population.Observe(holders[len(holders)-1], Online, 0)
	}
	for hour, expected := range []time.Duration{0, 0, time.Hour, 2 * time.Hour} {
		population.Observe(holders[hour], Offline, time.Duration(hour)*time.Hour)
		population.Advance(time.Duration(hour+1) * time.Hour)
		if actual := population.computeTimeAtRisk(holders); actual != expected {
			t.Errorf("after %d departures, the time at risk is %v; expected %v", hour+1, actual, expected)
		}
	}
}
