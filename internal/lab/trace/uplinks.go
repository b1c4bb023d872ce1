package trace

import (
	"math"
	"math/rand/v2"
)

// These name the uplink populations of GenerateOptions.
const (
	// UplinksTiered draws from six subscription tiers of 5 to 500 Mbit/s, with a median of 20.
	UplinksTiered = "tiered"
	// UplinksSlow is the population of AssignSlowUplinks.
	UplinksSlow = "slow"
)

const (
	slowUplinkMedianMbits, slowUplinkSigma = 15, 1.1
	slowUplinkMinMbits, slowUplinkMaxMbits = 1, 500
)

// AssignSlowUplinks replaces every peer's uplink by a log-normal one with a median of 15 Mbit/s and a sigma of 1.1,
// clamped to 1 to 500 Mbit/s and rounded to 1 kbit/s. Equal seeds give equal uplinks.
func (t *Trace) AssignSlowUplinks(seed uint64) {
	g := generator{random: rand.New(rand.NewPCG(seed, 0x736c_6f77))}
	for index := range t.Peers {
		mbits := min(max(g.drawLogNormal(slowUplinkMedianMbits, slowUplinkSigma), slowUplinkMinMbits), slowUplinkMaxMbits)
		t.Peers[index].UplinkBytesPerSecond = int64(math.Round(1000*mbits)) * (bytesPerMegabit / 1000)
	}
}
