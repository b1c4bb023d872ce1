package shardleader

import (
	"cmp"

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

// getMaintainedCopyCount returns the number of copies that repair maintains of a volume. A raised target applies only to
// later volumes, and a raised floor to all.
func (a *shardAccess) getMaintainedCopyCount(volumeID uint64) int {
	return int(max(cmp.Or(catalog.GetVolumeTarget(a.Shard.GetMeta(), volumeID), a.Settings.Target), a.Settings.Floor))
}
