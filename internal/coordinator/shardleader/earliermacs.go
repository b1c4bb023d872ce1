package shardleader

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxEarlierMACs bounds the manifest entries that makeEarlierMACs reads for one order.
const maxEarlierMACs = 256

// isMarkedByIssuingTerm reports whether a dead generation's delete followed a mark of the term that issued it.
func isMarkedByIssuingTerm(entry *wire.FileEntry) bool {
	return entry.Acknowledgement != 0 && entry.Acknowledgement < entry.Generation
}

// makeEarlierMACs returns the MACs of the earlier dead generations of order's files, if the content has returned to an earlier
// term's volume. Only a generation's own MAC follows its mark, and all of that generation's holders may be offline.
func (l *Leader) makeEarlierMACs(volume *catalog.Volume, holder *catalog.Holder, order []*wire.FileEntry) ([]*wire.FileEntry, error) {
	lastGenerations := map[string]uint64{}
	for _, entry := range order {
		if isMarkedByIssuingTerm(entry) {
			lastGenerations[string(entry.FileId)] = entry.Generation
		}
	}
	if len(lastGenerations) == 0 || catalog.IsOfCurrentTerm(l.Shard.GetMeta(), volume.ID) {
		return nil, nil
	}
	unremoved := volume.ListDead().Subtract(volume.Purged).Subtract(volume.ListPurgeable()).Subtract(holder.Unremoved)
	earlier, _, err := l.readManifest(volume.ID, unremoved, maxEarlierMACs, unlimitedBytes)
	if err != nil {
		return nil, err
	}
	earlier = slices.DeleteFunc(earlier, func(entry *wire.FileEntry) bool {
		return !isMarkedByIssuingTerm(entry) || entry.Generation >= lastGenerations[string(entry.FileId)]
	})
	return wire.AppendTombstoneMACs(l.Key, volume.ID, earlier)[len(earlier):], nil
}
