// Package logstore has the protocol of the log stores, which sync every catalog entry before a replica applies it.
//
// The rules in this package use no I/O and no clock. The store on disk (package store), the leader's side (package
// replicator) and the simulation of the recovery all run them.
//
// Invariants of a store, for each group:
//   - Its ballot never decreases, and it accepts nothing from a lower one.
//   - Its entries form one hash chain from its older snapshot.
//   - It truncates only a conflicting tail of an earlier ballot, and an applied entry only after an accepted loss.
//
// Messages are immutable once they are passed to this package or returned from it.
package logstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

const (
	// HashSize is the length of a position's hash.
	HashSize = sha256.Size
	// MaxBatchBytes is the size at which a request or response takes no more entries.
	MaxBatchBytes = 1 << 20
	// MaxStoreCount is the number of stores that a group has if enough exist.
	MaxStoreCount = 3
	// entryOverheadBytes approximates a stored entry's size without its data.
	entryOverheadBytes = 64
)

// ComputeHash returns the hash of the entry that follows the one with previousHash.
func ComputeHash(previousHash []byte, term, index uint64, entryType uint32, data []byte) []byte {
	header := append(make([]byte, 0, HashSize+20), previousHash...)
	header = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(header, term), index)
	hash := sha256.New()
	hash.Write(binary.BigEndian.AppendUint32(header, entryType))
	hash.Write(data)
	return hash.Sum(nil)
}

// ComputePosition returns the position of entry, which follows previous.
func ComputePosition(previous *logstorepb.Position, entry *logstorepb.Entry) *logstorepb.Position {
	return &logstorepb.Position{Term: entry.Term, Index: entry.Index, Hash: ComputeHash(previous.GetHash(), entry.Term, entry.Index, entry.Type, entry.Data)}
}

// IsSamePosition reports whether a and b identify the same history.
func IsSamePosition(a, b *logstorepb.Position) bool {
	return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && bytes.Equal(a.GetHash(), b.GetHash())
}

// areContradictory reports whether a and b alone show that no history contains both.
func areContradictory(a, b *logstorepb.Position) bool {
	if a.Index == b.Index {
		return !IsSamePosition(a, b)
	}
	return a.Term != b.Term && (a.Index < b.Index) != (a.Term < b.Term)
}

// FormatPosition describes a position for logs and errors.
func FormatPosition(position *logstorepb.Position) string {
	return fmt.Sprintf("index %d (term %#x, hash %.4x)", position.GetIndex(), position.GetTerm(), position.GetHash())
}

// EstimateEntryBytes returns about the stored size of entry.
func EstimateEntryBytes(entry *logstorepb.Entry) uint64 {
	return uint64(len(entry.GetData())) + entryOverheadBytes
}

// GetWriteQuorum returns how many of storeCount stores must sync an entry before it is applied.
func GetWriteQuorum(storeCount int) int { return (storeCount + 1) / 2 }

// GetReadQuorum returns how many of storeCount stores include a member of every write quorum.
func GetReadQuorum(storeCount int) int { return storeCount/2 + 1 }

// IsFilled reports whether a store with state, which may be nil, has a log.
func IsFilled(state *logstorepb.State) bool { return len(state.GetSnapshots()) > 0 }

// GetNewestSnapshot returns nil if the store is not filled.
func GetNewestSnapshot(state *logstorepb.State) *logstorepb.Snapshot {
	if !IsFilled(state) {
		return nil
	}
	return state.Snapshots[len(state.Snapshots)-1]
}

// GetNewestConfiguration returns the configuration at the end of the store's log, or nil if the store is not filled.
func GetNewestConfiguration(state *logstorepb.State) *logstorepb.Configuration {
	if !IsFilled(state) {
		return nil
	}
	return state.Configurations[len(state.Configurations)-1]
}
