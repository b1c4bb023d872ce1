package trace

import (
	"reflect"
	"testing"
	"time"
)

func TestGenerateMatchesCalibration(t *testing.T) {
	for seed := range uint64(3) {
		trace := Generate(GenerateOptions{PeerCount: 3000, Days: 60, Seed: seed})
		checkInvariants(t, trace)
		statistics := trace.ComputeStatistics()
		for _, check := range []struct {
			name                    string
			value, minimum, maximum float64
		}{
			{"members", statistics.MeanMembers, 2900, 3000},
			{"median session hours", statistics.MedianSessionHours, 5.5, 6.5},
			{"nightly drop", statistics.NightlyDropShare, 0.30, 0.39},
			{"peak hour drop", statistics.PeakHourDropShare, 0.18, 0.24},
			{"peak hour", float64(statistics.PeakDropHour), eveningHour, eveningHour},
			{"stable share", statistics.StablePeerShare, 0.035, 0.065},
			{"monthly turnover", statistics.MonthlyTurnover, 0.085, 0.13},
			{"wipes", float64(statistics.WipeCount), 200, 400},
			{"missing zones", statistics.MissingTimeZoneShare, 0.025, 0.055},
			{"missing ISPs", statistics.MissingISPShare, 0.025, 0.055},
			{"weekend over weekday presence", countMorningPresence(trace, 5) / countMorningPresence(trace, 2), 0.85, 0.995},
			{"largest simultaneous departure", float64(countLargestDeparture(trace)), 50, 900},
		} {
			if check.value < check.minimum || check.value > check.maximum {
				t.Errorf("seed %d: %s is %.3f; expected %v to %v", seed, check.name, check.value, check.minimum, check.maximum)
			}
		}
	}
}

// countMorningPresence returns the total online count at 11:00 on the given day of each of the first eight weeks.
func countMorningPresence(trace *Trace, dayOfWeek int) (count float64) {
	for week := range 8 {
		now := time.Duration(7*week+dayOfWeek)*day + 11*time.Hour
		for _, peer := range trace.Peers {
			for _, session := range peer.Sessions {
				if session.Start <= now && now < session.End {
					count++
				}
			}
		}
	}
	return count
}

func countLargestDeparture(trace *Trace) (largest int) {
	counts := map[time.Duration]int{}
	for _, event := range trace.ListEvents() {
		if !event.Online {
			counts[event.Time]++
			largest = max(largest, counts[event.Time])
		}
	}
	return largest
}

func TestGenerateDependsOnlyOnOptions(t *testing.T) {
	options := GenerateOptions{PeerCount: 20, Days: 3, Seed: 1}
	first := Generate(options)
	if !reflect.DeepEqual(first, Generate(options)) {
		t.Error("equal options gave different traces")
	}
	if options.Seed++; reflect.DeepEqual(first, Generate(options)) {
		t.Error("different seeds gave equal traces")
	}
}

func TestGenerateOptionsValidate(t *testing.T) {
	for _, options := range []GenerateOptions{{PeerCount: 0, Days: 1}, {PeerCount: 1, Days: 0}, {PeerCount: 1e9, Days: 60}} {
		if options.Validate() == nil {
			t.Errorf("%+v is accepted", options)
		}
	}
	if err := (GenerateOptions{PeerCount: 100_000, Days: 365}).Validate(); err != nil {
		t.Error(err)
	}
}

func BenchmarkGenerate(b *testing.B) {
	for b.Loop() {
		Generate(GenerateOptions{PeerCount: 30_000, Days: 60, Seed: 1})
	}
}

func TestHabitChangeReplacesTheStablePeers(t *testing.T) {
	isStable := func(peer Peer, start, end time.Duration) bool {
		var online time.Duration
		for _, session := range peer.Sessions {
			online += max(min(session.End, end)-max(session.Start, start), 0)
		}
		return online > (end-start)/100*95
	}
	for share, expected := range map[float64][2]float64{0: {0.7, 1}, 1: {0, 0.2}} {
		var beforeCount, bothCount float64
		for _, peer := range Generate(GenerateOptions{PeerCount: 2000, Days: 35, Seed: 1, HabitChangeShare: share, HabitChangeDay: 14}).Peers {
			if isStable(peer, 0, 14*day) {
				if beforeCount++; isStable(peer, 21*day, 35*day) {
					bothCount++
				}
			}
		}
		if actual := bothCount / beforeCount; !(actual >= expected[0] && actual <= expected[1]) {
			t.Errorf("habit change share %v: %v of the stable peers stay stable; expected a share in %v", share, actual, expected)
		}
	}
}
