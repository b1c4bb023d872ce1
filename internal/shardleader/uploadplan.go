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
// to the target count. It starts or renews the generation's timeout.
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
			isWritable := holder.IsWritable() && !l.listUnwritableFiles(table, volume, holder.PeerID).Contains(file.Generation)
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
	// A refused upload of known content must not keep the volume's empty holders from being dropped.
	if !isKnown || plan.isComplete() {
		l.uploads[uploadKey{file.VolumeId, file.Generation}] = time.Now()
	}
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
