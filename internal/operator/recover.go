package operator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/presence"
	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	peerConcurrency   = 64
	volumeConcurrency = 32
	// maxCommandFiles keeps a RecoverVolume command far below the size limit of commands.
	maxCommandFiles = 1 << 15
	// peerSettleTime is how long the number of online peers must be constant before they are listed.
	peerSettleTime   = 500 * time.Millisecond
	progressInterval = 5 * time.Second
)

// RecoveryReport counts what one run of Recover found.
type RecoveryReport struct {
	PeersListed int64 `json:"peers_listed"`
	// PeersFailed counts the online peers that failed to list a volume, or listed invalid entries.
	PeersFailed    int64 `json:"peers_failed"`
	Volumes        int64 `json:"volumes"`
	RecoveredFiles int64 `json:"recovered_files"`
	// DeletedFiles were in the catalog, and the peers' tombstones show that they were deleted before the restore.
	DeletedFiles int64 `json:"deleted_files"`
	// The files of the next four counts are not recorded, and their copies are kept.
	UnconfirmedFiles int64 `json:"unconfirmed_files"`
	UnverifiedFiles  int64 `json:"unverified_files"`
	DuplicateFiles   int64 `json:"duplicate_files"`
	WrongShardFiles  int64 `json:"wrong_shard_files"`
	NameReport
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
	minCopies int

	mutex sync.Mutex
	// peersByVolume has the peers with a copy or a tombstone in each volume of an earlier epoch.
	peersByVolume map[uint64][]uint64
	failedPeerIDs map[uint64]bool
	// reports has the latest counts of each volume.
	reports      map[uint64]RecoveryReport
	lastProgress time.Time
}

// Recover records the files of earlier epochs that at least minCopies online peers list and that pass verification,
// and deletes those that the peers' tombstones cover.
func (s *Session) Recover(ctx context.Context, minCopies int) (*RecoveryReport, error) {
	directory, err := s.GetCurrentDirectory(ctx)
	if err != nil {
		return nil, err
	}
	r := &recovery{
		Session: s, directory: directory, view: presence.NewView(s.pool, nil), minCopies: minCopies, lastProgress: time.Now(),
		peersByVolume: map[uint64][]uint64{}, failedPeerIDs: map[uint64]bool{}, reports: map[uint64]RecoveryReport{},
	}
	defer r.view.Close()
	peerIDs, err := r.waitForPeers(ctx)
	if err != nil {
		return nil, err
	}
	r.listVolumes(ctx, peerIDs)
	volumeIDs := slices.Sorted(maps.Keys(r.peersByVolume))
	s.logger.Info("peers listed", "peers", len(peerIDs), "volumes", len(volumeIDs))
	if err := r.recoverVolumes(ctx, volumeIDs); err != nil {
		return nil, err
	}
	// Content that moved to another volume is a duplicate until the tombstones of its first volume are recorded.
	if err := r.recoverVolumes(ctx, slices.DeleteFunc(volumeIDs, func(id uint64) bool { return r.reports[id].DuplicateFiles == 0 })); err != nil {
		return nil, err
	}
	total := &RecoveryReport{PeersListed: int64(len(peerIDs)), PeersFailed: int64(len(r.failedPeerIDs)), Volumes: int64(len(r.reports))}
	for _, report := range r.reports {
		total.RecoveredFiles += report.RecoveredFiles
		total.DeletedFiles += report.DeletedFiles
		total.UnconfirmedFiles += report.UnconfirmedFiles
		total.UnverifiedFiles += report.UnverifiedFiles
		total.DuplicateFiles += report.DuplicateFiles
		total.WrongShardFiles += report.WrongShardFiles
	}
	total.NameReport, err = s.CheckNames(ctx, true)
	return total, errors.Join(err, ctx.Err())
}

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
	return r.failedPeerIDs[peerID]
}

func (r *recovery) recordPeerFailure(peerID uint64, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.failedPeerIDs[peerID] {
		r.logger.Warn("peer skipped", "peer", fmt.Sprintf("%016x", peerID), "error", err)
	}
	r.failedPeerIDs[peerID] = true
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
				if wire.GetVolumeEpoch(volumeID) != r.directory.Epoch {
					r.peersByVolume[volumeID] = append(r.peersByVolume[volumeID], peerID)
				}
			}
			return nil
		})
	}
	_ = calls.Wait() // Failures are in failedPeerIDs.
}

func (r *recovery) recoverVolumes(ctx context.Context, volumeIDs []uint64) error {
	volumes, ctx := errgroup.WithContext(ctx)
	volumes.SetLimit(volumeConcurrency)
	for _, volumeID := range volumeIDs {
		volumes.Go(func() error {
			report, err := r.recoverVolume(ctx, volumeID)
			if err != nil {
				return fmt.Errorf("volume %016x: %w; run recover again to continue", volumeID, err)
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			report.RecoveredFiles += r.reports[volumeID].RecoveredFiles
			report.DeletedFiles += r.reports[volumeID].DeletedFiles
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

func (r *recovery) recoverVolume(ctx context.Context, volumeID uint64) (report RecoveryReport, err error) {
	shard, shardCount := wire.GetVolumeShard(volumeID), r.directory.Settings.ShardCount
	if shard >= shardCount {
		report.WrongShardFiles = int64(len(r.collectEvidence(ctx, volumeID).classifyClaims(seqset.Range(1, seqset.MaxValue), "", r.minCopies).candidates))
		return report, ctx.Err()
	}
	state, err := wire.GetRecoveryState.Call(ctx, r.getShardLeader(shard), &wire.VolumeRequest{Shard: shard, VolumeId: volumeID})
	if err != nil {
		return report, err
	}
	listed := r.collectEvidence(ctx, volumeID)
	result := listed.classifyClaims(seqset.Set(state.Unknown), seqset.Set(state.Inherited), r.minCopies)
	candidates := slices.DeleteFunc(result.candidates, func(c claim) bool { return wire.GetFileShard(c.fileID, shardCount) != shard })
	report.UnconfirmedFiles, report.WrongShardFiles = result.unconfirmedCount, int64(len(result.candidates)-len(candidates))
	verified := r.verifyClaims(ctx, volumeID, listed, candidates)
	report.UnverifiedFiles = int64(len(candidates) - len(verified))
	for index, claims := range [][]claim{result.removed, verified} {
		for batch := range slices.Chunk(claims, maxCommandFiles) {
			request := &wire.RecoverVolumeRequest{Shard: shard, VolumeId: volumeID, Copies: listed.listCopies(batch)}
			if index == 0 {
				request.RemovedFiles = makeEntries(batch)
			} else {
				request.Files = makeEntries(batch)
			}
			response, err := wire.RecoverVolume.Call(ctx, r.getShardLeader(shard), request)
			if err != nil {
				return report, err
			}
			report.RecoveredFiles += response.RecoveredCount
			report.DeletedFiles += response.DeletedCount
			report.DuplicateFiles += response.DuplicateCount
		}
	}
	return report, ctx.Err()
}
