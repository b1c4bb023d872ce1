package operator

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxViewAttempts bounds the repetitions after an election or a slow coordinator.
const maxViewAttempts = 4

// exportCloseTimeout bounds the delay that an unreachable coordinator adds to the failure of a backup.
const exportCloseTimeout = 2 * time.Second

// fixViews begins an export of each group. Together the views have no change without the changes that caused it.
func (s *Session) fixViews(ctx context.Context, groupCount int) (exports []*wire.BeginExportResponse, err error) {
	for attempt := 1; ; attempt++ {
		if exports, err = s.tryFixViews(ctx, groupCount); link.GetCode(err) != link.CodeAborted {
			return exports, err
		}
		if attempt == maxViewAttempts {
			return nil, link.Errorf(link.CodeUnavailable, "the shards had no consistent view in %d attempts: %v; run backup again", attempt, err)
		}
		s.logger.Info("fixing the views again", "reason", err)
	}
}

func (s *Session) tryFixViews(ctx context.Context, groupCount int) ([]*wire.BeginExportResponse, error) {
	// No shard withholds its answers while another one is still being found.
	err := callEachGroup(groupCount, func(groupID uint32) (err error) {
		if groupID != wire.RootGroup {
			_, err = wire.GetNames.Call(ctx, s.getLeader(groupID), &wire.GetNamesRequest{Shard: wire.GetGroupShard(groupID)})
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	exports := make([]*wire.BeginExportResponse, groupCount)
	beginErr := callEachGroup(groupCount, func(groupID uint32) (err error) {
		request := &wire.BeginExportRequest{GroupId: groupID, WithholdsAnswers: groupID != wire.RootGroup}
		if exports[groupID], err = wire.BeginExport.Call(ctx, s.getLeader(groupID), request); err == nil && request.WithholdsAnswers && !exports[groupID].WithholdsAnswers {
			s.logger.Warn("the backup can lack both names of an object that is being moved; upgrade the coordinator", "address", exports[groupID].Address)
		}
		return err
	})
	releaseErr := callEachGroup(groupCount, func(groupID uint32) error {
		export := exports[groupID]
		if !export.GetWithholdsAnswers() {
			return nil
		}
		if _, err := wire.ReleaseExport.Call(ctx, s.getExporter(groupID, export), &wire.ReadExportRequest{GroupId: groupID, ExportId: export.ExportId}); err != nil {
			return fmt.Errorf("release group %d on %s: %w", groupID, export.Address, err)
		}
		return nil
	})
	if err := cmp.Or(beginErr, releaseErr); err != nil {
		s.closeExports(ctx, exports)
		return nil, err
	}
	return exports, nil
}

// closeExports ends the exports that are not nil, even after ctx is cancelled. One that it misses ends at its idle timeout.
func (s *Session) closeExports(ctx context.Context, exports []*wire.BeginExportResponse) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), exportCloseTimeout)
	defer cancel()
	_ = callEachGroup(len(exports), func(groupID uint32) (err error) {
		if export := exports[groupID]; export != nil {
			_, err = wire.CloseExport.Call(ctx, s.getExporter(groupID, export), &wire.ReadExportRequest{GroupId: groupID, ExportId: export.ExportId})
		}
		return err
	})
}

// getExporter returns a caller for the coordinator that has a group's export.
func (s *Session) getExporter(groupID uint32, export *wire.BeginExportResponse) link.Caller {
	return timeoutCaller{s.client.GetCoordinator(groupID, export.Address), s.timeout}
}

// callEachGroup calls concurrently, and returns the error of the lowest group that has one.
func callEachGroup(groupCount int, call func(groupID uint32) error) error {
	failures := make([]error, groupCount)
	var calls sync.WaitGroup
	for groupID := range uint32(groupCount) {
		calls.Go(func() { failures[groupID] = call(groupID) })
	}
	calls.Wait()
	return cmp.Or(failures...)
}
