package consensus

import (
	"cmp"
	"context"
	"errors"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/background"
	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/logstore/replicator"
)

// logSource gives a leader's committed entries and its state to the replicator of gate.
type logSource struct {
	group *Group
	gate  *gate
}

// entryBatch is a run of committed entries, and the position before them. It is never modified.
type entryBatch struct {
	previous *logstorepb.Position
	entries  []*logstorepb.Entry
}

// ReadEntries implements replicator.Source. A store that keeps up needs the latest commit, which costs no turn of the Raft loop.
func (s logSource) ReadEntries(ctx context.Context, afterIndex, maxBytes uint64) (*logstorepb.Position, []*logstorepb.Entry, error) {
	batch := s.gate.latestCommit.Load()
	if batch != nil && batch.previous.Index == afterIndex {
		count := 0
		for byteCount := uint64(0); count < len(batch.entries) && byteCount < maxBytes; count++ {
			byteCount += uint64(len(batch.entries[count].Data))
		}
		return batch.previous, batch.entries[:count], nil
	}
	var readErr error
	err := s.group.callInLoop(ctx, func(r *replica) error {
		if r.gate != s.gate {
			readErr = r.newNotLeaderError("")
		} else {
			batch, readErr = r.readCommittedEntries(afterIndex, maxBytes)
		}
		return nil
	})
	if err := cmp.Or(err, readErr); err != nil {
		return nil, nil, err
	}
	return batch.previous, batch.entries, nil
}

// readCommittedEntries has the contract of replicator.Source.ReadEntries.
func (r *replica) readCommittedEntries(afterIndex, maxBytes uint64) (*entryBatch, error) {
	switch {
	case afterIndex < r.log.compacted.Index:
		return nil, replicator.ErrCompacted
	case afterIndex > r.log.committedIndex:
		return nil, replicator.ErrUncommitted
	case afterIndex == r.log.committedIndex:
		return &entryBatch{previous: r.log.getPosition(afterIndex)}, nil
	}
	return r.readEntries(afterIndex, r.log.committedIndex, maxBytes)
}

// readEntries returns at least one of the entries after afterIndex, through lastIndex. All are on the disk.
func (r *replica) readEntries(afterIndex, lastIndex, maxBytes uint64) (*entryBatch, error) {
	stored, err := r.log.Entries(afterIndex+1, lastIndex+1, maxBytes)
	if err != nil {
		return nil, err
	}
	batch := &entryBatch{previous: r.log.getPosition(afterIndex)}
	for _, entry := range stored {
		converted := &logstorepb.Entry{Term: entry.GetTerm(), Index: entry.GetIndex(), Type: uint32(entry.GetType()), Data: entry.Data}
		if entry.GetType() == raftpb.EntryConfChange {
			if converted.Configuration, err = decodeMembershipChange(entry); err != nil {
				return nil, err
			}
		}
		batch.entries = append(batch.entries, converted)
	}
	return batch, nil
}

// OpenSnapshot implements replicator.Source.
func (s logSource) OpenSnapshot() (replicator.SnapshotReader, error) {
	iterator, state, err := s.group.openState()
	if err != nil {
		return nil, err
	}
	metadata, err := proto.Marshal(state)
	if err == nil && state.Entry.Term > s.gate.term {
		err = s.group.newNotLeaderError("")
	}
	if err != nil {
		return nil, errors.Join(err, iterator.Close())
	}
	return snapshotReader{iterator, s.group.host, &logstorepb.Snapshot{Position: state.Entry, Configuration: state.Membership, Metadata: metadata}}, nil
}

// snapshotReader implements replicator.SnapshotReader.
type snapshotReader struct {
	*pebbleutil.Iterator
	host     *Host
	snapshot *logstorepb.Snapshot
}

func (r snapshotReader) Describe() *logstorepb.Snapshot { return r.snapshot }

func (r snapshotReader) ReadChunk(maxBytes int) (payload []byte, hasMore bool, err error) {
	payload, err = r.host.readSnapshotPayload(background.CatchUp, r.Iterator, maxBytes)
	return payload, r.Valid(), err
}
