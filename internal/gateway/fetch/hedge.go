package fetch

import (
	"math"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	// Hedges may request one byte for each hedgeCost that arrive, and maxHedgeDebt in advance. Each counts as a whole
	// chunk, which bounds those of small files too.
	hedgeCost    = 32
	maxHedgeDebt = 16 << 20
	// A hedge must be expected to gain these times, doubled for each gainDoublingDebt. The budget so goes to the hedges
	// that gain most, and its second half stays for chunks whose deadline is at risk.
	minUrgentGainSeconds   = 0.02
	minDeferredGainSeconds = 0.5
	gainDoublingDebt       = maxHedgeDebt / 12
	// maxCoverCount bounds the concurrent requests for one chunk.
	maxCoverCount = 4
)

// hedgeLateChunks requests a chunk from a further holder if that is expected to deliver it sooner, or, whatever the
// estimates say, if the last request has taken a third of the time that it had.
func (t *transfer) hedgeLateChunks(now time.Time) {
	minGainSeconds, maxRequestAge := minDeferredGainSeconds, responseTimeout
	if t.getTimeLeft(now) < link.DeferredDeadline {
		minGainSeconds, maxRequestAge = minUrgentGainSeconds, t.Deadline.Sub(now)/2
	}
	minGainSeconds *= math.Exp2(float64(max(t.hedgeDebt.Load(), 0)) / gainDoublingDebt)
	for index := t.Chunks.First; index < t.Chunks.End && t.hedgeDebt.Load() < maxHedgeDebt; index++ {
		chunk, chunks := t.getChunk(index), crypt.ChunkRange{First: index, End: index + 1}
		if chunk.isDone || chunk.coverCount >= maxCoverCount {
			continue
		}
		maxCost := t.predictChunk(index) - minGainSeconds
		if age := now.Sub(chunk.requestedAt); age > maxRequestAge {
			maxCost = math.Inf(1)
		} else if maxCost <= 0 || age < t.graceTime {
			continue
		}
		length := chunks.GetSealedLength(t.File.Size)
		h := t.selectHolder(now, length, func(h *holder) bool { return h.hasRequested(index) || slices.Contains(chunk.failedHolders, h) })
		// The gain must also pay for the time that the hedge occupies an uplink.
		if h != nil && h.Tier <= health.TierUncertain && t.computeCost(now, h, length)+float64(length)/h.Capacity < maxCost {
			t.hedgeDebt.Add(crypt.ChunkSize)
			t.Metrics.LatencyHedges.Inc()
			t.startRequest(now, h, chunks)
		}
	}
}

// predictChunk returns the seconds until the first pending request for a chunk is expected to end.
func (t *transfer) predictChunk(chunkIndex int64) float64 {
	seconds := responseTimeout.Seconds()
	for index := range t.holders {
		for _, r := range t.holders[index].requests {
			if r.chunks.ContainsChunk(chunkIndex) {
				seconds = min(seconds, r.remainingSeconds)
			}
		}
	}
	return seconds
}

func (f *Fetcher) earnHedgeBytes(fetchedBytes int64) {
	if f.hedgeDebt.Load() > 0 {
		f.hedgeDebt.Add(-max(fetchedBytes, crypt.ChunkSize) / hedgeCost)
	}
}
