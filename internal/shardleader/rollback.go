package shardleader

import (
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/syncutil"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// gatewayReportTimeout bounds how long a new leader withholds "absent" for a gateway that has not reported its position.
const gatewayReportTimeout = time.Second

// historyMonitor detects that the shard's state went back in time, and ends the recovery from that.
type historyMonitor struct {
	*Leader
	termID uint64
	// gatewaysReported is closed once every registered gateway has reported its position in this term.
	gatewaysReported chan struct{}
	reportDeadline   time.Time

	evidenceMutex sync.Mutex
	// reportedGatewayIDs is nil once gatewaysReported is closed.
	reportedGatewayIDs map[uint64]bool
	// unrecorded has, by peer and volume, a sample of the listed generations of which the catalog had no record.
	unrecorded map[uint64]map[uint64]seqset.Set
	// cleanPeerIDs listed no such generation, and are not yet recorded as inventoried.
	cleanPeerIDs map[uint64]bool
	// retryTimes has the volumes whose unrecorded copies recently failed verification.
	retryTimes map[uint64]time.Time
}

func newHistoryMonitor(leader *Leader) *historyMonitor {
	return &historyMonitor{
		Leader: leader, termID: max(leader.random.Uint64(), 1),
		gatewaysReported: make(chan struct{}), reportDeadline: time.Now().Add(gatewayReportTimeout), reportedGatewayIDs: map[uint64]bool{},
		unrecorded: map[uint64]map[uint64]seqset.Set{}, cleanPeerIDs: map[uint64]bool{}, retryTimes: map[uint64]time.Time{},
	}
}

func (l *Leader) proposeHistory(ctx context.Context, command *wire.HistoryCommand) error {
	if err := l.requireHistoryCommands(); err != nil {
		return err
	}
	command.TimeMs = time.Now().UnixMilli()
	_, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_History{History: command}})
	return err
}

func (l *Leader) requireHistoryCommands() error {
	if !l.HasCatalogVersion(wire.CatalogVersion2) {
		return link.Errorf(link.CodeUnavailable, "recovery needs catalog version %d; upgrade every coordinator first", wire.CatalogVersion2)
	}
	return nil
}

func (h *historyMonitor) hasBegunTerm() bool {
	return h.Shard.GetMeta().History.GetTermId() == h.termID
}

// beginTerm returns once the term is on record, ctx ends, or a replica is too old for the command.
func (h *historyMonitor) beginTerm(ctx context.Context) {
	for !h.hasBegunTerm() && h.HasCatalogVersion(wire.CatalogVersion2) {
		err := h.proposeHistory(ctx, &wire.HistoryCommand{Command: &wire.HistoryCommand_BeginTermId{BeginTermId: h.termID}})
		if err == nil || !syncutil.Sleep(ctx, maintenanceInterval) {
			return
		}
	}
}

func (h *historyMonitor) run(ctx context.Context) {
	for syncutil.Sleep(ctx, syncutil.GetTimeToTick(sweepInterval)) {
		if h.beginTerm(ctx); !h.hasBegunTerm() {
			continue
		}
		h.raiseShardVersion(ctx)
		if err := h.assessPeerEvidence(ctx); err != nil {
			h.Logger.Debug("the peers' evidence of a rollback was not recorded", "error", err)
		}
	}
}

// recordRollback commits a rollback that a gateway's lostPosition shows or, if that is nil, the peers' packs.
func (h *historyMonitor) recordRollback(ctx context.Context, lostPosition *wire.HistoryPosition) error {
	command := &wire.HistoryCommand_BeginRollback{BeginRollback: &wire.BeginRollback{LostPosition: lostPosition}}
	if err := h.proposeHistory(ctx, &wire.HistoryCommand{Command: command}); err != nil {
		return err
	}
	h.Logger.Error("the catalog went back in time; run holdfast recover", "reported_by_gateway", lostPosition != nil)
	// The command cancelled orders that peers may have obeyed.
	return h.maintenance.inspectState(ctx, func() {
		for _, peer := range h.maintenance.peers {
			h.maintenance.queueInventory(peer)
		}
	})
}

// checkPosition records a rollback if a gateway has seen a state that the shard has lost.
func (h *historyMonitor) checkPosition(gatewayID uint64, encoded []byte) error {
	term, position := h.waitForTerm(), &wire.HistoryPosition{}
	if err := proto.Unmarshal(encoded, position); err != nil {
		return link.Errorf(link.CodeInvalid, "history_position: %v", err)
	}
	var isLost bool
	meta := h.Shard.GetMeta()
	err := h.Group.View(func(reader pebble.Reader) (err error) {
		isLost, err = catalog.IsPositionLost(reader, meta, position)
		return err
	})
	// The state machine repeats the comparison, so a deposed leader records nothing.
	if isLost && h.hasBegunTerm() {
		if err = h.recordRollback(term, position); term.Err() != nil {
			err = newTermEndedError()
		}
	}
	if err == nil {
		h.countGatewayReport(gatewayID)
	}
	return err
}

func (h *historyMonitor) countGatewayReport(gatewayID uint64) {
	h.evidenceMutex.Lock()
	defer h.evidenceMutex.Unlock()
	if h.reportedGatewayIDs == nil {
		return
	}
	h.reportedGatewayIDs[gatewayID] = true
	if h.CountGateways == nil || len(h.reportedGatewayIDs) >= h.CountGateways() {
		h.reportedGatewayIDs = nil
		close(h.gatewaysReported)
	}
}

// encodePosition returns the shard's position, or nil before its first term of catalog version 2.
func (h *historyMonitor) encodePosition() []byte {
	meta := h.Shard.GetMeta()
	if !h.hasBegunTerm() {
		return nil
	}
	// A message of integers always has an encoding.
	encoded, _ := proto.Marshal(&wire.HistoryPosition{Epoch: meta.Epoch, TermId: meta.History.GetTermId(), ChangeCount: meta.History.GetChangeCount()})
	return encoded
}

// waitForGatewayReports returns once the gateways have had the opportunity to report a rollback.
func (h *historyMonitor) waitForGatewayReports() {
	if remaining := time.Until(h.reportDeadline); remaining > 0 && h.CountGateways != nil {
		select {
		case <-h.gatewaysReported:
		case <-time.After(remaining):
		}
	}
}

// ConfirmFileAbsence fails with CodeUnavailable if the shard may have lost the record of a file that it lacks.
func (l *Leader) ConfirmFileAbsence(fileID []byte) error {
	l.history.waitForGatewayReports()
	mayLackFiles := l.Shard.GetMeta().History.GetMayLackFiles()
	return l.Group.View(func(reader pebble.Reader) error {
		if !mayLackFiles {
			if hasCopy, err := catalog.HasUnconfirmedCopy(reader, fileID); !hasCopy {
				return err
			}
			return link.Errorf(link.CodeUnavailable, "holdfast recover found the file on too few peers; run it again, or with --min-copies 1")
		}
		if isDeleted, err := catalog.IsDeletedSinceRollback(reader, l.Shard.GetMeta(), fileID); isDeleted || err != nil {
			return err
		}
		return link.Errorf(link.CodeUnavailable, "the catalog went back in time, and holdfast recover has not inventoried every unexpired peer")
	})
}
