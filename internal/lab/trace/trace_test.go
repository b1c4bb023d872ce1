package trace

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestNormalizeSessionsPreservesOnlineTimeAndWipes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sessions := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Session {
			start := time.Duration(rapid.IntRange(0, 20).Draw(t, "start"))
			return Session{start, start + time.Duration(rapid.IntRange(0, 6).Draw(t, "length")), rapid.Bool().Draw(t, "wiped")}
		}), 0, 8).Draw(t, "sessions")
		normalized := normalizeSessions(slices.Clone(sessions))
		isWipePending := false
		for now := range time.Duration(30) {
			coversNow := func(s Session) bool { return s.Start <= now && now < s.End }
			wipesNow := func(s Session) bool { return s.Wiped && s.Start == now }
			isOnline := slices.ContainsFunc(sessions, coversNow)
			isWipePending = isWipePending || slices.ContainsFunc(sessions, wipesNow)
			if slices.ContainsFunc(normalized, coversNow) != isOnline || slices.ContainsFunc(normalized, wipesNow) != (isOnline && isWipePending) {
				t.Fatalf("%v differs from its input at time %d", normalized, now)
			}
			isWipePending = isWipePending && !isOnline
		}
	})
}

func TestListEventsOrdersWipeAfterDepartureAndOmitsTraceEnd(t *testing.T) {
	trace := &Trace{Duration: 9 * time.Second, Peers: []Peer{{Sessions: []Session{newSession(0, 5), newWipedSession(5, 9)}}}}
	expected := []Event{{Online: true}, {Time: 5 * time.Second}, {Time: 5 * time.Second, Online: true, Wiped: true}}
	if actual := trace.ListEvents(); !slices.Equal(actual, expected) {
		t.Errorf("got %v; expected %v", actual, expected)
	}
}

func TestResamplePreservesDailyCycle(t *testing.T) {
	original := Generate(GenerateOptions{PeerCount: 200, Days: 10, Seed: 1})
	for _, peerCount := range []int{0, 1, 50, len(original.Peers), 777} {
		resampled := original.Resample(peerCount, 1)
		checkInvariants(t, resampled)
		if len(resampled.Peers) != peerCount || !reflect.DeepEqual(resampled, original.Resample(peerCount, 1)) {
			t.Errorf("Resample(%d) returned %d peers, or is not deterministic", peerCount, len(resampled.Peers))
		}
	}
	tripled := original.Resample(3*len(original.Peers), 1)
	before, after := original.ComputeStatistics(), tripled.ComputeStatistics()
	if math.Abs(after.MeanOnline-3*before.MeanOnline) > 1e-6 || math.Abs(after.NightlyDropShare-before.NightlyDropShare) > 1e-9 {
		t.Errorf("statistics changed from %+v to %+v", before, after)
	}
	if reflect.DeepEqual(tripled.Peers[0].Sessions, tripled.Peers[len(original.Peers)].Sessions) {
		t.Error("the copy of peer 0 is not shifted")
	}
}

func TestComputeStatistics(t *testing.T) {
	trace := &Trace{Duration: day, Peers: []Peer{
		{HasTimeZone: true, ISP: "a", Sessions: []Session{{End: day}}},
		{Sessions: []Session{{End: 4 * time.Hour}, {Start: 16 * time.Hour, End: day, Wiped: true}}},
	}}
	expected := Statistics{
		PeerCount: 2, SessionCount: 3, WipeCount: 1, Days: 1, MeanMembers: 2, MeanOnline: 1.5,
		MedianSessionHours: 8, MeanSessionHours: 12, MedianAbsenceHours: 12,
		NightlyDropShare: 0.5, PeakHourDropShare: 0.5, PeakDropHour: 3,
		StablePeerShare: 0.5, MissingTimeZoneShare: 0.5, MissingISPShare: 0.5,
	}
	if actual := trace.ComputeStatistics(); actual != expected {
		t.Errorf("got %+v; expected %+v", actual, expected)
	}
	if actual := (&Trace{}).ComputeStatistics(); actual != (Statistics{}) {
		t.Errorf("empty trace: got %+v; expected zeros", actual)
	}
}

func TestRemoveIntervalKeepsWipes(t *testing.T) {
	peer := Peer{Sessions: []Session{{Start: 0, End: 3}, {Start: 4, End: 5, Wiped: true}, {Start: 6, End: 9}}}
	peer.RemoveInterval(2, 7)
	if expected := []Session{{Start: 0, End: 2}, {Start: 7, End: 9, Wiped: true}}; !slices.Equal(peer.Sessions, expected) {
		t.Errorf("got %v; expected %v", peer.Sessions, expected)
	}
}
