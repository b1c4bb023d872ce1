package shardleader

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// PinFiles gives files a hash reference.
func (l *Leader) PinFiles(ctx context.Context, request *wire.PinFilesRequest) (*wire.Empty, error) {
	return &wire.Empty{}, l.proposeHistory(ctx, &wire.HistoryCommand{Command: &wire.HistoryCommand_PinFiles{PinFiles: request}})
}

// ConfirmFileAbsence fails with CodeUnavailable if an accepted loss may include the record of a file that the shard lacks,
// and that is neither deleted nor blocked.
func (l *Leader) ConfirmFileAbsence(fileID []byte) error {
	meta := l.Shard.GetMeta()
	if !meta.History.GetMayLackFiles() {
		return nil
	}
	return l.Group.View(func(reader pebble.Reader) error {
		if isDeleted, err := catalog.IsDeletedSinceRollback(reader, meta, fileID); isDeleted || err != nil {
			return err
		}
		if record, err := catalog.ReadTakedown(reader, fileID); record.GetTakedown().IsBlocking() || err != nil {
			return err
		}
		return link.Errorf(link.CodeUnavailable, "the catalog may lack files since an accepted loss, until holdfast recover --finish")
	})
}
