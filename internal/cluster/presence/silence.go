package presence

import (
	"math"
	"time"
)

// GetGatewaySilence returns the longest time for which a gateway without a stop record has not been settled in this view.
// Any absent peer may have been connected to that gateway meanwhile. The result is the maximum Duration if a gateway that
// the view began with has never been settled.
func (v *View) GetGatewaySilence() (silence time.Duration) {
	directory := v.directory.Load()
	for _, g := range *v.gateways.Load() {
		if g.getObservation() == observationSettled || directory.IsGatewayStopped(g.address) {
			continue
		}
		settledTime := g.settledTime.Load()
		if settledTime == nil {
			return math.MaxInt64
		}
		silence = max(silence, time.Since(*settledTime))
	}
	return silence
}
