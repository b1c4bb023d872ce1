package pack

import (
	"cmp"
	"errors"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// listPageSize is the largest number of files and tombstones in one ListFiles response.
const listPageSize = 4096

// errDamaged distinguishes wrong or missing bytes from a marked copy's I/O error, which has the same code.
var errDamaged = errors.New("damaged")

// Read returns a range of a file, shortened to the file's end, after verifying the chunks that it touches.
// The intact ranges of a damaged copy stay readable. The result belongs to the caller.
func (s *Store) Read(request *wire.ReadRequest) (data []byte, err error) {
	fileID, err := parseFileID(request.FileId)
	if err != nil {
		return nil, err
	}
	if request.Offset < 0 || request.Length < 0 || request.Length > wire.PartSize {
		return nil, link.Errorf(link.CodeInvalid, "offset is %d and length is %d; expected an offset from 0 and a length from 0 to %d",
			request.Offset, request.Length, wire.PartSize)
	}
	if err := s.beginRequest(); err != nil {
		return nil, err
	}
	defer s.endRequest(&err)
	p := s.getPack(request.VolumeId)
	if p == nil {
		return nil, link.Errorf(link.CodeNotFound, "volume %016x is not stored", request.VolumeId)
	}
	if request.IsVerification {
		// A pack that fails to load still serves what was readable, and one that is gone fails the read.
		_ = p.reloadIfReplaced()
	}
	return p.readRange(fileID, request.Offset, request.Length, nil)
}

// readRange reads into buffer if that is large enough.
func (p *pack) readRange(fileID crypt.FileID, offset, length int64, buffer []byte) ([]byte, error) {
	p.fileMu.RLock()
	defer p.fileMu.RUnlock()
	for {
		p.mu.Lock()
		entry, failure := p.findEntry(fileID), p.failure
		p.mu.Unlock()
		if !hasExtent(entry) && failure != nil && !p.isStaged {
			return nil, failure
		} else if !hasExtent(entry) {
			return nil, link.Errorf(link.CodeNotFound, "file %s is not in volume %016x", fileID, p.volumeID)
		}
		if offset > entry.size {
			return nil, link.Errorf(link.CodeInvalid, "offset is %d; file %s has %d bytes", offset, fileID, entry.size)
		}
		end := min(offset+length, entry.size)
		start := offset / chunkSize * chunkSize
		alignedLength := int(min(alignUp(end, chunkSize), entry.size) - start)
		if cap(buffer) < alignedLength {
			buffer = bufferpool.Get(alignedLength)
		}
		buffer = buffer[:alignedLength]
		switch err := p.withFile(func(file File) error { return entry.readChunks(file, buffer, start) }); {
		case err == nil:
			if p.store.failedPackCount.Store(0); entry.kind == kindDamaged {
				p.noteMarkedCopyRead(entry, span{start, int64(alignedLength)})
			}
			return buffer[offset-start : end-start], nil
		case !isDamage(err):
			return nil, p.noteReadError(entry, span{start, int64(alignedLength)}, err)
		case p.markDamaged(entry, err):
			return nil, link.Errorf(link.CodeCorrupt, "file %s in volume %016x is %w: %v", fileID, p.volumeID, errDamaged, err)
		}
	}
}

// markDamaged removes a copy from the inventory. It reports false if the entry changed during the read,
// in which case the bytes may have been reclaimed and are no sign of damage.
func (p *pack) markDamaged(entry record, cause error) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	entry.kind, entry.placement = kindDamaged, 0
	previous, ok := p.applyRecord(entry)
	if ok && previous.kind == kindCopy {
		p.store.logger.Warn("copy is damaged", "path", p.path, "file_id", entry.fileID.String(), "error", cause)
		p.store.inventoryVersion.Add(1)
		p.pendingWork.hasUnsavedDamage = true
		p.store.scheduleMaintenance(p)
	}
	return ok
}

// ListInventory returns the volumes of a shard that have an intact copy, in order of volume ID.
func (s *Store) ListInventory(shard uint32) (volumes []*wire.VolumeInventory) {
	for _, p := range s.listShardPacks(shard) {
		if inventory := p.getInventory(); len(inventory.Generations) > 0 {
			volumes = append(volumes, inventory)
		}
	}
	return volumes
}

// HasUnavailablePack reports whether ListInventory may omit copies of a shard, because a pack or a copy in it is unreadable.
func (s *Store) HasUnavailablePack(shard uint32) bool {
	return slices.ContainsFunc(s.listShardPacks(shard), func(p *pack) bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.isUnavailable() || len(p.readErrors) > 0
	})
}

// ListDamagedVolumes returns the volumes of a shard that have a damaged copy, with the generations of those copies.
func (s *Store) ListDamagedVolumes(shard uint32) (volumes []*wire.VolumeInventory) {
	for _, p := range s.listShardPacks(shard) {
		if generations := p.listDamagedCopies(); !generations.IsEmpty() {
			volumes = append(volumes, &wire.VolumeInventory{VolumeId: p.volumeID, Generations: []byte(generations)})
		}
	}
	return volumes
}

func (p *pack) getInventory() *wire.VolumeInventory {
	p.mu.Lock()
	defer p.mu.Unlock()
	return &wire.VolumeInventory{VolumeId: p.volumeID, Placement: p.placement, Generations: []byte(p.listGenerations())}
}

// listGenerations returns the copies that belong in an inventory. It requires mu.
func (p *pack) listGenerations() seqset.Set {
	var generations []uint64
	for i := range p.entries {
		if p.entries[i].kind == kindCopy && p.isListed() {
			generations = append(generations, p.entries[i].generation)
		}
	}
	slices.Sort(generations)
	return seqset.Of(generations...)
}

// ListDamagedCopies returns the generations of a volume's copies that failed verification or stay unreadable, and are still stored.
func (s *Store) ListDamagedCopies(volumeID uint64) seqset.Set {
	if p := s.getPack(volumeID); p != nil {
		return p.listDamagedCopies()
	}
	return ""
}

func (p *pack) listDamagedCopies() seqset.Set {
	p.mu.Lock()
	defer p.mu.Unlock()
	var generations []uint64
	for _, entry := range p.selectEntries(kindDamaged) {
		generations = append(generations, entry.generation)
	}
	slices.Sort(generations)
	return seqset.Of(generations...)
}

func makeFileEntry(entry record) *wire.FileEntry {
	return &wire.FileEntry{FileId: slices.Clone(entry.fileID[:]), Generation: entry.generation, SealedSize: entry.size}
}

// ListFiles returns a page of a volume's intact copies and tombstones. The next page starts after the highest
// generation in either list.
func (s *Store) ListFiles(request *wire.ListFilesRequest) (*wire.ListFilesResponse, error) {
	volumeID, afterGeneration := request.VolumeId, request.AfterGeneration
	response := &wire.ListFilesResponse{}
	p := s.getPack(volumeID)
	if p == nil {
		return response, nil
	}
	p.mu.Lock()
	entries, err := slices.Clone(p.entries), p.failure
	response.IsIncomplete = len(p.readErrors) > 0
	p.mu.Unlock()
	if err != nil {
		return nil, err
	}
	entries = slices.DeleteFunc(entries, func(e record) bool {
		return e.generation <= afterGeneration || e.kind == kindDamaged && !request.IncludesDamaged || e.kind == kindRemoved && e.size == surplusTombstoneSize
	})
	slices.SortFunc(entries, func(left, right record) int { return cmp.Compare(left.generation, right.generation) })
	response.More = len(entries) > listPageSize
	for _, entry := range entries[:min(len(entries), listPageSize)] {
		if entry.kind == kindRemoved {
			response.RemovedFiles = append(response.RemovedFiles, makeFileEntry(entry))
		} else {
			response.Files = append(response.Files, makeFileEntry(entry))
		}
	}
	return response, nil
}
