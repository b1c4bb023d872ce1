package catalog

import (
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// raiseTarget records that the files which are uploaded from now on have a higher target. It follows the start of a term, so
// their volumes are new, or their generations are above GenerationBase.
func (t *shardTransaction) raiseTarget(target uint32) {
	if periods := t.meta.TargetPeriods; len(periods) == 0 || periods[len(periods)-1].Target < target {
		period := &catalogpb.TargetPeriod{FirstVolumeCounter: t.meta.NextVolumeCounter, Target: target}
		if t.hasCatalogVersion5() && t.meta.GenerationBase != 0 {
			period.FirstGeneration = t.meta.GenerationBase + 1
		}
		t.meta.TargetPeriods = append(periods, period)
	}
}

// GetVolumeTarget returns the highest target with which a volume's live files were uploaded, or 0 if none is on record. Deleted
// content can return to its volume under a later target. A volume of an earlier release has the target that was set at the upgrade.
func GetVolumeTarget(meta *catalogpb.ShardMeta, volume *Volume) (target uint32) {
	for index, period := range meta.TargetPeriods {
		if index == 0 || period.FirstVolumeCounter <= volume.ID&wire.MaxVolumeCounter ||
			period.FirstGeneration != 0 && !volume.Live.Subtract(seqset.Range(0, period.FirstGeneration)).IsEmpty() {
			target = period.Target
		}
	}
	return target
}
