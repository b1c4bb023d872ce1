package fetch

import (
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/health"
)

// SumCapacity returns the total uplink of a file's healthy holders, in bytes per second.
func (f *Fetcher) SumCapacity(file *File) (capacity float64) {
	now := time.Now()
	for index, peerID := range file.Holders {
		capacity += getHealthyCapacity(new(file.estimateHolder(f.Health.GetPeer(peerID), index, now, 0)))
	}
	return capacity
}

// sumCapacity is SumCapacity from the estimates of refreshHolders.
func (t *transfer) sumCapacity() (capacity float64) {
	for index := range t.holders {
		capacity += getHealthyCapacity(&t.holders[index].Estimate)
	}
	return capacity
}

func getHealthyCapacity(estimate *health.Estimate) float64 {
	if estimate.Tier != health.TierHealthy {
		return 0
	}
	return estimate.Capacity
}
