package operator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	volumeConcurrency = 128
	// maxCommandFiles keeps a request far below the size limit of commands.
	maxCommandFiles  = 4096
	progressInterval = 5 * time.Second
	// maxReportedFiles bounds RecoveryReport.FirstRecoveredFiles.
	maxReportedFiles = 1000
)

// RecoveredFile identifies a file that Recover recorded.
type RecoveredFile struct {
	SHA256 string `json:"sha256"`
	Size   int64  `json:"size"`
	FileID string `json:"file_id"`
}

// RecoveryOptions configures Recover.
type RecoveryOptions struct {
	// MinCopies is the number of online peers that must have a verified copy of a file.
	MinCopies int
	// ForgetsLostFiles removes the records of the files from before the loss that have no copy on an unexpired peer.
	ForgetsLostFiles bool
	// Finishes ends the recovery if the run is complete or IsForced is set. Unknown hashes then get 404.
	Finishes, IsForced bool
	// OnFile, if not nil, receives every file that this or an earlier run recovered, at least once and one call at a time.
	// Its error ends the run.
	OnFile func(RecoveredFile) error
}

// RecoveryReport counts what one run of Recover found.
type RecoveryReport struct {
	PeersListed int64 `json:"peers_listed"`
	// PeersFailed counts the online peers that failed a listing, a read or a removal.
	PeersFailed    int64 `json:"peers_failed"`
	Volumes        int64 `json:"volumes"`
	RecoveredFiles int64 `json:"recovered_files"`
	ForgottenFiles int64 `json:"forgotten_files"`
	// RemovedCopies were unrecorded, and of content that is deleted, or verified under its recorded generation.
	RemovedCopies int64 `json:"removed_copies"`
	// ReplacedFiles were uploaded under a new generation, because too many peers have tombstones of the recorded one.
	ReplacedFiles int64 `json:"replaced_files"`
	// PurgedNames are the sources of lost moves that were removed, because their content was deleted after the move.
	PurgedNames int64 `json:"purged_names"`
	// AwaitedPeers are known to the catalog, and no run has recorded all their files.
	AwaitedPeers int64 `json:"awaited_peers"`
	// IsFinished reports that the recovery has ended, in this run or an earlier one.
	IsFinished bool `json:"finished"`
	// The copies of the next four counts are not recorded, and are kept.
	UnconfirmedFiles int64 `json:"unconfirmed_files"`
	UnverifiedFiles  int64 `json:"unverified_files"`
	DuplicateFiles   int64 `json:"duplicate_files"`
	// BlockedFiles are refused by a takedown from before the loss, which may have been lifted in the lost time.
	BlockedFiles int64 `json:"blocked_files"`
	// SuspendedTakedowns are such takedowns whose file or names are on record. They are pending until a client repeats or lifts them.
	SuspendedTakedowns int64 `json:"suspended_takedowns"`
	NameReport
	FirstRecoveredFiles []RecoveredFile `json:"first_recovered_files,omitempty"`
}

// IsComplete reports whether everything that the online peers have is recorded, and no takedown awaits a request.
func (r *RecoveryReport) IsComplete() bool {
	return r.PeersFailed+r.UnconfirmedFiles+r.UnverifiedFiles+r.DuplicateFiles+r.BlockedFiles+r.SuspendedTakedowns == 0
}

// peerOutcome is what a run achieved for a peer. A higher value replaces a lower one.
type peerOutcome int

const (
	peerInventoried peerOutcome = iota
	// peerUnfinished keeps an unrecorded copy.
	peerUnfinished
	peerFailed
	// peerSkipped is asked for no further volume, which could cost a timeout each.
	peerSkipped
)

// recovery is one run of Recover.
type recovery struct {
	*Session
	RecoveryOptions
	shardCount uint32
	floor      int
	view       *presence.View
	// peersByVolume has the peers whose inventories differ from the catalog. It is complete before the first volume is listed.
	peersByVolume map[uint64][]uint64
	// allPeersByVolume has every online peer with a copy or a tombstone in the volume.
	allPeersByVolume map[uint64][]uint64
	// isFinishing is set once the run is known to end the recovery.
	isFinishing bool

	mutex    sync.Mutex
	outcomes map[uint64]peerOutcome
	listings map[uint64]func() *volumeListing
	report   RecoveryReport
}

// Recover records the verified content that the online peers have and that an accepted loss left out of the catalog.
func (s *Session) Recover(ctx context.Context, options RecoveryOptions) (*RecoveryReport, error) {
	directory, err := s.GetCurrentDirectory(ctx)
	if err != nil {
		return nil, err
	}
	statuses, err := s.listRecoveryStatuses(ctx, directory.Settings.ShardCount)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(statuses, mayHaveLostHistory) {
		s.logger.Info("the catalog has its whole history, so there is nothing to recover")
		return &RecoveryReport{IsFinished: true}, nil
	}
	r := &recovery{
		Session: s, RecoveryOptions: options, shardCount: directory.Settings.ShardCount, floor: int(directory.Settings.Floor), view: presence.NewView(s.pool, nil),
		peersByVolume: map[uint64][]uint64{}, allPeersByVolume: map[uint64][]uint64{}, outcomes: map[uint64]peerOutcome{},
	}
	defer r.view.Close()
	peerIDs, err := s.waitForPeers(ctx, r.view, s.timeout, s.client.GetDirectory)
	if err == nil {
		err = r.restoreTakedowns(ctx)
	}
	if err == nil && options.ForgetsLostFiles {
		err = r.forgetLostFiles(ctx)
	}
	if err == nil {
		err = r.recoverFiles(ctx, peerIDs)
	}
	if err == nil {
		err = r.replaceRefusedFiles(ctx, len(peerIDs))
	}
	if err == nil {
		r.report.NameReport, err = (&nameCheck{Session: s, shouldRepair: true, resolveDanglingName: r.removePurgedName}).run(ctx, nil)
	}
	if err == nil {
		err = r.removePostponedCopies(ctx)
	}
	if err == nil {
		err = r.recordProgress(ctx, statuses, peerIDs)
	}
	return &r.report, err
}

// mayHaveLostHistory also counts a loss that nobody has accepted, once as many peers show it as an upload needs. Without a
// recorded loss the shard keeps no record of deletes, so fewer peers must not bring back deleted content.
func mayHaveLostHistory(status *wire.RecoveryStatus) bool {
	return status.History.GetRollbackTimeMs() != 0 || len(status.UnrecordedCopyCounts) >= wire.AcknowledgementGroups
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

// recoverFiles first adopts the files that many peers agree on. A copy does not authenticate its volume or generation,
// so a few peers must not decide them by being listed first.
func (r *recovery) recoverFiles(ctx context.Context, peerIDs []uint64) error {
	err := r.findDifferingVolumes(ctx, peerIDs)
	if err != nil {
		return err
	}
	volumeCount := len(r.allPeersByVolume)
	r.report.PeersListed, r.report.Volumes = int64(len(peerIDs)), int64(volumeCount)
	r.logger.Info("peers listed", "peers", len(peerIDs), "volumes", volumeCount, "differing_volumes", len(r.peersByVolume))
	var remainingIDs []uint64
	err = r.visitVolumes(ctx, slices.Sorted(maps.Keys(r.peersByVolume)), func(ctx context.Context, volumeID uint64) error {
		isComplete, err := r.adoptCommonFiles(ctx, volumeID)
		if !isComplete {
			r.updateState(func() { remainingIDs = append(remainingIDs, volumeID) })
		}
		return err
	})
	if err != nil {
		return err
	}
	return r.visitVolumes(ctx, remainingIDs, r.resolveVolume)
}

func (r *recovery) visitVolumes(ctx context.Context, volumeIDs []uint64, visit func(context.Context, uint64) error) error {
	var finishedCount atomic.Int64
	defer syncutil.StartPeriodic(progressInterval, func() {
		r.logger.Info("recovering", "finished_volumes", finishedCount.Load(), "volumes", len(volumeIDs))
	})()
	return visitConcurrently(ctx, uint32(len(volumeIDs)), volumeConcurrency, func(ctx context.Context, index uint32) error {
		defer finishedCount.Add(1)
		if err := visit(ctx, volumeIDs[index]); err != nil {
			return fmt.Errorf("volume %016x: %w; run recover again to continue", volumeIDs[index], err)
		}
		return nil
	})
}

func (r *recovery) updateState(update func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update()
}

func (r *recovery) getPeer(peerID uint64) link.Caller {
	return timeoutCaller{r.view.Route(peerID), r.timeout}
}

// raiseOutcome returns the peer's previous outcome.
func (r *recovery) raiseOutcome(peerID uint64, outcome peerOutcome) (previous peerOutcome) {
	r.updateState(func() { previous, r.outcomes[peerID] = r.outcomes[peerID], max(r.outcomes[peerID], outcome) })
	return previous
}

func (r *recovery) isPeerSkipped(peerID uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.outcomes[peerID] == peerSkipped
}

// recordPeerFailure logs only a peer's first failure.
func (r *recovery) recordPeerFailure(peerID uint64, err error) {
	if r.raiseOutcome(peerID, peerFailed) < peerFailed {
		r.logger.Warn("a peer failed", "peer", fmt.Sprintf("%016x", peerID), "error", err)
	}
}

// listFiles returns what the peers claim to have in a volume, in the order of sortClaims.
func (r *recovery) listFiles(ctx context.Context, volumeID uint64) []*wire.FoundFile {
	peersByClaim := map[claim][]uint64{}
	for _, peerID := range r.peersByVolume[volumeID] {
		if r.isPeerSkipped(peerID) {
			continue
		}
		start := time.Now()
		claims, isIncomplete, err := listClaims(ctx, r.getPeer(peerID), volumeID, nil)
		if isIncomplete {
			r.recordPeerFailure(peerID, fmt.Errorf("it is repeating a failed read in volume %016x", volumeID))
		} else if err != nil {
			r.recordPeerFailure(peerID, fmt.Errorf("list volume %016x: %w", volumeID, err))
			// One unavailable pack says nothing about the peer's others, unless it has cost a timeout.
			if link.GetCode(err) != link.CodeUnavailable || time.Since(start) > r.timeout/2 {
				r.raiseOutcome(peerID, peerSkipped)
			}
		}
		for _, c := range claims {
			peersByClaim[c] = append(peersByClaim[c], peerID)
		}
	}
	return sortClaims(peersByClaim)
}
