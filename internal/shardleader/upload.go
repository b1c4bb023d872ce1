package shardleader

import (
	"context"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/roster"
	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// uploadTimeout is the time without a renewal after which a pending generation is aborted.
const uploadTimeout = 6 * wire.UploadRenewInterval

type uploadKey struct{ volumeID, generation uint64 }

// BeginUpload gives a file a generation in a volume, and returns holders that can meet the acknowledgement rule.
func (l *Leader) BeginUpload(ctx context.Context, request *wire.BeginUploadRequest) (*wire.BeginUploadResponse, error) {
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

// planIntent starts or renews the timeout of a file's generation, and chooses its targets.
func (l *Leader) planIntent(file *catalogpb.FileRecord, failedPeerIDs []uint64) (plan *uploadPlan) {
	l.plan(func(table *roster.Table) {
		l.uploads[uploadKey{file.VolumeId, file.Generation}] = time.Now()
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

// prepareIntent returns the write that gives a file a generation, and then passes its record to respond.
func (l *Leader) prepareIntent(request *wire.BeginUploadRequest, respond func(*catalogpb.FileRecord) *wire.ShardWriteResult) (preparedWrite, error) {
	file, err := l.readFile(request.FileId)
	if err != nil {
		return preparedWrite{}, err
	}
	if catalog.HasGeneration(file) && l.isPublished(file) {
		return preparedWrite{finish: func(catalog.Result) (*wire.ShardWriteResult, error) { return respond(file), nil }}, nil
	}
	var volume *openVolume
	l.plan(func(table *roster.Table) { volume, err = l.reserveVolume(table, request) })
	if err != nil {
		return preparedWrite{}, err
	}
	command := &catalogpb.BeginUpload{FileId: request.FileId, SealedSize: request.SealedSize, VolumeId: volume.id}
	if l.hasRejoiningCopy(file) {
		command.VolumeId = file.VolumeId
	} else if l.Shard.GetVolume(volume.id) == nil {
		command.PeerIds = volume.peerIDs
	}
	finish := func(result catalog.Result) (*wire.ShardWriteResult, error) {
		if result.Err != nil || result.File.VolumeId != volume.id || result.File.State != catalogpb.FileRecord_STATE_PENDING {
			l.plan(func(*roster.Table) { l.releaseVolume(volume.id, request.FileId) })
		}
		if result.Err != nil {
			return nil, result.Err
		}
		return respond(result.File), nil
	}
	return preparedWrite{&catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_BeginUpload{BeginUpload: command}}, finish}, nil
}

// uploadPlan is a choice of targets among a volume's online holders.
type uploadPlan struct {
	required spread
	targets  []*wire.UploadTarget
	factors  []policy.Factors
	// vacancyCount is the number of holders to add so that new content gets its target copies. A volume can have
	// fewer when deleted content returns to it.
	vacancyCount int
}

func (p *uploadPlan) getSpread() spread { return countSpread(p.factors) }

// isComplete reports whether the volume needs no further holder.
func (p *uploadPlan) isComplete() bool {
	return p.getSpread().covers(p.required) && p.vacancyCount <= 0
}

func (p *uploadPlan) encode(file *catalogpb.FileRecord) *wire.BeginUploadResponse {
	achieved := p.getSpread().limit(p.required)
	return &wire.BeginUploadResponse{
		VolumeId: file.VolumeId, Generation: file.Generation, Known: file.State == catalogpb.FileRecord_STATE_COMMITTED,
		Targets: p.targets, ZoneCount: uint32(achieved.zones), NetworkCount: uint32(achieved.networks),
	}
}

// planUpload chooses the holders that have the file, then those that the spread needs, and for new content others up
// to the target count.
func (l *Leader) planUpload(table *roster.Table, file *catalogpb.FileRecord, failedPeerIDs []uint64) *uploadPlan {
	isKnown := file.State == catalogpb.FileRecord_STATE_COMMITTED
	volume, getClass, plan := l.Shard.GetVolume(file.VolumeId), newClassifier(table), &uploadPlan{required: groupSpread}
	candidates := make([]*catalog.Holder, 0, len(volume.Holders))
	for index := range volume.Holders {
		if holder := &volume.Holders[index]; getClass(holder).includes(classMember) || l.isKeptCopy(table, volume, holder, file.Generation) {
			candidates = append(candidates, holder)
		}
	}
	if !isKnown {
		plan.required = getRequiredSpread(table)
		plan.vacancyCount = min(int(l.Settings.Target), table.Population.CountOnline()) - len(candidates)
	}
	candidates = slices.DeleteFunc(candidates, func(holder *catalog.Holder) bool {
		return !getClass(holder).includes(classReachable) || slices.Contains(failedPeerIDs, holder.PeerID)
	})
	choose := func(isChosen func(hasCopy bool, factors policy.Factors) bool) {
		candidates = slices.DeleteFunc(candidates, func(holder *catalog.Holder) bool {
			hasCopy := isKnown && holder.HasFile(file.Generation)
			factors := table.Population.GetFactors(table.Find(holder.PeerID).Index)
			if !isChosen(hasCopy, factors) {
				return false
			}
			isWritable := holder.IsWritable() && !l.listUnwritableFiles(volume, holder.Placement, getClass).Contains(file.Generation)
			if !hasCopy && !isWritable {
				return false
			}
			plan.factors = append(plan.factors, factors)
			plan.targets = append(plan.targets, &wire.UploadTarget{
				PeerId: holder.PeerID, Placement: holder.Placement, HasCopy: hasCopy, VerifyOnly: !isWritable,
				Group: factors.Group, Zone: factors.Zone, Network: factors.Network,
			})
			return true
		})
	}
	choose(func(hasCopy bool, _ policy.Factors) bool { return hasCopy })
	choose(func(_ bool, factors policy.Factors) bool { return improvesSpread(plan.factors, factors, plan.required) })
	choose(func(bool, policy.Factors) bool { return !isKnown && len(plan.targets) < int(l.Settings.Target) })
	return plan
}

// growVolume adds holders to a file's volume until its online holders have the required spread or no slot is left.
// The file stays in its volume, because holders that failed may have a copy of it.
func (l *Leader) growVolume(ctx context.Context, file *catalogpb.FileRecord, failedPeerIDs []uint64) (*uploadPlan, error) {
	select {
	case l.growSemaphore <- struct{}{}:
		defer func() { <-l.growSemaphore }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for {
		var plan *uploadPlan
		var peerIDs []uint64
		l.plan(func(table *roster.Table) {
			plan = l.planUpload(table, file, failedPeerIDs)
			peerIDs = l.selectNewHolders(table, file, plan, failedPeerIDs)
		})
		reason := "no other suitable peer is online"
		if len(peerIDs) > 0 {
			_, err := l.addHolder(ctx, &catalogpb.AddHolder{VolumeId: file.VolumeId, PeerId: peerIDs[0]}, seqset.Of(file.Generation))
			if err == nil {
				continue
			}
			if link.GetCode(err) != link.CodeFull {
				return nil, err
			}
			reason = "the file is at the copy limit"
		}
		if achieved := plan.getSpread(); !achieved.covers(groupSpread) {
			return nil, link.Errorf(link.CodeUnavailable, "the file's working holders span %d churn groups, %d are needed, and %s",
				achieved.groups, groupSpread.groups, reason)
		}
		return plan, nil
	}
}

// selectNewHolders returns peers that would improve a plan's spread or fill its vacancies. It returns none if
// they would still not reach three groups, so that a refused upload uses no slot.
func (l *Leader) selectNewHolders(table *roster.Table, file *catalogpb.FileRecord, plan *uploadPlan, failedPeerIDs []uint64) (peerIDs []uint64) {
	volume, factors := l.Shard.GetVolume(file.VolumeId), slices.Clone(plan.factors)
	var indexes []policy.PeerIndex
	for _, target := range plan.targets {
		indexes = append(indexes, table.Find(target.PeerId).Index)
	}
	for !countSpread(factors).covers(plan.required) || len(peerIDs) < plan.vacancyCount {
		isSpread := countSpread(factors).covers(plan.required)
		index, ok := l.planner.SelectAdditionalHolder(indexes, file.SealedSize, func(index policy.PeerIndex) bool {
			peerID := table.Peers[index].ID
			return volume.FindPeer(peerID) == nil && !slices.Contains(failedPeerIDs, peerID) &&
				(isSpread || improvesSpread(factors, table.Population.GetFactors(index), plan.required))
		})
		if !ok {
			break
		}
		indexes, factors = append(indexes, index), append(factors, table.Population.GetFactors(index))
		peerIDs = append(peerIDs, table.Peers[index].ID)
	}
	if !countSpread(factors).covers(groupSpread) {
		return nil
	}
	return peerIDs
}

// prepareCommit returns the write that commits a file whose synced copies span three churn groups.
func (l *Leader) prepareCommit(request *wire.CommitUploadRequest) (preparedWrite, error) {
	volume := l.Shard.GetVolume(request.VolumeId)
	if volume == nil {
		return preparedWrite{}, link.Errorf(link.CodeAborted, "volume %016x does not exist", request.VolumeId)
	}
	var factors []policy.Factors
	var onlinePlacements, offlinePlacements []uint32
	l.plan(func(table *roster.Table) {
		l.releaseVolume(volume.ID, request.FileId)
		for _, holder := range volume.Holders {
			peer := table.Find(holder.PeerID)
			switch class := classifyHolder(&holder, peer); {
			case !volume.CanConfirm(&holder, request.Generation) || peer.Index < 0:
			case slices.Contains(request.Placements, holder.Placement):
				factors = append(factors, table.Population.GetFactors(peer.Index))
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
	owed := slices.Concat(onlinePlacements, offlinePlacements)
	owed = owed[:min(len(owed), max(0, int(l.Settings.Target)-len(factors)))]
	command := &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_CommitUpload{
		CommitUpload: &catalogpb.CommitUpload{
			FileId: request.FileId, VolumeId: request.VolumeId, Generation: request.Generation,
			SyncedPlacements: request.Placements, OwedPlacements: owed, Reference: request.Reference,
		},
	}}
	return preparedWrite{command, func(result catalog.Result) (*wire.ShardWriteResult, error) {
		if result.Err != nil {
			return nil, result.Err
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.uploads, uploadKey{request.VolumeId, request.Generation})
		return &wire.ShardWriteResult{CommitUpload: &wire.CommitUploadResponse{Created: result.Changed}}, nil
	}}, nil
}

// RenewUpload postpones the abort of a pending generation.
func (l *Leader) RenewUpload(_ context.Context, request *wire.GenerationRequest) (*wire.Empty, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.uploads[uploadKey{request.VolumeId, request.Generation}] = time.Now()
	return &wire.Empty{}, nil
}

// trackUploads starts the timeout of pending generations that no request of this term has named.
func (l *Leader) trackUploads(volumeID uint64, generations seqset.Set) {
	for generation := range generations.All() {
		if key := (uploadKey{volumeID, generation}); l.uploads[key].IsZero() {
			l.uploads[key] = time.Now()
		}
	}
}

// closeIdleVolume closes a volume, and reports false if an upload to it is still in progress.
func (l *Leader) closeIdleVolume(volume *catalog.Volume) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closeVolume(volume.ID)
	for key := range l.uploads {
		if key.volumeID == volume.ID && (volume.Live.Contains(key.generation) || key.generation > volume.LastGeneration) {
			return false
		}
	}
	return true
}

// abortStaleUploads aborts the pending generations that were not renewed in time.
func (l *Leader) abortStaleUploads(ctx context.Context) error {
	var stale []uploadKey
	l.mutex.Lock()
	for key, renewal := range l.uploads {
		if time.Since(renewal) < uploadTimeout {
			continue
		}
		if volume := l.Shard.GetVolume(key.volumeID); volume != nil && volume.Pending.Contains(key.generation) {
			stale = append(stale, key)
			l.closeVolume(key.volumeID)
		} else {
			delete(l.uploads, key)
		}
	}
	l.mutex.Unlock()
	for _, key := range stale {
		command := &catalogpb.AbortUpload{VolumeId: key.volumeID, Generation: key.generation}
		if _, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_AbortUpload{AbortUpload: command}}); err != nil {
			return err
		}
	}
	return nil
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
