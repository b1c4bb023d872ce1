package roster

import (
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// computerTable makes the peers of one computer one churn group, by giving them the time zone and network that one of them
// declares. In a cluster that would then have too few groups for any upload, such as a trial on one machine, each
// peer's own declaration applies.
type computerTable struct {
	// specs has each peer's declaration by its index, or nil.
	specs []*wire.PeerSpec
	// peers has the indexes by wire.PeerSpec.ComputerId. The labels of the first apply.
	peers     map[uint64][]policy.PeerIndex
	isApplied bool
}

// getEffectiveSpec returns a peer's declaration, with the labels of its computer if isApplied is set.
func (t *computerTable) getEffectiveSpec(index policy.PeerIndex, isApplied bool) policy.PeerSpec {
	spec := convertSpec(t.specs[index])
	if peers := t.peers[t.specs[index].GetComputerId()]; isApplied && len(peers) > 1 {
		first := convertSpec(t.specs[peers[0]])
		spec.TimeZoneMinutes, spec.HasTimeZone, spec.Network = first.TimeZoneMinutes, first.HasTimeZone, first.Network
	}
	return spec
}

// listGroups returns the labels of the computers other than excludedID, up to the number of groups that an upload needs.
func (t *computerTable) listGroups(excludedID uint64) map[policy.PeerSpec]bool {
	groups := map[policy.PeerSpec]bool{}
	for index := 0; index < len(t.specs) && len(groups) < policy.RequiredGroupCount; index++ {
		if t.specs[index] != nil && (excludedID == 0 || t.specs[index].ComputerId != excludedID) {
			groups[getLabels(t.getEffectiveSpec(policy.PeerIndex(index), true))] = true
		}
	}
	return groups
}

func getLabels(spec policy.PeerSpec) policy.PeerSpec {
	return policy.PeerSpec{TimeZoneMinutes: spec.TimeZoneMinutes, HasTimeZone: spec.HasTimeZone, Network: strings.ToLower(spec.Network)}
}

// hasRequiredGroups reports whether the computers' labels span the groups that an upload needs.
func (t *computerTable) hasRequiredGroups() bool {
	return len(t.listGroups(0)) == policy.RequiredGroupCount
}

// declarePeer passes a new declaration to the population, for the peer and for those whose labels it changes.
func (r *Roster) declarePeer(index policy.PeerIndex, spec *wire.PeerSpec) {
	t := &r.computers
	if t.peers == nil {
		t.peers = map[uint64][]policy.PeerIndex{}
	}
	t.specs = append(t.specs, make([]*wire.PeerSpec, len(r.table.Peers)-len(t.specs))...)
	changed := []policy.PeerIndex{index}
	previousID, computerID := t.specs[index].GetComputerId(), spec.GetComputerId()
	if t.specs[index] = spec; previousID != computerID {
		t.peers[previousID] = slices.DeleteFunc(t.peers[previousID], func(other policy.PeerIndex) bool { return other == index })
		if changed = append(changed, t.peers[previousID]...); len(t.peers[previousID]) == 0 {
			delete(t.peers, previousID)
		}
		if computerID != 0 {
			t.peers[computerID] = append(t.peers[computerID], index)
		}
	}
	r.applyLabels(append(changed, t.peers[computerID]...))
	r.promoteOnlinePeer(computerID)
}

// promoteOnlinePeer takes a computer's labels from one of its online peers, because any other may be gone for good.
func (r *Roster) promoteOnlinePeer(computerID uint64) {
	peers := r.computers.peers[computerID]
	if position := slices.IndexFunc(peers, func(index policy.PeerIndex) bool { return r.table.Peers[index].IsOnline() }); position > 0 {
		peers[0], peers[position] = peers[position], peers[0]
		r.applyLabels(slices.Clone(peers))
	}
	if !r.computers.isApplied && len(peers) > 1 && len(r.computers.specs)-len(peers) >= policy.RequiredGroupCount-1 {
		r.promoteMissingGroup(computerID)
	}
}

// promoteMissingGroup takes a computer's labels from an online peer whose group is the one that the computers lack.
// Otherwise the order in which its peers went offline would decide whether they count as one computer.
func (r *Roster) promoteMissingGroup(computerID uint64) {
	t := &r.computers
	peers, groups := t.peers[computerID], t.listGroups(computerID)
	if len(groups) != policy.RequiredGroupCount-1 {
		return
	}
	if position := slices.IndexFunc(peers, func(index policy.PeerIndex) bool {
		return r.table.Peers[index].IsOnline() && !groups[getLabels(convertSpec(t.specs[index]))]
	}); position > 0 {
		peers[0], peers[position] = peers[position], peers[0]
		r.applyLabels(slices.Clone(peers))
	}
}

// applyLabels passes to the population the labels of changed, and of every peer that they affect.
func (r *Roster) applyLabels(changed []policy.PeerIndex) {
	t := &r.computers
	if isApplied := t.hasRequiredGroups(); isApplied != t.isApplied {
		t.isApplied = isApplied
		for other := range t.specs {
			if len(t.peers[t.specs[other].GetComputerId()]) > 1 {
				changed = append(changed, policy.PeerIndex(other))
			}
		}
	}
	for _, index := range changed {
		r.table.Population.UpdatePeer(index, t.getEffectiveSpec(index, t.isApplied))
	}
}
