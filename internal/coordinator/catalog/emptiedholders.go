package catalog

import (
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
)

// maxEmptiedHolders bounds a volume's record.
const maxEmptiedHolders = 8

// setEmptiedTime records the drop of a holder that had lost all its copies or, if timeMs is 0, of another one.
func (v *Volume) setEmptiedTime(peerID uint64, timeMs int64) {
	holders := slices.DeleteFunc(slices.Clone(v.EmptiedHolders), func(holder *catalogpb.EmptiedHolder) bool { return holder.PeerId == peerID })
	if timeMs != 0 {
		holders = append(holders, &catalogpb.EmptiedHolder{PeerId: peerID, DropTimeMs: timeMs})
	}
	v.EmptiedHolders = holders[max(0, len(holders)-maxEmptiedHolders):]
}

// WasEmptiedAfter reports whether a peer was dropped after start, because it had lost all its copies. They may be on an absent drive.
func (v *Volume) WasEmptiedAfter(peerID uint64, start time.Time) bool {
	return slices.ContainsFunc(v.EmptiedHolders, func(holder *catalogpb.EmptiedHolder) bool {
		return holder.PeerId == peerID && holder.DropTimeMs > start.UnixMilli()
	})
}
