package presence

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestHomesAreThoseThatPeerRanksFirstAndSpanSites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		addresses, directory := makeAddresses(rapid.IntRange(2, 12).Draw(t, "gateways")), &wire.Directory{}
		for _, address := range addresses {
			directory.SetSites(map[string]string{address: rapid.SampledFrom([]string{"a", "a", "b", "c", ""}).Draw(t, "site")})
		}
		view, _ := newUnwatchedView(slices.Sorted(slices.Values(addresses)), nil)
		view.SetSites(directory)
		peerID := rapid.Uint64().Draw(t, "peer")
		listed, ordered := directory.OrderGateways(peerID, addresses)
		ranked, homes := wire.RankGateways(peerID, listed), selectHomeGateways(peerID, *view.gateways.Load())
		if homes[0].address != ranked[0] || homes[1].address != ranked[1] {
			t.Fatalf("the homes are %s and %s, but a peer of an earlier release ranks %v", homes[0].address, homes[1].address, ranked)
		}
		if ordered != nil {
			if len(ordered) != len(addresses) || !slices.Equal(ordered[:2], ranked[:2]) {
				t.Fatalf("the order is %v; expected all of %v, beginning with %v", ordered, addresses, ranked[:2])
			}
			isInThirdSite := func(address string) bool { return !directory.SharesSite(address, ordered[:2]...) }
			if slices.IndexFunc(ordered[2:], isInThirdSite) > 0 {
				t.Fatalf("the first substitute in %v shares a home's site in %v", ordered, directory.ServerSites)
			}
		}
		hasOtherSite := slices.ContainsFunc(addresses, func(address string) bool { return !directory.SharesSite(address, ranked[0]) })
		if hasOtherSite && directory.SharesSite(ranked[0], ranked[1]) {
			t.Fatalf("the homes %v share a site in %v", ranked[:2], directory.ServerSites)
		}
	})
}
