package policy

import (
	"fmt"
	"go/build"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

var defaultSettings = Settings{Target: 8, Spare: 4, Floor: 3, DepartureTimeout: 72 * time.Hour}

func newSpec(zoneHours int, network string) PeerSpec {
	return PeerSpec{TimeZoneMinutes: 60 * zoneHours, HasTimeZone: true, Network: network}
}

// newOnlinePopulation returns peerCount online newcomers in two zones, each on its own network.
func newOnlinePopulation(settings Settings, peerCount int) *Population {
	population := NewPopulation(settings)
	for index := range peerCount {
		addOnlinePeer(population, newSpec(index%2, ""))
	}
	return population
}

func addOnlinePeer(population *Population, spec PeerSpec) PeerIndex {
	index := population.AddPeer(spec)
	population.Observe(index, Online, population.now)
	return index
}

// replaySchedule observes every peer at each step from the current time until end, inclusive.
func replaySchedule(population *Population, end, step time.Duration, isOnline func(index int, now time.Duration) bool) {
	for now := population.now; now <= end; now += step {
		for index := range population.countPeers() {
			presence := Offline
			if isOnline(index, now) {
				presence = Online
			}
			population.Observe(PeerIndex(index), presence, now)
		}
	}
}

// isInDailyPeriod reports whether now is within lengthHours after startHour on any day.
func isInDailyPeriod(now time.Duration, startHour, lengthHours int) bool {
	return (int(now/time.Hour)+48-startHour)%24 < lengthHours
}

// newDiurnalPopulation returns peers in 6 zones and 30 networks with a week of history. One in 20 is always online.
func newDiurnalPopulation(peerCount int) *Population {
	population, random := NewPopulation(defaultSettings), rand.New(rand.NewPCG(1, 1))
	startHours, lengthHours := make([]int, peerCount), make([]int, peerCount)
	for index := range peerCount {
		zone := random.IntN(6)
		population.AddPeer(newSpec(3*zone, fmt.Sprint(zone, "-", random.IntN(5))))
		startHours[index], lengthHours[index] = 3*zone+random.IntN(6), 8+random.IntN(12)
		if index%20 == 0 {
			lengthHours[index] = 24
		}
	}
	replaySchedule(population, 7*day+15*time.Hour, time.Hour, func(index int, now time.Duration) bool {
		return isInDailyPeriod(now, startHours[index], lengthHours[index])
	})
	return population
}

func TestPackageImportsNoIO(t *testing.T) {
	allowed := []string{"cmp", "fmt", "math", "math/bits", "math/cmplx", "math/rand/v2", "slices", "strings", "time"}
	description, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range description.Imports {
		if !slices.Contains(allowed, path) {
			t.Errorf("package policy imports %s; expected only %v", path, allowed)
		}
	}
}

func TestSettingsValidate(t *testing.T) {
	if err := defaultSettings.Validate(); err != nil {
		t.Fatal(err)
	}
	for expected, modify := range map[string]func(*Settings){
		"target is 2":             func(s *Settings) { s.Target = 2 },
		"spare is -1":             func(s *Settings) { s.Spare = -1 },
		"floor is 9":              func(s *Settings) { s.Floor = 9 },
		"departure timeout is 0s": func(s *Settings) { s.DepartureTimeout = 0 },
		`policy is "other"`:       func(s *Settings) { s.Name = "other" },
	} {
		settings := defaultSettings
		modify(&settings)
		if err := settings.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v; expected one that contains %q", err, expected)
		}
	}
}

func TestCountSpread(t *testing.T) {
	groups, zones, networks := CountSpread([]Factors{{1, 1, 1}, {2, 1, 2}, {1, 1, 1}, {3, 2, 2}, {4, 2, 3}})
	if groups != 4 || zones != 2 || networks != 3 {
		t.Errorf("got %d groups, %d zones and %d networks; expected 4, 2 and 3", groups, zones, networks)
	}
}
