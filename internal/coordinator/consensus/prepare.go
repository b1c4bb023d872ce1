package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// An accepted loss replaces the replicas in two phases, so that none is discarded before every successor is durable on all its
// members. A crash before the record of a commit leaves the earlier replicas, and the next start finishes a recorded one.

// restoreFileName is the file in the host's directory that has a consensuspb.PreparedRestore.
const restoreFileName = "restore"

// PrepareRestore durably creates the given replicas, by group ID, beside the existing ones, and in place of those of an earlier
// call. All must have the same Time and After.
func (h *Host) PrepareRestore(restoreID uint64, groups map[uint32]RestoreOptions) error {
	h.restoreMutex.Lock()
	defer h.restoreMutex.Unlock()
	if h.ctx.Err() != nil {
		return link.Errorf(link.CodeUnavailable, "consensus host %s is closed", h.config.Address)
	}
	if err := h.removePrepared(); err != nil {
		return err
	}
	prepared := &consensuspb.PreparedRestore{Id: restoreID, GroupIds: slices.Sorted(maps.Keys(groups))}
	for _, groupID := range prepared.GroupIds {
		if err := h.prepareReplica(groupID, groups[groupID]); err != nil {
			return err
		}
		prepared.Seed = groups[groupID].makeSeedEntry().Encode()
	}
	if err := pebbleutil.SyncDirectory(h.config.filesystem, h.config.Directory); err != nil {
		return err
	}
	return h.recordPrepared(prepared)
}

func (h *Host) prepareReplica(groupID uint32, options RestoreOptions) error {
	return h.consumeImport(groupID, options.ImportID, func(ingest func(*pebble.DB) error) error {
		initialize, err := h.makeInitializer(groupID, options.makeSeedEntry(), options.Voters, options.Learners, ingest, options.Seed)
		if err != nil {
			return err
		}
		db, err := h.openDatabase(groupID, preparedSuffix)
		if err != nil {
			return err
		}
		return errors.Join(initialize(db.DB), db.Close())
	})
}

// GetPreparedRestore returns the ID of the restore that awaits CommitRestore, or zero.
func (h *Host) GetPreparedRestore() uint64 { return h.prepared.Load().GetId() }

// CommitRestore replaces all replicas and tombstones with the prepared replicas. PrepareRestore must have succeeded on every host.
// It keeps the replicas that the restored groups' leaders have filled, and changes none if a later loss has been accepted.
func (h *Host) CommitRestore(restoreID uint64) error {
	h.restoreMutex.Lock()
	defer h.restoreMutex.Unlock()
	prepared := proto.CloneOf(h.prepared.Load())
	if prepared == nil || prepared.Id != restoreID {
		return link.Errorf(link.CodeAborted, "%s has not prepared restore %x", h.config.Address, restoreID)
	}
	if slices.ContainsFunc(h.ListGroups(), func(group *Group) bool {
		return group.GetStatus().LossBallot > recovery.GetBallot(prepared.Seed.GetTerm())
	}) {
		return h.removePrepared()
	}
	prepared.IsCommitted = true
	err := h.recordPrepared(prepared)
	if err == nil {
		err = h.installPrepared(originSeeded)
	}
	if err != nil {
		// Only a start can finish the commit.
		h.reportFailure(fmt.Errorf("committing restore %x: %w", restoreID, err))
	}
	return err
}

// resumeRestore runs at start, once the replicas are open.
func (h *Host) resumeRestore() error {
	data, err := readFile(h.config.filesystem, h.getRestorePath())
	if errors.Is(err, fs.ErrNotExist) {
		return h.removePrepared()
	}
	prepared := &consensuspb.PreparedRestore{}
	if err == nil {
		err = proto.Unmarshal(data, prepared)
	}
	if err != nil {
		return fmt.Errorf("reading %s: %w", h.getRestorePath(), err)
	}
	if h.prepared.Store(prepared); prepared.IsCommitted {
		return h.installPrepared(originUnknown)
	}
	return nil
}

// installPrepared can be repeated after a crash at any step.
func (h *Host) installPrepared(origin replicaOrigin) error {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	if err := h.ctx.Err(); err != nil {
		return err
	}
	prepared := h.prepared.Load()
	h.mutex.RLock()
	groupIDs := slices.AppendSeq(slices.Collect(maps.Keys(h.groups)), maps.Keys(h.tombstones))
	h.mutex.RUnlock()
	for _, groupID := range groupIDs {
		if group := h.GetGroup(groupID); group != nil && group.descendsFrom(prepared.Seed) {
			continue
		}
		if err := h.discardGroup(groupID); err != nil {
			return err
		}
	}
	for _, groupID := range prepared.GroupIds {
		if err := h.installReplica(groupID, origin); err != nil {
			return fmt.Errorf("installing group %d: %w", groupID, err)
		}
	}
	return h.removePrepared()
}

// installReplica starts a prepared replica, unless the group has one of the restored history, or has had one.
func (h *Host) installReplica(groupID uint32, origin replicaOrigin) error {
	if h.GetGroup(groupID) != nil {
		return nil
	}
	err := h.config.filesystem.Rename(h.getPath(groupID, preparedSuffix), h.getPath(groupID, databaseSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := errors.Join(err, pebbleutil.SyncDirectory(h.config.filesystem, h.config.Directory)); err != nil {
		return err
	}
	db, err := h.openDatabase(groupID, databaseSuffix)
	if err == nil {
		_, err = h.startGroup(groupID, db, origin)
	}
	return err
}

// descendsFrom reports whether the replica's history begins with seed.
func (g *Group) descendsFrom(seed *logstorepb.Position) bool {
	starts := g.GetStatus().ballotStarts
	return len(starts) > 0 && recovery.GetEntryID(starts[0]) == recovery.GetEntryID(seed)
}

func (h *Host) getRestorePath() string {
	return h.config.filesystem.PathJoin(h.config.Directory, restoreFileName)
}

func (h *Host) recordPrepared(prepared *consensuspb.PreparedRestore) error {
	data, err := proto.Marshal(prepared)
	if err == nil {
		err = h.writeFileAtomically(h.getRestorePath(), h.getRestorePath()+temporarySuffix, data)
	}
	if err == nil {
		h.prepared.Store(prepared)
	}
	return err
}

// removePrepared removes the record first, so that no record names an incomplete database.
func (h *Host) removePrepared() error {
	filesystem := h.config.filesystem
	h.prepared.Store(nil)
	if err := errors.Join(filesystem.RemoveAll(h.getRestorePath()), pebbleutil.SyncDirectory(filesystem, h.config.Directory)); err != nil {
		return err
	}
	names, err := filesystem.List(h.config.Directory)
	for _, name := range names {
		if strings.HasPrefix(name, groupPrefix) && strings.HasSuffix(name, preparedSuffix) {
			err = errors.Join(err, filesystem.RemoveAll(filesystem.PathJoin(h.config.Directory, name)))
		}
	}
	return err
}
