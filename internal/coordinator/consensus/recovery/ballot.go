// Package recovery has the rules that keep a Raft group's history from going back when disks are old or empty: the state query,
// the cold start, and the gate that log stores put before the state machine. ../README.md gives their reasons.
//
// The package does no I/O and reads no clock or random number, so a replica and the simulation run the same code.
// Nothing in it is safe for concurrent use.
package recovery

import (
	"cmp"

	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

// A Raft term consists, from its highest bit, of a 32-bit counter, a 16-bit suffix and a 16-bit count of elections.
// A ballot is a term whose count of elections is zero.
const (
	electionBits = 16
	counterShift = 32

	// TrustedSuffix is the bit of a suffix that marks a cold start which needed Options.TrustsDisk. The others are random.
	TrustedSuffix = 1 << 15

	// FirstBallot is above every term of a release without ballots, which could be a Unix time in milliseconds.
	FirstBallot = 1 << 48
)

// GetBallot returns the ballot of term.
func GetBallot(term uint64) uint64 { return term >> electionBits << electionBits }

// IsTrusted reports whether the ballot of term has TrustedSuffix.
func IsTrusted(term uint64) bool { return term>>electionBits&TrustedSuffix != 0 }

// MakeBallotAbove returns a ballot whose counter is higher than that of term.
func MakeBallotAbove(term uint64, suffix uint16) uint64 {
	return max(term>>counterShift+1, FirstBallot>>counterShift)<<counterShift | uint64(suffix)<<electionBits
}

// MakeLossBallot returns the ballot with which a history continues after an accepted loss. It is above knownTerm, and above
// every ballot of a history that had fewer cold starts than seconds.
func MakeLossBallot(unixSeconds, knownTerm uint64) uint64 {
	return MakeBallotAbove(max(unixSeconds<<counterShift, knownTerm), 0)
}

// EntryID identifies a log entry.
type EntryID struct{ Term, Index uint64 }

// GetEntryID returns position without its hash.
func GetEntryID(position *logstorepb.Position) EntryID {
	return EntryID{position.GetTerm(), position.GetIndex()}
}

// Encode returns a position without a hash.
func (e EntryID) Encode() *logstorepb.Position {
	return &logstorepb.Position{Term: e.Term, Index: e.Index}
}

// IsBefore reports whether a log that ends at e is less up to date than one that ends at other.
func (e EntryID) IsBefore(other EntryID) bool {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Index, other.Index)) < 0
}

func selectLater(a, b EntryID) EntryID {
	if a.IsBefore(b) {
		return b
	}
	return a
}
