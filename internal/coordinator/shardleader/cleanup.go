package shardleader

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxExpiredHolders bounds a volume's record. A forgotten holder that returns is added again by its inventory.
	maxExpiredHolders = 32
	// discardTimeout bounds the request to discard a fenced transfer, which the peer does by itself later.
	discardTimeout = 2 * time.Second
	// trimInventoryTimeout bounds the time for which an eviction waits for the holders' inventories, which show empty slots.
	trimInventoryTimeout = time.Second
)

// errPeerRequestFailed marks the failure of a peer, as opposed to one of the catalog.
var errPeerRequestFailed = errors.New("the request failed")

// cleanupStep is what one holder needs.
type cleanupStep struct {
	run    func(context.Context, *catalog.Volume, *catalog.Holder) error
	holder *catalog.Holder
}

// requestKey gives an expired holder a slot of its own, so that its rejoin waits for no request from before its expiry.
type requestKey struct {
	placement uint32
	isExpired bool
}

func (s cleanupStep) getKey() requestKey {
	return requestKey{s.holder.Placement, s.holder.State == catalog.HolderExpired}
}

// holderRequest is the slot of one holder's cleanupStep.
type holderRequest struct {
	taskSlot
	// otherCopyCount counts the other holders' copies of the files whose bytes this holder may have to keep.
	otherCopyCount int64
}

// noteOtherCopies ends the backoff when one of those files has gained a copy, for which a removal may have been waiting.
func (r *holderRequest) noteOtherCopies(volume *catalog.Volume, holder *catalog.Holder) {
	kept, previousCount := listUncountedBytes(volume, holder).Intersect(holder.Missing), r.otherCopyCount
	r.otherCopyCount = 0
	for index := 0; index < len(volume.Holders) && !kept.IsEmpty(); index++ {
		r.otherCopyCount += volume.ListCopies(&volume.Holders[index]).Intersect(kept).Count()
	}
	if r.otherCopyCount > previousCount {
		r.resetBackoff()
	}
}

// cleanupPlan is what a volume's holders need next.
type cleanupPlan struct {
	// requests carry out what the catalog has already decided.
	requests []cleanupStep
	// emptyHolders may be dropped.
	emptyHolders []*catalog.Holder
	unusedSlots  []unusedSlots
	// excess is the files that have more slots than the copy limit.
	excess   seqset.Set
	canPurge bool
	// hasRetainedStage keeps the volume's work until that holder is fenced or used.
	hasRetainedStage bool
}

func (p cleanupPlan) isEmpty() bool {
	return len(p.requests)+len(p.emptyHolders)+len(p.unusedSlots) == 0 && p.excess.IsEmpty() && !p.canPurge && !p.hasRetainedStage
}

// cleanupScheduler starts the requests, evictions and purges that volumes need. Only the maintenance goroutine may use it.
type cleanupScheduler struct {
	*shardAccess
	slots   *slotManager
	remover *remover
	trimmer *trimmer
	runner  *taskRunner
	index   *stateIndex
}

func (c *cleanupScheduler) planCleanup(state *volumeState) (plan cleanupPlan) {
	volume := state.volume
	hasTooManyHolders := len(volume.Holders)-volume.CountUnexpired() > maxExpiredHolders
	retained := c.index.findRetainedHolder(state)
	plan.excess, plan.hasRetainedStage = state.excess, retained != nil
	plan.canPurge = !state.isPurged && (volume.IsUnused() || !volume.ListPurgeable().IsEmpty())
	for index := range volume.Holders {
		holder := &volume.Holders[index]
		peer := c.index.peers[holder.PeerID]
		isTransferring := state.work != nil && state.work.transfer.isRunning() || state.getOverdueDestination() == holder.PeerID
		switch {
		case holder == retained:
		case holder.State == catalog.HolderStaged:
			if !isTransferring && state.getResumingPeer() == holder.PeerID {
				plan.requests = append(plan.requests, cleanupStep{c.slots.suspendTransfer, holder})
			} else if !isTransferring {
				plan.requests = append(plan.requests, cleanupStep{c.slots.fenceTransfer, holder})
			}
		case c.slots.mayHaveReturned(holder, peer.Peer) && (!peer.IsOutdated() || peer.State == policy.StateExpired):
			step := cleanupStep{c.slots.rejoinHolder, holder}
			if peer.IsOnline() && !c.awaitsInventory(volume) {
				step.run = c.trimmer.dropOrRejoinHolder
			}
			plan.requests = append(plan.requests, step)
		case !peer.IsOnline():
			if hasTooManyHolders && holder.State == catalog.HolderExpired {
				plan.requests, hasTooManyHolders = append(plan.requests, cleanupStep{c.slots.forgetHolder, holder}), false
			}
		case holder.Dropping:
			plan.requests = append(plan.requests, cleanupStep{c.remover.finishDrop, holder})
		case peer.IsOutdated() && holder.Unremoved.Subtract(volume.ListFiles()).IsEmpty():
		case !holder.Unremoved.IsEmpty():
			plan.requests = append(plan.requests, cleanupStep{c.remover.removeFilesInBackground, holder})
		}
		if !holder.HasCopies() || !peer.IsOnline() || !peer.isReconciled(volume.ID) || peer.IsOutdated() || isTransferring {
			continue
		}
		// A peer that refuses files would be chosen for them again after its drop.
		if isEmptyHolder(state, holder) && holder.Unremoved.IsEmpty() && (holder.Refused.IsEmpty() || peer.Releasing) {
			plan.emptyHolders = append(plan.emptyHolders, holder)
		} else if files := c.listUnusedSlots(state, holder); !files.IsEmpty() {
			plan.unusedSlots = append(plan.unusedSlots, unusedSlots{holder, files})
		}
	}
	return plan
}

// startCleanup starts a plan's tasks. Each holder's requests have their own slot, so that neither a failing holder nor a
// long verification delays the others' removals.
func (c *cleanupScheduler) startCleanup(ctx context.Context, state *volumeState, plan cleanupPlan) {
	volume, work := state.volume, state.work
	maps.DeleteFunc(work.requests, func(key requestKey, slot *holderRequest) bool {
		return !slot.isRunning() && !slices.ContainsFunc(plan.requests, func(step cleanupStep) bool { return step.getKey() == key })
	})
	for _, step := range plan.requests {
		if work.requests == nil {
			work.requests = map[requestKey]*holderRequest{}
		}
		if work.requests[step.getKey()] == nil {
			work.requests[step.getKey()] = &holderRequest{}
		}
		request := work.requests[step.getKey()]
		request.noteOtherCopies(volume, step.holder)
		c.startRequest(ctx, &request.taskSlot, volume, step)
	}
	if len(plan.emptyHolders)+len(plan.unusedSlots) > 0 {
		c.runner.startTask(ctx, taskCleanup, &work.cleanup, func(ctx context.Context) error {
			return errors.Join(c.remover.dropOneEmptyHolder(ctx, volume, plan.emptyHolders), c.remover.evictUnusedSlots(ctx, volume, plan.unusedSlots))
		}, nil)
	}
	if plan.canPurge {
		c.runner.startTask(ctx, taskCleanup, &work.purge, func(ctx context.Context) error { return c.purgeRecords(ctx, volume.ID) }, nil)
	}
	c.startTrim(ctx, state, plan.excess)
}

// startRequest repeats the inventory of a peer that reconnected during the request. An old disk may have undone the request
// between its answer and its commit, while the inventory skipped the files that it names.
func (c *cleanupScheduler) startRequest(ctx context.Context, slot *taskSlot, volume *catalog.Volume, step cleanupStep) {
	peer := c.index.peers[step.holder.PeerID]
	connectionID := peer.ConnectionID
	c.runner.startTask(ctx, taskPeerRequest, slot, func(ctx context.Context) error { return step.run(ctx, volume, step.holder) }, func(error) {
		if peer.ConnectionID != connectionID {
			c.index.queueInventory(peer)
		}
	})
}

// awaitsInventory reports whether an active, online holder of volume may have lost copies that are still on record.
func (c *cleanupScheduler) awaitsInventory(volume *catalog.Volume) bool {
	return slices.ContainsFunc(volume.Holders, func(holder catalog.Holder) bool {
		peer := c.index.peers[holder.PeerID]
		return holder.State != catalog.HolderExpired && peer.IsOnline() && !peer.isReconciled(volume.ID)
	})
}

// startTrim starts the evictions that end a volume's excess.
func (c *cleanupScheduler) startTrim(ctx context.Context, state *volumeState, excess seqset.Set) {
	volume, work := state.volume, state.work
	if excess.IsEmpty() {
		work.excessTime = time.Time{}
		return
	}
	if work.excessTime.IsZero() {
		work.excessTime = time.Now()
	}
	if time.Since(work.excessTime) < trimInventoryTimeout && c.awaitsInventory(volume) {
		return
	}
	if work.blockedVersion != 0 && work.blockedVersion != volume.Version {
		work.trim.resetBackoff()
	}
	job := &trimJob{trimmer: c.trimmer, volumeID: volume.ID, files: excess, slotCount: c.Settings.GetCopyLimit()}
	c.runner.startTask(ctx, taskTrim, &work.trim, job.run, func(err error) {
		if work.blockedVersion = 0; errors.Is(err, errNoSurplusCopy) {
			work.blockedVersion = volume.Version
		}
	})
}

// startDistrustedEviction frees a slot of each file that is at risk and has none that a repair may use, if a
// distrusted peer has one, or a peer whose copy is damaged and cannot be rewritten.
func (c *cleanupScheduler) startDistrustedEviction(ctx context.Context, state *volumeState) {
	// Unless a file is at risk, its departed holders may yet return it to floor.
	useful := countComputers(state.volume, c.index.getAssessedPeer, classCounted|classTrusted|classTimely)
	lacking := state.work.atRisk.Union(state.work.belowFloor.Intersect(useful.listBelow(int(c.Settings.Floor))))
	failingSlots := map[uint64]seqset.Set{}
	for _, holder := range state.volume.Holders {
		switch peer := c.index.peers[holder.PeerID]; {
		case !peer.IsOnline():
		case peer.Distrusted:
			failingSlots[peer.ID] = holder.SelectReserved(lacking)
		case !holder.Corrupt.IsEmpty() && (!peer.Accepting || state.isFailedDestination(peer.ID)):
			failingSlots[peer.ID] = holder.SelectReserved(lacking).Intersect(holder.Corrupt)
		}
	}
	var files seqset.Set
	lastingSlots := state.work.obstructions.update(failingSlots, c.index.policyTime)
	for _, slots := range lastingSlots {
		files = files.Union(slots)
	}
	if files.IsEmpty() || state.work.transfer.isRunning() {
		return
	}
	job := &trimJob{trimmer: c.trimmer, volumeID: state.volume.ID, slotCount: c.Settings.GetCopyLimit() - 1, isForRepair: true, obstructingSlots: lastingSlots}
	if job.files = files.Subtract(c.index.listFilesWithFreeSlot(state.volume)); job.files.IsEmpty() {
		job.slotCount--
		job.files = files.Intersect(c.listFilesWithReserve(state)).Intersect(c.index.listUnexpirableExcess(state.volume, job.slotCount))
	}
	if !job.files.IsEmpty() {
		c.runner.startTask(ctx, taskTrim, &state.work.cleanup, job.run, nil)
	}
}

// listFilesWithReserve returns the files whose last spare slot the policy does not spend: those with two reachable
// copies and one on a departed holder.
func (c *cleanupScheduler) listFilesWithReserve(state *volumeState) (files seqset.Set) {
	if c.Settings.Spare == 0 {
		return ""
	}
	for index := range state.volume.Holders {
		holder := &state.volume.Holders[index]
		if class := c.index.getAssessedClass(holder); class.includes(classCounted|classTrusted|classTimely) && !class.includes(classPresumed) {
			files = files.Union(state.volume.ListCopies(holder))
		}
	}
	return files.Intersect(state.reachable.listAtLeast(2))
}

// isEmptyHolder reports whether a holder occupies a slot for nothing, as after its disk was wiped. A damaged copy may
// be intact after a passing read error, so it keeps its slot until a repair needs that.
func isEmptyHolder(state *volumeState, holder *catalog.Holder) bool {
	volume := state.volume
	return holder.Missing == volume.Live && holder.Corrupt.IsEmpty() && holder.Undelivered.IsEmpty() && volume.Pending.IsEmpty() &&
		state.assessed == volume && state.reachable.listBelow(1).IsEmpty()
}

func makePlacementRequest(volume *catalog.Volume, holder *catalog.Holder) *wire.PlacementRequest {
	return &wire.PlacementRequest{VolumeId: volume.ID, Placement: holder.Placement}
}
