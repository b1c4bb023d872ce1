package consensus

import (
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/logstore/replicator"
)

// logSource gives a leader's committed entries and its state to the replicator of gate.
type logSource struct {
	group *Group
	gate  *gate
}

// ReadEntries implements replicator.Source.
func (s logSource) ReadEntries(ctx context.Context, afterIndex, maxBytes uint64) (previous *logstorepb.Position, entries []*logstorepb.Entry, err error) {
	var stored []*raftpb.Entry
	var readErr error
	err = s.group.callInLoop(ctx, func(r *replica) error {
		switch {
		case r.gate != s.gate:
			readErr = r.newNotLeaderError("")
		case afterIndex < r.log.compacted.Index:
			readErr = replicator.ErrCompacted
		case afterIndex > r.log.committedIndex:
			readErr = replicator.ErrUncommitted
		default:
			if previous = r.log.getPosition(afterIndex); afterIndex < r.log.committedIndex {
				stored, readErr = r.log.Entries(afterIndex+1, r.log.committedIndex+1, maxBytes)
			}
		}
		return nil
	})
	if err := cmp.Or(err, readErr); err != nil {
		return nil, nil, err
	}
	for _, entry := range stored {
		converted := &logstorepb.Entry{Term: entry.GetTerm(), Index: entry.GetIndex(), Type: uint32(entry.GetType()), Data: entry.Data}
		if entry.GetType() == raftpb.EntryConfChange {
			if converted.Configuration, err = decodeMembershipChange(entry); err != nil {
				return nil, nil, err
			}
		}
		entries = append(entries, converted)
	}
	return previous, entries, nil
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
	return snapshotReader{iterator, &logstorepb.Snapshot{Position: state.Entry, Configuration: state.Membership, Metadata: metadata}}, nil
}

// snapshotReader implements replicator.SnapshotReader.
type snapshotReader struct {
	*pebble.Iterator
	snapshot *logstorepb.Snapshot
}

func (r snapshotReader) Describe() *logstorepb.Snapshot { return r.snapshot }

func (r snapshotReader) ReadChunk() (payload []byte, isLast bool, err error) {
	payload, err = readSnapshotPayload(r.Iterator)
	return payload, !r.Valid(), err
}
