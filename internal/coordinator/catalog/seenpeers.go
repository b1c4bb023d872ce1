package catalog

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// prefixSeenPeer maps a peer ID to an empty record. It has the peers that a gateway has seen, while the shard may lack files.
const prefixSeenPeer = 'W'

// ListSeenPeers returns the peers that a recovery awaits even if the roster lacks them.
func ListSeenPeers(reader pebble.Reader) (peerIDs []uint64, err error) {
	err = scanRecords(reader, prefixSeenPeer, func(key []byte, _ *wire.Empty) error {
		peerIDs = append(peerIDs, binary.BigEndian.Uint64(key[1:]))
		return nil
	})
	return peerIDs, err
}
