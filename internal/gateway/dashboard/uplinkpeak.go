package dashboard

import (
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// busyUplinkFraction is where single peers begin to saturate. It equals the threshold of the alert HoldfastUplinksBusy.
const busyUplinkFraction = 0.5

// measurePeerRate returns the bytes per second that this gateway took from peers in about the last minute.
func (d *Dashboard) measurePeerRate() float64 {
	status := &wire.GatewayStatus{}
	d.readLog.describeReads(status, time.Now(), d.config.GetReadTotals)
	figures := summarizeReads(status)
	return figures.FetchedBytesPerSecond + figures.CopiedBytesPerSecond
}

// computeHourlyUplinkUse returns wire.GatewayStatus.HourlyUplinkUse.
func computeHourlyUplinkUse(samples []sample) map[int64]float64 {
	if len(samples) == 0 {
		return nil
	}
	sums, counts := map[int64]float64{}, map[int64]float64{}
	lastHour := samples[len(samples)-1].Second / hourSeconds
	for _, current := range listSamplesSince(samples, lastHour*hourSeconds-daySeconds) {
		if hour := current.Second / hourSeconds; current.UplinkUse != nil {
			sums[hour] += *current.UplinkUse
			counts[hour]++
		}
	}
	for hour, count := range counts {
		sums[hour] /= count
	}
	return sums
}

// findUplinkPeak sums the gateways' shares of each hour. It returns nil if no hour has a known capacity.
func findUplinkPeak(statuses []*wire.GatewayStatus) (peak *client.UplinkPeak) {
	fractions := map[int64]float64{}
	for _, status := range statuses {
		for hour, fraction := range status.GetHourlyUplinkUse() {
			fractions[hour] += fraction
		}
	}
	for hour, fraction := range fractions {
		start := time.Unix(hour*hourSeconds, 0).UTC()
		if peak == nil || fraction > peak.Fraction || fraction == peak.Fraction && start.After(peak.Hour) {
			peak = &client.UplinkPeak{Hour: start, Fraction: fraction, IsNearCapacity: fraction > busyUplinkFraction}
		}
	}
	return peak
}
