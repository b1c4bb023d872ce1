package computed

import (
	"cmp"
	"log/slog"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// quotaHeadroomDivisor gives the part of the quota that a pack.Store needs unused to accept new volumes.
const quotaHeadroomDivisor = 32

// Store implements peer.Store for one run of a peer. It answers for the generated volumes as a pack.Store would, and passes all
// others to that. Generated copies count toward the quota, but not in ListUsage, so the peer never releases them.
type Store struct {
	*pack.Store
	disk   *Disk
	index  *Index
	logger *slog.Logger

	// disk.mutex guards the rest, which a restart discards.
	staged        map[stagedKey]*stagedPack
	receivedParts map[writeKey]seqset.Set
	stagedBytes   int64
	quotaBytes    int64
	// packBytes is what the pack.Store used at the last GetHealth.
	packBytes int64
}

// NewStore returns a store with the copies of disk and of packs. Only one Store may use a disk at a time.
func NewStore(packs *pack.Store, disk *Disk, logger *slog.Logger) *Store {
	return &Store{
		Store: packs, disk: disk, index: disk.index, logger: logger,
		staged: map[stagedKey]*stagedPack{}, receivedParts: map[writeKey]seqset.Set{},
	}
}

// lockForChange returns the function that unlocks the state. That first leaves the unused quota to the pack.Store.
func (s *Store) lockForChange() (unlock func()) {
	s.disk.mutex.Lock()
	return func() {
		defer s.disk.mutex.Unlock()
		if s.quotaBytes > 0 {
			s.Store.SetQuota(max(s.quotaBytes-s.disk.sealedBytes-s.stagedBytes, 1))
		} else {
			s.Store.SetQuota(0)
		}
	}
}

// SetQuota implements peer.Store.
func (s *Store) SetQuota(quotaBytes int64) {
	defer s.lockForChange()()
	s.quotaBytes = quotaBytes
}

// GetHealth implements peer.Store.
func (s *Store) GetHealth() *wire.PeerHealth {
	health := s.Store.GetHealth()
	s.disk.mutex.Lock()
	defer s.disk.mutex.Unlock()
	s.packBytes = health.UsedBytes
	health.UsedBytes += s.disk.sealedBytes + s.stagedBytes
	if s.quotaBytes > 0 && s.quotaBytes-health.UsedBytes < s.quotaBytes/quotaHeadroomDivisor {
		health.Accepting = false
	}
	return health
}

// findCopy returns a stored file of a generated volume.
func (s *Store) findCopy(volumeID uint64, encodedID []byte) (*indexedFile, error) {
	id, err := crypt.ParseFileID(encodedID)
	if err != nil {
		return nil, link.Errorf(link.CodeInvalid, "file_id: %v", err)
	}
	rows, err := s.index.readRows(volumeID)
	if err != nil {
		return nil, err
	}
	file := s.index.findFile(rows, id)
	s.disk.mutex.Lock()
	defer s.disk.mutex.Unlock()
	if file == nil || !s.disk.getVolume(volumeID).hasCopy(file.generation) {
		return nil, link.Errorf(link.CodeNotFound, "file %s is not in volume %016x", id, volumeID)
	}
	return file, nil
}

func (s *Store) readRange(file *indexedFile, offset, length int64) ([]byte, error) {
	if offset < 0 || offset > file.sealedSize || length < 0 || length > wire.PartSize {
		return nil, link.Errorf(link.CodeInvalid, "offset is %d and length is %d; expected 0 to %d, and 0 to %d",
			offset, length, file.sealedSize, wire.PartSize)
	}
	return s.index.sealRange(file, offset, length), nil
}

// Read implements peer.Store.
func (s *Store) Read(request *wire.ReadRequest) ([]byte, error) {
	if !s.index.hasVolume(request.VolumeId) {
		return s.Store.Read(request)
	}
	file, err := s.findCopy(request.VolumeId, request.FileId)
	if err != nil {
		return nil, err
	}
	return s.readRange(file, request.Offset, request.Length)
}

// ReadCached implements peer.Store. Every generated copy counts as cached.
func (s *Store) ReadCached(request *wire.ReadRequest) (data []byte, ok bool) {
	if !s.index.hasVolume(request.VolumeId) {
		return s.Store.ReadCached(request)
	}
	data, err := s.Read(request)
	return data, err == nil
}

// Prove implements peer.Store.
func (s *Store) Prove(request *wire.ProveRequest) ([]byte, error) {
	if !s.index.hasVolume(request.VolumeId) {
		return s.Store.Prove(request)
	}
	file, err := s.findCopy(request.VolumeId, request.File.GetFileId())
	if err != nil {
		return nil, err
	}
	if file.generation != request.File.Generation {
		return nil, link.Errorf(link.CodeNotFound, "generation %d of file %s is not in volume %016x",
			request.File.Generation, file.id, request.VolumeId)
	}
	sealed, err := s.readRange(file, request.Offset, request.Length)
	if err != nil {
		return nil, err
	}
	defer bufferpool.Put(sealed)
	return wire.ComputeProof(request.Nonce, sealed), nil
}

// Locate implements peer.Store.
func (s *Store) Locate(encodedIDs [][]byte) ([]*wire.LocatedFile, error) {
	files, err := s.Store.Locate(encodedIDs) // It also validates the IDs.
	if err != nil {
		return nil, err
	}
	idsByShard := map[uint32][]crypt.FileID{}
	for _, encoded := range encodedIDs {
		shard := wire.GetFileShard(crypt.FileID(encoded), uint32(len(s.index.shards)))
		idsByShard[shard] = append(idsByShard[shard], crypt.FileID(encoded))
	}
	for shard, ids := range idsByShard {
		for _, inventory := range s.listGeneratedInventory(shard) {
			rows, err := s.index.readRows(inventory.VolumeId)
			if err != nil {
				return nil, err
			}
			for _, id := range ids {
				if file := s.index.findFile(rows, id); file != nil && seqset.Set(inventory.Generations).Contains(file.generation) {
					files = append(files, &wire.LocatedFile{VolumeId: inventory.VolumeId, File: file.makeEntry()})
				}
			}
		}
	}
	return files, nil
}

func (s *Store) listGeneratedInventory(shard uint32) (inventories []*wire.VolumeInventory) {
	s.disk.mutex.Lock()
	defer s.disk.mutex.Unlock()
	for _, v := range s.disk.listShardVolumes(shard) {
		if len(v.copySets) > 0 {
			inventories = append(inventories, v.makeInventory())
		}
	}
	return inventories
}

// ListInventory implements peer.Store.
func (s *Store) ListInventory(shard uint32) []*wire.VolumeInventory {
	inventories := append(s.Store.ListInventory(shard), s.listGeneratedInventory(shard)...)
	slices.SortFunc(inventories, func(left, right *wire.VolumeInventory) int { return cmp.Compare(left.VolumeId, right.VolumeId) })
	return inventories
}

// ListVolumeIDs implements peer.Store.
func (s *Store) ListVolumeIDs() []uint64 {
	ids := s.Store.ListVolumeIDs()
	s.disk.mutex.Lock()
	defer s.disk.mutex.Unlock()
	for _, v := range s.disk.volumes {
		if len(v.copySets)+len(v.tombstones) > 0 {
			ids = append(ids, v.id)
		}
	}
	slices.Sort(ids)
	return ids
}

// ListFiles implements peer.Store. A generated volume takes one page.
func (s *Store) ListFiles(request *wire.ListFilesRequest) (*wire.ListFilesResponse, error) {
	if !s.index.hasVolume(request.VolumeId) {
		return s.Store.ListFiles(request)
	}
	rows, err := s.index.readRows(request.VolumeId)
	if err != nil {
		return nil, err
	}
	s.disk.mutex.Lock()
	defer s.disk.mutex.Unlock()
	response, v := &wire.ListFilesResponse{}, s.disk.getVolume(request.VolumeId)
	for generation := min(request.AfterGeneration, rows.countFiles()) + 1; generation <= rows.countFiles(); generation++ {
		if v.hasCopy(generation) {
			response.Files = append(response.Files, s.index.computeFile(rows, generation).makeEntry())
		} else if stored, isRemoved := v.tombstones[generation]; isRemoved && !stored.isSurplus {
			response.RemovedFiles = append(response.RemovedFiles, s.index.computeFile(rows, generation).makeEntry())
		}
	}
	return response, nil
}
