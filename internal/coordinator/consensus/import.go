package consensus

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// stagedImport is exported state that waits, as sorted tables, for Restore.
type stagedImport struct {
	*stagedSnapshot
	isComplete bool
}

// importSlot has a group's import, so that different groups are staged in parallel.
type importSlot struct {
	// mutex is taken before lifecycleMutex.
	mutex sync.Mutex
	// staged is nil without an import.
	staged *stagedImport
}

// lockImport returns a group's slot, whose mutex the caller must unlock.
func (h *Host) lockImport(groupID uint32) *importSlot {
	value, _ := h.imports.LoadOrStore(groupID, &importSlot{})
	slot := value.(*importSlot)
	slot.mutex.Lock()
	return slot
}

// ImportChunk stages a chunk of ReadExport for Restore. Chunk 0 replaces any earlier import.
// A restart discards the import.
func (h *Host) ImportChunk(groupID uint32, importID uint64, chunk Chunk) error {
	slot := h.lockImport(groupID)
	defer slot.mutex.Unlock()
	if chunk.Sequence == 0 {
		if err := slot.beginImport(h.newStagedSnapshot(groupID, importSuffix, importID)); err != nil {
			return err
		}
	}
	staged := slot.staged
	if staged == nil || staged.isComplete || staged.transferID != importID || staged.nextSequence != chunk.Sequence {
		return link.Errorf(link.CodeAborted, "chunk %d of import %x of group %d is not the expected chunk", chunk.Sequence, importID, groupID)
	}
	err := DecodeRecords(chunk.Records, staged.addRecord)
	if err == nil && chunk.IsLast {
		err = staged.finishTable()
	}
	if err != nil {
		return errors.Join(err, slot.discardImport())
	}
	staged.nextSequence, staged.isComplete = chunk.Sequence+1, chunk.IsLast
	return nil
}

// importChunkBytes is the size at which ImportRecords passes a chunk on.
const importChunkBytes = 1 << 20

// ImportRecords stages, as one import, the state machine's keys and values that produce writes in key order.
func (h *Host) ImportRecords(groupID uint32, importID uint64, produce func(write func(key, value []byte) error) error) error {
	var chunk Chunk
	// One chunk is staged while the next is produced.
	imports, ctx := errgroup.WithContext(context.Background())
	imports.SetLimit(1)
	err := produce(func(key, value []byte) error {
		if chunk.Records = protowire.AppendBytes(protowire.AppendBytes(chunk.Records, key), value); len(chunk.Records) < importChunkBytes {
			return nil
		}
		full := chunk
		imports.Go(func() error { return h.ImportChunk(groupID, importID, full) })
		chunk = Chunk{Sequence: chunk.Sequence + 1, Records: make([]byte, 0, cap(full.Records))}
		return ctx.Err()
	})
	if err := cmp.Or(imports.Wait(), err); err != nil {
		return err
	}
	chunk.IsLast = true
	return h.ImportChunk(groupID, importID, chunk)
}

func (s *importSlot) beginImport(snapshot *stagedSnapshot) error {
	if err := s.discardImport(); err != nil {
		return err
	}
	s.staged = &stagedImport{stagedSnapshot: snapshot}
	return snapshot.filesystem.MkdirAll(snapshot.directory, 0o700)
}

func (s *importSlot) discardImport() error {
	staged := s.staged
	if staged == nil {
		return nil
	}
	s.staged = nil
	return staged.removeDirectory()
}

// lostIndexMargin exceeds the number of entries that a lost history can have after its last known one.
const lostIndexMargin = 1 << 32

// RestoreOptions describe a group that replaces a lost one. Every member must be given the same.
type RestoreOptions struct {
	Voters, Learners []string
	// Time must be later than any restore of the lost group.
	Time time.Time
	// After has the highest term or ballot, and the highest index, that are known of the lost group.
	After Position
	// ImportID names the complete import that Seed reads and changes. Zero starts without keys.
	ImportID uint64
	Seed     func(*pebble.Batch) error
}

// makeSeedEntry returns the entry with which the restored group begins.
//
// Its ballot and index grow with o.Time faster than a running group's. So a disk of the lost group
// is an ordinary old disk: it wins no election, and a snapshot replaces it.
func (o RestoreOptions) makeSeedEntry() entryID {
	// The index lets a group commit a million entries a second and still stay behind a later restore.
	return entryID{
		Term:  recovery.MakeLossBallot(uint64(o.Time.Unix()), o.After.Term),
		Index: max(uint64(o.Time.UnixMicro()), o.After.Index+lostIndexMargin),
	}
}

// consumeImport calls create with the function that ingests a group's complete import, or with nil if importID is zero.
func (h *Host) consumeImport(groupID uint32, importID uint64, create func(ingest func(*pebble.DB) error) error) error {
	slot := h.lockImport(groupID)
	defer slot.mutex.Unlock()
	var ingest func(*pebble.DB) error
	if importID != 0 {
		staged := slot.staged
		if staged == nil || !staged.isComplete || staged.transferID != importID {
			return link.Errorf(link.CodeAborted, "%s has no complete import %x of group %d", h.config.Address, importID, groupID)
		}
		ingest = func(db *pebble.DB) error { return db.Ingest(context.Background(), staged.paths) }
	}
	return errors.Join(create(ingest), slot.discardImport())
}

// Restore creates this host's replica of a restored group, unless it has one. PrepareRestore replaces existing replicas.
func (h *Host) Restore(groupID uint32, options RestoreOptions) error {
	return h.consumeImport(groupID, options.ImportID, func(ingest func(*pebble.DB) error) error {
		_, err := h.seedGroup(groupID, options.makeSeedEntry(), options.Voters, options.Learners, ingest, options.Seed)
		return err
	})
}
