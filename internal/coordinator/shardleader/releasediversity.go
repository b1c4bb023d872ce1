package shardleader

import (
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// minDiverseLabels is the number of time zones, and of networks, that a release keeps.
const minDiverseLabels = 2

// diversityLoss describes the time zones, or the networks, of a volume's files without a leaving holder.
type diversityLoss struct {
	getLabel func(policy.Factors) int32
	// remaining is keyed by label.
	remaining groupCopies
	// files lose a label with that holder, and are left with fewer than minDiverseLabels.
	files seqset.Set
}

// listDiversityLosses returns the losses that have files. A departed holder keeps its label, because a zone is offline each night.
func (r *releaseScheduler) listDiversityLosses(volume *catalog.Volume, leaving *catalog.Holder) (losses []diversityLoss) {
	r.PeerTable.Read(func(table *peertable.Table) {
		for _, getLabel := range [...]func(policy.Factors) int32{
			func(factors policy.Factors) int32 { return factors.Zone },
			func(factors policy.Factors) int32 { return factors.Network },
		} {
			loss := diversityLoss{getLabel: getLabel, remaining: groupCopies{}}
			getHolderLabel := func(holder *catalog.Holder) int32 {
				return getLabel(table.Population.GetFactors(r.index.peers[holder.PeerID].Index))
			}
			for index := range volume.Holders {
				holder := &volume.Holders[index]
				if holder.PeerID != leaving.PeerID && r.index.getAssessedClass(holder).includes(classMember|classTrusted) &&
					!r.index.isReleasing(r.index.peers[holder.PeerID], volume.ID) {
					loss.remaining.add(getHolderLabel(holder), volume.ListCopies(holder))
				}
			}
			diverse := loss.remaining.countGroups(volume.Live).listAtLeast(minDiverseLabels)
			if loss.files = volume.ListCopies(leaving).Subtract(loss.remaining[getHolderLabel(leaving)]).Subtract(diverse); !loss.files.IsEmpty() {
				losses = append(losses, loss)
			}
		}
	})
	return losses
}

// planDiversityCopy returns the step that replaces a leaving holder's copies, if they are the files' only ones outside one time zone
// or network. It has no job if there are none, or if no online peer or no slot can replace them.
func (r *releaseScheduler) planDiversityCopy(state *volumeState, leaving *catalog.Holder, holders []remainingHolder) releaseStep {
	losses := r.listDiversityLosses(state.volume, leaving)
	if len(losses) == 0 {
		return releaseStep{}
	}
	withFreeSlot := r.index.listFilesWithFreeSlot(state.volume)
	return r.planReplacement(state, holders, func(peerID uint64, factors policy.Factors) (files seqset.Set) {
		for _, loss := range losses {
			files = files.Union(loss.files.Subtract(loss.remaining[loss.getLabel(factors)]))
		}
		if state.volume.FindPeer(peerID) == nil {
			return files.Intersect(withFreeSlot)
		}
		return files
	})
}
