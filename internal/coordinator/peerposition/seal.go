package peerposition

import (
	"crypto/hmac"
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const macBytes = 16

func computeMAC(key *crypt.Key, groupID uint32, encoded []byte) []byte {
	mac := key.Derive("log position v1", append(binary.BigEndian.AppendUint32(nil, groupID), encoded...))
	return mac[:macBytes]
}

func sealPosition(key *crypt.Key, groupID uint32, position *wire.LogPosition) []byte {
	encoded, _ := proto.Marshal(position) // A message without strings always has an encoding.
	return append(computeMAC(key, groupID, encoded), encoded...)
}

// openPosition returns nil unless a leader of groupID made sealed.
func openPosition(key *crypt.Key, groupID uint32, sealed []byte) *wire.LogPosition {
	if len(sealed) < macBytes {
		return nil
	}
	mac, encoded, position := sealed[:macBytes], sealed[macBytes:], &wire.LogPosition{}
	if !hmac.Equal(mac, computeMAC(key, groupID, encoded)) || proto.Unmarshal(encoded, position) != nil {
		return nil
	}
	return position
}
