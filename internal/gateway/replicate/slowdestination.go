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
	// samples, and in at most a quarter of them waited for a source or the gateway's buffers, or shared the gateway's uplink.
	slowDestinationSampleInterval = 100 * time.Millisecond
	slowDestinationSampleCount    = 300
	slowDestinationBytes          = 15 * wire.PartSize / 2
)

// abandonSlowDestination ends the job if its destination is slow. It decides once, so it discards at most slowDestinationBytes.
func (j *copyJob) abandonSlowDestination(ctx context.Context) {
	start, excusedSampleCount, initialBytes := time.Now(), 0, j.listDestinationBytes()
	for range slowDestinationSampleCount {
		if !syncutil.Sleep(ctx, slowDestinationSampleInterval) {
			return
		}
		if j.readingPartCount.Load() > 0 || j.sharesUplink() {
			excusedSampleCount++
		}
	}
	var transferredBytes int64
	for job, byteCount := range j.listDestinationBytes() {
		transferredBytes += byteCount - initialBytes[job]
	}
	if transferredBytes >= slowDestinationBytes || excusedSampleCount > slowDestinationSampleCount/4 {
		return
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.isDestinationFull.Store(true)
	j.failure = fmt.Errorf("destination %016x took at most %d bytes in %v", j.request.DestinationPeerId, transferredBytes, time.Since(start).Round(time.Second))
	j.abort()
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
