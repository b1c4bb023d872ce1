package catalog

import (
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// ListRestoredFiles returns the live generations of volume that were issued before the last rollback in meta.
func ListRestoredFiles(meta *catalogpb.ShardMeta, volume *Volume) seqset.Set {
	// An upload of known content removes a generation from Inherited, but leaves its slots.
	files := volume.Inherited
	if timeMs := meta.History.GetRollbackTimeMs(); timeMs != 0 {
		files = files.Union(seqset.Range(0, computeGenerationBase(time.UnixMilli(timeMs))+1))
	}
	return files.Intersect(volume.Live)
}
