package computed

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// allPlacements is the tombstone.lastPlacement of a deleted file.
const allPlacements = math.MaxUint32

// Placement says that a peer starts with all files of a volume.
type Placement struct {
	Shard, VolumeIndex, Number uint32
}

// Disk is the state that a peer's packs of generated volumes would have. It outlasts the peer's restarts, and takes about
// 120 bytes for each volume and 30 for each removed file.
type Disk struct {
	index *Index

	// mutex also guards the state of the Store that uses the disk.
	mutex sync.Mutex
	// volumes is sorted by ID.
	volumes     []*volume
	sealedBytes int64
}

// volume follows the rules of a pack's index, which ../../peer/pack/README.md specifies.
type volume struct {
	id                          uint64
	placement, droppedPlacement uint32
	hasDrop                     bool
	// copySets are disjoint, and none is empty.
	copySets   []copySet
	tombstones map[uint64]tombstone
}

// copySet has the generations that one placement has written.
type copySet struct {
	placement   uint32
	generations seqset.Set
}

type tombstone struct {
	lastPlacement uint32
	isSurplus     bool
}

// NewDisk returns a disk with the given copies.
func NewDisk(index *Index, placements []Placement) (*Disk, error) {
	d := &Disk{index: index}
	for _, placement := range placements {
		// A shard of a tiny archive can have fewer files than volumes.
		if id := index.GetVolumeID(placement.Shard, uint64(placement.VolumeIndex)); index.hasVolume(id) {
			rows, err := index.readRows(id)
			if err != nil {
				return nil, err
			}
			d.addCopies(d.getOrCreateVolume(id), rows, seqset.Range(1, rows.countFiles()+1), placement.Number)
		}
	}
	return d, nil
}

func (d *Disk) searchVolumes(id uint64) (position int, isFound bool) {
	return slices.BinarySearchFunc(d.volumes, id, func(v *volume, id uint64) int { return cmp.Compare(v.id, id) })
}

// getVolume returns an empty volume, which the disk does not keep, for an unknown ID.
func (d *Disk) getVolume(id uint64) *volume {
	if position, isFound := d.searchVolumes(id); isFound {
		return d.volumes[position]
	}
	return &volume{id: id}
}

func (d *Disk) getOrCreateVolume(id uint64) *volume {
	position, isFound := d.searchVolumes(id)
	if !isFound {
		d.volumes = slices.Insert(d.volumes, position, &volume{id: id})
	}
	return d.volumes[position]
}

func (d *Disk) listShardVolumes(shard uint32) []*volume {
	first, _ := d.searchVolumes(wire.MakeVolumeID(shard, 0, 0))
	end := first
	for end < len(d.volumes) && wire.GetVolumeShard(d.volumes[end].id) == shard {
		end++
	}
	return d.volumes[first:end]
}

func (d *Disk) sumSealedBytes(rows volumeRows, generations seqset.Set) (total int64) {
	for generation := range generations.All() {
		total += d.index.getSealedSize(rows, generation)
	}
	return total
}

// addCopies omits the generations that a tombstone fences. A stored copy keeps the higher of its placements.
func (d *Disk) addCopies(v *volume, rows volumeRows, generations seqset.Set, placement uint32) {
	for generation, stored := range v.tombstones {
		if stored.lastPlacement >= placement {
			generations = generations.Subtract(seqset.Of(generation))
		} else if generations.Contains(generation) {
			delete(v.tombstones, generation)
		}
	}
	d.removeCopies(v, rows, generations, placement)
	if generations = generations.Subtract(v.listCopies()); generations.IsEmpty() {
		return
	}
	v.placement = max(v.placement, placement)
	d.sealedBytes += d.sumSealedBytes(rows, generations)
	if index := slices.IndexFunc(v.copySets, func(set copySet) bool { return set.placement == placement }); index >= 0 {
		v.copySets[index].generations = v.copySets[index].generations.Union(generations)
	} else {
		v.copySets = append(v.copySets, copySet{placement, generations})
	}
}

// removeCopies removes those of generations that placements up to lastPlacement have written.
func (d *Disk) removeCopies(v *volume, rows volumeRows, generations seqset.Set, lastPlacement uint32) {
	for index := range v.copySets {
		if set := &v.copySets[index]; set.placement <= lastPlacement {
			d.sealedBytes -= d.sumSealedBytes(rows, set.generations.Intersect(generations))
			set.generations = set.generations.Subtract(generations)
		}
	}
	v.copySets = slices.DeleteFunc(v.copySets, func(set copySet) bool { return set.generations.IsEmpty() })
}

// addTombstone has no effect on a copy or a tombstone of a higher placement.
func (d *Disk) addTombstone(v *volume, rows volumeRows, generation uint64, added tombstone) {
	d.removeCopies(v, rows, seqset.Of(generation), added.lastPlacement)
	if v.hasCopy(generation) || v.tombstones[generation].lastPlacement >= added.lastPlacement {
		return
	}
	if v.tombstones == nil {
		v.tombstones = map[uint64]tombstone{}
	}
	v.tombstones[generation] = added
}

func (v *volume) listCopies() (generations seqset.Set) {
	for _, set := range v.copySets {
		generations = generations.Union(set.generations)
	}
	return generations
}

func (v *volume) hasCopy(generation uint64) bool {
	return slices.ContainsFunc(v.copySets, func(set copySet) bool { return set.generations.Contains(generation) })
}

func (v *volume) makeInventory() *wire.VolumeInventory {
	return &wire.VolumeInventory{VolumeId: v.id, Placement: v.placement, Generations: []byte(v.listCopies())}
}

func (v *volume) checkNotDropped(placement uint32) error {
	if v.hasDrop && placement <= v.droppedPlacement {
		return link.Errorf(link.CodeFenced, "placement is %d; volume %016x was dropped up to placement %d",
			placement, v.id, v.droppedPlacement)
	}
	return nil
}

func (v *volume) checkFences(generation uint64, placement uint32) error {
	if stored, isRemoved := v.tombstones[generation]; isRemoved && stored.lastPlacement >= placement {
		return link.Errorf(link.CodeFenced, "generation %d of volume %016x is removed", generation, v.id)
	}
	return v.checkNotDropped(placement)
}
