package wire

import (
	"cmp"
	"fmt"
	"slices"
)

// AssignGroups spreads every group's voters over the coordinators, so that their replica counts differ by at most one.
// It keeps existing voters unless that balance needs a move, and then balances the preferred leaders, which moves no
// replica. The result depends only on the directory.
//
// Each coordinator that is not a voter of the root group is its learner, so that all have the directory and the uptime
// history. A removed coordinator stays a learner until it is released, because it needs both while it has replicas.
//
// It first raises the replica count toward IntendedReplicaCount, as far as the coordinators allow.
func (d *Directory) AssignGroups() error {
	// A new directory shares its caller's settings, which other goroutines may read.
	if raisedCount := min(d.IntendedReplicaCount, ChooseReplicaCount(len(d.CoordinatorAddresses))); raisedCount > d.Settings.ReplicaCount {
		d.Settings.ReplicaCount = raisedCount
	}
	addresses, replicaCount := d.CoordinatorAddresses, int(d.Settings.ReplicaCount)
	if len(addresses) < replicaCount {
		return fmt.Errorf("%d replicas need as many coordinators, but there would be %d", replicaCount, len(addresses))
	}
	a := &assignment{addresses: addresses, previous: d.Groups, voterCounts: map[string]int{}}
	if len(a.previous) == 0 {
		for groupID := range 1 + int(d.Settings.ShardCount) {
			start := groupID % len(addresses)
			a.previous = append(a.previous, &GroupMembers{Voters: slices.Concat(addresses[start:], addresses[:start])[:replicaCount]})
		}
	}
	a.fillVacancies(replicaCount)
	for a.moveVoter() {
	}
	for a.moveLeader() {
	}
	root := a.groups[RootGroup]
	for _, address := range slices.Concat(addresses, a.previous[RootGroup].ListAddresses()) {
		if !slices.Contains(root.ListAddresses(), address) {
			root.Learners = append(root.Learners, address)
		}
	}
	d.Groups = a.groups
	return nil
}

// ListAddresses returns the voters, then the learners.
func (m *GroupMembers) ListAddresses() []string { return slices.Concat(m.GetVoters(), m.GetLearners()) }

// ListCoordinators returns CoordinatorAddresses and the removed coordinators that are not released yet. Those may
// still lead any group, so this is the list in which to look for a leader. d may be nil.
func (d *Directory) ListCoordinators() []string {
	addresses := slices.Clip(d.GetCoordinatorAddresses())
	if groups := d.GetGroups(); len(groups) > 0 {
		for _, address := range groups[RootGroup].GetLearners() {
			if !slices.Contains(addresses, address) {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses
}

// assignment is the working state of AssignGroups.
type assignment struct {
	addresses        []string
	previous, groups []*GroupMembers
	voterCounts      map[string]int
}

// sortAddresses returns the coordinators in ascending order of counts.
func (a *assignment) sortAddresses(counts map[string]int) []string {
	return slices.SortedStableFunc(slices.Values(a.addresses), func(left, right string) int { return cmp.Compare(counts[left], counts[right]) })
}

// fillVacancies replaces each removed voter with the least loaded coordinator that the group lacks, and adds voters up to replicaCount.
func (a *assignment) fillVacancies(replicaCount int) {
	for _, previous := range a.previous {
		a.groups = append(a.groups, &GroupMembers{Voters: slices.Clone(previous.Voters)})
		for _, address := range previous.Voters {
			a.voterCounts[address]++
		}
	}
	for _, group := range a.groups {
		group.Voters = append(group.Voters, make([]string, max(replicaCount-len(group.Voters), 0))...)
		for index, voter := range group.Voters {
			if !slices.Contains(a.addresses, voter) {
				candidates := slices.DeleteFunc(a.sortAddresses(a.voterCounts), func(address string) bool { return slices.Contains(group.Voters, address) })
				group.Voters[index] = candidates[0]
				a.voterCounts[candidates[0]]++
			}
		}
	}
}

// moveVoter moves one replica toward balance, and reports false if the replicas are balanced. It prefers a replica that
// is being moved anyway.
func (a *assignment) moveVoter() bool {
	sorted := a.sortAddresses(a.voterCounts)
	for _, allowsNewMove := range []bool{false, true} {
		for _, source := range slices.Backward(sorted) {
			for _, destination := range sorted {
				if a.voterCounts[source]-a.voterCounts[destination] < 2 {
					break
				}
				for groupID, group := range slices.Backward(a.groups) {
					index := slices.Index(group.Voters, source)
					if index < 0 || slices.Contains(group.Voters, destination) || !allowsNewMove && slices.Contains(a.previous[groupID].Voters, source) {
						continue
					}
					group.Voters[index] = destination
					a.voterCounts[source]--
					a.voterCounts[destination]++
					return true
				}
			}
		}
	}
	return false
}

// moveLeader passes one preferred leadership, along a chain of groups, to a coordinator that has at least two fewer.
// It reports false if there is no such chain.
func (a *assignment) moveLeader() bool {
	leaderCounts := map[string]int{}
	for _, group := range a.groups {
		leaderCounts[group.Voters[0]]++
	}
	var transferLeadership func(source string, maxCount int, isVisited map[string]bool) bool
	transferLeadership = func(source string, maxCount int, isVisited map[string]bool) bool {
		isVisited[source] = true
		for _, allowsChain := range []bool{false, true} {
			for _, group := range a.groups {
				for index, voter := range group.Voters {
					if group.Voters[0] == source && !isVisited[voter] &&
						(leaderCounts[voter] <= maxCount || allowsChain && transferLeadership(voter, maxCount, isVisited)) {
						group.Voters[0], group.Voters[index] = voter, source
						return true
					}
				}
			}
		}
		return false
	}
	for _, source := range slices.Backward(a.sortAddresses(leaderCounts)) {
		if transferLeadership(source, leaderCounts[source]-2, map[string]bool{}) {
			return true
		}
	}
	return false
}
