package shardleader

// An empty slot on a departed peer counts as a copy, because an interrupted write may have filled it. After a rollback
// most empty slots have another cause: the lost history moved the copy to another peer.

import (
	"sync"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// restoredWrites has the restored files that this leader sent to each holder without a confirmation.
type restoredWrites struct {
	mutex sync.Mutex
	files map[holderKey]seqset.Set
}

// noteRestoredWrites records that the destination of job may have stored any file of batch.
func (s *slotManager) noteRestoredWrites(job *copyJob, batch seqset.Set) {
	files := batch.Intersect(catalog.ListRestoredFiles(s.Shard.GetMeta(), s.getVolume(job.volumeID)))
	if files.IsEmpty() {
		return
	}
	writes, key := &s.restoredWrites, holderKey{job.volumeID, job.destination.PeerID}
	writes.mutex.Lock()
	defer writes.mutex.Unlock()
	if writes.files == nil {
		writes.files = map[holderKey]seqset.Set{}
	}
	writes.files[key] = writes.files[key].Union(files)
}

// listEmptyRestoredSlots returns the restored files that holder lacks, and that this leader cannot have written to it.
func (s *slotManager) listEmptyRestoredSlots(volume *catalog.Volume, holder *catalog.Holder) seqset.Set {
	empty := catalog.ListRestoredFiles(s.Shard.GetMeta(), volume).Intersect(holder.Missing).Subtract(holder.Corrupt).Subtract(holder.Unremoved)
	writes := &s.restoredWrites
	writes.mutex.Lock()
	defer writes.mutex.Unlock()
	return empty.Subtract(writes.files[makeHolderKey(volume, holder)])
}
