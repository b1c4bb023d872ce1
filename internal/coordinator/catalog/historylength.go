package catalog

import (
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// MeasureHistory returns the length of the published history of a *Root or a *Shard.
func MeasureHistory(machine any) *wire.HistoryLength {
	if root, isRoot := machine.(*Root); isRoot {
		return measureDirectory(root.GetState().Directory)
	}
	return measureShard(machine.(*Shard).GetMeta())
}

// MeasureRecord returns the length of a group's history if the record has that, and otherwise nil.
func MeasureRecord(groupID uint32, key, value []byte) (*wire.HistoryLength, error) {
	switch {
	case len(key) != 1:
	case groupID == wire.RootGroup && key[0] == prefixDirectory:
		directory := &wire.Directory{}
		err := proto.Unmarshal(value, directory)
		return measureDirectory(directory), err
	case groupID != wire.RootGroup && key[0] == prefixMeta:
		meta := &catalogpb.ShardMeta{}
		err := proto.Unmarshal(value, meta)
		return measureShard(meta), err
	}
	return nil, nil
}

func measureDirectory(directory *wire.Directory) *wire.HistoryLength {
	return &wire.HistoryLength{Epoch: directory.GetEpoch(), EpochTimeMs: directory.GetEpochTimeMs(), ChangeCount: directory.GetVersion()}
}

func measureShard(meta *catalogpb.ShardMeta) *wire.HistoryLength {
	return &wire.HistoryLength{Epoch: meta.GetEpoch(), EpochTimeMs: meta.GetRestoreTimeMs(), ChangeCount: meta.GetHistory().GetChangeCount()}
}
