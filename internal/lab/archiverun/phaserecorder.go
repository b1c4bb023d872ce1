package archiverun

import (
	"context"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/lab/load"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

const (
	latencyDigits = 3
	// holderCheckInterval bounds the lookups that a generator's misses add to the load.
	holderCheckInterval = 50 * time.Millisecond
	maxResponseCount    = 100
)

// numberPattern matches IDs, addresses and durations.
var numberPattern = regexp.MustCompile(`\b[0-9a-f]{16,}\b|[0-9][0-9.:]*`)

// PhaseResult covers the reads that one generator scheduled in one phase.
type PhaseResult struct {
	Name  string    `json:"phase"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// LastReadEnd is when the last of them ended.
	LastReadEnd   time.Time        `json:"last_read_end"`
	CacheHitCount int64            `json:"cache_hits"`
	MissCauses    map[string]int64 `json:"miss_causes"`
	// Responses counts the failed reads that had one, by its text without numbers.
	Responses map[string]int64 `json:"responses"`
	// CheckedMissCount counts a sample of the misses, and HolderlessMissCount those of it whose file then had no online holder.
	CheckedMissCount    int64             `json:"checked_misses"`
	HolderlessMissCount int64             `json:"checked_misses_without_holder"`
	Histogram           string            `json:"read_histogram"`
	Activities          []*ActivityResult `json:"activities,omitempty"`

	latencies stats.Histogram
}

type missedRead struct {
	hash  [32]byte
	phase *PhaseResult
}

// phaseRecorder is safe for concurrent use.
type phaseRecorder struct {
	gateways *client.Client
	misses   chan missedRead

	mutex  sync.Mutex
	phases []*PhaseResult
}

func newPhaseRecorder(start time.Time, phases []Phase, gateways *client.Client) *phaseRecorder {
	r := &phaseRecorder{gateways: gateways, misses: make(chan missedRead, 8)}
	for _, phase := range phases {
		end := start.Add(phase.Duration)
		r.phases = append(r.phases, &PhaseResult{
			Name: phase.Name, Start: start, End: end, LastReadEnd: end, MissCauses: map[string]int64{}, Responses: map[string]int64{},
			latencies: stats.NewHistogram(latencyDigits),
		})
		start = end
	}
	return r
}

func (r *phaseRecorder) recordRead(read load.ReadResult) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	phase := r.phases[0]
	for _, later := range r.phases {
		if !read.ScheduledTime.Before(later.Start) {
			phase = later
		}
	}
	if end := read.ScheduledTime.Add(read.Latency); end.After(phase.LastReadEnd) {
		phase.LastReadEnd = end
	}
	if read.IsCacheHit {
		phase.CacheHitCount++
	}
	if read.IsMiss {
		phase.MissCauses[read.Cause]++
		if status, body, _ := strings.Cut(read.Detail, ": "); strings.HasPrefix(status, "status ") {
			text := fmt.Sprintf("%s: %.200s", status, numberPattern.ReplaceAllString(strings.TrimSpace(body), "N"))
			if len(phase.Responses) < maxResponseCount || phase.Responses[text] > 0 {
				phase.Responses[text]++
			}
		}
		read.Latency = max(read.Latency, read.Deadline) // A fast failure must not improve the percentiles.
		select {
		case r.misses <- missedRead{read.Hash, phase}:
		default:
		}
	}
	phase.latencies.RecordLatency(read.Latency)
}

// checkHolders asks for the copies of missed files until ctx ends. A miss stays one, whatever the answer is.
func (r *phaseRecorder) checkHolders(ctx context.Context) {
	for syncutil.Sleep(ctx, holderCheckInterval) {
		select {
		case <-ctx.Done():
		case miss := <-r.misses:
			if list, err := r.gateways.ListCopies(ctx, hex.EncodeToString(miss.hash[:])); err == nil {
				r.mutex.Lock()
				miss.phase.CheckedMissCount++
				if !slices.ContainsFunc(list.Copies, func(stored client.Copy) bool { return stored.State == "online" }) {
					miss.phase.HolderlessMissCount++
				}
				r.mutex.Unlock()
			}
		}
	}
}

// encodeHistograms is called once the reads have ended.
func (r *phaseRecorder) encodeHistograms() (err error) {
	for _, phase := range r.phases {
		if phase.Histogram, err = phase.latencies.Encode(); err != nil {
			return err
		}
	}
	return nil
}
