package peerposition

import (
	"crypto/hmac"
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	macBytes = 16
	// maxSealedBytes is the most that a peer of any release stores.
	maxSealedBytes = 127
	// The MACs of catalog version 3 have earlierPositionLabel, and the shard's index in place of the group's ID.
	positionLabel        = "log position v1"
	earlierPositionLabel = "shard position v1"
)

func computeMAC(key *crypt.Key, label string, index uint32, encoded []byte) []byte {
	mac := key.Derive(label, append(binary.BigEndian.AppendUint32(nil, index), encoded...))
	return mac[:macBytes]
}

// sealPosition omits the earliest states of the position's origin that do not fit.
func sealPosition(key *crypt.Key, groupID uint32, position *wire.LogPosition) []byte {
	position = proto.CloneOf(position)
	for origin := position.LossOrigin; len(origin.GetEarlierStates()) > 0 && macBytes+proto.Size(position) > maxSealedBytes; {
		origin.EarlierStates = origin.EarlierStates[:len(origin.EarlierStates)-1]
	}
	encoded, _ := proto.Marshal(position) // A message without strings always has an encoding.
	return append(computeMAC(key, positionLabel, groupID, encoded), encoded...)
}

// openRecord decodes sealed into message, and reports whether it is authentic.
func openRecord(key *crypt.Key, label string, index uint32, sealed []byte, message proto.Message) bool {
	return len(sealed) >= macBytes && hmac.Equal(sealed[:macBytes], computeMAC(key, label, index, sealed[macBytes:])) && proto.Unmarshal(sealed[macBytes:], message) == nil
}

// openPosition returns nil unless a leader of groupID made sealed.
func openPosition(key *crypt.Key, groupID uint32, sealed []byte) *wire.LogPosition {
	if position := new(wire.LogPosition); openRecord(key, positionLabel, groupID, sealed, position) {
		return position
	}
	return nil
}

// openEarlierPosition returns nil unless a leader of groupID made sealed at catalog version 3.
func openEarlierPosition(key *crypt.Key, groupID uint32, sealed []byte) *wire.HistoryPosition {
	if record := new(wire.EarlierPeerPosition); groupID != wire.RootGroup && openRecord(key, earlierPositionLabel, wire.GetGroupShard(groupID), sealed, record) {
		return record.Position
	}
	return nil
}
