package shardleader

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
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

// raiseCopyLimit returns once the shard has the limit of the settings, or ctx ends. The two can differ only at catalog version 2.
func (l *Leader) raiseCopyLimit(ctx context.Context) {
	for copyLimit := uint32(l.Settings.GetCopyLimit()); l.Shard.GetMeta().CopyLimit < copyLimit; {
		_, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_RaiseCopyLimit{RaiseCopyLimit: copyLimit}})
		if err == nil || !syncutil.Sleep(ctx, maintenanceInterval) {
			return
		}
	}
}
