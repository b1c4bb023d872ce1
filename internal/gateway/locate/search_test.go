package locate

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestGatewaysShareTheRateOfSpeculativeSearches(t *testing.T) {
	s := &simulation{}
	s.directory.Store(&wire.Directory{GatewayAddresses: make([]string, 8)})
	l := &locator{resolver: &Resolver{config: Config{Cluster: &simulatedGateway{simulation: s}}}, searchTerms: speculativeSearch}
	// With 600 peers online, as after a restart of all gateways, no search is refused.
	if callRate := 8 * 600 / l.computeRoundInterval(600).Seconds(); callRate > 5001 {
		t.Errorf("all gateways together make %.0f calls a second; expected at most 5,000", callRate)
	}
}

func TestSpeculativeSearchesArePacedOnlyInALargeCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &simulation{}
		s.directory.Store(&wire.Directory{GatewayAddresses: make([]string, 8)})
		// 20,000 peers allow each of 8 gateways a search in 32 s.
		for peerCount, expected := range map[int64][]bool{600: {true, true, true, true}, 20_000: {true, false, true, false}} {
			l := &locator{resolver: &Resolver{config: Config{Cluster: &simulatedGateway{simulation: s}}}, searchTerms: speculativeSearch}
			l.peerCount.Store(peerCount)
			var actual []bool
			for _, delay := range []time.Duration{0, 31 * time.Second, time.Second, 0} {
				time.Sleep(delay)
				actual = append(actual, l.admitSpeculativeSearch())
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("with %d peers, the results are %v; expected %v", peerCount, actual, expected)
			}
		}
	})
}

func TestRoundsOfSearchesAreRarerDuringAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for isOverloaded, expected := range map[bool]time.Duration{false: 100 * time.Millisecond, true: 4 * time.Second} {
			l := &locator{resolver: &Resolver{ctx: t.Context(), config: Config{IsOverloaded: func() bool { return isOverloaded }}}, searchTerms: fastSearch}
			start := time.Now()
			if l.waitForNextRound(2000); time.Since(start) != expected {
				t.Errorf("with isOverloaded %t, the next round began after %v; expected %v", isOverloaded, time.Since(start), expected)
			}
		}
	})
}
