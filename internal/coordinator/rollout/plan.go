// Package rollout decides when each peer is offered a release. It runs on the root group's leader.
//
// Each platform proceeds in stages of whole churn groups. A peer is unproven from its offer, which is committed before it is
// sent, until it has run the release for the soak time and passed an audit. A stage starts only while few of the platform's peers are unproven or
// have failed, and never includes a peer without which a file would have reachable copies only on unproven peers.
package rollout

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/mod/semver"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A stage has stageGrowth peers for each healthy one, and 1/minStageDivisor to 1/maxStageDivisor of the platform's peers.
	stageGrowth     = 3
	minStageDivisor = 100
	maxStageDivisor = 4
	// A stage starts while at most 1/toleranceDivisor of the peers that accepted an offer are not healthy.
	toleranceDivisor = 10
	// A stage has spareCandidates further candidates, besides twice its size, to replace those that shards keep.
	spareCandidates = 64
	// A peer fails after maxFailedAudits, in separate steps and without a restart.
	maxFailedAudits = 3
)

// Peer is what the rollout knows of a peer.
type Peer struct {
	ID, BootID          uint64
	Spec                *wire.PeerSpec
	ChurnGroup          string
	IsOnline, IsExpired bool
	// IsDistrusted reports that the peer fails audits.
	IsDistrusted bool
}

// plan is the state of a rollout at one time. Its methods do no I/O.
type plan struct {
	rollout *wire.Rollout
	// platforms are those for which the release has an archive.
	platforms []string
	peers     []Peer
	progress  map[uint64]*wire.PeerUpdate
	nowMs     int64
	// changes are the entries of progress that are not committed yet.
	changes []*wire.PeerUpdate
}

func (p *plan) setProgress(update *wire.PeerUpdate) {
	update.ChangedMs, update.HadCopies = p.nowMs, update.HadCopies || p.progress[update.PeerId].GetHadCopies()
	p.progress[update.PeerId], p.changes = update, append(p.changes, update)
}

func (p *plan) needsRelease(peer Peer) bool {
	return wire.IsEarlierVersion(peer.Spec.GetProgramVersion(), p.rollout.Version)
}

func isUnproven(update *wire.PeerUpdate) bool {
	return update != nil && (update.State == wire.PeerUpdate_STATE_OFFERED || update.State == wire.PeerUpdate_STATE_UPDATED)
}

// mayBeOnTrial reports whether a peer is unproven, has changed its state within the length of a trial, or reports a trial, which
// counts only the time for which it serves.
func (p *plan) mayBeOnTrial(peer Peer) bool {
	update := p.progress[peer.ID]
	return isUnproven(update) || update != nil && (p.nowMs-update.ChangedMs < trialSoakTimes*p.rollout.SoakMs || peer.IsOnline && peer.Spec.GetIsOnTrial())
}

func newAuditFailure(peerID uint64) *wire.PeerUpdate {
	return &wire.PeerUpdate{PeerId: peerID, State: wire.PeerUpdate_STATE_FAILED, Reason: wire.ReasonFailsAudits}
}

// observePeers advances the peers that are online. A restart begins the soak time again, so a program that
// keeps crashing never becomes healthy. A peer that has returned to its previous program gets the offer again, even if it was
// healthy, and answers with the cause or continues its trial. It returns the peers whose soak time has ended.
func (p *plan) observePeers() (soakedIDs []uint64) {
	for _, peer := range p.peers {
		switch update := p.progress[peer.ID]; {
		case update == nil || !semver.IsValid(peer.Spec.GetProgramVersion()):
		// The version decides, because a peer that has just started the release declines a repeated offer.
		case update.State == wire.PeerUpdate_STATE_DECLINED && !p.needsRelease(peer):
			p.setProgress(&wire.PeerUpdate{PeerId: peer.ID, State: wire.PeerUpdate_STATE_UPDATED, BootId: peer.BootID})
		case !peer.IsOnline:
		case p.needsRelease(peer):
			if update.State == wire.PeerUpdate_STATE_UPDATED || update.State == wire.PeerUpdate_STATE_HEALTHY {
				p.setProgress(&wire.PeerUpdate{PeerId: peer.ID, State: wire.PeerUpdate_STATE_OFFERED})
			}
		case update.State == wire.PeerUpdate_STATE_HEALTHY && peer.IsDistrusted && p.mayBeOnTrial(peer):
			p.setProgress(newAuditFailure(peer.ID))
		case !isUnproven(update):
		case update.State == wire.PeerUpdate_STATE_OFFERED || update.BootId != peer.BootID:
			p.setProgress(&wire.PeerUpdate{PeerId: peer.ID, State: wire.PeerUpdate_STATE_UPDATED, BootId: peer.BootID, IsWaived: update.IsWaived})
		case p.nowMs-update.ChangedMs < p.rollout.SoakMs: // The distrust may still be due to the previous program.
		case peer.IsDistrusted:
			p.setProgress(newAuditFailure(peer.ID))
		default:
			soakedIDs = append(soakedIDs, peer.ID)
		}
	}
	return soakedIDs
}

// recordAudits makes healthy the peers that have returned a copy, or have never had one. A peer that has lost all its copies fails.
func (p *plan) recordAudits(peerIDs []uint64, results map[uint64]wire.AuditResult) {
	for _, peerID := range peerIDs {
		update := p.progress[peerID]
		switch result, hasCopies := results[peerID]; {
		case result == wire.AuditResult_AUDIT_RESULT_PASSED || !hasCopies && !update.HadCopies:
			p.setProgress(&wire.PeerUpdate{PeerId: peerID, State: wire.PeerUpdate_STATE_HEALTHY})
		case hasCopies && result == wire.AuditResult_AUDIT_RESULT_UNDECIDED:
		case update.FailedAuditCount+1 >= maxFailedAudits:
			p.setProgress(newAuditFailure(peerID))
		default:
			update.FailedAuditCount++
			p.changes = append(p.changes, update) // ChangedMs stays the start of the soak time.
		}
	}
}

// waivePeers lets the rollout continue without the peers that have failed or are missing.
func (p *plan) waivePeers() {
	for _, peer := range p.peers {
		if update := p.progress[peer.ID]; update.GetState() == wire.PeerUpdate_STATE_FAILED || isUnproven(update) && !peer.IsOnline {
			update.IsWaived = true
			p.setProgress(update)
		}
	}
}

// isRemaining reports whether a peer awaits a stage. One that declined is asked again after the soak time.
func (p *plan) isRemaining(peer Peer) bool {
	update := p.progress[peer.ID]
	return peer.Spec.GetAcceptsUpdates() && !peer.IsExpired && p.needsRelease(peer) && (update == nil || update.State == wire.PeerUpdate_STATE_HEALTHY ||
		update.State == wire.PeerUpdate_STATE_DECLINED && p.nowMs-update.ChangedMs >= p.rollout.SoakMs)
}

// summarizePlatform also returns the platform's peers that have not expired.
func (p *plan) summarizePlatform(platform string) (summary *wire.PlatformRollout, activePeers []Peer) {
	summary = &wire.PlatformRollout{Platform: platform}
	var failedMs, declinedMs int64
	for _, peer := range p.peers {
		if peer.Spec.GetPlatform() != platform {
			continue
		}
		if !peer.IsExpired {
			activePeers = append(activePeers, peer)
		}
		switch update := p.progress[peer.ID]; {
		case update.GetState() == wire.PeerUpdate_STATE_DECLINED:
			if summary.DeclinedCount++; update.ChangedMs >= declinedMs {
				summary.DeclineReason, declinedMs = update.Reason, update.ChangedMs
			}
		case p.isRemaining(peer):
			summary.RemainingCount++
		case update == nil:
		case update.IsWaived:
			summary.WaivedCount++
		case update.State == wire.PeerUpdate_STATE_FAILED:
			if summary.FailedCount++; update.ChangedMs >= failedMs {
				summary.FailureReason, failedMs = update.Reason, update.ChangedMs
			}
		case update.State == wire.PeerUpdate_STATE_HEALTHY:
			summary.HealthyCount++
		case peer.IsOnline:
			summary.SoakingCount++
		default:
			summary.MissingCount++
		}
	}
	summary.State = classifySummary(summary)
	return summary, activePeers
}

// The values of wire.PlatformRollout.State.
const (
	stateRunning  = "running"
	stateWaiting  = "waiting"
	stateStopped  = "stopped"
	stateComplete = "complete"
)

func classifySummary(summary *wire.PlatformRollout) string {
	unprovenCount := summary.SoakingCount + summary.MissingCount
	toleratedCount := (summary.HealthyCount + summary.FailedCount + unprovenCount) / toleranceDivisor
	switch {
	case summary.FailedCount > toleratedCount:
		return stateStopped
	case summary.FailedCount+unprovenCount > toleratedCount:
		return stateWaiting
	case summary.RemainingCount+unprovenCount == 0:
		return stateComplete
	}
	return stateRunning
}

// stage is the next stage of one platform: the first size candidates that no shard keeps.
type stage struct {
	candidateIDs []uint64
	size         int
}

// listStages returns the stages that may start.
func (p *plan) listStages() (stages []stage) {
	for _, platform := range p.platforms {
		summary, peers := p.summarizePlatform(platform)
		size := max(min(stageGrowth*int(summary.HealthyCount), len(peers)/maxStageDivisor), len(peers)/minStageDivisor, 1)
		peers = slices.DeleteFunc(peers, func(peer Peer) bool { return !peer.IsOnline || !p.isRemaining(peer) })
		if summary.State == stateStopped || summary.State == stateWaiting || len(peers) == 0 {
			continue
		}
		// Each release takes the churn groups in another order, and those that declined before come last.
		getGroupRank := func(peer Peer) uint64 { return xxhash.Sum64String(p.rollout.Version + peer.ChurnGroup) }
		slices.SortFunc(peers, func(left, right Peer) int {
			return cmp.Or(cmp.Compare(p.progress[left.ID].GetChangedMs(), p.progress[right.ID].GetChangedMs()),
				cmp.Compare(getGroupRank(left), getGroupRank(right)), cmp.Compare(left.ID, right.ID))
		})
		next := stage{size: size}
		for _, peer := range peers[:min(len(peers), 2*size+spareCandidates)] {
			next.candidateIDs = append(next.candidateIDs, peer.ID)
		}
		stages = append(stages, next)
	}
	return stages
}

func (p *plan) listUnprovenPeers() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p.progress)), func(peerID uint64) bool { return !isUnproven(p.progress[peerID]) })
}

func (p *plan) startStage(next stage, isKept, isHolder map[uint64]bool) {
	peerIDs := slices.DeleteFunc(next.candidateIDs, func(peerID uint64) bool { return isKept[peerID] })
	for _, peerID := range peerIDs[:min(len(peerIDs), next.size)] {
		p.setProgress(&wire.PeerUpdate{PeerId: peerID, State: wire.PeerUpdate_STATE_OFFERED, HadCopies: isHolder[peerID]})
	}
}

// listWithdrawals returns the peers that still run the release with which they have failed their audits.
func (p *plan) listWithdrawals() (peerIDs []uint64) {
	for _, peer := range p.peers {
		update := p.progress[peer.ID]
		if update.GetState() == wire.PeerUpdate_STATE_FAILED && p.mayBeOnTrial(peer) && peer.IsOnline && peer.Spec.GetProgramVersion() == p.rollout.Version {
			peerIDs = append(peerIDs, peer.ID)
		}
	}
	return peerIDs
}

// listOffers returns the peers to send the release to. An offer is repeated until the peer is updated, fails or declines.
func (p *plan) listOffers() (peerIDs []uint64) {
	for _, peer := range p.peers {
		if isUnproven(p.progress[peer.ID]) && peer.IsOnline && p.needsRelease(peer) {
			peerIDs = append(peerIDs, peer.ID)
		}
	}
	return peerIDs
}
