package shardleader

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/cluster/lease"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// GetNameLeases returns the table that the coordinator's lease.Server needs.
func (n *nameService) GetNameLeases() *lease.Table { return n.names.table }

// permitCaching gives response a cursor if the gateway may cache the objects that it asked to. It records only the keys that exist, so that
// requests for absent ones fill no filter. It then reads those again, because a value must follow its cursor.
func (n *nameService) permitCaching(request *wire.GetNamesRequest, response *wire.GetNamesResponse) error {
	var indexes []uint32
	var keys [][]byte
	for _, index := range request.CachedIndexes {
		if int64(index) >= int64(len(request.Keys)) {
			return link.Errorf(link.CodeInvalid, "cached_indexes has %d; expected less than the %d keys", index, len(request.Keys))
		}
		if len(response.Values[index]) > 0 {
			indexes, keys = append(indexes, index), append(keys, request.Keys[index])
		}
	}
	if len(keys) == 0 {
		return nil
	}
	if response.Cursor = n.names.recordReads(request.GatewayId, keys); response.Cursor == nil {
		return nil
	}
	return n.Group.View(func(reader pebble.Reader) error {
		current, err := catalog.GetNames(reader, keys)
		for offset, value := range current.GetValues() {
			response.Values[indexes[offset]] = value
		}
		return err
	})
}
