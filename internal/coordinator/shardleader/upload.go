package shardleader

import (
	"context"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/roster"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// BeginUpload gives a file a generation in a volume, and returns holders that can meet the acknowledgement rule.
func (l *Leader) BeginUpload(ctx context.Context, request *wire.BeginUploadRequest) (*wire.BeginUploadResponse, error) {
	l.waitForTerm() // No generation is issued before the term is on record.
	if err := l.checkRequestKey(request); err != nil {
		return nil, err
	}
	if err := l.expireRestoredSlots(ctx, request.FileId); err != nil {
		return nil, err
	}
	var file *catalogpb.FileRecord
	write, err := l.prepareIntent(request, func(intent *catalogpb.FileRecord) *wire.ShardWriteResult { file = intent; return nil })
	if err == nil {
		err = l.executeWrite(ctx, write)
	}
	if err != nil {
		return nil, err
	}
	plan := l.planIntent(file, request.FailedPeerIds)
	if !plan.isComplete() {
		if plan, err = l.growVolume(ctx, file, request.FailedPeerIds); err != nil {
			return nil, err
		}
	}
	return plan.encode(file), nil
}

// planIntent chooses the targets of a file's generation.
func (l *Leader) planIntent(file *catalogpb.FileRecord, failedPeerIDs []uint64) (plan *uploadPlan) {
	l.plan(func(table *roster.Table) {
		if len(failedPeerIDs) > 0 {
			l.closeVolume(file.VolumeId)
		}
		plan = l.planUpload(table, file, failedPeerIDs)
	})
	return plan
}

// isPublished reports whether the volume in memory is as new as a record read from disk, which can be a batch ahead.
func (l *Leader) isPublished(file *catalogpb.FileRecord) bool {
	volume := l.Shard.GetVolume(file.VolumeId)
	if volume == nil {
		return false
	}
	if file.State == catalogpb.FileRecord_STATE_COMMITTED {
		return volume.Live.Contains(file.Generation)
	}
	return volume.Pending.Contains(file.Generation)
}

// checkCapacity implements wire.BeginUploadRequest.RequiresCapacity. Its result does not depend on the file's ID.
func (l *Leader) checkCapacity(request *wire.BeginUploadRequest) (err error) {
	if request.RequiresCapacity {
		l.plan(func(*roster.Table) { _, err = l.planner.SelectHolders(request.SealedSize) })
	}
	if err != nil {
		return link.Errorf(link.CodeUnavailable, "%v", err)
	}
	return nil
}

// prepareIntent returns the write that gives a file a generation, and then passes its record to respond.
func (l *Leader) prepareIntent(request *wire.BeginUploadRequest, respond func(*catalogpb.FileRecord) *wire.ShardWriteResult) (preparedWrite, error) {
	file, err := l.readFile(request.FileId)
	if err != nil {
		return preparedWrite{}, err
	}
	// Only a check after the choice of the generation excludes one that follows the delete of this request's file.
	checkAndRespond := func(file *catalogpb.FileRecord) (*wire.ShardWriteResult, error) {
		if err := l.checkRequestKey(request); err != nil {
			return nil, err
		}
		return respond(file), nil
	}
	if catalog.HasGeneration(file) && l.isPublished(file) {
		return preparedWrite{finish: func(catalog.Result) (*wire.ShardWriteResult, error) { return checkAndRespond(file) }}, nil
	}
	var volume *openVolume
	l.plan(func(table *roster.Table) { volume, err = l.reserveVolume(table, request) })
	if err != nil {
		return preparedWrite{}, err
	}
	command := &catalogpb.BeginUpload{FileId: request.FileId, SealedSize: request.SealedSize, VolumeId: volume.id, TargetCount: l.Settings.Target}
	if l.Shard.GetVolume(volume.id) == nil {
		command.PeerIds = slices.Concat(volume.peerIDs, volume.unknownPeerIDs)
	}
	// Deleted content may return to its volume, whose holders need not be online.
	command.OfflinePeerIds = l.appendOfflineHolders(l.appendOfflineHolders(nil, file.VolumeId), file.Replacement.GetVolumeId())
	command.OfflinePeerIds = l.appendOfflinePeers(command.OfflinePeerIds, volume.unknownPeerIDs)
	finish := func(result catalog.Result) (*wire.ShardWriteResult, error) {
		if result.Err != nil || result.File.VolumeId != volume.id || result.File.State != catalogpb.FileRecord_STATE_PENDING {
			l.plan(func(*roster.Table) { l.releaseVolume(volume.id, request.FileId) })
		}
		if result.Err != nil {
			return nil, result.Err
		}
		return checkAndRespond(result.File)
	}
	return preparedWrite{&catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_BeginUpload{BeginUpload: command}}, finish}, nil
}

// prepareCommit returns the write that commits a file whose synced copies span three churn groups.
func (l *Leader) prepareCommit(request *wire.CommitUploadRequest) (preparedWrite, error) {
	volume := l.Shard.GetVolume(request.VolumeId)
	if volume == nil {
		return preparedWrite{}, link.Errorf(link.CodeAborted, "volume %016x does not exist", request.VolumeId)
	}
	var factors []policy.Factors
	commit := &catalogpb.CommitUpload{
		FileId: request.FileId, VolumeId: request.VolumeId, Generation: request.Generation, Reference: request.Reference, RequestKey: request.RequestKey,
		SilentSinceMs: request.SilentSinceMs, FoundGeneration: request.FoundGeneration,
	}
	var onlinePlacements, offlinePlacements, unreservedPlacements []uint32
	l.plan(func(table *roster.Table) {
		l.releaseVolume(volume.ID, request.FileId)
		for _, holder := range volume.Holders {
			peer := table.Find(holder.PeerID)
			switch class := classifyHolder(&holder, peer); {
			case peer.Index < 0:
			case !volume.CanConfirm(&holder, request.Generation):
				// Such a copy is delivered once a slot is free, as after the removal of an earlier generation.
				if class.includes(classMember) {
					unreservedPlacements = append(unreservedPlacements, holder.Placement)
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
	owed := slices.Concat(onlinePlacements, offlinePlacements, unreservedPlacements)
	commit.OwedPlacements = owed[:min(len(owed), max(0, int(l.Settings.Target)-len(factors)))]
	for _, synced := range factors {
		commit.SyncedGroups = append(commit.SyncedGroups, synced.Group)
	}
	command := &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_CommitUpload{CommitUpload: commit}}
	return preparedWrite{command, func(result catalog.Result) (*wire.ShardWriteResult, error) {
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
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.uploads, uploadKey{request.VolumeId, request.Generation})
		return &wire.ShardWriteResult{CommitUpload: &wire.CommitUploadResponse{Created: result.Changed}}, nil
	}}, nil
}
