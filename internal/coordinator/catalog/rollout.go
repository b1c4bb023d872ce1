package catalog

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	prefixRollout    = 'y' // -> wire.RolloutRecord
	prefixPeerUpdate = 'z' // peer ID -> wire.PeerUpdate
)

func (t *rootTransaction) recordRollout(command *wire.RecordRollout) Result {
	record := &wire.RolloutRecord{}
	if t.read(makeKey(prefixRollout), record); record.Revision != command.ExpectedRevision {
		return reject(link.CodeAborted, "the rollout has revision %d; expected %d", record.Revision, command.ExpectedRevision)
	}
	if next := command.Rollout; next != nil {
		if next.Version != record.Rollout.GetVersion() {
			t.fail(t.batch.DeleteRange(makeKey(prefixPeerUpdate), makeKey(prefixPeerUpdate+1), nil))
		}
		record.Rollout = next
	}
	for _, peer := range command.Peers {
		t.write(makeKey(prefixPeerUpdate, peer.PeerId), peer)
	}
	record.Revision++
	t.write(makeKey(prefixRollout), record)
	return Result{Changed: true}
}

// ReadRollout returns the rollout, which is absent before the first, and the progress of each peer that has an offer.
func ReadRollout(reader pebble.Reader) (*wire.RolloutRecord, map[uint64]*wire.PeerUpdate, error) {
	record, peers := &wire.RolloutRecord{}, map[uint64]*wire.PeerUpdate{}
	if found, err := readRecord(reader, makeKey(prefixRollout), record); !found {
		return record, peers, err
	}
	return record, peers, scanRecords(reader, prefixPeerUpdate, func(_ []byte, peer *wire.PeerUpdate) error {
		peers[peer.PeerId] = peer
		return nil
	})
}
