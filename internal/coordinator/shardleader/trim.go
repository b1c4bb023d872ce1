package shardleader

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

const (
	// maxTrimSteps bounds one attempt to trim a volume that keeps changing.
	maxTrimSteps = 64
	// probeLifetime lets one probe serve the verification, the commit and the request of an eviction, unless those are slow.
	probeLifetime = 3 * time.Second
)

// errNoSurplusCopy means that an excess stays until the volume or one of its peers changes.
var errNoSurplusCopy = errors.New("no reachable copy can be removed")

// trimmer has the dependencies of every trimJob.
type trimmer struct {
	*shardAccess
	peerClient *peerClient
	slots      *slotManager
	copier     *copier
	reconciler *reconciler
	guard      *removalGuard
	remover    *remover
}

// trimJob reduces the slots of some files of a volume to slotCount.
type trimJob struct {
	*trimmer
	volumeID  uint64
	files     seqset.Set
	slotCount int
	// isForUpload keeps the churn groups that an upload can use, and evicts nothing unless slotCount is reached.
	isForUpload bool
	// failedPeerIDs failed that upload.
	failedPeerIDs []uint64
	// isForRepair evicts only obstructingSlots, which is keyed by peer ID, and only while the peer is distrusted or the copy damaged.
	isForRepair      bool
	obstructingSlots map[uint64]seqset.Set
	// isForRelease evicts only copies whose churn group has another, to make room for the replacement of a leaving holder's.
	isForRelease bool
	// returningPeerID, unless it is 0, loses its slots in preference to holders of the same value.
	returningPeerID uint64

	// probeTimes maps a peer ID to the time.Time of its last answer to a probe.
	probeTimes sync.Map
	// failureMutex guards the next two fields among the concurrent requests of one step.
	failureMutex sync.Mutex
	// unresponsivePeerIDs failed a request of this job.
	unresponsivePeerIDs []uint64
	// keepingPeerIDs are those of them whose request only the guard has refused. They can still lose the slots of other files.
	keepingPeerIDs []uint64
	// readBacks is keyed by peer ID.
	readBacks map[uint64]holderReadBack
	// superseded is keyed by peer ID.
	superseded map[uint64]supersededFiles
	// compared is the evictions that planComparisons has examined. Those in identical and empty need no read-back.
	compared, empty evictionPlan
	identical       map[evictionKey][]observation
	// background has the discards and the records of bytes read. They run beside the later steps, so that they do not prolong the excess.
	background sync.WaitGroup
}

// supersededFiles is the result of listRecordedSuccessors for a holder whose Unremoved is unremoved.
type supersededFiles struct{ unremoved, files seqset.Set }

// run takes each step from the current volume, so that changes during a long verification do not waste it.
func (j *trimJob) run(ctx context.Context) error {
	defer j.background.Wait()
	j.readBacks, j.compared, j.empty, j.identical = map[uint64]holderReadBack{}, evictionPlan{}, evictionPlan{}, map[evictionKey][]observation{}
	j.superseded = map[uint64]supersededFiles{}
	for range maxTrimSteps {
		if err := j.slots.expireHolders(ctx, j.volumeID, j.files, j.slotCount); err != nil {
			return err
		}
		if err := j.slots.expireLostHolders(ctx, j.volumeID, j.files); err != nil {
			return err
		}
		volume := j.getVolume(j.volumeID)
		excess := volume.ListExcess(j.slotCount, volume.ListSlots).Intersect(j.files)
		if excess.IsEmpty() {
			return nil
		}
		if err := j.runStep(ctx, volume, excess); ignoreConflict(err) != nil {
			return fmt.Errorf("reduce the copies of volume %016x to %d: %w", j.volumeID, j.slotCount, err)
		}
	}
	return fmt.Errorf("volume %016x kept changing while its copies were reduced to %d", j.volumeID, j.slotCount)
}

func (j *trimJob) runStep(ctx context.Context, volume *catalog.Volume, excess seqset.Set) error {
	if hasPendingSlots, err := j.freePendingSlots(ctx, volume, excess); hasPendingSlots {
		return err
	}
	if err := j.updateSupersededFiles(volume, excess); err != nil {
		return err
	}
	var plan evictionPlan
	j.PeerTable.Read(func(table *peertable.Table) { plan = j.planEvictions(table, volume, excess) })
	if len(plan) == 0 {
		return errNoSurplusCopy
	}
	if !j.checkPlan(ctx, volume, plan) {
		return ctx.Err()
	}
	return j.commitEvictions(ctx, volume, plan)
}

// freePendingSlots reports whether excess has slots that need no further decision, and frees those of all holders at once.
func (j *trimJob) freePendingSlots(ctx context.Context, volume *catalog.Volume, excess seqset.Set) (hasPendingSlots bool, _ error) {
	var holders errgroup.Group
	listRetainedSlots := volume.MakeRetainedSlotLister(slices.Clone(j.unresponsivePeerIDs))
	for index := range volume.Holders {
		holder := &volume.Holders[index]
		switch slots := volume.ListSlots(holder).Intersect(excess); {
		case slots.IsEmpty():
		case holder.State == catalog.HolderStaged && !j.isForRepair && !j.isForRelease:
			hasPendingSlots = true
			holders.Go(func() error { return ignoreConflict(j.fenceStagedHolder(ctx, volume, holder)) })
		case !slots.Subtract(listRetainedSlots(holder)).IsEmpty():
			hasPendingSlots = true
			holders.Go(func() error { return ignoreConflict(j.finishRemoval(ctx, volume, holder)) })
		}
	}
	return hasPendingSlots, holders.Wait()
}

func (j *trimJob) fenceStagedHolder(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	err := j.changeHolder(ctx, volume, holder.Placement, catalogpb.ChangeHolder_CHANGE_FENCE)
	if err == nil {
		j.background.Go(func() { j.slots.discardStagedFiles(ctx, holder.PeerID, makePlacementRequest(volume, holder)) })
	}
	return err
}

// updateSupersededFiles finds the online holders that have one of excess under an earlier generation.
func (j *trimJob) updateSupersededFiles(volume *catalog.Volume, excess seqset.Set) error {
	for index := range volume.Holders {
		holder := &volume.Holders[index]
		if listPossibleSuccessors(volume, holder).Intersect(excess).IsEmpty() || !j.getClass(holder).includes(classOnline) {
			delete(j.superseded, holder.PeerID)
		} else if j.superseded[holder.PeerID].unremoved != holder.Unremoved {
			files, err := j.listRecordedSuccessors(volume, holder)
			if err != nil {
				return err
			}
			j.superseded[holder.PeerID] = supersededFiles{holder.Unremoved, files}
		}
	}
	return nil
}

// finishRemoval sends the request that frees a holder's slots.
func (j *trimJob) finishRemoval(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) (err error) {
	sendRequest := j.remover.removeEvictedCopies
	if holder.Dropping {
		sendRequest = j.remover.finishDrop
	}
	if j.probeRemoval(ctx, holder.PeerID) {
		if err = sendRequest(ctx, volume, holder); !errors.Is(err, errPeerRequestFailed) {
			return err
		}
	}
	j.markUnresponsive(holder.PeerID, errors.Is(err, errBytesNeeded))
	return ctx.Err()
}

// markUnresponsive is safe for concurrent use. isKeeping reports that only the guard has refused the peer's request.
func (j *trimJob) markUnresponsive(peerID uint64, isKeeping bool) {
	j.failureMutex.Lock()
	defer j.failureMutex.Unlock()
	j.forgetFailure(peerID)
	if j.unresponsivePeerIDs = append(j.unresponsivePeerIDs, peerID); isKeeping {
		j.keepingPeerIDs = append(j.keepingPeerIDs, peerID)
	}
}

func (j *trimJob) forgetFailure(peerID uint64) {
	isPeer := func(otherID uint64) bool { return otherID == peerID }
	j.unresponsivePeerIDs, j.keepingPeerIDs = slices.DeleteFunc(j.unresponsivePeerIDs, isPeer), slices.DeleteFunc(j.keepingPeerIDs, isPeer)
}

func (j *trimJob) commitEvictions(ctx context.Context, volume *catalog.Volume, plan evictionPlan) error {
	batch := &catalogpb.CommandBatch{}
	for key, files := range plan {
		// Without a remaining copy, the holder is asked first, so that a wrong record cannot destroy data.
		if key.remainingPeerID == 0 && !files.Intersect(volume.Live).IsEmpty() {
			if err := j.reconciler.takeInventory(ctx, key.peerID, []uint64{volume.ID}); err != nil && !errors.Is(err, errFalseInventory) {
				j.markUnresponsive(key.peerID, false)
				return ctx.Err()
			}
		}
		if key.remainingPeerID != 0 {
			j.guard.noteObservations(holderKey{volume.ID, key.peerID}, slices.Concat(j.readBacks[key.remainingPeerID].observations, j.identical[key])...)
		}
		batch.Commands = append(batch.Commands, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_EvictCopies{EvictCopies: &catalogpb.EvictCopies{
			VolumeId: volume.ID, Placement: volume.FindPeer(key.peerID).Placement, Generations: []byte(files), SlotCount: uint32(j.slotCount),
			VerifiedPeerId: key.remainingPeerID, UnresponsivePeerIds: j.unresponsivePeerIDs,
		}}})
	}
	_, err := catalog.Propose(ctx, j.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_Batch{Batch: batch}})
	for key := range plan {
		j.forgetFailure(key.peerID) // A keeping peer gets a request for its new evictions before another slot is evicted.
	}
	return err
}
