package shardleader

import (
	"bytes"
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func FuzzOpenPosition(f *testing.F) {
	key := &crypt.Key{1}
	position := &wire.TimedPosition{TimeMs: math.MaxInt64, Position: &wire.HistoryPosition{
		Epoch: wire.MaxEpoch, TermId: 1, ChangeCount: math.MaxUint64, GenerationBase: math.MaxUint64, PlacementBase: math.MaxUint32,
	}}
	sealed := sealPosition(key, 3, position)
	f.Add(sealed, uint32(3))
	f.Add(sealed, uint32(4))
	f.Add(sealed[:len(sealed)-1], uint32(3))
	f.Add(sealPosition(&crypt.Key{2}, 3, position), uint32(3))
	f.Add([]byte{}, uint32(3))
	f.Fuzz(func(t *testing.T, data []byte, shard uint32) {
		var expected *wire.TimedPosition
		if shard == 3 && bytes.Equal(data, sealed) {
			expected = position
		}
		if actual := openPosition(key, shard, data); !proto.Equal(actual, expected) {
			t.Fatalf("%x opens as {%v} for shard %d; expected {%v}", data, actual, shard, expected)
		}
	})
}
