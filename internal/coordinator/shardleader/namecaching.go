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
	if response.Cursor = n.recordReads(request.GatewayId, keys); response.Cursor == nil {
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

// recordReads is nameLeases.recordReads, and also returns nil after the term. A change that the term's end interrupts is no longer
// counted, but a successor may commit it without another revocation.
func (n *nameService) recordReads(gatewayID uint64, keys [][]byte) *wire.NameCursor {
	if cursor := n.names.recordReads(gatewayID, keys); n.term.isRunning() {
		return cursor
	}
	return nil
}

// LookUpObject returns a key's encoded object and the cursor at which a gateway may cache it, or no value. It does not confirm the
// leadership, because the gateway's lease does that. Like permitCaching, it records only a key that exists.
func (n *nameService) LookUpObject(gatewayID uint64, key []byte) (value []byte, cursor *wire.NameCursor, err error) {
	keys := [][]byte{key}
	err = n.Group.View(func(reader pebble.Reader) error {
		if !n.names.mayHaveRead(gatewayID, key) {
			if stored, err := catalog.GetNames(reader, keys); err != nil || len(stored.Values[0]) == 0 {
				return err
			}
		}
		if cursor = n.recordReads(gatewayID, keys); cursor == nil {
			return nil
		}
		current, err := catalog.GetNames(reader, keys)
		if err == nil {
			value = current.Values[0]
		}
		return err
	})
	return value, cursor, err
}
