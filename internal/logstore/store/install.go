package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	transferIdleTimeout = 2 * time.Minute
	// snapshotSyncBytes bounds a snapshot's unwritten data, behind which a sync of the log would wait.
	snapshotSyncBytes = 1 << 20
	// partialSuffix ends the name of a transfer's file, which no copy of the database can name.
	partialSuffix = ".partial"
)

// transfer is a snapshot file that no state names yet. It belongs to whoever took it from database.transfers.
type transfer struct {
	// first is the request with sequence 0.
	first                   *logstorepb.InstallRequest
	file                    vfs.File
	nextSequence, sizeBytes uint64
	receivedAt              time.Time
}

func makeSnapshotName(groupID uint32, snapshot *logstorepb.Snapshot) string {
	return makeSnapshotPrefix(groupID) + fmt.Sprintf("%d-%016x", snapshot.Position.Index, snapshot.FileId)
}

func makeSnapshotPrefix(groupID uint32) string { return fmt.Sprintf("group-%d-", groupID) }

func (d *database) getSnapshotPath(groupID uint32, snapshot *logstorepb.Snapshot) string {
	return d.options.getPath(snapshotDirectoryName, makeSnapshotName(groupID, snapshot))
}

func hasSnapshot(state *logstorepb.State, snapshot *logstorepb.Snapshot) bool {
	return slices.ContainsFunc(state.GetSnapshots(), func(other *logstorepb.Snapshot) bool { return other.FileId == snapshot.FileId })
}

func (d *database) receiveChunk(ctx context.Context, request *logstorepb.InstallRequest, chunk []byte) (*logstorepb.Result, []byte, error) {
	// Every chunk is checked, so that a superseded leader stops early and displaces no other transfer.
	result, err := d.commitDecision(ctx, request.GroupId, func(log logstore.Log) (logstore.Decision, error) {
		decision, err := logstore.DecideInstall(log, request, 0)
		return logstore.Decision{Outcome: decision.Outcome, State: log.GetState()}, err
	})
	if err != nil || result.Outcome != logstore.Accepted {
		return result, nil, err
	}
	t, err := d.takeTransfer(request)
	if err != nil {
		return nil, nil, err
	}
	data := append(makeChunkHeader(t.first.Snapshot.FileId, t.sizeBytes, chunk), chunk...)
	t.nextSequence, t.sizeBytes, t.receivedAt = t.nextSequence+1, t.sizeBytes+uint64(len(data)), time.Now()
	switch _, err = t.file.Write(data); {
	case err != nil:
		d.discardTransfer(t)
	case request.IsLast:
		result, err = d.installSnapshot(t)
	default:
		d.discardTransfer(d.swapTransfer(request.GroupId, t))
	}
	return result, nil, err
}

// takeTransfer returns the transfer that request begins or continues. A group has one at a time.
func (d *database) takeTransfer(request *logstorepb.InstallRequest) (*transfer, error) {
	if request.Sequence == 0 {
		d.discardTransfer(d.swapTransfer(request.GroupId, nil))
		request.Snapshot.FileId = rand.Uint64()
		file, err := d.options.Filesystem.Create(d.getSnapshotPath(request.GroupId, request.Snapshot)+partialSuffix, vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, err
		}
		return &transfer{first: request, file: vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: snapshotSyncBytes})}, nil
	}
	d.transferMutex.Lock()
	defer d.transferMutex.Unlock()
	t := d.transfers[request.GroupId]
	if t == nil || t.first.TransferId != request.TransferId || t.nextSequence != request.Sequence {
		return nil, link.Errorf(link.CodeAborted, "chunk %d of transfer %x of group %d is not the expected chunk", request.Sequence, request.TransferId, request.GroupId)
	}
	delete(d.transfers, request.GroupId)
	return t, nil
}

// swapTransfer replaces a group's waiting transfer. Either may be nil.
func (d *database) swapTransfer(groupID uint32, next *transfer) (previous *transfer) {
	d.transferMutex.Lock()
	defer d.transferMutex.Unlock()
	previous, d.transfers[groupID] = d.transfers[groupID], next
	return previous
}

// installSnapshot leaves the file after a failed commit, whose outcome only the next opening knows.
func (d *database) installSnapshot(t *transfer) (*logstorepb.Result, error) {
	groupID, snapshot := t.first.GroupId, t.first.Snapshot
	filesystem, path := d.options.Filesystem, d.getSnapshotPath(groupID, snapshot)
	if err := errors.Join(t.file.Sync(), t.file.Close()); err != nil {
		d.removeFile(path + partialSuffix)
		return nil, err
	}
	if err := errors.Join(filesystem.Rename(path+partialSuffix, path), pebbleutil.SyncDirectory(filesystem, d.options.getPath(snapshotDirectoryName))); err != nil {
		d.removeFile(path + partialSuffix)
		d.removeSnapshot(groupID, snapshot)
		return nil, err
	}
	result, err := d.commitDecision(d.ctx, groupID, func(log logstore.Log) (logstore.Decision, error) {
		return logstore.DecideInstall(log, t.first, t.sizeBytes)
	})
	if err == nil && !hasSnapshot(result.State, snapshot) {
		d.removeSnapshot(groupID, snapshot)
	} else if err == nil {
		d.removeQuarantinedSnapshots(groupID)
	}
	return result, err
}

func (d *database) discardTransfer(t *transfer) {
	if t != nil {
		_ = t.file.Close() // the content no longer matters
		d.removeFile(d.getSnapshotPath(t.first.GroupId, t.first.Snapshot) + partialSuffix)
	}
}

func (d *database) expireTransfers() {
	for syncutil.Sleep(d.ctx, transferIdleTimeout) {
		d.transferMutex.Lock()
		for groupID, t := range d.transfers {
			if t == nil || time.Since(t.receivedAt) > transferIdleTimeout {
				delete(d.transfers, groupID)
				d.discardTransfer(t)
			}
		}
		d.transferMutex.Unlock()
	}
}

func (d *database) removeSnapshot(groupID uint32, snapshot *logstorepb.Snapshot) {
	d.removeFile(d.getSnapshotPath(groupID, snapshot))
}

func (d *database) removeFile(path string) {
	if err := d.options.Filesystem.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.options.Logger.Warn("an unused snapshot stays until the next start", "error", err)
	}
}

// removeUnusedSnapshots takes the files that no state names out of the snapshot directory. Another copy of the database may name
// any complete snapshot, so it quarantines each that has no durable successor.
func (d *database) removeUnusedSnapshots() error {
	names, err := d.options.Filesystem.List(d.options.getPath(snapshotDirectoryName))
	if err != nil {
		return err
	}
	var orphanedNames []string
	for _, name := range names {
		var groupID uint32
		snapshot := &logstorepb.Snapshot{Position: &logstorepb.Position{}}
		_, parseErr := fmt.Sscanf(name, "group-%d-%d-%x", &groupID, &snapshot.Position.Index, &snapshot.FileId)
		switch state := d.getStates()[groupID]; {
		case parseErr == nil && name == makeSnapshotName(groupID, snapshot) && hasSnapshot(state, snapshot):
		case parseErr != nil || name != makeSnapshotName(groupID, snapshot) || hasSuccessor(state, snapshot):
			err = errors.Join(err, d.options.Filesystem.RemoveAll(d.options.getPath(snapshotDirectoryName, name)))
		default:
			orphanedNames = append(orphanedNames, name)
		}
	}
	if len(orphanedNames) == 0 {
		return err
	}
	if err := quarantineSnapshots(d.options, orphanedNames); err != nil {
		d.options.Logger.Warn("an unused snapshot stays until the next start", "error", err)
	}
	return err
}

// hasSuccessor reports whether the log or the relocation in state, which may be nil, replaces snapshot.
func hasSuccessor(state *logstorepb.State, snapshot *logstorepb.Snapshot) bool {
	if logstore.IsFilled(state) {
		return snapshot.Position.Index < state.Snapshots[0].Position.Index
	}
	return state.GetRelocation() != nil && snapshot.Position.Index <= state.Relocation.GetPosition().GetIndex()
}

func selectGroupSnapshots(names []string, groupID uint32) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, makeSnapshotPrefix(groupID)) })
}
