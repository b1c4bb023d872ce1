package shardleader

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// placer has the planner, the open volumes and the uploads in progress, all under one mutex.
type placer struct {
	*shardAccess
	term *leaderTerm

	// sealedBytes is the size of the shard's files.
	sealedBytes atomic.Int64

	mutex   sync.Mutex
	planner *policy.Planner
	// uploads maps each generation that is being uploaded to the time of its last renewal.
	uploads map[uploadKey]time.Time
	// growingVolumes counts the uploads that are getting slots of each volume. Repair leaves the free ones to them.
	growingVolumes    map[uint64]int
	openVolumes       []*openVolume
	provisionalLoads  map[uint64]provisionalLoad
	nextVolumeCounter uint64
}

func newPlacer(access *shardAccess, term *leaderTerm) *placer {
	p := &placer{
		shardAccess: access, term: term, uploads: map[uploadKey]time.Time{}, growingVolumes: map[uint64]int{},
		nextVolumeCounter: access.Shard.GetMeta().NextVolumeCounter,
	}
	p.PeerTable.Read(func(table *peertable.Table) {
		p.planner = policy.NewPlanner(table.Population, p.random.Uint64(), int(p.Settings.ShardCount))
	})
	return p
}

// plan calls visit with exclusive use of the planner, the open volumes and the pending uploads.
func (p *placer) plan(visit func(*peertable.Table)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.PeerTable.Read(visit)
}

// trackUploads starts the timeout of pending generations that no request of this term has named.
func (p *placer) trackUploads(volumeID uint64, generations seqset.Set) {
	if generations.IsEmpty() {
		return
	}
	// The caller's version of the volume can be older than a commit, which has ended the generation's timeout.
	for generation := range generations.Intersect(p.getVolume(volumeID).Pending).All() {
		if key := (uploadKey{volumeID, generation}); p.uploads[key].IsZero() {
			p.uploads[key] = time.Now()
		}
	}
}

// listWrittenFiles returns those of a volume's files for which an upload has asked for targets or a renewal within maxAge,
// or is getting slots.
func (p *placer) listWrittenFiles(volumeID uint64, files seqset.Set, maxAge time.Duration) seqset.Set {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.growingVolumes[volumeID] > 0 {
		return files
	}
	var written []uint64
	for generation := range files.All() {
		if renewal, isFound := p.uploads[uploadKey{volumeID, generation}]; isFound && time.Since(renewal) < maxAge {
			written = append(written, generation)
		}
	}
	return seqset.Of(written...)
}

// closeIdleVolume closes a volume, and reports false if an upload to it is still in progress.
func (p *placer) closeIdleVolume(volume *catalog.Volume) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closeVolume(volume.ID)
	for key := range p.uploads {
		if key.volumeID == volume.ID && (volume.Live.Contains(key.generation) || key.generation > volume.LastGeneration) {
			return false
		}
	}
	return p.growingVolumes[volume.ID] == 0
}

func (p *placer) countGrowingUpload(volumeID uint64, delta int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.growingVolumes[volumeID] += delta; p.growingVolumes[volumeID] == 0 {
		delete(p.growingVolumes, volumeID)
	}
}
