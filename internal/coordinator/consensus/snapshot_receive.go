package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/selwyn-commons/holdfast/internal/base/background"
	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	snapshotTableBytes = 64 << 20
	// stagingSyncBytes spreads a table's writeback, so that one large sync does not delay other groups' logs.
	stagingSyncBytes = 1 << 20
	// stagingTimeout is how long an incomplete snapshot is kept without a new chunk.
	stagingTimeout = 2 * snapshotChunkTimeout
)

// snapshotReceiver holds a group's one incoming snapshot. A new transfer replaces an incomplete one.
type snapshotReceiver struct {
	mutex  sync.Mutex
	staged *stagedSnapshot
}

// stagedSnapshot builds sorted tables outside the database, for one atomic ingestion.
type stagedSnapshot struct {
	filesystem   vfs.FS
	directory    string
	options      sstable.WriterOptions
	transferID   uint64
	nextSequence uint64
	updatedAt    time.Time
	state        *consensuspb.AppliedState

	paths      []string
	table      *sstable.Writer
	tableBytes int
}

// newStagedSnapshot returns an empty snapshot whose tables go to the group's directory with the given suffix.
func (h *Host) newStagedSnapshot(groupID uint32, suffix string, transferID uint64) *stagedSnapshot {
	return newStagedSnapshot(h.newDatabaseOptions(groupID), h.getPath(groupID, suffix), transferID)
}

func newStagedSnapshot(options *pebble.Options, directory string, transferID uint64) *stagedSnapshot {
	return &stagedSnapshot{
		filesystem: options.FS, directory: directory, transferID: transferID,
		options: options.MakeWriterOptions(len(options.Levels)-1, options.FormatMajorVersion.MaxTableFormat()),
	}
}

func (s *stagedSnapshot) removeDirectory() error {
	_ = s.finishTable() // only releases the file, which is deleted next
	return s.filesystem.RemoveAll(s.directory)
}

func (s *stagedSnapshot) addRecord(key, value []byte) error {
	if s.table == nil {
		path := s.filesystem.PathJoin(s.directory, fmt.Sprintf("%06d.sst", len(s.paths)))
		file, err := s.filesystem.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: stagingSyncBytes})
		s.paths, s.table = append(s.paths, path), sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.options)
	}
	if err := s.table.Set(key, value); err != nil {
		return err
	}
	if s.tableBytes += len(key) + len(value); s.tableBytes >= snapshotTableBytes {
		return s.finishTable()
	}
	return nil
}

// finishTable syncs and closes the open table, if there is one.
func (s *stagedSnapshot) finishTable() error {
	table := s.table
	if table == nil {
		return nil
	}
	s.table, s.tableBytes = nil, 0
	return table.Close()
}

// DecodeRecords passes each key and value of a snapshot chunk or of Chunk.Records to visit. No key is empty.
func DecodeRecords(payload []byte, visit func(key, value []byte) error) (err error) {
	for len(payload) > 0 {
		var key, value []byte
		if key, payload, err = cutField(payload); err != nil {
			return err
		}
		if value, payload, err = cutField(payload); err != nil {
			return err
		}
		if len(key) == 0 || key[0] < firstStatePrefix {
			return fmt.Errorf("snapshot key %x is below the state machine's first prefix %#02x", key, firstStatePrefix)
		}
		if err := visit(key, value); err != nil {
			return err
		}
	}
	return nil
}

func (h *Host) handleSnapshotChunk(ctx context.Context, chunk *consensuspb.SnapshotChunk, payload []byte) (*consensuspb.Empty, []byte, error) {
	if chunk.FormatVersion != formatVersion {
		return nil, nil, link.Errorf(link.CodeInvalid, "snapshot format version is %d; this build supports %d", chunk.FormatVersion, formatVersion)
	}
	if err := validateMembership(chunk.State.GetMembership()); err != nil {
		return nil, nil, link.Errorf(link.CodeInvalid, "snapshot membership: %v", err)
	}
	group := h.GetGroup(chunk.GroupId)
	if group == nil {
		return nil, nil, link.Errorf(link.CodeUnavailable, "%s has no replica of group %d", h.config.Address, chunk.GroupId)
	}
	return &consensuspb.Empty{}, nil, group.receiveSnapshotChunk(ctx, chunk, payload)
}

func (g *Group) receiveSnapshotChunk(ctx context.Context, chunk *consensuspb.SnapshotChunk, payload []byte) error {
	g.receiver.mutex.Lock()
	defer g.receiver.mutex.Unlock()
	if g.ctx.Err() != nil {
		return g.newClosedError()
	}
	if term := g.GetStatus().Term; chunk.Term < term {
		return link.Errorf(link.CodeFenced, "snapshot is from term %d, but the replica is in term %d", chunk.Term, term)
	}
	if chunk.Sequence == 0 {
		if err := g.beginStaging(chunk); err != nil {
			return err
		}
	}
	staged := g.receiver.staged
	if staged == nil || staged.transferID != chunk.TransferId || staged.nextSequence != chunk.Sequence {
		return link.Errorf(link.CodeAborted, "chunk %d of snapshot transfer %x is not the expected chunk", chunk.Sequence, chunk.TransferId)
	}
	staged.nextSequence, staged.updatedAt = chunk.Sequence+1, time.Now()
	err := g.host.stageRecords(staged, payload)
	if err == nil && !chunk.IsLast {
		return nil
	}
	if err == nil {
		err = staged.finishTable()
	}
	if err == nil {
		err = g.callInLoop(ctx, func(r *replica) error { return r.offerSnapshot(staged, chunk.Sender, chunk.Term) })
	}
	return errors.Join(err, g.clearStaging())
}

func (h *Host) stageRecords(staged *stagedSnapshot, payload []byte) (err error) {
	h.config.Background.Run(background.CatchUp, func(turn *background.Turn) {
		count := 0
		err = DecodeRecords(payload, func(key, value []byte) error {
			if count++; count%recordsPerYield == 0 {
				turn.Yield()
			}
			return staged.addRecord(key, value)
		})
	})
	return err
}

// beginStaging requires receiver.mutex.
func (g *Group) beginStaging(chunk *consensuspb.SnapshotChunk) error {
	if err := g.clearStaging(); err != nil {
		return err
	}
	staged := g.host.newStagedSnapshot(g.id, stagingSuffix, chunk.TransferId)
	staged.state, g.receiver.staged = chunk.State, staged
	return staged.filesystem.MkdirAll(staged.directory, 0o700)
}

// clearStaging requires receiver.mutex.
func (g *Group) clearStaging() error {
	staged := g.receiver.staged
	if staged == nil {
		return nil
	}
	g.receiver.staged = nil
	return staged.removeDirectory()
}

func (g *Group) discardStagedSnapshot() error {
	g.receiver.mutex.Lock()
	defer g.receiver.mutex.Unlock()
	return g.clearStaging()
}

// expireStagedSnapshot deletes an abandoned transfer. It does not wait for a chunk that is being written.
func (r *replica) expireStagedSnapshot() {
	if !r.receiver.mutex.TryLock() {
		return
	}
	if staged := r.receiver.staged; staged == nil || time.Since(staged.updatedAt) < stagingTimeout {
		r.receiver.mutex.Unlock()
		return
	}
	r.goroutines.Go(func() {
		defer r.receiver.mutex.Unlock()
		if err := r.clearStaging(); err != nil {
			r.logger.Warn("abandoned snapshot not deleted", "error", err)
		}
	})
}

// offerSnapshot lets Raft decide whether a complete snapshot replaces the replica's log and state.
func (r *replica) offerSnapshot(staged *stagedSnapshot, sender string, term uint64) error {
	if !r.member.IsQueried || recovery.GetBallot(term) != r.member.Ballot {
		return nil
	}
	if err := r.drainWorkers(); err != nil {
		return err
	}
	r.getContact(sender)
	r.stagedSnapshot = staged
	defer func() { r.stagedSnapshot = nil }()
	r.stepMessage(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(computeMemberID(sender)), To: new(r.memberID), Term: new(term),
		Snapshot: makeSnapshot(recovery.GetEntryID(staged.state.Entry), staged.state.Membership),
	})
	return r.processReady()
}

// installSnapshot replaces every key in the database in one durable step. Both workers are idle.
func (r *replica) installSnapshot() error {
	staged := r.stagedSnapshot
	if err := errors.Join(writeBaseKeys(staged.addRecord, r.log.hardState, staged.state), staged.finishTable()); err != nil {
		return err
	}
	iterator, err := pebbleutil.NewIterator(r.db, nil)
	if err != nil {
		return err
	}
	iterator.Last()
	allKeys := pebble.KeyRange{Start: []byte{0}, End: append(bytes.Clone(iterator.Key()), 0)}
	if err := iterator.Close(); err != nil {
		return err
	}

	r.databaseMutex.Lock()
	defer r.databaseMutex.Unlock()
	if _, err := r.db.IngestAndExcise(context.Background(), staged.paths, nil, nil, allKeys); err != nil {
		return err
	}
	log, err := loadLog(r.db)
	if err != nil {
		return err
	}
	*r.log = *log
	r.refreshContacts()
	r.logger.Info("snapshot installed", "index", log.applied.Index)
	return r.stateMachine.Load(r.db)
}
