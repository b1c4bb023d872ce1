package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

func (d *database) readEntries(_ context.Context, request *logstorepb.ReadEntriesRequest) (*logstorepb.ReadEntriesResponse, error) {
	response, err := d.readChain(request)
	if errors.Is(err, errDamaged) {
		err = errors.Join(err, d.scrubGroup(request.GroupId))
	}
	return response, err
}

// readChain verifies the hashes of the entries that it returns.
func (d *database) readChain(request *logstorepb.ReadEntriesRequest) (*logstorepb.ReadEntriesResponse, error) {
	reader := d.db.NewSnapshot()
	defer reader.Close()
	value, err := readValue(reader, makeStateKey(request.GroupId))
	if err != nil {
		return nil, err
	}
	state, err := decodeState(value)
	if err != nil {
		return nil, err
	}
	if isContained, err := logstore.ContainsPosition(logView{reader, request.GroupId, state}, request.Previous); err != nil {
		return nil, err
	} else if !isContained {
		return nil, link.Errorf(link.CodeNotFound, "the store's log of group %d lacks %s", request.GroupId, logstore.FormatPosition(request.Previous))
	}
	response := &logstorepb.ReadEntriesResponse{}
	for previous, byteCount := request.Previous, uint64(0); previous.Index < state.Last.Index && byteCount < logstore.MaxBatchBytes; {
		stored, err := readEntry(reader, request.GroupId, previous.Index+1)
		if err == nil && !logstore.IsSamePosition(stored.Position, logstore.ComputePosition(previous, stored.Entry)) {
			err = fmt.Errorf("%w: entry %d does not match its hash", errDamaged, previous.Index+1)
		}
		if err != nil {
			return nil, err
		}
		response.Entries, previous = append(response.Entries, stored.Entry), stored.Position
		byteCount += logstore.EstimateEntryBytes(stored.Entry)
	}
	return response, nil
}

func (d *database) readSnapshot(_ context.Context, request *logstorepb.ReadSnapshotRequest, _ []byte) (*logstorepb.ReadSnapshotResponse, []byte, error) {
	snapshots := d.getStates()[request.GroupId].GetSnapshots()
	index := slices.IndexFunc(snapshots, func(snapshot *logstorepb.Snapshot) bool {
		return logstore.IsSamePosition(snapshot.Position, request.Position)
	})
	if index < 0 {
		return nil, nil, link.Errorf(link.CodeNotFound, "the store has no snapshot of group %d at %s", request.GroupId, logstore.FormatPosition(request.Position))
	}
	if snapshot := snapshots[index]; request.Offset < snapshot.SizeBytes {
		chunk, nextOffset, err := d.readSnapshotChunk(request.GroupId, snapshot, request.Offset)
		if !errors.Is(err, errDamaged) {
			return &logstorepb.ReadSnapshotResponse{NextOffset: nextOffset, IsLast: nextOffset == snapshot.SizeBytes}, chunk, err
		}
		// A wrong offset fails in the same way as damage.
		if scrubErr := d.scrubGroup(request.GroupId); scrubErr != nil || !hasSnapshot(d.getStates()[request.GroupId], snapshot) {
			return nil, nil, cmp.Or(scrubErr, err)
		}
	}
	return nil, nil, link.Errorf(link.CodeInvalid, "offset %d is not that of a chunk of the snapshot", request.Offset)
}

func (d *database) readSnapshotChunk(groupID uint32, snapshot *logstorepb.Snapshot, offset uint64) (chunk []byte, nextOffset uint64, err error) {
	file, err := d.options.Filesystem.Open(d.getSnapshotPath(groupID, snapshot))
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", errDamaged, err)
	}
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	return readChunk(file, snapshot, offset)
}
