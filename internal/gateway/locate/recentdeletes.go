package locate

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// recentDeleteCount is the least number of deletes that a full recentDeletes keeps. They cover the location index's lag.
const recentDeleteCount = 1024

// recentDeletes has every delete that a shard's lease has listed after the first firstCount.
type recentDeletes struct {
	firstCount uint64
	entries    []recentDelete
}

// recentDelete is one of the first deleteCount deletes.
type recentDelete struct {
	id          crypt.FileID
	deleteCount uint64
}

func (d *recentDeletes) addDelete(id crypt.FileID, deleteCount uint64) {
	if len(d.entries) == 2*recentDeleteCount {
		d.firstCount, d.entries = d.entries[recentDeleteCount-1].deleteCount, slices.Delete(d.entries, 0, recentDeleteCount)
	}
	d.entries = append(d.entries, recentDelete{id, deleteCount})
}

// mayHaveDeleted reports whether a delete after the first deleteCount may be that of a file.
func (d *recentDeletes) mayHaveDeleted(id crypt.FileID, deleteCount uint64) bool {
	return deleteCount < d.firstCount || slices.ContainsFunc(d.entries, func(e recentDelete) bool { return e.deleteCount > deleteCount && e.id == id })
}

// advanceDeleteCount returns the number of deletes that an answer about a file reflects, if its source had deleteCount of them.
// It reflects the later ones too if none is of that file.
func (s *shard) advanceDeleteCount(id crypt.FileID, deleteCount uint64) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if deleteCount >= s.deleteCount || s.recentDeletes.mayHaveDeleted(id, deleteCount) {
		return deleteCount
	}
	return s.deleteCount
}
