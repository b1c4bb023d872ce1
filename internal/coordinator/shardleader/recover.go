package shardleader

import (
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// GetRecoveryState returns the generations of a volume that RecoverVolume may change.
func (l *Leader) GetRecoveryState(ctx context.Context, request *wire.VolumeRequest) (*wire.RecoveryState, error) {
	if err := l.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	unknown, inherited := l.Shard.GetRecoveryState(request.VolumeId)
	return &wire.RecoveryState{Unknown: []byte(unknown), Inherited: []byte(inherited)}, nil
}

// RecoverVolume commits what the peers' packs show about a volume of an earlier term.
func (l *Leader) RecoverVolume(ctx context.Context, request *wire.RecoverVolumeRequest) (*wire.RecoverVolumeResponse, error) {
	for _, copies := range request.Copies {
		if _, err := seqset.Parse(copies.Generations); err != nil {
			return nil, link.Errorf(link.CodeInvalid, "generations of peer %016x: %v", copies.PeerId, err)
		}
	}
	l.waitForTerm()
	if err := l.describePreviousHolders(request); err != nil {
		return nil, err
	}
	result, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_RecoverVolume{RecoverVolume: request}})
	if err == nil && result.Recovery.DeletedCount > 0 {
		err = l.leases.waitForGateways(ctx, l.Shard.GetMeta().DeleteCount)
	}
	return result.Recovery, err
}

// GetRecoveryStatus returns the state of the shard's last rollback.
func (l *Leader) GetRecoveryStatus(ctx context.Context, _ *wire.ShardRequest) (status *wire.RecoveryStatus, err error) {
	if err := l.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	status = &wire.RecoveryStatus{History: l.Shard.GetMeta().History, UnrecordedCopyCounts: l.history.countUnrecordedCopies()}
	if err = l.countWrongShardCopies(status.UnrecordedCopyCounts); err == nil && status.History.GetMayLackFiles() {
		status.AwaitedPeerCount, err = l.countAwaitedPeers(nil)
	}
	return status, err
}

func (l *Leader) countWrongShardCopies(counts map[uint64]int64) error {
	shard := l.Shard.GetMeta().Shard
	return l.Group.View(func(reader pebble.Reader) error { return catalog.CountWrongShardCopies(reader, shard, counts) })
}

// FinishRecovery records the end of a run of holdfast recover, and the peers that it listed.
func (l *Leader) FinishRecovery(ctx context.Context, request *wire.RecoveryProgress) (*wire.RecoveryStatus, error) {
	progress := &wire.RecoveryProgress{RollbackTimeMs: request.RollbackTimeMs, InventoriedPeerIds: request.InventoriedPeerIds, AreNamesRecovered: true}
	if len(request.SeenPeerIds) > 0 {
		progress.SeenPeerIds, progress.AreNamesRecovered = request.SeenPeerIds, false
		return &wire.RecoveryStatus{}, l.proposeHistory(ctx, &wire.HistoryCommand{Command: &wire.HistoryCommand_RecordProgress{RecordProgress: progress}})
	}
	if err := l.proposeHistory(ctx, &wire.HistoryCommand{Command: &wire.HistoryCommand_RecordProgress{RecordProgress: progress}}); err != nil {
		return nil, err
	}
	if err := l.history.assessPeerEvidence(ctx); err != nil {
		return nil, err
	}
	if err := l.history.refreshUnrecordedCopies(ctx); err != nil {
		return nil, err
	}
	return l.GetRecoveryStatus(ctx, nil)
}

// PinFiles gives files a hash reference.
func (l *Leader) PinFiles(ctx context.Context, request *wire.PinFilesRequest) (*wire.Empty, error) {
	return &wire.Empty{}, l.proposeHistory(ctx, &wire.HistoryCommand{Command: &wire.HistoryCommand_PinFiles{PinFiles: request}})
}

// listUnrecorded returns those of a volume's listed generations that only a lost history can have issued.
func (l *Leader) listUnrecorded(volumeID uint64, listed seqset.Set) seqset.Set {
	unknown, _ := l.Shard.GetRecoveryState(volumeID)
	return listed.Intersect(unknown)
}

// checkNoUnknownCopies fails if a holder has a generation that the catalog has no record of. Dropping the holder would
// destroy a file that was acknowledged in a lost history.
func (l *Leader) checkNoUnknownCopies(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	if holder == nil {
		return nil
	}
	unknown, _ := l.Shard.GetRecoveryState(volume.ID)
	if unknown.IsEmpty() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	response, err := wire.Inventory.Call(ctx, l.Network.Route(holder.PeerID), &wire.InventoryRequest{Shard: wire.GetVolumeShard(volume.ID)})
	if err != nil {
		return fmt.Errorf("inventory of peer %016x: %w", holder.PeerID, err)
	}
	for _, inventory := range response.Volumes {
		if inventory.VolumeId != volume.ID {
			continue
		}
		if listed, err := seqset.Parse(inventory.Generations); err != nil || !listed.Intersect(unknown).IsEmpty() {
			return fmt.Errorf("peer %016x has files of volume %016x that holdfast recover has not recorded", holder.PeerID, volume.ID)
		}
	}
	return nil
}

// ConfirmFileAbsence fails with CodeUnavailable if the shard may have lost the record of a file that it lacks.
func (l *Leader) ConfirmFileAbsence(fileID []byte) error {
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

// describePreviousHolders sets the fields of request with which recovery transfers slots.
func (l *Leader) describePreviousHolders(request *wire.RecoverVolumeRequest) error {
	request.TargetCount, request.OfflinePeerIds = 0, nil
	request.TargetCount = l.Settings.Target
	isDescribed := map[uint64]bool{}
	for _, entry := range slices.Concat(request.Files, request.UnconfirmedFiles) {
		file, err := l.readFile(entry.FileId)
		if err != nil {
			return err
		}
		if !isDescribed[file.VolumeId] {
			isDescribed[file.VolumeId], request.OfflinePeerIds = true, l.appendOfflineHolders(request.OfflinePeerIds, file.VolumeId)
		}
	}
	return nil
}
