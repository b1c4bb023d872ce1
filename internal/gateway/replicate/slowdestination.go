package replicate

import (
	"context"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A destination is slow if its jobs have read under slowDestinationBytes, which is 2 Mbit/s, after slowDestinationSampleCount
	// samples, and in at most a quarter of them waited for a source or the gateway's buffers.
	slowDestinationSampleInterval = 100 * time.Millisecond
	slowDestinationSampleCount    = 300
	slowDestinationBytes          = 15 * wire.PartSize / 2
	// Destinations that share the gateway's saturated uplink are all slow. So time in which it is shared counts as waiting, unless
	// other destinations took a part's bytes at minRateRatio times the rate.
	minRateRatio = 4
)

// abandonSlowDestination drops the request's own destination if it is slow. It decides once, before the job has read slowDestinationBytes.
func (j *copyJob) abandonSlowDestination(ctx context.Context) {
	rates := &appendRates{totals: map[uint64]appendTotals{}}
	j.copier.appendObservers.Store(rates, nil)
	defer j.copier.appendObservers.Delete(rates)
	start, initialBytes := time.Now(), j.listDestinationBytes()
	var excusedSampleCount, sharedSampleCount int
	for range slowDestinationSampleCount {
		if !syncutil.Sleep(ctx, slowDestinationSampleInterval) {
			return
		}
		if j.readingPartCount.Load() > 0 {
			excusedSampleCount++
		} else if j.sharesUplink() {
			sharedSampleCount++
		}
	}
	var transferredBytes int64
	for job, byteCount := range j.listDestinationBytes() {
		transferredBytes += byteCount - initialBytes[job]
	}
	// The destination may also have taken a part that was read before start.
	rate := float64(transferredBytes+wire.PartSize) / time.Since(start).Seconds()
	if rates.sumFasterBytes(j.request.DestinationPeerId, minRateRatio*rate) < wire.PartSize {
		excusedSampleCount += sharedSampleCount
	}
	if transferredBytes >= slowDestinationBytes || excusedSampleCount > slowDestinationSampleCount/4 {
		return
	}
	if slow := j.destinations[0]; slow.isActive() {
		slow.isFull.Store(true)
		slow.result.recordCause(fmt.Errorf("destination %016x took at most %d bytes in %v", slow.peer.ID, transferredBytes, time.Since(start).Round(time.Second)))
		j.dropDestination(slow)
	}
}

// sharesUplink reports whether the gateway is copying to another destination too. Its own uplink may then be the limit.
func (j *copyJob) sharesUplink() bool {
	for _, peerID := range j.copier.copyDestinations.Range {
		if peerID != j.request.DestinationPeerId {
			return true
		}
	}
	return false
}

// listDestinationBytes returns what each running job with this job's destination has read since its start.
func (j *copyJob) listDestinationBytes() map[*copyJob]int64 {
	byteCounts := map[*copyJob]int64{}
	for job, peerID := range j.copier.copyDestinations.Range {
		if peerID == j.request.DestinationPeerId {
			byteCounts[job.(*copyJob)] = job.(*copyJob).transferredBytes.Load()
		}
	}
	return byteCounts
}
