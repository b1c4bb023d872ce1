package shardleader

import (
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// minObstructionTime is the policy time for which a peer must fail before a repair evicts its copy, which may be intact after a passing read error.
const minObstructionTime = 10 * time.Minute

// obstruction is the files whose repair has needed one failing peer's slot without interruption since the policy time startTime.
type obstruction struct {
	files     seqset.Set
	startTime time.Duration
}

// obstructionTable is keyed by peer ID, so that no peer's failure counts against another. The zero value is empty.
type obstructionTable map[uint64]obstruction

// update replaces the table by failingSlots, which is keyed by peer ID, and returns the slots that every call has had for
// minObstructionTime. The time of a peer's other slots starts when none of its earlier ones is left.
func (t *obstructionTable) update(failingSlots map[uint64]seqset.Set, now time.Duration) (lastingSlots map[uint64]seqset.Set) {
	previous := *t
	if *t = nil; len(failingSlots) == 0 {
		return nil
	}
	*t, lastingSlots = obstructionTable{}, map[uint64]seqset.Set{}
	for peerID, files := range failingSlots {
		current := obstruction{previous[peerID].files.Intersect(files), previous[peerID].startTime}
		if current.files.IsEmpty() {
			current = obstruction{files, now}
		}
		if (*t)[peerID] = current; now-current.startTime >= minObstructionTime {
			lastingSlots[peerID] = current.files
		}
	}
	return lastingSlots
}

// retainFiles ends the obstructions of all other files.
func (t obstructionTable) retainFiles(files seqset.Set) {
	for peerID, current := range t {
		t[peerID] = obstruction{current.files.Intersect(files), current.startTime}
	}
}
