package catalog

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// hasCatalogVersion3 gates the rules that change the effect of an earlier command, so that old log entries replay unchanged.
func (t *shardTransaction) hasCatalogVersion3() bool {
	return t.meta.CatalogVersion >= wire.CatalogVersion3
}

// RaiseShardVersion gives the shard state in an indexed batch the catalog version of a restored directory.
func RaiseShardVersion(batch *pebble.Batch, directory *wire.Directory) error {
	t, meta := transaction{batch: batch}, &catalogpb.ShardMeta{}
	if directory.HasCatalogVersion(wire.CatalogVersion3) && t.read(makeKey(prefixMeta), meta) {
		meta.CatalogVersion = max(meta.CatalogVersion, wire.CatalogVersion3)
		t.write(makeKey(prefixMeta), meta)
	}
	return t.err
}
