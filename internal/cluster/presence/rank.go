package presence

import (
	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// SetSites gives the gateways of the last SetGateways their sites in directory, which may be nil.
func (v *View) SetSites(directory *wire.Directory) {
	hasChanged := false
	for _, g := range *v.gateways.Load() {
		var siteID uint64
		if site := directory.GetSite(g.address); site != "" {
			siteID = uint64(owner.ComputeGatewayID(site)) | 1
		}
		hasChanged = g.siteID.Swap(siteID) != siteID || hasChanged
	}
	if hasChanged {
		v.observationVersion.Add(1)
	}
}

// selectHomeGateways returns the two gateways that wire.Directory.OrderGateways makes a peer prefer, or nil elements when there
// are fewer. The gateways must be sorted by address, which resolves ties as wire.RankGateways does.
func selectHomeGateways(peerID uint64, gateways []*gateway) (homes [2]*gateway) {
	homes = selectTopGateways(peerID, gateways, 0)
	if homes[1] != nil {
		if siteID := homes[0].siteID.Load(); siteID != 0 && siteID == homes[1].siteID.Load() {
			if other := selectTopGateways(peerID, gateways, siteID)[0]; other != nil {
				homes[1] = other
			}
		}
	}
	return homes
}

// selectTopGateways returns the peer's two top-ranked gateways outside the site excludedSiteID, which is 0 for none.
func selectTopGateways(peerID uint64, gateways []*gateway, excludedSiteID uint64) (top [2]*gateway) {
	var scores [2]uint64
	for _, candidate := range gateways {
		switch score := owner.ComputeScore(peerID, candidate.id); {
		case excludedSiteID != 0 && candidate.siteID.Load() == excludedSiteID:
		case top[0] == nil || score > scores[0]:
			top, scores = [2]*gateway{candidate, top[0]}, [2]uint64{score, scores[0]}
		case top[1] == nil || score > scores[1]:
			top[1], scores[1] = candidate, score
		}
	}
	return top
}
