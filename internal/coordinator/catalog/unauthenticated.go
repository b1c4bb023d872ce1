package catalog

// A tombstone without a wire.TombstoneMAC is either forged, or from a delete that an earlier release ordered. Recovery
// cannot tell which, so such a tombstone never makes a generation dead, and no copy is removed because of it.

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// applyUnauthenticatedTombstones reports the covered files as kept, except those of which no copy is known. Their records
// are deleted, but their generations become unknown, so that a later recovery records any copy that returns.
func (t *shardTransaction) applyUnauthenticatedTombstones(volume *Volume, command *wire.RecoverVolumeRequest, outcome *wire.RecoverVolumeResponse) {
	for _, tombstone := range command.UnauthenticatedTombstones {
		file := t.readCoveredFile(volume, tombstone)
		if file == nil {
			continue
		}
		mayHaveCopy := len(command.CoveredCopyPeerIds) > 0 || slices.ContainsFunc(volume.Holders, func(holder Holder) bool {
			return (holder.HasFile(file.Generation) || holder.Corrupt.Contains(file.Generation)) && !slices.Contains(command.TombstonePeerIds, holder.PeerID)
		})
		if !mayHaveCopy && t.deleteInheritedFile(volume, tombstone, command) {
			t.reopenGeneration(volume.ID, file.Generation)
			outcome.DeletedCount++
		} else {
			t.keepFile(tombstone.FileId, file, outcome)
		}
	}
}
