package shardleader

import (
	"container/heap"
	"time"
)

// waitingVolumes is a min-heap of the volumes whose only work is to wait below floor. At night those are most volumes,
// so they are not in the workQueue.
type waitingVolumes []waitingVolume

// waitingVolume is obsolete if dueTime differs from its state's.
type waitingVolume struct {
	state   *volumeState
	dueTime time.Duration
}

func (w *waitingVolumes) Len() int           { return len(*w) }
func (w *waitingVolumes) Less(i, j int) bool { return (*w)[i].dueTime < (*w)[j].dueTime }
func (w *waitingVolumes) Swap(i, j int)      { (*w)[i], (*w)[j] = (*w)[j], (*w)[i] }
func (w *waitingVolumes) Push(entry any)     { *w = append(*w, entry.(waitingVolume)) }

func (w *waitingVolumes) Pop() (last any) {
	last, *w = (*w)[len(*w)-1], (*w)[:len(*w)-1]
	return last
}

// addVolume has a volume assessed again no later than dueTime, which is a policy time.
func (w *waitingVolumes) addVolume(state *volumeState, dueTime time.Duration) {
	if state.dueTime == 0 || dueTime < state.dueTime {
		state.dueTime = dueTime
		heap.Push(w, waitingVolume{state, dueTime})
	}
}

// markDueVolumes adds the waiting volumes that are due to dirty.
func (m *maintenance) markDueVolumes() {
	for len(m.index.waiting) > 0 && m.index.waiting[0].dueTime <= m.index.policyTime {
		// A purged volume's state may be in freeStates.
		if entry := heap.Pop(&m.index.waiting).(waitingVolume); entry.state.dueTime == entry.dueTime && !entry.state.isPurged {
			entry.state.dueTime, m.index.dirty[entry.state] = 0, struct{}{}
		}
	}
}
