package policy

import "testing"

func TestBaselinesRepairAtOnceBelowTheirThreshold(t *testing.T) {
	for name, threshold := range map[string]PeerIndex{NameCarbonite: 3, NameMostAvailable: 3, NameEager: 8, NameTotalRecall: 8} {
		for onlineCount := PeerIndex(1); onlineCount <= 8; onlineCount++ {
			settings := defaultSettings
			settings.Name = name
			population := newOnlinePopulation(settings, 12)
			population.Advance(10 * day)
			observeRange(population, onlineCount, 8, Offline)
			transfers := NewPlanner(population, 1, 1).PlanRepairs([]Volume{{Holders: listRange(0, 8)}})
			if isExpected := onlineCount < threshold; isExpected != (len(transfers) == 1) {
				t.Errorf("%s with %d reachable copies: got %v; expected a transfer below %d", name, onlineCount, transfers, threshold)
			}
		}
	}
}
