// Package selection chooses each Raft group's log stores. It uses no I/O and no clock.
//
// A choice affects only availability and balance: the Raft leader moves a group to it by the protocol's change of stores.
package selection

import (
	"bytes"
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
	Address      string
	IsStandalone bool
	Health       Health
}

// Group is a Raft group and its current stores.
type Group struct {
	ID             uint32
	Voters, Stores []string
}

type rankedCandidate struct {
	address string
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
			ranked = append(ranked, rankedCandidate{candidate.Address, computeRank(group, candidate, isCurrent)})
		}
	}
	slices.SortFunc(ranked, func(a, b rankedCandidate) int { return bytes.Compare(a.rank, b.rank) })
	// A host with two of three stores would stop the group by failing alone. With a single host, that cannot be avoided.
	isSingleHost := !slices.ContainsFunc(ranked, func(other rankedCandidate) bool { return !logstore.SharesHost(other.address, ranked[0].address) })
	var chosen []string
	for _, candidate := range ranked {
		if len(chosen) < logstore.MaxStoreCount && (isSingleHost || !logstore.SharesHost(candidate.address, chosen...)) {
			chosen = append(chosen, candidate.address)
		}
	}
	slices.Sort(chosen)
	return chosen
}

// computeRank ends with a rendezvous hash, which spreads the groups over equal stores without any shared state.
func computeRank(group Group, candidate Candidate, isCurrent bool) []byte {
	var rank []byte
	for _, isWorse := range []bool{
		candidate.Health != Absent, // A restart moves nothing.
		candidate.Health == Lost,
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
