package consensus

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/link"
)

// stagedImport is exported state that waits, as sorted tables, for BootstrapFromImport.
type stagedImport struct {
	stagedSnapshot
	isComplete bool
}

// ImportChunk stages a chunk of ReadExport for a group that this host lacks. Chunk 0 replaces any earlier import.
// A restart discards the import.
func (h *Host) ImportChunk(groupID uint32, importID uint64, chunk Chunk) error {
	h.importMutex.Lock()
	defer h.importMutex.Unlock()
	if h.GetGroup(groupID) != nil || h.getTombstone(groupID) != nil {
		return link.Errorf(link.CodeConflict, "%s has or had a replica of group %d; expected an empty data directory", h.config.Address, groupID)
	}
	if chunk.Sequence == 0 {
		if err := h.beginImport(groupID, importID); err != nil {
			return err
		}
	}
	staged := h.imports[groupID]
	if staged == nil || staged.isComplete || staged.transferID != importID || staged.nextSequence != chunk.Sequence {
		return link.Errorf(link.CodeAborted, "chunk %d of import %x of group %d is not the expected chunk", chunk.Sequence, importID, groupID)
	}
	err := decodeSnapshotPayload(chunk.Records, staged.addRecord)
	if err == nil && chunk.IsLast {
		err = staged.finishTable()
	}
	if err != nil {
		return errors.Join(err, h.discardImport(groupID))
	}
	staged.nextSequence, staged.isComplete = chunk.Sequence+1, chunk.IsLast
	return nil
}

// beginImport requires importMutex.
func (h *Host) beginImport(groupID uint32, importID uint64) error {
	if err := h.discardImport(groupID); err != nil {
		return err
	}
	options := h.newDatabaseOptions(groupID)
	staged := &stagedImport{stagedSnapshot: stagedSnapshot{
		filesystem: options.FS, directory: h.getPath(groupID, importSuffix), transferID: importID,
		options: options.MakeWriterOptions(len(options.Levels)-1, options.FormatMajorVersion.MaxTableFormat()),
	}}
	h.imports[groupID] = staged
	return staged.filesystem.MkdirAll(staged.directory, 0o700)
}

// discardImport requires importMutex.
func (h *Host) discardImport(groupID uint32) error {
	staged := h.imports[groupID]
	if staged == nil {
		return nil
	}
	delete(h.imports, groupID)
	_ = staged.finishTable() // only releases the file, which is deleted next
	return staged.filesystem.RemoveAll(staged.directory)
}

// BootstrapFromImport is Bootstrap with the imported keys as the state that seed reads and changes.
func (h *Host) BootstrapFromImport(groupID uint32, importID uint64, voters, learners []string, seed func(*pebble.Batch) error) error {
	h.importMutex.Lock()
	defer h.importMutex.Unlock()
	staged := h.imports[groupID]
	if staged == nil || !staged.isComplete || staged.transferID != importID {
		return link.Errorf(link.CodeAborted, "%s has no complete import %x of group %d", h.config.Address, importID, groupID)
	}
	ingest := func(db *pebble.DB) error { return db.Ingest(context.Background(), staged.paths) }
	_, err := h.seedGroup(groupID, voters, learners, ingest, seed)
	return errors.Join(err, h.discardImport(groupID))
}
