package logstore

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

// MemoryLog is a Log for simulations. The zero value is an empty disk, and a copy of the value is a copy of the disk.
// A snapshot's content is its metadata.
type MemoryLog struct {
	state   *logstorepb.State
	entries []StoredEntry
}

// GetState implements Log.
func (l *MemoryLog) GetState() *logstorepb.State { return l.state }

// ReadPosition implements Log.
func (l *MemoryLog) ReadPosition(index uint64) (*logstorepb.Position, error) {
	return l.entries[index-l.entries[0].Position.Index].Position, nil
}

// ListEntries returns the entries after the older snapshot.
func (l *MemoryLog) ListEntries() []StoredEntry { return l.entries }

// ApplyDecision carries out a decision that was made for the log's current state, and returns the answer.
func (l *MemoryLog) ApplyDecision(decision Decision) *logstorepb.Result {
	if decision.State == l.state {
		return decision.GetResult()
	}
	if l.state = decision.State; !IsFilled(l.state) {
		l.entries = nil
		return decision.GetResult()
	}
	lastKeptIndex := l.state.GetLast().GetIndex() - uint64(len(decision.Entries))
	l.entries = slices.DeleteFunc(slices.Clone(l.entries), func(stored StoredEntry) bool {
		return stored.Position.Index > lastKeptIndex || stored.Position.Index <= l.state.Snapshots[0].Position.Index
	})
	l.entries = append(l.entries, decision.Entries...)
	return decision.GetResult()
}
