package shardleader

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/roster"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// inventoryInterval is the mean real time between inventories of a peer that stays online.
	inventoryInterval    = time.Hour
	maxUpdatesPerCommand = 256
)

// errFalseInventory means that the catalog has all of a peer's intact copies on record, but the peer lists others.
var errFalseInventory = errors.New("the inventory is false")

// peerState is what maintenance knows about a peer.
type peerState struct {
	roster.Peer
	volumes               []*volumeState
	inventory, trustProbe taskSlot
	// isInventoried reports that the catalog reflects the peer's disk as of its current connection.
	isInventoried bool
	nextInventory time.Time
	// nextAudit is when the peer's last random audit is paid for.
	nextAudit time.Time
}

// getPeer returns a peer's state, and adds the peer to the roster if necessary.
func (m *maintenance) getPeer(peerID uint64) *peerState {
	if m.peers[peerID] == nil {
		m.Roster.AddPeer(peerID)
		m.putPeer(m.Roster.GetPeer(peerID))
	}
	return m.peers[peerID]
}

func (m *maintenance) putPeer(peer roster.Peer) {
	state := m.peers[peer.ID]
	if state == nil {
		state = &peerState{}
		m.peers[peer.ID], m.peerList = state, append(m.peerList, state)
	}
	previous := state.Peer
	state.Peer = peer
	if peer.Accepting && (!previous.Accepting || previous.BootID != peer.BootID || previous.Spec.GetQuotaBytes() != peer.Spec.GetQuotaBytes()) {
		for _, volume := range state.volumes {
			delete(volume.failedDestinations, peer.ID)
		}
	}
	if previous.PassedProbeCount != peer.PassedProbeCount {
		m.forgetSlowness(state)
		if m.auditRecords[state] != nil {
			m.forgetAudits(state)
		}
	}
	m.recordDeparture(&previous, state)
	if previous.ID == 0 || previous.State != peer.State || previous.BootID != peer.BootID ||
		previous.ConnectionID != peer.ConnectionID || previous.InventoryVersion != peer.InventoryVersion {
		state.inventory.retryTime, state.inventory.failureCount = time.Time{}, 0
		m.queueInventory(state)
		m.markVolumesDirty(state)
	} else if previous.Distrusted != peer.Distrusted || previous.Accepting != peer.Accepting || isTooSlow(&previous) != isTooSlow(&peer) || !peer.IsOnline() {
		m.markVolumesDirty(state)
	}
}

func (m *maintenance) markVolumesDirty(peer *peerState) {
	for _, volume := range peer.volumes {
		m.dirty[volume] = struct{}{}
		if volume.work != nil {
			// The change may be what a failed cleanup was waiting for.
			volume.work.cleanup.retryTime = time.Time{}
			volume.work.trim.resetBackoff()
			for _, slot := range volume.work.orders {
				slot.resetBackoff()
			}
		}
	}
}

func (m *maintenance) queueInventory(peer *peerState) {
	peer.isInventoried = false
	if peer.IsOnline() {
		m.inventoryQueue[peer] = struct{}{}
	} else {
		delete(m.inventoryQueue, peer)
	}
}

func (m *maintenance) queuePeriodicInventories() {
	now := time.Now()
	for _, peer := range m.peers {
		if peer.isInventoried && now.After(peer.nextInventory) {
			m.queueInventory(peer)
		}
	}
}

func (m *maintenance) startInventories(ctx context.Context) {
	for peer := range m.inventoryQueue {
		if m.isAtTaskLimit(taskInventory) {
			return
		}
		if !peer.inventory.isReady() {
			continue
		}
		delete(m.inventoryQueue, peer)
		peerID, volumeIDs := peer.ID, make([]uint64, len(peer.volumes))
		for index, state := range peer.volumes {
			volumeIDs[index] = state.volume.ID
		}
		task := func(ctx context.Context) error { return m.takeInventory(ctx, peerID, volumeIDs) }
		m.startTask(ctx, taskInventory, &peer.inventory, task, func(err error) {
			if _, isQueued := m.inventoryQueue[peer]; err != nil || isQueued || !peer.IsOnline() {
				m.queueInventory(peer)
				return
			}
			peer.isInventoried = true
			peer.nextInventory = time.Now().Add(inventoryInterval/2 + time.Duration(m.random.Int64N(int64(inventoryInterval))))
			m.markVolumesDirty(peer)
		})
	}
}

// takeInventory compares a peer's disk with the catalog, and records the differences. It removes only dead generations.
func (l *Leader) takeInventory(ctx context.Context, peerID uint64, volumeIDs []uint64) error {
	// Only a copy that was on record before the peer answered can be called lost.
	volumes := make(map[uint64]*catalog.Volume, len(volumeIDs))
	for _, volumeID := range volumeIDs {
		volumes[volumeID] = l.getVolume(volumeID)
	}
	orderContext, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	response, err := wire.Inventory.Call(orderContext, l.Network.Route(peerID), &wire.InventoryRequest{Shard: l.Shard.GetMeta().Shard})
	if err != nil {
		return fmt.Errorf("inventory of peer %016x: %w", peerID, err)
	}
	listed := make(map[uint64]seqset.Set, len(response.Volumes))
	for _, inventory := range response.Volumes {
		if listed[inventory.VolumeId], err = seqset.Parse(inventory.Generations); err != nil {
			return fmt.Errorf("inventory of peer %016x, volume %016x: %w", peerID, inventory.VolumeId, err)
		}
		if _, isKnown := volumes[inventory.VolumeId]; !isKnown {
			// A volume that is newer than the index of volumes by peer has no lost copies to look for.
			if volume := l.Shard.GetVolume(inventory.VolumeId); volume != nil && volume.FindPeer(peerID) == nil {
				volumes[volume.ID] = volume
			}
		}
	}
	l.history.noteInventory(peerID, listed, !response.IsIncomplete)
	var losses, claims []*catalogpb.CopyUpdate
	for _, volume := range volumes {
		placement, lost, claimed := compareInventory(volume, peerID, listed[volume.ID])
		if !lost.IsEmpty() {
			losses = append(losses, &catalogpb.CopyUpdate{VolumeId: volume.ID, PeerId: peerID, Placement: placement, Lost: []byte(lost)})
		}
		if !claimed.IsEmpty() {
			claims = append(claims, &catalogpb.CopyUpdate{VolumeId: volume.ID, PeerId: peerID, Placement: placement, Listed: []byte(claimed)})
		}
	}
	for batch := range slices.Chunk(losses, maxUpdatesPerCommand) {
		if err := l.updateCopies(ctx, &catalogpb.UpdateCopies{Updates: batch}); err != nil {
			return err
		}
	}
	if err := l.reconcileDamage(ctx, peerID, volumes, listed); err != nil {
		return err
	}
	removalErr := l.removeDeadCopies(ctx, peerID, addDamagedCopies(listed, response.DamagedVolumes))
	if err := l.recordClaims(ctx, claims); err != nil || removalErr == nil {
		return err
	}
	return fmt.Errorf("%w: %w", errFalseInventory, removalErr)
}

// compareInventory returns the copies on record that a peer did not list, and the live files that only the peer lists.
func compareInventory(volume *catalog.Volume, peerID uint64, listed seqset.Set) (placement uint32, lost, claimed seqset.Set) {
	holder := volume.FindPeer(peerID)
	switch {
	case holder == nil:
		return 0, "", listed.Intersect(volume.Live)
	case !holder.HasCopies():
		return 0, "", ""
	}
	return holder.Placement, volume.ListCopies(holder).Subtract(listed), listed.Intersect(holder.Missing).Subtract(holder.Corrupt).Subtract(holder.Unremoved)
}

// recordClaims records the listed files that a peer returns intact. A peer is believed about a loss, but not about a
// copy. A false claim ends the work that it can cause in volumes that it does not hold.
func (l *Leader) recordClaims(ctx context.Context, claims []*catalogpb.CopyUpdate) (falseClaim error) {
	for _, claim := range claims {
		if falseClaim != nil && claim.Placement == 0 {
			continue
		}
		job := &copyJob{volumeID: claim.VolumeId, files: seqset.Set(claim.Listed), sourcePeerIDs: []uint64{claim.PeerId}}
		readErr := l.runCopyJob(ctx, job)
		if claim.Listed = []byte(job.copied); len(claim.Listed) > 0 {
			if err := l.forgetFormerHolder(ctx, claim.VolumeId, claim.PeerId); err != nil {
				return err
			}
			if err := l.updateHolder(ctx, claim); err != nil {
				return err
			}
		}
		if readErr != nil && !job.hasPeerFailed {
			return readErr
		} else if readErr != nil {
			falseClaim = fmt.Errorf("%w: peer %016x lists files that it did not return: %w", errFalseInventory, claim.PeerId, readErr)
		}
	}
	return falseClaim
}

// ReportCopies records copies that gateways wrote after a commit, or failed to read.
func (l *Leader) ReportCopies(ctx context.Context, request *wire.ReportCopiesRequest) (*wire.Empty, error) {
	command := &catalogpb.UpdateCopies{}
	for _, report := range request.Reports {
		update := &catalogpb.CopyUpdate{VolumeId: report.VolumeId, PeerId: report.PeerId, Placement: report.Placement}
		generations := []byte(seqset.Of(report.Generation))
		switch report.Kind {
		case wire.CopyReport_KIND_STORED:
			update.Stored = generations
		case wire.CopyReport_KIND_MISSING:
			update.Lost = generations
		case wire.CopyReport_KIND_CORRUPT:
			update.Corrupt = generations
		case wire.CopyReport_KIND_UNSPECIFIED:
			return nil, link.Errorf(link.CodeInvalid, "the report for peer %016x has no kind", report.PeerId)
		}
		if report.Kind != wire.CopyReport_KIND_STORED {
			l.maintenance.suspects.Put(holderKey{report.VolumeId, report.PeerId}, report.Kind)
		}
		command.Updates = append(command.Updates, update)
	}
	return &wire.Empty{}, l.updateCopies(ctx, command)
}
