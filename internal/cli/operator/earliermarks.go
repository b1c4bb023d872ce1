package operator

import (
	"cmp"
	"maps"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// inheritMarks gives each listed copy's generation the acknowledgements of its file's earlier generations. A rollback lets
// those follow the later one's delete, and recording or repairing the later one removes the marked copies. It follows verifyMACs.
func (e *evidence) inheritMarks(unknown seqset.Set) {
	inherited := map[uint64]*wire.MarkSummary{}
	for fileID, copies := range e.copies {
		copyCounts := map[uint64]int{}
		for _, entry := range copies {
			copyCounts[entry.generation]++
		}
		for _, earlier := range append(slices.Collect(maps.Keys(copyCounts)), e.deletes[fileID]...) {
			if !e.mayBeAcknowledgedAfterDelete(earlier) {
				continue
			}
			acknowledgement := e.marks[earlier].Acknowledged
			for later, copyCount := range copyCounts {
				// Recovery does not record a deleted generation if the marked one has at least as many copies.
				isSuperfluous := unknown.Contains(later) && e.isDeleted(fileID, later) && copyCounts[earlier] >= copyCount
				// A generation above the acknowledgement's number was written after it.
				if earlier < later && later <= acknowledgement && !isSuperfluous && acknowledgement > cmp.Or(inherited[later], e.marks[later]).GetAcknowledged() {
					inherited[later] = &wire.MarkSummary{
						Acknowledged: acknowledgement, SourceGeneration: earlier,
						OwnAcknowledged: e.marks[later].GetAcknowledged(), Deleted: e.marks[later].GetDeleted(),
					}
				}
			}
		}
	}
	maps.Copy(e.marks, inherited)
}
