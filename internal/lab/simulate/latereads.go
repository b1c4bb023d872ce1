package simulate

import (
	"math"
	"math/rand/v2"
)

const (
	// lateReadSampleCount reads are simulated for each measured hour.
	lateReadSampleCount = 200_000
	// Reads have log-normal sizes. A video counts as a series of such reads.
	meanReadBytes, readSizeSigma = 1e6, 0.8
	// A read's deadline is 1 s plus 2 s per MB, of which the lookup and the round trips take 0.2 s.
	baseTransferSeconds, transferSecondsPerByte = 0.8, 2e-6
)

// estimateLateShare returns the share of reads that miss their deadlines. Reads arrive as a Poisson process, uniformly
// over volumes. Each is split over its holders' queues so that it ends as early as possible. A late read delays no other.
func estimateLateShare(uplinks []float64, volumes [][]holderShare, bytesPerSecond float64, random *rand.Rand) float64 {
	// A peer's queue is empty from the time queueEnds[index]/uplinks[index].
	queueEnds := make([]float64, len(uplinks))
	now, lateCount := 0.0, 0
	for range lateReadSampleCount {
		now += random.ExpFloat64() * meanReadBytes / bytesPerSecond
		size := meanReadBytes * math.Exp(readSizeSigma*(random.NormFloat64()-readSizeSigma/2))
		holders := volumes[random.IntN(len(volumes))]
		for _, holder := range holders {
			queueEnds[holder.peerIndex] = max(queueEnds[holder.peerIndex], now*uplinks[holder.peerIndex])
		}
		if splitLoad(holders, uplinks, queueEnds, size)-now > baseTransferSeconds+size*transferSecondsPerByte {
			removeShares(holders, queueEnds)
			lateCount++
		}
	}
	return float64(lateCount) / lateReadSampleCount
}
