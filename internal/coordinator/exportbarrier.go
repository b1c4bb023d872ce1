package coordinator

// A move commits the new name in one shard, and after that answer deletes the old name in another. A backup whose
// views fell on either side would have neither. So a shard withholds its answers about names from before its view is
// fixed until every shard has one: no view can then have a change that was caused by one which another view lacks.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// exportBarrierTimeout bounds the delay that a stalled backup causes. It is below the timeouts of gateways' calls.
const exportBarrierTimeout = 3 * time.Second

// exportBarrier withholds one shard's answers until its context ends.
type exportBarrier struct {
	ctx     context.Context
	release context.CancelFunc
	groupID uint32
	term    uint64
	// exportID is guarded by the table's mutex.
	exportID uint64
}

type exportBarrierTable struct {
	mutex    sync.RWMutex
	barriers []*exportBarrier
}

func (t *exportBarrierTable) addBarrier(groupID uint32, term uint64) *exportBarrier {
	barrier := &exportBarrier{groupID: groupID, term: term}
	barrier.ctx, barrier.release = context.WithTimeout(context.Background(), exportBarrierTimeout)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.barriers = append(slices.DeleteFunc(t.barriers, func(other *exportBarrier) bool { return other.ctx.Err() != nil }), barrier)
	return barrier
}

// listBarriers returns a group's barriers that have not ended. An exportID of zero matches all.
func (t *exportBarrierTable) listBarriers(groupID uint32, exportID uint64) (barriers []*exportBarrier) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, barrier := range t.barriers {
		if barrier.groupID == groupID && (exportID == 0 || barrier.exportID == exportID) && barrier.ctx.Err() == nil {
			barriers = append(barriers, barrier)
		}
	}
	return barriers
}

// isAboutNames reports whether a method's answer can show a client that a name has changed.
func isAboutNames(methodID uint16) bool {
	return slices.Contains([]uint16{wire.ApplyName.ID, wire.WriteBatch.ID, wire.GetNames.ID, wire.ScanNames.ID, wire.SearchObjects.ID, wire.ReadFeed.ID}, methodID)
}

// waitForBarriers precedes an answer that has been computed.
func (t *exportBarrierTable) waitForBarriers(groupID uint32) {
	for _, barrier := range t.listBarriers(groupID, 0) {
		<-barrier.ctx.Done()
	}
}

// beginExport is group.BeginExport behind a barrier.
func (t *exportBarrierTable) beginExport(ctx context.Context, group *consensus.Group) (export consensus.Export, err error) {
	barrier := t.addBarrier(group.ID(), group.GetStatus().Term)
	if export, err = group.BeginExport(ctx); err != nil {
		barrier.release()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	barrier.exportID = export.ID
	return export, err
}

func (c *coordinator) releaseExport(ctx context.Context, request *wire.ReadExportRequest) (*wire.Empty, error) {
	group, barriers := c.host.GetGroup(request.GroupId), c.exportBarriers.listBarriers(request.GroupId, request.ExportId)
	if group == nil || len(barriers) == 0 {
		return nil, link.Errorf(link.CodeAborted, "group %d withholds its answers for at most %v", request.GroupId, exportBarrierTimeout)
	}
	barriers[0].release()
	if err := group.ConfirmLeadership(ctx); err != nil || group.GetStatus().Term != barriers[0].term {
		return nil, link.Errorf(link.CodeAborted, "group %d has had an election", request.GroupId)
	}
	return &wire.Empty{}, nil
}
