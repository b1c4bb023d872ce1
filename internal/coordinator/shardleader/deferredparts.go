package shardleader

import (
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// maxPartDeferral is how long a part can stay with the copies of its acknowledgement. Nearly every multipart upload ends earlier.
const maxPartDeferral = 6 * time.Hour

// deferredParts lists the files that only parts of multipart uploads refer to, whose remaining initial copies need no delivery yet.
// It is only in memory: the next leader delivers them. The zero value is empty.
type deferredParts struct {
	mutex       sync.Mutex
	files       map[string]deferredPart
	generations map[uint64]seqset.Set
}

type deferredPart struct {
	uploadKey
	commitTime time.Time
}

func (d *deferredParts) addFile(fileID []byte, key uploadKey) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.files == nil {
		d.files, d.generations = map[string]deferredPart{}, map[uint64]seqset.Set{}
	}
	d.removeLocked(string(fileID))
	d.files[string(fileID)] = deferredPart{key, time.Now()}
	d.generations[key.volumeID] = d.generations[key.volumeID].Union(seqset.Of(key.generation))
}

func (d *deferredParts) removeFile(fileID []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.removeLocked(string(fileID))
}

func (d *deferredParts) removeExpiredFiles() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for fileID, part := range d.files {
		if time.Since(part.commitTime) >= maxPartDeferral {
			d.removeLocked(fileID)
		}
	}
}

func (d *deferredParts) removeLocked(fileID string) {
	part, isFound := d.files[fileID]
	if !isFound {
		return
	}
	delete(d.files, fileID)
	if d.generations[part.volumeID] = d.generations[part.volumeID].Subtract(seqset.Of(part.generation)); d.generations[part.volumeID].IsEmpty() {
		delete(d.generations, part.volumeID)
	}
}

func (d *deferredParts) listFiles(volumeID uint64) seqset.Set {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.generations[volumeID]
}
