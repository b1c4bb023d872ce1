package shardleader

import (
	"cmp"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A source is busy if a batch took batchOverhead, plus busySourceFactor times what its uplink needs.
const (
	batchOverhead    = time.Second
	busySourceFactor = 2
)

// getUplinkRate returns the lower of a peer's declared and measured bytes per second, or 0 if it has neither.
func getUplinkRate(spec *wire.PeerSpec) int64 {
	declared, measured := spec.GetUplinkBytesPerSecond(), spec.GetMeasuredUplinkBytesPerSecond()
	return min(cmp.Or(declared, measured), cmp.Or(measured, declared))
}

// rotateSources puts the next source first that serves all of files, and has an uplink of at least minRate.
func (c *copier) rotateSources(job *copyJob, volume *catalog.Volume, files seqset.Set, minRate int64) {
	for index, peerID := range job.sourcePeerIDs {
		holder := volume.FindPeer(peerID)
		if index > 0 && holder != nil && c.getClass(holder).includes(classServing) && files.Subtract(volume.ListCopies(holder)).IsEmpty() &&
			getUplinkRate(c.PeerTable.GetPeer(peerID).Spec) >= minRate {
			job.sourcePeerIDs = slices.Concat(job.sourcePeerIDs[index:], job.sourcePeerIDs[:index])
			return
		}
	}
}

// leaveBusySource follows a batch that succeeded. No shard knows the others' transfers, so all of them choose a volume's
// fastest holder. The job leaves a busy one for a holder that could be much faster than the batch was.
func (c *copier) leaveBusySource(job *copyJob, volume *catalog.Volume, batchBytes int64, duration time.Duration) {
	if duration <= batchOverhead {
		return
	}
	minRate := int64(busySourceFactor*float64(batchBytes)/(duration-batchOverhead).Seconds()) + 1
	if rate := getUplinkRate(c.PeerTable.GetPeer(job.sourcePeerIDs[0]).Spec); rate >= minRate {
		// A much slower holder would keep the job after one brief stall.
		c.rotateSources(job, volume, job.files.Subtract(job.copied).Intersect(volume.Live), max(minRate, rate/2))
	}
}
