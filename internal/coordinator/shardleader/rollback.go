package shardleader

import (
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// historyMonitor detects that the shard's state went back in time, and ends the recovery from that.
type historyMonitor struct {
	*Leader
	termID uint64
	// rollbackMutex makes a report wait until the rollback that an earlier one showed has taken effect.
	rollbackMutex sync.Mutex

	evidenceMutex sync.Mutex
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
		unrecorded: map[uint64]map[uint64]seqset.Set{}, cleanPeerIDs: map[uint64]bool{}, retryTimes: map[uint64]time.Time{},
	}
}

func (l *Leader) proposeHistory(ctx context.Context, command *wire.HistoryCommand) error {
	_, err := l.commitHistoryCommand(ctx, command)
	return err
}

func (l *Leader) commitHistoryCommand(ctx context.Context, command *wire.HistoryCommand) (catalog.Result, error) {
	if err := l.requireHistoryCommands(); err != nil {
		return catalog.Result{}, err
	}
	command.TimeMs = time.Now().UnixMilli()
	return catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_History{History: command}})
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

// recordRollback commits a rollback that a witness's lostPosition shows or, if that is nil, the peers' packs.
// It always closes the public buckets, although packs may be those of peers that missed an earlier recovery.
func (h *historyMonitor) recordRollback(ctx context.Context, lostPosition *wire.HistoryPosition) error {
	// This comes first, because a witness repeats its report only until the rollback is on record.
	if !h.canProposeBases() {
		if err := h.closePublicBuckets(ctx); err != nil {
			return err
		}
	}
	// No wait for version 3: until the record, recover can delete what a gateway of an earlier release acknowledges.
	h.raiseShardVersion(ctx)
	command := &wire.BeginRollback{LostPosition: lostPosition, ClosesPublicBuckets: h.canProposeBases()}
	result, err := h.commitHistoryCommand(ctx, &wire.HistoryCommand{Command: &wire.HistoryCommand_BeginRollback{BeginRollback: command}})
	if err != nil {
		return err
	}
	h.Logger.Error("the catalog went back in time; run holdfast recover", "has_lost_position", lostPosition != nil)
	if len(result.ClosedBuckets) > 0 {
		h.logClosedBuckets(result.ClosedBuckets...)
	}
	// The command cancelled orders that peers may have obeyed, or that tasks are about to send.
	return h.maintenance.inspectState(ctx, func() {
		h.maintenance.applyChanges()
		h.maintenance.cancelOrders()
		for _, peer := range h.maintenance.peers {
			h.maintenance.queueInventory(peer)
		}
	})
}

func (m *maintenance) cancelOrders() {
	for state := range m.working {
		for _, slot := range state.work.orders {
			if slot.isRunning() {
				slot.cancel()
			}
		}
	}
}

// checkPosition records a rollback if a witness has seen a state that the shard has lost. position may be nil. isChecked
// is false if the rollback cannot be recorded before every coordinator is upgraded.
func (h *historyMonitor) checkPosition(position *wire.HistoryPosition) (isChecked bool, err error) {
	term := h.waitForTerm()
	if position.GetTermId() == 0 || position.TermId == h.termID {
		return true, nil
	}
	if !h.canProposeBases() {
		position = &wire.HistoryPosition{Epoch: position.Epoch, TermId: position.TermId, ChangeCount: position.ChangeCount}
	}
	h.rollbackMutex.Lock()
	defer h.rollbackMutex.Unlock()
	var isLost bool
	meta := h.Shard.GetMeta()
	err = h.Group.View(func(reader pebble.Reader) (err error) {
		isLost, err = catalog.IsPositionLost(reader, meta, position)
		return err
	})
	if err != nil {
		return false, err
	}
	if !isLost {
		return h.skipLostPlacements(position)
	}
	if !h.hasBegunTerm() {
		return false, nil
	}
	// The state machine repeats the comparison, so a deposed leader records nothing.
	if err = h.recordRollback(term, position); term.Err() != nil {
		err = newTermEndedError()
	}
	return err == nil, err
}

// canProposeBases reports whether a command may have a position's bases. The root replica may lag behind the shard.
func (h *historyMonitor) canProposeBases() bool {
	return h.HasCatalogVersion(wire.CatalogVersion3) || h.Shard.GetMeta().CatalogVersion >= wire.CatalogVersion3
}

// skipLostPlacements is checkPosition for a position that shows no new rollback. position may be nil.
func (h *historyMonitor) skipLostPlacements(position *wire.HistoryPosition) (isChecked bool, err error) {
	term := h.waitForTerm()
	if !h.canProposeBases() || !catalog.MayReusePlacements(h.Shard.GetMeta(), position) {
		return true, nil
	}
	if !h.hasBegunTerm() {
		return false, nil
	}
	// The state machine repeats the comparison, so concurrent reports of one base renumber the holders once.
	if err = h.proposeHistory(term, &wire.HistoryCommand{Command: &wire.HistoryCommand_SkipPlacements{SkipPlacements: position}}); term.Err() != nil {
		err = newTermEndedError()
	}
	return err == nil, err
}

// checkWatchPosition checks the position that a gateway of any release keeps in memory.
func (h *historyMonitor) checkWatchPosition(ctx context.Context, request *wire.WatchDeletesRequest) error {
	position := &wire.HistoryPosition{}
	if err := proto.Unmarshal(request.HistoryPosition, position); err != nil {
		return link.Errorf(link.CodeInvalid, "history_position: %v", err)
	}
	bases, err := wire.DecodeWitnessReport(request.HistoryPosition)
	if err != nil {
		return err
	}
	isChecked, err := h.checkPosition(&wire.HistoryPosition{
		Epoch: position.Epoch, TermId: position.TermId, ChangeCount: position.ChangeCount,
		GenerationBase: bases.GetPosition().GetGenerationBase(), PlacementBase: bases.GetPosition().GetPlacementBase(),
	})
	if isChecked && ctx.Value(witnessKey{}) == nil {
		h.witnesses.countReport(nil, request.GatewayId)
	}
	return err
}

// GetPosition returns the shard's position, or nil before this term is on record.
func (l *Leader) GetPosition() *wire.HistoryPosition {
	meta := l.Shard.GetMeta()
	if meta.History.GetTermId() != l.history.termID {
		return nil
	}
	return &wire.HistoryPosition{
		Epoch: meta.Epoch, TermId: meta.History.TermId, ChangeCount: meta.History.ChangeCount,
		GenerationBase: meta.GenerationBase, PlacementBase: meta.PlacementBase,
	}
}

// encodePosition returns GetPosition for a lease. A leader of an earlier release would copy it into a command, so the
// bases are in an appended report, which no command applies.
func (h *historyMonitor) encodePosition() []byte {
	position := h.GetPosition()
	if position == nil {
		return nil
	}
	bases := &wire.HistoryPosition{GenerationBase: position.GenerationBase, PlacementBase: position.PlacementBase}
	position.GenerationBase, position.PlacementBase = 0, 0
	encoded, _ := proto.Marshal(position) // A message of integers always has an encoding.
	encoded, _ = wire.AppendWitnessReport(encoded, &wire.WitnessReport{Position: bases})
	return encoded
}

// ConfirmFileAbsence fails with CodeUnavailable if the shard may have lost the record of a file that it lacks.
func (l *Leader) ConfirmFileAbsence(fileID []byte) error {
	if err := l.witnesses.requireConfirmation(); err != nil {
		return err
	}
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
		return link.Errorf(link.CodeUnavailable, "the catalog went back in time, and holdfast recover has not inventoried every peer that it awaits")
	})
}
