package catalog

import (
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// recordRefusals frees a holder's empty slots of generations that it has tombstones of. Those fence the writes in flight.
func (t *shardTransaction) recordRefusals(volume *Volume, update *catalogpb.CopyUpdate) {
	holder := volume.FindPeer(update.PeerId)
	if holder == nil || !holder.IsWritable() || len(update.Refused) == 0 {
		return
	}
	if refused := seqset.Set(update.Refused).Intersect(holder.Missing).Subtract(holder.Corrupt).Subtract(holder.Unremoved); !refused.IsEmpty() {
		holder = t.editVolume(volume.ID).FindPeer(update.PeerId)
		holder.Refused, holder.Unreserved, holder.Owed = holder.Refused.Union(refused), holder.Unreserved.Union(refused), holder.Owed.Subtract(refused)
	}
}
