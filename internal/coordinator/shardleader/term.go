package shardleader

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// beginTerm commits the commands that must precede all others of a leader. It returns early only if ctx ends.
func (l *Leader) beginTerm(ctx context.Context) {
	for l.Shard.GetMeta().History.GetTermId() != l.termID {
		term := &wire.HistoryCommand{TimeMs: time.Now().UnixMilli(), Command: &wire.HistoryCommand_BeginTermId{BeginTermId: l.termID}}
		batch := &catalogpb.CommandBatch{Commands: []*catalogpb.ShardCommand{
			{Command: &catalogpb.ShardCommand_RaiseCatalogVersion{RaiseCatalogVersion: wire.CatalogVersion4}},
			{Command: &catalogpb.ShardCommand_RaiseCopyLimit{RaiseCopyLimit: uint32(l.Settings.GetCopyLimit())}},
			{Command: &catalogpb.ShardCommand_History{History: term}},
		}}
		_, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_Batch{Batch: batch}})
		if err == nil || !syncutil.Sleep(ctx, maintenanceInterval) {
			return
		}
	}
}

func (l *Leader) proposeHistory(ctx context.Context, command *wire.HistoryCommand) error {
	command.TimeMs = time.Now().UnixMilli()
	_, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_History{History: command}})
	return err
}
