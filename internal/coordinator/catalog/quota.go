package catalog

import "github.com/selwyn-commons/holdfast/internal/protocol/wire"

// checkGrowth implements wire.ChangeName.MaxGrowthBytes for a change that replaces current, which may be nil.
func (t *shardTransaction) checkGrowth(change *wire.ChangeName, current *wire.ObjectRecord, result *wire.NameResult) wire.NameResult_Status {
	if change.MaxGrowthBytes == nil || change.Object == nil || !t.hasCatalogVersion5() {
		return wire.NameResult_STATUS_OK
	}
	growthBytes := change.ComputeGrowth(current)
	if change.IsObjectChange() && change.UploadId != "" {
		t.visitParts(makeUploadKey(change), func(_ *wire.FileName, part *wire.ObjectRecord) { growthBytes -= part.Size })
	}
	if growthBytes <= *change.MaxGrowthBytes {
		return wire.NameResult_STATUS_OK
	}
	result.GrowthBytes = growthBytes
	return wire.NameResult_STATUS_QUOTA_EXCEEDED
}
