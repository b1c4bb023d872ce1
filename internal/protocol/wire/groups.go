package wire

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"
)

// AssignGroups spreads each group's voters over the sites as evenly as the coordinators allow. Within that rule it balances
// the coordinators' replica counts, which without sites differ by at most one. It keeps existing voters unless either needs
// a move, and then balances the preferred leaders, which moves no replica. The result depends only on the directory.
//
// Each coordinator that is not a voter of the root group is its learner, so that all have the directory and the uptime
// history. A removed coordinator stays a learner until it is released, because it needs both while it has replicas.
//
// It first adapts the replica count to the coordinators, unless an operator has chosen it.
func (d *Directory) AssignGroups() error {
	// A new directory shares its caller's settings, which other goroutines may read.
	if count := d.computeReplicaCount(); count != d.Settings.ReplicaCount {
		d.Settings = proto.CloneOf(d.Settings)
		d.Settings.ReplicaCount = count
	}
	addresses, replicaCount := d.CoordinatorAddresses, int(d.Settings.ReplicaCount)
	if len(addresses) < replicaCount {
		return fmt.Errorf("%d replicas need as many coordinators, but there would be %d", replicaCount, len(addresses))
	}
	a := &assignment{
		addresses: addresses, sites: d.ServerSites, primarySite: d.choosePrimarySite(), previous: d.Groups, voterCounts: map[string]int{},
	}
	if len(a.previous) == 0 {
		for groupID := range 1 + int(d.Settings.ShardCount) {
			start := groupID % len(addresses)
			a.previous = append(a.previous, &GroupMembers{Voters: slices.Concat(addresses[start:], addresses[:start])[:replicaCount]})
		}
	}
	a.fillVacancies(replicaCount)
	for _, group := range a.groups {
		for a.spreadVoter(group) {
		}
	}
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
	sites            map[string]string
	primarySite      string
	previous, groups []*GroupMembers
	voterCounts      map[string]int
}

// sortAddresses returns the coordinators in ascending order of counts.
func (a *assignment) sortAddresses(counts map[string]int) []string {
	return slices.SortedStableFunc(slices.Values(a.addresses), func(left, right string) int { return cmp.Compare(counts[left], counts[right]) })
}

// computeSiteCost returns what address costs as the voter at index of group: 2 for each other voter in its site, and 1 outside
// the primary site. Without sites it is always 0.
func (a *assignment) computeSiteCost(group *GroupMembers, index int, address string) (cost int) {
	site := a.sites[address]
	for otherIndex, other := range group.Voters {
		if site != "" && otherIndex != index && a.sites[other] == site && slices.Contains(a.addresses, other) {
			cost += 2
		}
	}
	if a.primarySite != "" && site != a.primarySite {
		cost++
	}
	return cost
}

// findSubstitute returns the least loaded of the coordinators that group lacks and that have the lowest site cost at index, or "".
func (a *assignment) findSubstitute(group *GroupMembers, index int) string {
	candidates := slices.DeleteFunc(a.sortAddresses(a.voterCounts), func(address string) bool { return slices.Contains(group.Voters, address) })
	if len(candidates) == 0 {
		return ""
	}
	return slices.MinFunc(candidates, func(left, right string) int {
		return cmp.Compare(a.computeSiteCost(group, index, left), a.computeSiteCost(group, index, right))
	})
}

func (a *assignment) replaceVoter(group *GroupMembers, index int, address string) {
	a.voterCounts[group.Voters[index]]--
	a.voterCounts[address]++
	group.Voters[index] = address
}

// fillVacancies gives each group replicaCount voters, none of which is a removed coordinator.
func (a *assignment) fillVacancies(replicaCount int) {
	for _, previous := range a.previous {
		a.groups = append(a.groups, &GroupMembers{Voters: slices.Clone(previous.Voters)})
		for _, address := range previous.Voters {
			a.voterCounts[address]++
		}
	}
	for _, group := range a.groups {
		for len(group.Voters) > replicaCount {
			index := a.rankVoters(group)[0]
			a.voterCounts[group.Voters[index]]--
			group.Voters = slices.Delete(group.Voters, index, index+1)
		}
		group.Voters = append(group.Voters, make([]string, replicaCount-len(group.Voters))...)
		for index, voter := range group.Voters {
			if !slices.Contains(a.addresses, voter) {
				a.replaceVoter(group, index, a.findSubstitute(group, index))
			}
		}
	}
}

// rankVoters returns the indexes of a group's voters in the order in which they should leave it: removed coordinators,
// and then by descending site cost and load.
func (a *assignment) rankVoters(group *GroupMembers) []int {
	indexes, costs := make([]int, len(group.Voters)), make([]int, len(group.Voters))
	for index, voter := range group.Voters {
		if indexes[index], costs[index] = index, math.MaxInt; slices.Contains(a.addresses, voter) {
			costs[index] = a.computeSiteCost(group, index, voter)
		}
	}
	slices.SortStableFunc(indexes, func(left, right int) int {
		return cmp.Or(cmp.Compare(costs[right], costs[left]), cmp.Compare(a.voterCounts[group.Voters[right]], a.voterCounts[group.Voters[left]]))
	})
	return indexes
}

// spreadVoter moves one of a group's voters to a better site, and reports false if there is none.
func (a *assignment) spreadVoter(group *GroupMembers) bool {
	for _, index := range a.rankVoters(group) {
		substitute := a.findSubstitute(group, index)
		if substitute != "" && a.computeSiteCost(group, index, substitute) < a.computeSiteCost(group, index, group.Voters[index]) {
			a.replaceVoter(group, index, substitute)
			return true
		}
	}
	return false
}

// moveVoter moves one replica toward balance, but to no worse site, and reports false if there is no such move. It prefers
// a replica that is being moved anyway.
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
					if a.computeSiteCost(group, index, destination) <= a.computeSiteCost(group, index, source) {
						a.replaceVoter(group, index, destination)
						return true
					}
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
