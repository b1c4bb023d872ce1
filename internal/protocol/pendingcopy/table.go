// Package pendingcopy tracks which of a peer's copies may belong to an upload that was never committed.
//
// A gateway without the catalog takes a peer's copy for evidence that its file exists, unless the copy is pending.
package pendingcopy

import (
	"context"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Table is empty as a zero value, and safe for concurrent use.
type Table struct {
	// Save, if not nil, stores the argument of a later Restore. It returns before the call that has changed the pending copies.
	// After an error, the next append or announcement repeats it.
	Save      func(snapshot []byte) error
	saveMutex sync.Mutex // taken first

	mutex sync.Mutex
	// pending and committed are disjoint. committed keeps a late append from making a copy pending again.
	pending, committed generationSets
	// restored has the generations from Restore that no append has had since.
	restored  generationSets
	isUnsaved bool
}

// generationSets has a set for each volume ID, and no empty one.
type generationSets map[uint64]seqset.Set

func (s *generationSets) setGenerations(volumeID uint64, generations seqset.Set) {
	switch {
	case generations.IsEmpty():
		delete(*s, volumeID)
	case *s == nil:
		*s = generationSets{volumeID: generations}
	default:
		(*s)[volumeID] = generations
	}
}

// setPending requires t.mutex.
func (t *Table) setPending(volumeID uint64, generations seqset.Set) {
	t.isUnsaved = t.isUnsaved || generations != t.pending[volumeID]
	t.pending.setGenerations(volumeID, generations)
}

func (t *Table) addGenerations(volumeID uint64, pending, committed seqset.Set) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.committed.setGenerations(volumeID, t.committed[volumeID].Union(committed))
	t.restored.setGenerations(volumeID, t.restored[volumeID].Subtract(pending))
	t.setPending(volumeID, t.pending[volumeID].Union(pending).Subtract(t.committed[volumeID]))
}

// RecordAppend precedes the write of files. isPending is that of their request.
func (t *Table) RecordAppend(volumeID uint64, isPending bool, files ...*wire.FileEntry) {
	var generations []uint64
	for _, file := range files {
		// The write refuses any other generation.
		if file.GetGeneration() < seqset.MaxValue {
			generations = append(generations, file.GetGeneration())
		}
	}
	if isPending {
		t.addGenerations(volumeID, seqset.Of(generations...), "")
	} else {
		t.addGenerations(volumeID, "", seqset.Of(generations...))
	}
	t.saveChanges()
}

// HandleAnnouncement serves wire.AnnounceCommits.
func (t *Table) HandleAnnouncement(_ context.Context, request *wire.AnnounceCommitsRequest) (*wire.Empty, error) {
	for _, volume := range request.Volumes {
		generations, err := seqset.Parse(volume.Generations)
		if err != nil {
			return nil, link.Errorf(link.CodeInvalid, "generations of volume %016x: %v", volume.VolumeId, err)
		}
		t.addGenerations(volume.VolumeId, "", generations)
	}
	t.saveChanges()
	return nil, nil
}

// MarkFiles sets IsPending in each of files.
func (t *Table) MarkFiles(files []*wire.LocatedFile) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, located := range files {
		located.IsPending = t.pending[located.VolumeId].Contains(located.File.Generation)
	}
}

// ListVolumes returns the pending generations among the intact copies of an inventory.
func (t *Table) ListVolumes(inventory []*wire.VolumeInventory) (volumes []*wire.VolumeInventory) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, listed := range inventory {
		if pending := t.pending[listed.VolumeId].Intersect(seqset.Set(listed.Generations)); !pending.IsEmpty() {
			volumes = append(volumes, &wire.VolumeInventory{VolumeId: listed.VolumeId, Generations: []byte(pending)})
		}
	}
	return volumes
}
