package redirect

import "time"

const (
	// maxUnfollowedCount bounds the reads that fail when the public URL stops working.
	maxUnfollowedCount = 32
	// Without credit, one offer tests the URL after a delay that doubles between these limits.
	minTrialDelay, maxTrialDelay = time.Second, 5 * time.Minute
)

// offerBudget limits the offers that no browser has followed. Only an arrival shows that the public URL works from outside,
// with its DNS record, its certificate and the firewalls. Browsers that have a response in their cache never arrive.
type offerBudget struct {
	credit      int
	lastOfferAt time.Time
	trialDelay  time.Duration
}

func (b *offerBudget) tryOffer(now time.Time) bool {
	if b.credit > 0 {
		b.credit--
	} else if now.Sub(b.lastOfferAt) >= b.trialDelay {
		b.trialDelay = min(max(2*b.trialDelay, minTrialDelay), maxTrialDelay)
	} else {
		return false
	}
	b.lastOfferAt = now
	return true
}

func (b *offerBudget) recordArrival() { b.credit, b.trialDelay = maxUnfollowedCount, minTrialDelay }
