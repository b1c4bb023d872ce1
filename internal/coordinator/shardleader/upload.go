package shardleader

import (
	"context"
	"slices"

	"golang.org/x/sync/singleflight"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// uploadService gives uploads their generations and targets, and commits them.
type uploadService struct {
	*shardAccess
	term        *leaderTerm
	slots       *slotManager
	placer      *placer
	trimmer     *trimmer
	nameService *nameService

	// growSemaphore serializes the addition of holders for uploads, so that concurrent retries share one.
	growSemaphore chan struct{}
	// replacements merges the evictions that uploads of one file wait for.
	replacements singleflight.Group
	attemptTable attemptTable
}

// BeginUpload gives a file a generation in a volume, and returns holders that can meet the acknowledgement rule.
func (u *uploadService) BeginUpload(ctx context.Context, request *wire.BeginUploadRequest) (*wire.BeginUploadResponse, error) {
	u.term.waitForTerm() // No generation is issued before the term is on record.
	if err := u.checkRequestKey(request); err != nil {
		return nil, err
	}
	if err := u.expireRestoredSlots(ctx, request.FileId); err != nil {
		return nil, err
	}
	var file *catalogpb.FileRecord
	write, err := u.prepareIntent(request, func(intent *catalogpb.FileRecord) *wire.ShardWriteResult { file = intent; return nil })
	if err == nil {
		err = u.executeWrite(ctx, write)
	}
	if err != nil {
		return nil, err
	}
	plan := u.planIntent(file, request.FailedPeerIds)
	if !plan.isComplete() {
		if plan, err = u.growVolume(ctx, file, request.FailedPeerIds); err != nil {
			return nil, u.replaceRefusedGeneration(ctx, request, file, err)
		}
	}
	return plan.encode(file, u.recordAttempt(request, file)), nil
}

// planIntent chooses the targets of a file's generation.
func (u *uploadService) planIntent(file *catalogpb.FileRecord, failedPeerIDs []uint64) (plan *uploadPlan) {
	u.placer.plan(func(table *peertable.Table) {
		if len(failedPeerIDs) > 0 {
			u.placer.closeVolume(file.VolumeId)
		}
		plan = u.planUpload(table, file, failedPeerIDs)
	})
	return plan
}

// checkCapacity implements wire.BeginUploadRequest.RequiresCapacity. Its result does not depend on the file's ID,
// except that it passes the retry of the credential's own pending upload, which the stored bytes already include.
func (u *uploadService) checkCapacity(request *wire.BeginUploadRequest) (err error) {
	if !request.RequiresCapacity {
		return nil
	}
	if isRetry, err := u.hasPendingAttempt(request); isRetry || err != nil {
		return err
	}
	if err := u.checkStoredBytes(request); err != nil {
		return err
	}
	u.placer.plan(func(*peertable.Table) { _, err = u.placer.planner.SelectHolders(request.SealedSize) })
	if err != nil {
		return link.Errorf(link.CodeUnavailable, "%v", err)
	}
	return nil
}

// prepareIntent returns the write that gives a file a generation, and then passes its record to respond.
func (u *uploadService) prepareIntent(request *wire.BeginUploadRequest, respond func(*catalogpb.FileRecord) *wire.ShardWriteResult) (preparedWrite, error) {
	file, err := u.readFile(request.FileId)
	if err == nil && catalog.HasGeneration(file) {
		err = u.checkNotSuspended(request.FileId)
	}
	if err != nil {
		return preparedWrite{}, err
	}
	// Only a check after the choice of the generation excludes one that follows the delete of this request's file.
	checkAndRespond := func(file *catalogpb.FileRecord) (*wire.ShardWriteResult, error) {
		if err := u.checkRequestKey(request); err != nil {
			return nil, err
		}
		return respond(file), nil
	}
	if written := u.Shard.GetUploadRecord(file); catalog.HasGeneration(written) && u.isPublished(written) {
		return preparedWrite{finish: func(catalog.Result) (*wire.ShardWriteResult, error) { return checkAndRespond(written) }}, nil
	}
	return u.prepareGeneration(request, file, nil, checkAndRespond)
}

// prepareGeneration returns the write that issues the generation that follows file, or that replaces refused unless it is nil.
func (u *uploadService) prepareGeneration(
	request *wire.BeginUploadRequest, file *catalogpb.FileRecord, refused *wire.FileVersion, respond func(*catalogpb.FileRecord) (*wire.ShardWriteResult, error),
) (_ preparedWrite, err error) {
	// The replacement of a generation adds no content.
	if err := u.checkStoredBytes(request); err != nil && refused == nil {
		return preparedWrite{}, err
	}
	var volume *openVolume
	u.placer.plan(func(table *peertable.Table) { volume, err = u.placer.reserveVolume(table, request) })
	if err != nil {
		return preparedWrite{}, err
	}
	command := &catalogpb.BeginUpload{FileId: request.FileId, SealedSize: request.SealedSize, VolumeId: volume.id, TargetCount: u.Settings.Target, Refused: refused}
	if u.Shard.GetVolume(volume.id) == nil {
		command.PeerIds = slices.Concat(volume.peerIDs, volume.unknownPeerIDs)
	}
	// Deleted content may return to its volume, whose holders need not be online.
	command.OfflinePeerIds = u.appendOfflineHolders(u.appendOfflineHolders(nil, file.VolumeId), file.Replacement.GetVolumeId())
	command.OfflinePeerIds = u.appendOfflinePeers(command.OfflinePeerIds, volume.unknownPeerIDs)
	finish := func(result catalog.Result) (*wire.ShardWriteResult, error) {
		if result.Err != nil || result.File.VolumeId != volume.id || result.File.State != catalogpb.FileRecord_STATE_PENDING {
			u.placer.plan(func(*peertable.Table) { u.placer.releaseVolume(volume.id, request.FileId) })
		}
		if result.Err != nil {
			return nil, result.Err
		}
		return respond(result.File)
	}
	return preparedWrite{&catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_BeginUpload{BeginUpload: command}}, finish}, nil
}

// prepareCommit returns the write that commits a file whose synced copies span three churn groups.
func (u *uploadService) prepareCommit(request *wire.CommitUploadRequest) (preparedWrite, error) {
	volume := u.Shard.GetVolume(request.VolumeId)
	if volume == nil {
		return preparedWrite{}, link.Errorf(link.CodeAborted, "volume %016x does not exist", request.VolumeId)
	}
	var factors []policy.Factors
	commit := &catalogpb.CommitUpload{
		FileId: request.FileId, VolumeId: request.VolumeId, Generation: request.Generation, Reference: request.Reference, RequestKey: request.RequestKey,
		SilentSinceMs: request.SilentSinceMs, FoundGeneration: request.FoundGeneration, FoundSha256: request.FoundSha256, IncludesUnwritableHolders: true,
	}
	var onlinePlacements, offlinePlacements, unreservedPlacements, unwritablePlacements []uint32
	u.placer.plan(func(table *peertable.Table) {
		u.placer.releaseVolume(volume.ID, request.FileId)
		for _, holder := range volume.Holders {
			peer := table.Find(holder.PeerID)
			switch class := classifyHolder(&holder, peer); {
			case peer.Index < 0:
			case !volume.CanConfirm(&holder, request.Generation):
				// Such a copy is delivered once a slot is free, as after the removal of an earlier generation, a drop or a transfer.
				if class.includes(classMember) {
					unreservedPlacements = append(unreservedPlacements, holder.Placement)
				} else if !holder.IsWritable() && holder.State != catalog.HolderExpired && class.includes(classCounted) && peer.Accepting {
					unwritablePlacements = append(unwritablePlacements, holder.Placement)
				}
			case slices.Contains(request.Placements, holder.Placement):
				factors = append(factors, table.Population.GetFactors(peer.Index))
				commit.SyncedPlacements = append(commit.SyncedPlacements, holder.Placement)
			case class.includes(classWritable | classOnline):
				onlinePlacements = append(onlinePlacements, holder.Placement)
			case class.includes(classMember):
				offlinePlacements = append(offlinePlacements, holder.Placement)
			}
		}
	})
	if achieved := countSpread(factors); !achieved.covers(groupSpread) {
		return preparedWrite{}, link.Errorf(link.CodeAborted, "the synced copies span %d churn groups; expected %d", achieved.groups, groupSpread.groups)
	}
	undelivered := slices.Concat(onlinePlacements, offlinePlacements, unreservedPlacements, unwritablePlacements)
	commit.UndeliveredPlacements = undelivered[:min(len(undelivered), max(0, int(u.Settings.Target)-len(factors)))]
	for _, synced := range factors {
		commit.SyncedGroups = append(commit.SyncedGroups, synced.Group)
	}
	if request.IsPart && volume.Pending.Contains(request.Generation) {
		u.deferredParts.addFile(request.FileId, uploadKey{volume.ID, request.Generation})
	}
	command := &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_CommitUpload{CommitUpload: commit}}
	return preparedWrite{command, func(result catalog.Result) (*wire.ShardWriteResult, error) {
		if !request.IsPart {
			u.deferredParts.removeFile(request.FileId)
		}
		if result.Err != nil {
			return nil, result.Err
		}
		if result.Name.GetStatus() == wire.NameResult_STATUS_CHANGED_IN_SILENCE {
			return &wire.ShardWriteResult{CommitUpload: &wire.CommitUploadResponse{IsDeletedInSilence: true}}, nil
		}
		if result.Name.GetIsRepeated() {
			// The generation stays pending until its timeout.
			return &wire.ShardWriteResult{CommitUpload: &wire.CommitUploadResponse{IsRepeated: true}}, nil
		}
		u.placer.mutex.Lock()
		defer u.placer.mutex.Unlock()
		delete(u.placer.uploads, uploadKey{request.VolumeId, request.Generation})
		return &wire.ShardWriteResult{CommitUpload: &wire.CommitUploadResponse{Created: result.Changed}}, nil
	}}, nil
}

// appendOfflinePeers adds those of candidateIDs that are not online, and are not in peerIDs.
func (u *uploadService) appendOfflinePeers(peerIDs, candidateIDs []uint64) []uint64 {
	for _, peerID := range candidateIDs {
		if peer := u.PeerTable.GetPeer(peerID); !peer.IsOnline() && !slices.Contains(peerIDs, peerID) {
			peerIDs = append(peerIDs, peerID)
		}
	}
	return peerIDs
}

// appendOfflineHolders adds the peers that hold a volume, cannot be relied on now, and are not in peerIDs.
func (u *uploadService) appendOfflineHolders(peerIDs []uint64, volumeID uint64) []uint64 {
	for _, holder := range u.getVolume(volumeID).Holders {
		if !slices.Contains(peerIDs, holder.PeerID) && !u.getClass(&holder).includes(classReliable) {
			peerIDs = append(peerIDs, holder.PeerID)
		}
	}
	return peerIDs
}
