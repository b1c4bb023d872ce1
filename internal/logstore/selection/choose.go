// Package selection chooses each Raft group's log stores. It uses no I/O and no clock.
//
// A choice affects only availability and balance: the Raft leader moves a group to it by the protocol's change of stores.
package selection

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/logstore"
)

// Health is a store's fitness for one group.
type Health int

const (
	// Absent is the health of a store that has been silent or failing, for less than ReplacementTimeout.
	Absent Health = iota
	// Started is that of a store that has been available for less than SettlingTime.
	Started
	// Settled is that of a store that has been available for longer.
	Settled
	// Lost is that of a store that has been absent for ReplacementTimeout.
	Lost
	// Retired is that of a store that an operator has removed.
	Retired
)

// Candidate is a store that a group could use.
type Candidate struct {
	Address string
	// Site is empty for a store that shares a site with no other.
	Site         string
	IsStandalone bool
	Health       Health
}

// Group is a Raft group and its current stores.
type Group struct {
	ID             uint32
	Voters, Stores []string
	// PrimarySite is the site that has most of the voters, or empty. The group cannot survive its loss anyway.
	PrimarySite string
}

type rankedCandidate struct {
	Candidate
	// A lower rank is better.
	rank []byte
}

// ChooseStores returns the stores that group should have, sorted. candidates must include the current stores.
// The result is empty if there is no usable store.
func ChooseStores(group Group, candidates []Candidate) []string {
	var ranked []rankedCandidate
	for _, candidate := range candidates {
		isAvailable, isCurrent := candidate.Health == Started || candidate.Health == Settled, slices.Contains(group.Stores, candidate.Address)
		if isAvailable || isCurrent && candidate.Health != Retired {
			ranked = append(ranked, rankedCandidate{candidate, computeRank(group, candidate, isCurrent)})
		}
	}
	// A host with two of three stores would stop the group by failing alone. With a single host, that cannot be avoided.
	isSingleHost := !slices.ContainsFunc(ranked, func(other rankedCandidate) bool { return !logstore.SharesHost(other.Address, ranked[0].Address) })
	var chosen []string
	for chosenCounts := map[string]int{}; len(chosen) < logstore.MaxStoreCount && len(ranked) > 0; {
		best := slices.MinFunc(ranked, func(a, b rankedCandidate) int {
			return cmp.Or(cmp.Compare(computeSiteRank(a.Candidate, chosenCounts), computeSiteRank(b.Candidate, chosenCounts)), bytes.Compare(a.rank, b.rank))
		})
		chosen = append(chosen, best.Address)
		chosenCounts[best.Site]++
		ranked = slices.DeleteFunc(ranked, func(other rankedCandidate) bool {
			return other.Address == best.Address || !isSingleHost && logstore.SharesHost(other.Address, best.Address)
		})
	}
	slices.Sort(chosen)
	return chosen
}

// computeSiteRank takes precedence over computeRank. So a lost store is replaced only within its site or in one that the group
// lacks: otherwise each long outage of a site would give another one a write quorum, whose loss would then stop the group.
func computeSiteRank(candidate Candidate, chosenCounts map[string]int) int {
	switch {
	case candidate.Health == Absent: // A restart moves nothing.
		return -1
	case candidate.Site != "":
		return chosenCounts[candidate.Site]
	case candidate.Health == Lost:
		return logstore.MaxStoreCount
	}
	return 0
}

// computeRank ends with a rendezvous hash, which spreads the groups over equal stores without any shared state.
func computeRank(group Group, candidate Candidate, isCurrent bool) []byte {
	var rank []byte
	for _, isWorse := range []bool{
		candidate.Health == Lost,
		group.PrimarySite != "" && candidate.Site != group.PrimarySite,
		logstore.SharesHost(candidate.Address, group.Voters...),
		!candidate.IsStandalone,
		candidate.Health == Started && !isCurrent,
	} {
		if isWorse {
			rank = append(rank, 1)
		} else {
			rank = append(rank, 0)
		}
	}
	hash := sha256.Sum256(binary.BigEndian.AppendUint32([]byte(candidate.Address), group.ID))
	return append(rank, hash[:]...)
}
