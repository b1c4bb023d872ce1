package presence

import (
	"slices"
	"sync"
)

// MaxArrivalCount is the number of peers that come online in about a minute, in a cluster of 30,000.
const MaxArrivalCount = 64

// arrivalLog has the peers that came online last. The zero value is ready for concurrent use.
type arrivalLog struct {
	mutex   sync.Mutex
	peerIDs []uint64
}

// recordArrival gives a flapping peer one entry, so that it displaces no more than one other.
func (l *arrivalLog) recordArrival(peerID uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.peerIDs = append(slices.DeleteFunc(l.peerIDs, func(other uint64) bool { return other == peerID }), peerID)
	l.peerIDs = slices.Delete(l.peerIDs, 0, max(len(l.peerIDs)-MaxArrivalCount, 0))
}

// ListLatestArrivals returns those of the last MaxArrivalCount peers to come online that still are.
func (v *View) ListLatestArrivals() []uint64 {
	v.arrivals.mutex.Lock()
	defer v.arrivals.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(v.arrivals.peerIDs), func(peerID uint64) bool { return len(v.getLinks(peerID)) == 0 })
}
