package shardleader

import (
	"cmp"
	"container/heap"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// peerTotals sums one peer's copies.
type peerTotals struct{ storedBytes, filesAtRisk, unreachableFiles int64 }

// usageTotals follows the volumes' assessments, so that reading it never visits the volumes. Only the maintenance goroutine may use it.
type usageTotals struct {
	// peers is indexed by policy.PeerIndex.
	peers     []peerTotals
	lostFiles int64
	risks     riskHeap
}

// assessment is a version of a volume, which is nil before the first, with its reachable copies.
type assessment struct {
	volume    *catalog.Volume
	reachable coverage
}

// replaceAssessment takes a volume's previous assessment out of the totals, and adds the next one.
func (u *usageTotals) replaceAssessment(index *stateIndex, previous, next assessment) {
	if previous.volume != next.volume {
		u.addStoredBytes(index, previous.volume, -1)
		u.addStoredBytes(index, next.volume, 1)
	}
	if !u.addFilesAtRisk(index, previous, -1).IsEmpty() {
		heap.Remove(&u.risks, u.risks.positions[previous.volume.ID])
	}
	if files := u.addFilesAtRisk(index, next, 1); !files.IsEmpty() {
		risk := volumeRisk{volume: next.volume, files: files, fileCount: files.Count()}
		for next.reachable.listBelow(int(risk.reachableCopies) + 1).IsEmpty() {
			risk.reachableCopies++
		}
		heap.Push(&u.risks, risk)
	}
}

func (u *usageTotals) getPeer(index *stateIndex, peerID uint64) *peerTotals {
	position := int(index.peers[peerID].Index)
	if position >= len(u.peers) {
		u.peers = append(u.peers, make([]peerTotals, position+1-len(u.peers))...)
	}
	return &u.peers[position]
}

func (u *usageTotals) addStoredBytes(index *stateIndex, volume *catalog.Volume, sign int64) {
	for position := 0; volume != nil && position < len(volume.Holders); position++ {
		holder := &volume.Holders[position]
		if files := volume.ListCopies(holder); !files.IsEmpty() {
			u.getPeer(index, holder.PeerID).storedBytes += sign * estimateBytes(volume, files)
		}
	}
}

// addFilesAtRisk returns the files below the urgent floor, which it has added to the counts.
func (u *usageTotals) addFilesAtRisk(index *stateIndex, assessed assessment, sign int64) seqset.Set {
	volume, floor := assessed.volume, index.Settings.GetUrgentFloor()
	if volume == nil || assessed.reachable.completeCount >= floor {
		return ""
	}
	atRisk, unreachable := assessed.reachable.listBelow(floor), assessed.reachable.listBelow(1)
	lost := unreachable
	for position := range volume.Holders {
		holder := &volume.Holders[position]
		if files := volume.ListCopies(holder).Intersect(atRisk); !files.IsEmpty() {
			peer := u.getPeer(index, holder.PeerID)
			peer.filesAtRisk += sign * files.Count()
			peer.unreachableFiles += sign * files.Intersect(unreachable).Count()
			lost = lost.Subtract(files)
		}
	}
	u.lostFiles += sign * lost.Count()
	return atRisk
}

// listWorstVolumes returns the result of wire.SelectVolumesAtRisk for all volumes at risk.
func (u *usageTotals) listWorstVolumes() (volumes []*wire.VolumeAtRisk) {
	var worst []volumeRisk
	for len(worst) < wire.MaxVolumesAtRisk && u.risks.Len() > 0 {
		worst = append(worst, heap.Pop(&u.risks).(volumeRisk))
	}
	for _, risk := range worst {
		heap.Push(&u.risks, risk)
		described := &wire.VolumeAtRisk{VolumeId: risk.volume.ID, FileCount: risk.fileCount, ReachableCopies: risk.reachableCopies}
		for position := range risk.volume.Holders {
			if holder := &risk.volume.Holders[position]; !risk.volume.ListCopies(holder).Intersect(risk.files).IsEmpty() {
				described.PeerIds = append(described.PeerIds, holder.PeerID)
			}
		}
		volumes = append(volumes, described)
	}
	return volumes
}

// volumeRisk has a volume's files below the urgent floor, and the fewest reachable copies of one of them.
type volumeRisk struct {
	volume                     *catalog.Volume
	files                      seqset.Set
	fileCount, reachableCopies int64
}

// riskHeap implements heap.Interface, with the worst volume first.
type riskHeap struct {
	risks []volumeRisk
	// positions has each volume's index in risks, by its ID.
	positions map[uint64]int
}

func (h *riskHeap) Len() int { return len(h.risks) }

func (h *riskHeap) Less(left, right int) bool {
	a, b := &h.risks[left], &h.risks[right]
	return cmp.Or(cmp.Compare(a.reachableCopies, b.reachableCopies), cmp.Compare(b.fileCount, a.fileCount), cmp.Compare(a.volume.ID, b.volume.ID)) < 0
}

func (h *riskHeap) Swap(left, right int) {
	h.risks[left], h.risks[right] = h.risks[right], h.risks[left]
	h.positions[h.risks[left].volume.ID], h.positions[h.risks[right].volume.ID] = left, right
}

func (h *riskHeap) Push(value any) {
	if h.positions == nil {
		h.positions = map[uint64]int{}
	}
	risk := value.(volumeRisk)
	h.positions[risk.volume.ID], h.risks = len(h.risks), append(h.risks, risk)
}

func (h *riskHeap) Pop() any {
	last := len(h.risks) - 1
	risk := h.risks[last]
	h.risks = slices.Delete(h.risks, last, last+1)
	// A map keeps its memory after a mass absence.
	if delete(h.positions, risk.volume.ID); last == 0 {
		*h = riskHeap{}
	}
	return risk
}
