package shardleader

import (
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The copy limit is in the directory and in each shard, and only rises. A leader brings the lower of the two up to the other.

// adoptCopyLimit returns settings with at least the shard's copyLimit, so that a leader whose root replica lags removes
// no copy that its predecessor was permitted to make.
func adoptCopyLimit(settings *wire.Settings, copyLimit uint32) *wire.Settings {
	if int(copyLimit) > settings.GetCopyLimit() {
		settings = proto.CloneOf(settings)
		settings.Spare = copyLimit - settings.Target
	}
	return settings
}
