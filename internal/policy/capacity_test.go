package policy

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

const gigabyte int64 = 1e9

// newPopulationWithSpace returns online newcomers with the given gigabytes of space.
func newPopulationWithSpace(gigabytes ...int64) *Population {
	population := newOnlinePopulation(highFloorSettings, len(gigabytes))
	for index, space := range gigabytes {
		population.SetSpace(PeerIndex(index), 0, space*gigabyte)
	}
	population.UpdateCapacity()
	return population
}

func repeatSpace(count int, gigabytes int64) []int64 { return slices.Repeat([]int64{gigabytes}, count) }

func getLimitGigabytes(population *Population) float64 {
	population.UpdateCapacity()
	return float64(population.GetCapacity().LimitBytes) / float64(gigabyte)
}

func TestCapacityLeavesRoomForMassDeparture(t *testing.T) {
	for name, test := range map[string]struct {
		spaces   []int64
		expected float64
	}{
		"100 peers":                        {repeatSpace(100, 100), 100 * 100 * 0.7 * 0.925 / 8},
		"three peers":                      {repeatSpace(3, 100), 91.25},
		"eleven peers":                     {repeatSpace(11, 100), 91.25},
		"few peers, of which some tiny":    {append(repeatSpace(3, 100), 1, 1, 1, 1, 1), 91.25},
		"floor large peers among tiny":     {append(repeatSpace(6, 100), repeatSpace(20, 1)...), 91.25},
		"three large peers among tiny":     {append(repeatSpace(3, 100), repeatSpace(20, 1)...), 91.25},
		"a twelfth, small peer":            {append(repeatSpace(5, 500), repeatSpace(7, 50)...), 456.25},
		"two peers claim a petabyte":       {append(repeatSpace(2, 1e6), repeatSpace(1000, 100)...), (1000*100 + 2*2000) * 0.7 * 0.925 / 8},
		"each peer holds one copy at most": {append(repeatSpace(2, 2000), repeatSpace(50, 100)...), 50 * 92.5 / (8/0.7 - 2)},
	} {
		if actual := getLimitGigabytes(newPopulationWithSpace(test.spaces...)); math.Abs(actual-test.expected) > 0.01 {
			t.Errorf("%s: the limit is %.2f GB; expected %.2f", name, actual, test.expected)
		}
	}
}

func TestCapacityIsUnlimitedWithoutReportsAndQuotas(t *testing.T) {
	for _, population := range []*Population{newOnlinePopulation(highFloorSettings, 100), newPopulationWithSpace(1, 1)} {
		population.UpdateCapacity()
		if err := population.GetCapacity().CheckUpload(1<<60, 1<<40); err != nil {
			t.Error(err)
		}
	}
}

func TestCapacityFollowsAvailabilityButNeitherNightNorShortHistory(t *testing.T) {
	population := newPopulationWithSpace(repeatSpace(100, 100)...)
	initial := getLimitGigabytes(population)
	sleep := func(index int, now time.Duration) bool { return isInDailyPeriod(now, index%2, 14) }
	for hour := range 66 {
		replaySchedule(population, time.Duration(hour)*time.Hour, time.Hour, sleep)
		if actual := getLimitGigabytes(population); actual != initial {
			t.Fatalf("the limit is %v GB in hour %d; expected the initial %v", actual, hour, initial)
		}
	}
	replaySchedule(population, 28*day+12*time.Hour, time.Hour, sleep)
	atNoon := getLimitGigabytes(population)
	replaySchedule(population, 28*day+23*time.Hour, time.Hour, sleep)
	if atNight := getLimitGigabytes(population); atNoon > 0.9*initial || atNoon < 0.7*initial || atNight < 0.95*atNoon {
		t.Errorf("the limit is %v GB at noon and %v at night; expected about equal ones of 70 to 90%% of %v", atNoon, atNight, initial)
	}
}

func TestCapacityOmitsPeersWhoseCopiesMayBeLost(t *testing.T) {
	population := newPopulationWithSpace(repeatSpace(100, 100)...)
	limitBytes := population.GetCapacity().LimitBytes
	if actual := population.GetCapacity().EstimateRepairableLoss(limitBytes); math.Abs(actual-0.3) > 1e-6 {
		t.Errorf("a full cluster can repair a loss of %v; expected 0.3", actual)
	}
	observeRange(population, 0, 20, Offline)
	population.Advance(25 * time.Hour)
	population.UpdateCapacity()
	capacity := population.GetCapacity()
	if actual := capacity.EstimateRepairableLoss(limitBytes); math.Abs(actual-0.125) > 1e-6 {
		t.Errorf("after a loss of 20%%, it can repair one of %v; expected 0.125", actual)
	}
	if err := capacity.CheckUpload(capacity.LimitBytes-1, 1); err != nil {
		t.Error(err)
	}
	if err := capacity.CheckUpload(capacity.LimitBytes, 1); err == nil || !strings.Contains(err.Error(), "80 peers with 8000000000000 bytes") {
		t.Errorf("the refusal is %v; expected one that names the peers and their space", err)
	}
}

func BenchmarkUpdateCapacity(b *testing.B) {
	population := newDiurnalPopulation(30000)
	for index := range PeerIndex(30000) {
		population.SetSpace(index, 0, int64(50+index*7919%450)*gigabyte)
	}
	for b.Loop() {
		population.UpdateCapacity()
	}
}

func TestCapacityOmitsWithdrawnPeers(t *testing.T) {
	population := newPopulationWithSpace(repeatSpace(100, 100)...)
	expected := 0.99 * getLimitGigabytes(population)
	population.SetWithdrawn(0, true)
	if actual := getLimitGigabytes(population); math.Abs(actual-expected) > 0.01 {
		t.Errorf("the limit is %v GB; expected %v", actual, expected)
	}
}

func TestHoldersWithoutHistoryLiftLimitForOneDay(t *testing.T) {
	population := newPopulationWithSpace(repeatSpace(20, 100)...)
	expected := getLimitGigabytes(population)
	for range 100 {
		population.Observe(population.AddPeer(PeerSpec{}), Offline, 0)
	}
	if population.UpdateCapacity(); population.GetCapacity().LimitBytes != math.MaxInt64 {
		t.Errorf("the limit is %d bytes; expected none", population.GetCapacity().LimitBytes)
	}
	if population.Advance(day); getLimitGigabytes(population) != expected {
		t.Errorf("the limit is %v GB after a day; expected %v", getLimitGigabytes(population), expected)
	}
}

func TestFurtherPeerOrLargerQuotaNeverLowersLimit(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		settings := []Settings{highFloorSettings, {Target: 4, Spare: 2, Floor: 3, DepartureTimeout: 3 * day}}[seed%2]
		const peerCount = 40
		population := newOnlinePopulation(settings, peerCount)
		onlineHours := make([]int, peerCount)
		for index := range onlineHours {
			onlineHours[index] = 2 + random.IntN(23)
			population.SetWithdrawn(PeerIndex(index), index >= RequiredGroupCount)
		}
		// A third of the seeds have no established history.
		replaySchedule(population, time.Duration(seed%3)*4*day, time.Hour, func(index int, now time.Duration) bool {
			return int(now/time.Hour)%24 < onlineHours[index]
		})
		spaces, sizeClasses := make([]int64, peerCount), []int64{5, 50, 500, 8000}[:2+random.IntN(3)]
		raiseSpace := func(index int) {
			spaces[index] += sizeClasses[random.IntN(len(sizeClasses))] * gigabyte
			population.SetSpace(PeerIndex(index), 0, spaces[index])
		}
		for index := range spaces {
			raiseSpace(index)
		}
		previous := getLimitGigabytes(population)
		checkLimit := func(change string, index int) {
			actual := getLimitGigabytes(population)
			if actual < previous*(1-1e-9) { // The tolerance is for rounding in the sums.
				t.Fatalf("seed %d: %s %d lowers the limit from %v to %v GB", seed, change, index, previous, actual)
			}
			previous = actual
		}
		for index := RequiredGroupCount; index < peerCount; index++ {
			population.SetWithdrawn(PeerIndex(index), false)
			checkLimit("the addition of peer", index)
			raisedIndex := random.IntN(index + 1)
			raiseSpace(raisedIndex)
			checkLimit("a larger quota of peer", raisedIndex)
		}
	}
}
