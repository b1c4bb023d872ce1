package operator

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// replayChunkBytes is the size at which a replayed state's chunk takes no more records.
const replayChunkBytes = 1 << 20

// replayedLog is a group's state at the end of one server's log, in a temporary directory.
type replayedLog struct {
	machine   consensus.StateMachine
	db        *pebble.DB
	directory string
}

// replayLog applies a store's entries to its newest snapshot. The caller must call Close.
func replayLog(ctx context.Context, store link.Caller, groupID uint32, state *logstorepb.State) (*replayedLog, error) {
	start := logstore.GetNewestSnapshot(state).Position
	return replayEntries(groupID, func(write func(records []byte) error) error {
		return logstore.ReadSnapshot(ctx, store, groupID, start, func(records []byte, _ bool) error { return write(records) })
	}, func(apply func([]logstore.StoredEntry) error) error {
		return logstore.ReadEntries(ctx, store, groupID, start, state.Last, apply)
	})
}

// replayReplica applies a replica's entries, to the end of expected, to its applied state. The caller must call Close.
func replayReplica(ctx context.Context, coordinator link.Caller, groupID uint32, expected *logstorepb.Ancestry) (*replayedLog, error) {
	export, err := wire.BeginExport.Call(ctx, coordinator, &wire.BeginExportRequest{GroupId: groupID, IsLocal: true})
	if err != nil {
		return nil, err
	}
	applied := consensus.DecodeAncestry(export.Ancestry)
	if applied.GetLossBallot() != expected.LossBallot {
		return nil, link.Errorf(link.CodeAborted, "another restore has replaced the replica")
	}
	return replayEntries(groupID, func(write func(records []byte) error) error {
		return readExport(ctx, coordinator, groupID, export, func(chunk *wire.StateChunk) error { return write(chunk.Records) })
	}, func(apply func([]logstore.StoredEntry) error) error {
		request := &logstorepb.ReadReplicaLogRequest{GroupId: groupID, AfterIndex: applied.GetLast().GetIndex()}
		for request.AfterIndex < expected.Last.Index {
			response, err := logstore.ReadReplicaMethod.Call(ctx, coordinator, request)
			if err != nil {
				return err
			}
			if len(response.Entries) == 0 {
				return link.Errorf(link.CodeAborted, "the log ends at index %d; expected %d", request.AfterIndex, expected.Last.Index)
			}
			entries := make([]logstore.StoredEntry, len(response.Entries))
			for offset, entry := range response.Entries {
				entries[offset].Entry, request.AfterIndex = entry, entry.Index
			}
			if err := apply(entries); err != nil {
				return err
			}
		}
		return nil
	})
}

// replayEntries applies the entries of readEntries to the records of readState.
func replayEntries(
	groupID uint32, readState func(write func(records []byte) error) error, readEntries func(apply func([]logstore.StoredEntry) error) error,
) (*replayedLog, error) {
	directory, err := os.MkdirTemp("", "holdfast-restore-")
	if err != nil {
		return nil, err
	}
	db, err := consensus.CreateScratchDatabase(directory, readState)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	replayed := &replayedLog{catalog.NewShard(), db, directory}
	if groupID == wire.RootGroup {
		replayed.machine = catalog.NewRoot()
	}
	err = replayed.machine.Load(db)
	if err == nil {
		err = readEntries(replayed.applyEntries)
	}
	if err != nil {
		return nil, errors.Join(err, replayed.Close())
	}
	return replayed, nil
}

func (r *replayedLog) applyEntries(entries []logstore.StoredEntry) error {
	batch := r.db.NewIndexedBatch()
	defer batch.Close()
	defer r.machine.Publish()
	for _, stored := range entries {
		err := consensus.DecodeCommands(stored.Entry, func(command []byte) error {
			_, err := r.machine.Apply(batch, command)
			return err
		})
		if err != nil {
			return fmt.Errorf("apply entry %d: %w", stored.Entry.Index, err)
		}
	}
	return batch.Commit(pebble.NoSync)
}

// exportChunks passes every record to write, in key order.
func (r *replayedLog) exportChunks(groupID uint32, write func(*wire.StateChunk) error) (err error) {
	iterator, err := pebbleutil.NewIterator(r.db, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	iterator.First()
	for chunk := (&wire.StateChunk{GroupId: groupID}); !chunk.Last; chunk.Sequence++ {
		for chunk.Records = make([]byte, 0, replayChunkBytes+replayChunkBytes/16); iterator.Valid() && len(chunk.Records) < replayChunkBytes; iterator.Next() {
			chunk.Records = protowire.AppendBytes(protowire.AppendBytes(chunk.Records, iterator.Key()), iterator.Value())
		}
		if err := iterator.Error(); err != nil {
			return err
		}
		chunk.Last = !iterator.Valid()
		if err := write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// getDirectory requires the root group.
func (r *replayedLog) getDirectory() *wire.Directory {
	return r.machine.(*catalog.Root).GetState().Directory
}

// Close removes the state.
func (r *replayedLog) Close() error { return errors.Join(r.db.Close(), os.RemoveAll(r.directory)) }
