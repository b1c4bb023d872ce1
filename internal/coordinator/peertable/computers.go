package peertable

import (
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// computerTable makes the peers of one computer one churn group, by giving them the time zone and network that one of them
// declares. In a trial cluster that would then have too few groups for any upload, each
// peer's own declaration applies.
type computerTable struct {
	// specs has each peer's declaration by its index, or nil.
	specs []*wire.PeerSpec
	// computerIDs has each peer's result of resolveComputerID by its index.
	computerIDs []uint64
	// boots has the entries by wire.PeerSpec.ComputerBootId.
	boots map[uint64]computerBoot
	// peers has the indexes by computer ID. The labels of the first apply.
	peers              map[uint64][]policy.PeerIndex
	isTrial, isApplied bool
}

// computerBoot is the computer ID that the peerCount peers of one running kernel share.
type computerBoot struct {
	computerID uint64
	peerCount  int
}

// getComputerID returns 0 if the peer's computer is unknown.
func (t *computerTable) getComputerID(index policy.PeerIndex) uint64 {
	if int(index) >= len(t.computerIDs) {
		return 0
	}
	return t.computerIDs[index]
}

// resolveComputerID replaces a peer's previous declaration with spec in t.boots, and returns the peer's computer ID.
// wire.PeerSpec.ComputerId depends on the address that one gateway sees, so the peers of one kernel take that of the first.
func (t *computerTable) resolveComputerID(previous, spec *wire.PeerSpec) uint64 {
	if boot := t.boots[previous.GetComputerBootId()]; boot.peerCount > 1 {
		boot.peerCount--
		t.boots[previous.ComputerBootId] = boot
	} else {
		delete(t.boots, previous.GetComputerBootId())
	}
	if spec.GetComputerBootId() == 0 {
		return spec.GetComputerId()
	}
	boot := t.boots[spec.ComputerBootId]
	if boot.peerCount++; boot.peerCount == 1 {
		boot.computerID = spec.ComputerId
	}
	t.boots[spec.ComputerBootId] = boot
	return boot.computerID
}

// getEffectiveSpec returns a peer's declaration, with the labels of its computer if isApplied is set.
func (t *computerTable) getEffectiveSpec(index policy.PeerIndex, isApplied bool) policy.PeerSpec {
	spec := convertSpec(t.specs[index])
	if peers := t.peers[t.computerIDs[index]]; isApplied && len(peers) > 1 {
		first := convertSpec(t.specs[peers[0]])
		spec.TimeZoneMinutes, spec.HasTimeZone, spec.Network = first.TimeZoneMinutes, first.HasTimeZone, first.Network
		spec.ComputerID = t.computerIDs[index]
	}
	return spec
}

// listGroups returns the labels of the computers other than excludedID, up to the number of groups that an upload needs.
func (t *computerTable) listGroups(excludedID uint64) map[policy.PeerSpec]bool {
	groups := map[policy.PeerSpec]bool{}
	for index := 0; index < len(t.specs) && len(groups) < policy.RequiredGroupCount; index++ {
		if t.specs[index] != nil && (excludedID == 0 || t.computerIDs[index] != excludedID) {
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
func (r *PeerTable) declarePeer(index policy.PeerIndex, spec *wire.PeerSpec) {
	t := &r.computers
	if t.peers == nil {
		t.peers, t.boots = map[uint64][]policy.PeerIndex{}, map[uint64]computerBoot{}
	}
	t.specs = append(t.specs, make([]*wire.PeerSpec, len(r.table.Peers)-len(t.specs))...)
	t.computerIDs = append(t.computerIDs, make([]uint64, len(t.specs)-len(t.computerIDs))...)
	changed := []policy.PeerIndex{index}
	previousID, computerID := t.computerIDs[index], t.resolveComputerID(t.specs[index], spec)
	if t.specs[index], t.computerIDs[index] = spec, computerID; previousID != computerID {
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
func (r *PeerTable) promoteOnlinePeer(computerID uint64) {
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
func (r *PeerTable) promoteMissingGroup(computerID uint64) {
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
func (r *PeerTable) applyLabels(changed []policy.PeerIndex) {
	t := &r.computers
	if isApplied := !t.isTrial || t.hasRequiredGroups(); isApplied != t.isApplied {
		t.isApplied = isApplied
		for other := range t.specs {
			if len(t.peers[t.computerIDs[other]]) > 1 {
				changed = append(changed, policy.PeerIndex(other))
			}
		}
	}
	for _, index := range changed {
		r.table.Population.UpdatePeer(index, t.getEffectiveSpec(index, t.isApplied))
		if peer, computerID := r.table.Peers[index], r.table.Population.GetComputerID(index); peer.ComputerID != computerID {
			peer.ComputerID = computerID
			r.shareRow(peer)
		}
	}
}
