// Package logstoretest builds histories and requests for tests of log stores.
package logstoretest

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

// History is an immutable chain. An element's offset is its index, and the first element stands for the initial state.
type History []logstore.StoredEntry

// NewHistory returns a history without entries.
func NewHistory() History {
	return History{{Entry: &logstorepb.Entry{Configuration: &logstorepb.Configuration{}}, Position: &logstorepb.Position{Hash: make([]byte, logstore.HashSize)}}}
}

// AddEntries returns the history with count more entries. One whose index is a multiple of four has a configuration.
func (h History) AddEntries(term uint64, count int, data string) History {
	h = slices.Clip(h)
	for range count {
		entry := &logstorepb.Entry{Term: term, Index: uint64(len(h)), Data: []byte(data)}
		if entry.Index%4 == 0 {
			entry.Configuration = &logstorepb.Configuration{Index: entry.Index}
		}
		h = append(h, logstore.StoredEntry{Entry: entry, Position: logstore.ComputePosition(h[len(h)-1].Position, entry)})
	}
	return h
}

// MakeAppendRequest returns a request with the entries after previousIndex.
func (h History) MakeAppendRequest(ballot, previousIndex, appliedIndex uint64) *logstorepb.AppendRequest {
	request := &logstorepb.AppendRequest{Authority: &logstorepb.Authority{Ballot: ballot}, Previous: h[previousIndex].Position, AppliedIndex: appliedIndex}
	for _, stored := range h[previousIndex+1:] {
		request.Entries = append(request.Entries, stored.Entry)
	}
	return request
}

// MakeInstallRequest returns the request for a snapshot of one chunk at index.
func (h History) MakeInstallRequest(ballot, index uint64) *logstorepb.InstallRequest {
	return &logstorepb.InstallRequest{
		Authority: &logstorepb.Authority{Ballot: ballot}, IsLast: true,
		Snapshot: &logstorepb.Snapshot{Position: h[index].Position, Configuration: h[index-index%4].Entry.Configuration},
	}
}
