package operator

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	peerConcurrency   = 64
	volumeConcurrency = 32
	// maxCommandFiles keeps a RecoverVolume command far below the size limit of commands.
	maxCommandFiles = 1 << 15
	// peerSettleTime is how long the number of online peers must be constant before they are listed.
	peerSettleTime   = 500 * time.Millisecond
	progressInterval = 5 * time.Second
	// maxRecoveryPasses bounds the repetitions of a run during which a shard records a rollback.
	maxRecoveryPasses = 3
	// maxReportedFiles bounds each list of files in a RecoveryReport.
	maxReportedFiles = 1000
)

// RecoveredFile identifies a file that Recover recorded. SHA256 is empty if a gateway of release 1 verified it.
type RecoveredFile struct {
	SHA256 string `json:"sha256"`
	Size   int64  `json:"size"`
	FileID string `json:"file_id"`
}

// RecoveryOptions configures Recover.
type RecoveryOptions struct {
	// MinCopies is the number of online peers that must list a file.
	MinCopies int
	// IgnoresExpiredPeers lets absent hashes get 404 although expired peers may have forgotten files.
	IgnoresExpiredPeers bool
	// OnFile, if not nil, receives every file that this or an earlier run recovered, at least once and one call at a time.
	// Its error ends the run.
	OnFile func(RecoveredFile) error
}

// RecoveryReport counts what one run of Recover found.
type RecoveryReport struct {
	PeersListed int64 `json:"peers_listed"`
	// PeersFailed counts the online peers that failed to list a volume, or listed invalid entries.
	PeersFailed    int64 `json:"peers_failed"`
	Volumes        int64 `json:"volumes"`
	RecoveredFiles int64 `json:"recovered_files"`
	// DeletedFiles were in the catalog, and the peers' tombstones show that they were deleted in the lost history.
	DeletedFiles int64 `json:"deleted_files"`
	// KeptFiles have tombstones too, but none with a valid MAC, or an acknowledgement may have followed the delete.
	KeptFiles int64 `json:"kept_files"`
	// MergedFiles had copies under two generations, of which one was removed.
	MergedFiles int64 `json:"merged_files"`
	// AwaitedPeers are not inventoried, and may have forgotten files. Until there are none, an absent hash is answered with 503.
	AwaitedPeers int64 `json:"awaited_peers"`
	// The files of the next four counts are not recorded, and their copies are kept.
	UnconfirmedFiles int64 `json:"unconfirmed_files"`
	UnverifiedFiles  int64 `json:"unverified_files"`
	DuplicateFiles   int64 `json:"duplicate_files"`
	WrongShardFiles  int64 `json:"wrong_shard_files"`
	NameReport
	FirstRecoveredFiles []RecoveredFile `json:"first_recovered_files,omitempty"`
	FirstKeptFiles      []RecoveredFile `json:"first_kept_files,omitempty"`
}

// IsComplete reports whether everything that the online peers have is recorded.
func (r *RecoveryReport) IsComplete() bool {
	return r.PeersFailed+r.UnconfirmedFiles+r.UnverifiedFiles+r.DuplicateFiles+r.WrongShardFiles+r.DanglingNames == 0
}

// recovery is one run of Recover.
type recovery struct {
	*Session
	directory *wire.Directory
	view      *presence.View
	RecoveryOptions

	mutex sync.Mutex
	// peersByVolume has the peers with a copy or a tombstone in each volume.
	peersByVolume map[uint64][]uint64
	failedPeerIDs map[uint64]bool
	// skippedPeerIDs are those of failedPeerIDs that are not asked for further volumes.
	skippedPeerIDs map[uint64]bool
	// unfinishedPeerIDs did not answer a listing, or the read of a file that the catalog lacks.
	unfinishedPeerIDs map[uint64]bool
	// reports has the latest counts of each volume.
	reports      map[uint64]RecoveryReport
	firstFiles   []RecoveredFile
	keptFiles    map[crypt.FileID]RecoveredFile
	lastProgress time.Time
	// recoveredGenerations has, by volume, the generations that this run recorded.
	recoveredGenerations map[uint64]seqset.Set
}

// Recover records the files of lost histories that enough online peers list and that pass verification, merges
// duplicates, and deletes the files that an authentic tombstone covers.
func (s *Session) Recover(ctx context.Context, options RecoveryOptions) (*RecoveryReport, error) {
	directory, err := s.GetCurrentDirectory(ctx)
	if err != nil {
		return nil, err
	}
	if err := requireCatalogVersion2(directory, "recover"); err != nil {
		return nil, err
	}
	r := &recovery{
		Session: s, directory: directory, view: presence.NewView(s.pool, nil), RecoveryOptions: options, lastProgress: time.Now(),
		peersByVolume: map[uint64][]uint64{}, failedPeerIDs: map[uint64]bool{}, reports: map[uint64]RecoveryReport{},
		keptFiles: map[crypt.FileID]RecoveredFile{}, unfinishedPeerIDs: map[uint64]bool{}, skippedPeerIDs: map[uint64]bool{},
		recoveredGenerations: map[uint64]seqset.Set{},
	}
	defer r.view.Close()
	for pass := 1; ; pass++ {
		report, err := r.runPass(ctx)
		if link.GetCode(err) != link.CodeAborted || pass == maxRecoveryPasses {
			return report, err
		}
		s.logger.Info("starting again", "reason", err)
		clear(r.peersByVolume)
		clear(r.failedPeerIDs)
		clear(r.skippedPeerIDs)
		clear(r.unfinishedPeerIDs)
	}
}

// listRecoveryStatuses returns each shard's status, by index.
func (s *Session) listRecoveryStatuses(ctx context.Context, shardCount uint32) (statuses []*wire.RecoveryStatus, err error) {
	for shard := range shardCount {
		status, err := wire.GetRecoveryStatus.Call(ctx, s.getShardLeader(shard), &wire.ShardRequest{Shard: shard})
		if err != nil {
			return nil, fmt.Errorf("recovery status of shard %d: %w", shard, err)
		}
		statuses = append(statuses, status)
	}
	return statuses, nil
}

// runPass fails with link.CodeAborted if a shard records a rollback meanwhile.
func (r *recovery) runPass(ctx context.Context) (*RecoveryReport, error) {
	peerIDs, err := r.waitForPeers(ctx)
	if err != nil {
		return nil, err
	}
	statuses, err := r.listRecoveryStatuses(ctx, r.directory.Settings.ShardCount)
	if err != nil {
		return nil, err
	}
	r.listVolumes(ctx, peerIDs)
	volumeIDs := slices.Sorted(maps.Keys(r.peersByVolume))
	r.logger.Info("peers listed", "peers", len(peerIDs), "volumes", len(volumeIDs))
	if err := r.recoverVolumes(ctx, volumeIDs, false); err != nil {
		return nil, err
	}
	r.reportDeletesInOtherVolumes(ctx, volumeIDs)
	// Content that moved to another volume is a duplicate until the tombstones of its first volume are recorded.
	if err := r.mergeDuplicates(ctx, volumeIDs); err != nil {
		return nil, err
	}
	total := &RecoveryReport{
		PeersListed: int64(len(peerIDs)), PeersFailed: int64(len(r.failedPeerIDs)), Volumes: int64(len(r.reports)), FirstRecoveredFiles: r.firstFiles,
	}
	total.KeptFiles, total.FirstKeptFiles = int64(len(r.keptFiles)), r.listKeptFiles()
	for _, report := range r.reports {
		total.RecoveredFiles += report.RecoveredFiles
		total.DeletedFiles += report.DeletedFiles
		total.MergedFiles += report.MergedFiles
		total.UnconfirmedFiles += report.UnconfirmedFiles
		total.UnverifiedFiles += report.UnverifiedFiles
		total.DuplicateFiles += report.DuplicateFiles
		total.WrongShardFiles += report.WrongShardFiles
	}
	if total.NameReport, err = r.CheckNames(ctx, true, nil); err != nil {
		return nil, err
	}
	peerIDs = r.selectInventoriedPeers(peerIDs)
	if err := r.awaitSeenPeers(ctx, statuses, peerIDs); err != nil {
		return nil, err
	}
	for shard, status := range statuses {
		if err := r.finishShard(ctx, uint32(shard)); err != nil {
			return nil, fmt.Errorf("finish the recovery of shard %d: %w", shard, err)
		}
		progress := &wire.RecoveryProgress{Shard: uint32(shard), RollbackTimeMs: status.History.GetRollbackTimeMs(), InventoriedPeerIds: peerIDs}
		if status, err = wire.FinishRecovery.Call(ctx, r.getShardLeader(progress.Shard), progress); err != nil {
			return nil, fmt.Errorf("finish the recovery of shard %d: %w", shard, err)
		}
		total.AwaitedPeers = max(total.AwaitedPeers, status.AwaitedPeerCount)
	}
	return total, nil
}

// waitForPeers returns the online peers once their number is steady.
func (r *recovery) waitForPeers(ctx context.Context) (peerIDs []uint64, err error) {
	changeTime := time.Now()
	err = r.waitUntil(ctx, r.timeout+peerSettleTime, func() error {
		// Gateways register again after a restore without a backup.
		gateways := r.client.GetDirectory().GetGatewayAddresses()
		r.view.SetGateways(gateways, r.directory.Settings.GetHeartbeatInterval())
		previousCount := len(peerIDs)
		// Steady churn changes the count of a large cluster by less than 1%.
		if peerIDs = r.view.ListOnlinePeers(); 100*len(peerIDs) > 101*previousCount {
			changeTime = time.Now()
		}
		switch {
		case len(peerIDs) == 0:
			return fmt.Errorf("no peer is online at the gateways %v", gateways)
		case time.Since(changeTime) < peerSettleTime:
			return errors.New("peers are connecting")
		}
		return nil
	})
	return peerIDs, err
}

func (r *recovery) getPeer(peerID uint64) link.Caller {
	return timeoutCaller{r.view.Route(peerID), r.timeout}
}

// hasPeerFailed lets a run skip a peer after its first failure, which would otherwise cost a timeout for each volume.
func (r *recovery) hasPeerFailed(peerID uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.skippedPeerIDs[peerID]
}

func (r *recovery) recordPeerFailure(peerID uint64, err error) {
	r.recordVolumeFailure(peerID, err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.skippedPeerIDs[peerID] = true
}

func (r *recovery) recordVolumeFailure(peerID uint64, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.failedPeerIDs[peerID] {
		r.logger.Warn("peer skipped", "peer", fmt.Sprintf("%016x", peerID), "error", err)
	}
	r.failedPeerIDs[peerID] = true
	if link.GetCode(err) == link.CodeUnavailable {
		r.unfinishedPeerIDs[peerID] = true
	}
}

func (r *recovery) listVolumes(ctx context.Context, peerIDs []uint64) {
	var calls errgroup.Group
	calls.SetLimit(peerConcurrency)
	for _, peerID := range peerIDs {
		calls.Go(func() error {
			response, err := wire.ListVolumes.Call(ctx, r.getPeer(peerID), &wire.Empty{})
			if err != nil {
				r.recordPeerFailure(peerID, err)
				return nil
			}
			slices.Sort(response.VolumeIds)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			for _, volumeID := range slices.Compact(response.VolumeIds) {
				r.peersByVolume[volumeID] = append(r.peersByVolume[volumeID], peerID)
			}
			return nil
		})
	}
	_ = calls.Wait() // Failures are in failedPeerIDs.
}

func (r *recovery) recoverVolumes(ctx context.Context, volumeIDs []uint64, mergesDuplicates bool) error {
	volumes, ctx := errgroup.WithContext(ctx)
	volumes.SetLimit(volumeConcurrency)
	for _, volumeID := range volumeIDs {
		volumes.Go(func() error {
			report, err := r.recoverVolume(ctx, volumeID, mergesDuplicates)
			if err != nil {
				return fmt.Errorf("volume %016x: %w; run recover again to continue", volumeID, err)
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			report.RecoveredFiles += r.reports[volumeID].RecoveredFiles
			report.DeletedFiles += r.reports[volumeID].DeletedFiles
			report.MergedFiles += r.reports[volumeID].MergedFiles
			r.reports[volumeID] = report
			if time.Since(r.lastProgress) > progressInterval {
				r.lastProgress = time.Now()
				r.logger.Info("recovering", "finished_volumes", len(r.reports), "volumes", len(r.peersByVolume))
			}
			return nil
		})
	}
	return volumes.Wait()
}

func (r *recovery) recoverVolume(ctx context.Context, volumeID uint64, mergesDuplicates bool) (report RecoveryReport, err error) {
	shard, shardCount := wire.GetVolumeShard(volumeID), r.directory.Settings.ShardCount
	if shard >= shardCount {
		listed := r.collectEvidence(ctx, volumeID)
		result := listed.classifyClaims(seqset.Range(1, seqset.MaxValue), "", r.MinCopies)
		report.UnconfirmedFiles, report.WrongShardFiles = int64(len(result.unconfirmed)), int64(len(result.candidates))
		if err := r.recordWrongShardFiles(ctx, volumeID, listed, slices.Concat(result.candidates, result.unconfirmed)); err != nil {
			return report, err
		}
		if err := r.forgetCoveredClaims(ctx, volumeID, listed, result); err != nil {
			return report, err
		}
		r.removeSupersededCopies(ctx, volumeID, result.superseded, listed)
		return report, nil
	}
	state, err := wire.GetRecoveryState.Call(ctx, r.getShardLeader(shard), &wire.VolumeRequest{Shard: shard, VolumeId: volumeID})
	if err != nil || len(state.Unknown)+len(state.Inherited) == 0 {
		return report, err
	}
	listed := r.collectEvidence(ctx, volumeID)
	listed.inheritMarks(seqset.Set(state.Unknown))
	result := listed.classifyClaims(seqset.Set(state.Unknown), seqset.Set(state.Inherited), r.MinCopies)
	isInWrongShard := func(c claim) bool { return wire.GetFileShard(c.fileID, shardCount) != shard }
	wrongShardClaims := slices.DeleteFunc(slices.Concat(result.candidates, result.unconfirmed), func(c claim) bool { return !isInWrongShard(c) })
	if err := r.recordWrongShardFiles(ctx, volumeID, listed.copyWithoutDigests(), wrongShardClaims); err != nil {
		return report, err
	}
	candidates := slices.DeleteFunc(result.candidates, isInWrongShard)
	report.UnconfirmedFiles, report.WrongShardFiles = int64(len(result.unconfirmed)), int64(len(result.candidates)-len(candidates))
	undecided := seqset.Set(state.Unknown).Union(seqset.Set(state.Inherited))
	result.unconfirmed = slices.DeleteFunc(result.unconfirmed, isInWrongShard)
	candidates, disputed := r.excludeDisputedClaims(ctx, volumeID, candidates, listed, undecided, &report)
	undisputed, disputedUnconfirmed := r.excludeDisputedClaims(ctx, volumeID, result.unconfirmed, listed, undecided, &report)
	verified := r.verifyUnknownFiles(ctx, volumeID, listed, candidates)
	report.UnverifiedFiles = int64(len(candidates) - len(verified))
	commit := func(batch []claim, request *wire.RecoverVolumeRequest) (duplicates []claim, err error) {
		request.Shard, request.VolumeId, request.Copies = shard, volumeID, listed.listCopies(batch)
		request.Sha256 = listed.listDigests(batch)
		request.Marks = listed.listMarks(seqset.Set(state.Inherited), batch)
		response, err := wire.RecoverVolume.Call(ctx, r.getShardLeader(shard), request)
		if err != nil {
			return nil, err
		}
		report.RecoveredFiles += response.RecoveredCount
		report.DeletedFiles += response.DeletedCount
		report.MergedFiles += response.MergedCount
		report.UnconfirmedFiles -= int64(len(r.removeDeletedCopies(ctx, volumeID, batch, response, listed)))
		r.recordRecoveredGenerations(volumeID, response.RecoveredGenerations)
		recovered := selectClaims(batch, response.RecoveredGenerations)
		undeleted := slices.DeleteFunc(slices.Clone(recovered), func(c claim) bool { return !listed.isDeleted(c.fileID, c.generation) })
		r.recordKeptFiles(ctx, volumeID, slices.Concat(response.KeptFiles, makeEntries(undeleted)), listed)
		return selectClaims(batch, response.DuplicateGenerations), r.reportFiles(recovered, listed)
	}
	if r.directory.HasCatalogVersion(wire.CatalogVersion3) {
		// If a later run's tombstones delete the earlier generation, these copies are the file's only ones.
		disputed = r.verifyUnknownFiles(ctx, volumeID, listed.copyWithoutDigests(), slices.Concat(disputed, disputedUnconfirmed))
		for batch := range slices.Chunk(disputed, maxCommandFiles) {
			if _, err := commit(batch, &wire.RecoverVolumeRequest{UnconfirmedFiles: makeEntries(batch), IsDisputed: true}); err != nil {
				return report, err
			}
		}
	}
	// Later runs no longer see a generation that is dead in its volume's shard, or a removed copy, so this comes first.
	if err := r.forgetCoveredClaims(ctx, volumeID, listed, result); err != nil {
		return report, err
	}
	for batch := range slices.Chunk(result.removed, maxCommandFiles) {
		if _, err := commit(batch, &wire.RecoverVolumeRequest{RemovedFiles: makeEntries(batch)}); err != nil {
			return report, err
		}
	}
	r.removeSupersededCopies(ctx, volumeID, result.superseded, listed)
	commitFiles := func(claims []claim, makeRequest func([]*wire.FileEntry) *wire.RecoverVolumeRequest) error {
		for batch := range slices.Chunk(claims, maxCommandFiles) {
			duplicates, err := commit(batch, makeRequest(makeEntries(batch)))
			if err == nil && mergesDuplicates && len(duplicates) > 0 {
				request := makeRequest(makeEntries(duplicates))
				request.Merges = r.planMerges(ctx, volumeID, duplicates, listed)
				duplicates, err = commit(duplicates, request)
			}
			if err != nil {
				return err
			}
			report.DuplicateFiles += int64(len(duplicates))
		}
		return ctx.Err()
	}
	if err := commitFiles(verified, func(files []*wire.FileEntry) *wire.RecoverVolumeRequest {
		return &wire.RecoverVolumeRequest{Files: files}
	}); err != nil {
		return report, err
	}
	mergedCount, unconfirmed := report.MergedFiles, r.verifyUnknownFiles(ctx, volumeID, listed, undisputed)
	err = commitFiles(unconfirmed, func(files []*wire.FileEntry) *wire.RecoverVolumeRequest {
		return &wire.RecoverVolumeRequest{UnconfirmedFiles: files}
	})
	if report.UnconfirmedFiles -= report.MergedFiles - mergedCount; err != nil {
		return report, err
	}
	if len(result.unauthenticated) > 0 && !r.directory.HasCatalogVersion(wire.CatalogVersion3) {
		r.logger.Warn("deletes of an earlier release are not repeated; upgrade every server, and run recover again", "volume", fmt.Sprintf("%016x", volumeID))
		return report, nil
	}
	// These are last, so that the files that were just recorded are reported as kept too.
	for _, group := range listed.groupRemovals(result.unauthenticated) {
		for batch := range slices.Chunk(group.claims, maxCommandFiles) {
			request := &wire.RecoverVolumeRequest{
				UnauthenticatedTombstones: makeEntries(batch), TombstonePeerIds: group.tombstonePeerIDs, CoveredCopyPeerIds: group.copyPeerIDs,
			}
			if _, err := commit(batch, request); err != nil {
				return report, err
			}
		}
	}
	return report, nil
}

func selectClaims(claims []claim, generations []uint64) []claim {
	slices.Sort(generations)
	return slices.DeleteFunc(slices.Clone(claims), func(c claim) bool {
		_, isSelected := slices.BinarySearch(generations, c.generation)
		return !isSelected
	})
}

func (r *recovery) reportFiles(recovered []claim, listed *evidence) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, c := range recovered {
		size, err := crypt.ComputePlainSize(c.sealedSize)
		file := RecoveredFile{SHA256: hex.EncodeToString(listed.digests[c.generation]), Size: size, FileID: c.fileID.String()}
		if err == nil && r.OnFile != nil {
			err = r.OnFile(file)
		}
		if err != nil {
			return err
		}
		if len(r.firstFiles) < maxReportedFiles {
			r.firstFiles = append(r.firstFiles, file)
		}
	}
	return nil
}
