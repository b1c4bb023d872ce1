package shardleader

// The calls with which a run of holdfast recover ends.

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const recoveredFilesPageSize = 4096

// ListRecoveredFiles returns a page of the files that any run has recorded.
func (l *Leader) ListRecoveredFiles(ctx context.Context, request *wire.ListRecoveredFilesRequest) (*wire.ListRecoveredFilesResponse, error) {
	if err := l.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	response := &wire.ListRecoveredFilesResponse{}
	return response, l.Group.View(func(reader pebble.Reader) (err error) {
		response.Files, err = catalog.ListRecoveredFiles(reader, request.AfterFileId, recoveredFilesPageSize)
		return err
	})
}

// IgnoreExpiredPeers records the awaited peers that are expired as inventoried.
func (l *Leader) IgnoreExpiredPeers(ctx context.Context, _ *wire.ShardRequest) (*wire.Empty, error) {
	progress := &wire.RecoveryProgress{RollbackTimeMs: l.Shard.GetMeta().History.GetRollbackTimeMs()}
	var err error
	if _, progress.InventoriedPeerIds, err = l.findUninventoriedPeers(nil); err != nil {
		return nil, err
	}
	return &wire.Empty{}, l.proposeHistory(ctx, &wire.HistoryCommand{Command: &wire.HistoryCommand_RecordProgress{RecordProgress: progress}})
}

// refreshUnrecordedCopies starts a new inventory of the peers whose last one had unrecorded copies, which the run may
// have removed without a record.
func (h *historyMonitor) refreshUnrecordedCopies(ctx context.Context) error {
	counts := h.countUnrecordedCopies()
	return h.maintenance.inspectState(ctx, func() {
		for peerID := range counts {
			h.maintenance.queueInventory(h.maintenance.getPeer(peerID))
		}
	})
}
