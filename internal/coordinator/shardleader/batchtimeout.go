package shardleader

import (
	"sync"
	"time"
)

const (
	// minTransferRate, in bytes per second, sets the timeout of a batch unless its source is known to be slower.
	minTransferRate        = 8 << 10
	maxBatchTimeoutDoubles = 6
)

// batchTimeouts lengthens the timeout of the batches from a source that exceeds it. A gateway ends a batch that makes no
// progress, so this timeout only guards against a gateway that never answers. It is safe for concurrent use.
type batchTimeouts struct {
	mutex sync.Mutex
	// doubleCounts is keyed by peer ID.
	doubleCounts map[uint64]int
}

// computeBaseTimeout returns the timeout of a batch from a source that has exceeded none.
func (c *copier) computeBaseTimeout(sourceID uint64, batchBytes int64) time.Duration {
	rate := int64(minTransferRate)
	if measured := c.PeerTable.GetPeer(sourceID).Spec.GetMeasuredUplinkBytesPerSecond(); measured > 0 {
		rate = min(rate, max(measured/2, 1))
	}
	// The bound keeps the doubled timeout within a time.Duration.
	return peerCallTimeout + time.Duration(min(batchBytes/rate, 1<<26))*time.Second
}

func (t *batchTimeouts) getDoubleCount(sourceID uint64) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.doubleCounts[sourceID]
}

// noteResult doubles a source's timeout after a batch with doubleCount timed out, and halves it after one ended within baseTimeout.
func (t *batchTimeouts) noteResult(sourceID uint64, doubleCount int, duration, baseTimeout time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case duration >= baseTimeout<<doubleCount:
		if t.doubleCounts == nil {
			t.doubleCounts = map[uint64]int{}
		}
		t.doubleCounts[sourceID] = max(t.doubleCounts[sourceID], min(doubleCount+1, maxBatchTimeoutDoubles))
	case duration < baseTimeout && t.doubleCounts[sourceID] > 1:
		t.doubleCounts[sourceID]--
	case duration < baseTimeout:
		delete(t.doubleCounts, sourceID)
	}
}
