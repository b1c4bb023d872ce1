// Package pendingcopy tracks which of a peer's copies may belong to an upload that was never committed.
//
// A gateway without the catalog takes a peer's copy for evidence that its file exists, unless the copy is pending.
// The state is in memory, so after a restart no copy is pending.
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
	mutex   sync.Mutex
	volumes map[uint64]volumeState
}

// volumeState has disjoint sets of generations. committed keeps a late append from making a copy pending again.
type volumeState struct{ pending, committed seqset.Set }

func (t *Table) addGenerations(volumeID uint64, added volumeState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.volumes == nil {
		t.volumes = map[uint64]volumeState{}
	}
	state := t.volumes[volumeID]
	state.committed = state.committed.Union(added.committed)
	state.pending = state.pending.Union(added.pending).Subtract(state.committed)
	t.volumes[volumeID] = state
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
		t.addGenerations(volumeID, volumeState{pending: seqset.Of(generations...)})
	} else {
		t.addGenerations(volumeID, volumeState{committed: seqset.Of(generations...)})
	}
}

// HandleAnnouncement serves wire.AnnounceCommits.
func (t *Table) HandleAnnouncement(_ context.Context, request *wire.AnnounceCommitsRequest) (*wire.Empty, error) {
	for _, volume := range request.Volumes {
		generations, err := seqset.Parse(volume.Generations)
		if err != nil {
			return nil, link.Errorf(link.CodeInvalid, "generations of volume %016x: %v", volume.VolumeId, err)
		}
		t.addGenerations(volume.VolumeId, volumeState{committed: generations})
	}
	return nil, nil
}

// MarkFiles sets IsPending in each of files.
func (t *Table) MarkFiles(files []*wire.LocatedFile) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, located := range files {
		located.IsPending = t.volumes[located.VolumeId].pending.Contains(located.File.Generation)
	}
}

// ListVolumes returns the pending generations among the intact copies of an inventory.
func (t *Table) ListVolumes(inventory []*wire.VolumeInventory) (volumes []*wire.VolumeInventory) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, listed := range inventory {
		if pending := t.volumes[listed.VolumeId].pending.Intersect(seqset.Set(listed.Generations)); !pending.IsEmpty() {
			volumes = append(volumes, &wire.VolumeInventory{VolumeId: listed.VolumeId, Generations: []byte(pending)})
		}
	}
	return volumes
}
