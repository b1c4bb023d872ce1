package shardleader

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// A distrusted or slow peer regains trust by passing audits, which need a copy. One that has none gets a single file,
// once a repair has no other destination.

const (
	// A peer gets a probe in minProbeInterval, doubled for each failed one up to maxProbeDoubles times.
	minProbeInterval = 30 * time.Second
	maxProbeDoubles  = 4
)

// lacksDestination reports whether no accepting peer can take a file. The planner must have been locked since its plan.
func (r *repairScheduler) lacksDestination(state *volumeState, generation uint64) bool {
	return !r.transfers.hasOutsideDestination(state, generation, 0) && !slices.ContainsFunc(state.volume.Holders, func(holder catalog.Holder) bool {
		peer := r.index.peers[holder.PeerID]
		return peer.IsOnline() && peer.Accepting && !state.isFailedDestination(peer.ID) && r.index.listReceivableFiles(state.volume, &holder).Contains(generation)
	})
}

// canProbe reports whether a peer would accept copies but for a distrust or slowness that this leader cannot audit.
func (p *peerState) canProbe() bool {
	return p.IsOnline() && p.CanStore && !p.Accepting && (p.trustProbe == nil || p.trustProbe.isReady()) && !slices.ContainsFunc(p.volumes, func(state *volumeState) bool {
		return !state.volume.ListCopies(state.volume.FindPeer(p.ID)).IsEmpty()
	})
}

// startTrustProbes follows the plan in which the repairs of states were due and did not start. The planner must still be locked.
func (r *repairScheduler) startTrustProbes(ctx context.Context, states []*volumeState) {
	if len(states) == 0 {
		return
	}
	var peers []*peerState
	for _, peer := range r.index.peerList {
		if peer.canProbe() {
			peers = append(peers, peer)
		}
	}
	for _, state := range states {
		if len(peers) > 0 && state.work.transfer.isReady() {
			r.startTrustProbe(ctx, state, peers)
		}
	}
}

// startTrustProbe sends a file to the first of peers that can take one.
func (r *repairScheduler) startTrustProbe(ctx context.Context, state *volumeState, peers []*peerState) {
	volume, files := state.volume, r.sampleFiles(state.work.belowFloor, 1)
	if !r.lacksDestination(state, files.GetMinimum()) {
		return
	}
	for _, peer := range peers {
		if !peer.canProbe() {
			continue
		}
		peer.trustProbe = cmp.Or(peer.trustProbe, &taskSlot{})
		job := &copyJob{volumeID: volume.ID, files: r.index.listFilesWithFreeSlot(volume), destination: catalog.Holder{PeerID: peer.ID, State: catalog.HolderStaged}}
		if holder := volume.FindPeer(peer.ID); holder != nil {
			job.files, job.destination = r.index.listReceivableFiles(volume, holder), *holder
		}
		job.files, job.sourcePeerIDs = job.files.Intersect(files), r.index.listSources(volume, files, peer.ID)
		if !job.files.IsEmpty() && r.transfers.startTransfer(ctx, taskRepair, state, peer.trustProbe, job, func(ctx context.Context) error { return r.writer.runTrustProbe(ctx, job) }, func(error) {
			peer.trustProbe.retryTime = time.Now().Add(minProbeInterval << min(peer.trustProbe.failureCount, maxProbeDoubles))
		}) {
			return
		}
	}
}

// runTrustProbe writes a job's file, and records the copy only if its destination then returns all of it.
func (w *copyWriter) runTrustProbe(ctx context.Context, job *copyJob) error {
	peerID, writeErr := job.destination.PeerID, w.writeCopies(ctx, job)
	readBack := &copyJob{volumeID: job.volumeID, files: job.copied, sourcePeerIDs: []uint64{peerID}}
	err := w.peerClient.probeRead(ctx, holderKey{job.volumeID, peerID}, job.copied, crypt.SealedChunkSize)
	if err == nil {
		err = w.copier.runCopyJob(ctx, readBack)
	}
	if job.copied = readBack.copied; !job.copied.IsEmpty() {
		w.PeerTable.NotePassedProbe(peerID)
	}
	w.recordTransfer(ctx, &catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{job.describeProgress()}, RepairBytes: job.transferredBytes + readBack.transferredBytes})
	return cmp.Or(writeErr, err)
}
