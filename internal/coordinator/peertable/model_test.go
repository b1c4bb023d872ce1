package peertable

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/heapimage"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const modelPeerCount = 120

// newModelPopulation returns peers in 12 time zones and 6 networks. Every fifth peer declares neither.
func newModelPopulation() *policy.Population {
	population := policy.NewPopulation(ConvertSettings(wire.NewDefaultSettings()))
	for index := range modelPeerCount {
		spec := policy.PeerSpec{}
		if index%5 != 0 {
			spec = policy.PeerSpec{HasTimeZone: true, TimeZoneMinutes: 60 * (index % 12), Network: fmt.Sprint("network-", index/20)}
		}
		population.AddPeer(spec)
	}
	return population
}

// observeDays applies daily sessions with noise, and an outage of one network every third day. It does not use the
// trace generator, whose changes must not change the model's fingerprint.
func observeDays(population *policy.Population, firstDay, endDay int) {
	random := rand.New(rand.NewPCG(uint64(firstDay), 0))
	for hour := 24 * firstDay; hour < 24*endDay; hour++ {
		for index := range modelPeerCount {
			isScheduled := (hour+index%12)%24 < 6+index%19
			isInOutage := hour%72 == 40 && index/20 == hour/72%6
			observed := policy.Offline
			if isScheduled != (random.IntN(20) == 0) && !isInOutage {
				observed = policy.Online
			}
			population.Observe(policy.PeerIndex(index), observed, time.Duration(hour)*time.Hour+time.Duration(index)*time.Second)
		}
	}
}

// An image has no notion of shared memory, so this fails if two fields of a population come to alias each other.
func TestDecodedPopulationEvolvesLikeTheOriginal(t *testing.T) {
	expected := newModelPopulation()
	observeDays(expected, 0, 10)
	actual, err := heapimage.Decode[policy.Population](heapimage.Encode(expected))
	testutil.RequireNoError(t, err)
	observeDays(expected, 10, 20)
	observeDays(actual, 10, 20)
	if !reflect.DeepEqual(actual, expected) {
		t.Error("the decoded population differs from the original after the same observations")
	}
}

// heapimage detects a change of the model's layout, but not a change of what its fields mean.
func TestModelVersionMatchesThePolicy(t *testing.T) {
	const expectedVersion, expectedFingerprint = 5, "e1d92eee2f481a6a"
	population, digest := newModelPopulation(), sha256.New()
	observeDays(population, 0, 20)
	for index := range policy.PeerIndex(modelPeerCount) {
		// Rounding hides the differences between processors' floating-point results.
		_, _ = fmt.Fprintf(digest, "%.2f %s\n", population.GetAvailability(index), population.GetGroupName(index))
	}
	// Placement is what reads the forecasts.
	planner := policy.NewPlanner(population, 1, 1)
	for range 10 {
		holders, err := planner.SelectHolders(1 << 20)
		testutil.RequireNoError(t, err)
		_, _ = fmt.Fprintln(digest, holders)
	}
	if actual := fmt.Sprintf("%.8x", digest.Sum(nil)); modelVersion != expectedVersion || actual != expectedFingerprint {
		t.Errorf("modelVersion %d has fingerprint %s; expected version %d with %s. Unless only the planner changed, "+
			"increase modelVersion, so that coordinators discard their saved models. Then update both expected values.",
			modelVersion, actual, expectedVersion, expectedFingerprint)
	}
}
