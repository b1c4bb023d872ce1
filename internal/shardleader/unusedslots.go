package shardleader

import (
	"context"
	"errors"
	"time"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/syncutil"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// unusedSlots is empty slots of one holder that no copy is expected to fill.
type unusedSlots struct {
	holder *catalog.Holder
	files  seqset.Set
}

// listUnusedSlots returns the empty slots that an online holder should lose. Once it has departed, they can no longer be
// fenced: they would block repairs, and make a returning holder's copy an excess.
func (m *maintenance) listUnusedSlots(state *volumeState, holder *catalog.Holder) seqset.Set {
	volume, empty := state.volume, holder.SelectReserved(holder.Missing).Subtract(holder.Corrupt)
	if empty.IsEmpty() || !holder.IsWritable() {
		return ""
	}
	var unused seqset.Set
	if state.isFailedDestination(holder.PeerID) {
		unused = state.failedDestinations[holder.PeerID].refusedFiles
	}
	// The holder was one more target of an upload, and did not take the file.
	if unowed := empty.Subtract(holder.Owed); !unowed.IsEmpty() {
		planned := computeCoverage(volume, func(other *catalog.Holder) seqset.Set {
			if !m.getAssessedClass(other).includes(classCounted) {
				return ""
			}
			return volume.ListCopies(other).Union(other.Owed)
		})
		unused = unused.Union(unowed.Intersect(planned.listAtLeast(int(m.Settings.Target))))
	}
	// The policy keeps a file's last slot in reserve, so a repair can need two.
	if !m.peers[holder.PeerID].Accepting && state.work != nil {
		needy := state.work.belowFloor.Union(state.work.reconstruction.files)
		unused = unused.Union(needy.Intersect(volume.ListExcess(m.Settings.GetCopyLimit()-2, volume.ListSlots)))
	}
	return unused.Intersect(empty)
}

// lateWriteDelay lets a holder that has just resumed store the writes that waited beside its inventory.
const lateWriteDelay = time.Second

// evictUnusedSlots asks each holder first, so that a copy that is not on record is kept. Unless a repair waits, it asks twice.
func (l *Leader) evictUnusedSlots(ctx context.Context, volume *catalog.Volume, slots []unusedSlots, isUrgent bool) (err error) {
	if len(slots) > 0 && !isUrgent {
		for _, unused := range slots {
			_ = l.takeInventory(ctx, unused.holder.PeerID, []uint64{volume.ID}) // The second inventory reports a failure.
		}
		syncutil.Sleep(ctx, lateWriteDelay)
	}
	for _, unused := range slots {
		evictionErr := l.takeInventory(ctx, unused.holder.PeerID, []uint64{volume.ID})
		if evictionErr == nil || errors.Is(evictionErr, errFalseInventory) {
			// The command is rejected if no file is left.
			idle := unused.files.Subtract(l.listWrittenFiles(volume.ID, unused.files, uploadTimeout))
			evictionErr = l.evictEmptySlots(ctx, volume.ID, unused.holder.Placement, idle)
		}
		err = errors.Join(err, evictionErr)
	}
	return err
}

// canEvictUnusedSlots is false while an eviction would cancel the copies that are owed.
func (l *Leader) canEvictUnusedSlots() bool { return l.HasCatalogVersion(wire.CatalogVersion3) }
