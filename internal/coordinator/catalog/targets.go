package catalog

import (
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// raiseTarget records that the volumes which are created from now on have a higher target.
func (t *shardTransaction) raiseTarget(target uint32) {
	if periods := t.meta.TargetPeriods; len(periods) == 0 || periods[len(periods)-1].Target < target {
		t.meta.TargetPeriods = append(periods, &catalogpb.TargetPeriod{FirstVolumeCounter: t.meta.NextVolumeCounter, Target: target})
	}
}

// GetVolumeTarget returns the target with which a volume was created, or 0 if none is on record. A volume of an earlier
// release has the target that was set at the upgrade.
func GetVolumeTarget(meta *catalogpb.ShardMeta, volumeID uint64) (target uint32) {
	for index, period := range meta.TargetPeriods {
		if index == 0 || period.FirstVolumeCounter <= volumeID&wire.MaxVolumeCounter {
			target = period.Target
		}
	}
	return target
}
