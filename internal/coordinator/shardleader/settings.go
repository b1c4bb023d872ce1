package shardleader

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The copy limit is in the directory and in each shard, and only rises. A leader brings the lower of the two up to the other.

// adoptCopyLimit returns settings with at least the shard's copyLimit, so that a leader whose root replica lags removes
// no copy that its predecessor was permitted to make.
func adoptCopyLimit(settings *wire.Settings, copyLimit uint32) *wire.Settings {
	if int(copyLimit) > settings.GetCopyLimit() {
		settings = proto.CloneOf(settings)
		settings.Spare = copyLimit - settings.Target
	}
	return settings
}

// computeMaintainedCopyCount returns the number of copies that repair maintains of a volume below floor. A raised floor applies
// to all files. A raised target applies to earlier files only once a holder has expired, so that it does not make the next
// night's absences copy the whole archive.
func (a *shardAccess) computeMaintainedCopyCount(volume *catalog.Volume, getClass classifier) int {
	target := cmp.Or(catalog.GetVolumeTarget(a.Shard.GetMeta(), volume), a.Settings.Target)
	if target < a.Settings.Target && slices.ContainsFunc(volume.Holders, func(holder catalog.Holder) bool { return !getClass(&holder).includes(classCounted) }) {
		target = a.Settings.Target
	}
	return int(max(target, a.Settings.Floor))
}

func (r *repairScheduler) getMaintainedCopyCount(volumeID uint64) int {
	return r.computeMaintainedCopyCount(r.index.volumes[volumeID].volume, r.index.getAssessedClass)
}
