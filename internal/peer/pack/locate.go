package pack

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxSearchedPacks is the number of packs that Locate searches one by one. Beyond it, the locator builds a new table.
const maxSearchedPacks = 16

// locator names the packs that may have a file. Only a store that Locate has searched pays its 8 bytes for each copy.
type locator struct {
	// tableMu guards table, and is taken before any pack's mu.
	tableMu sync.Mutex
	table   locationTable
	// mu guards changedPacks, and is taken last.
	mu sync.Mutex
	// changedPacks may have copies that the table lacks. It is nil while there is no table.
	changedPacks map[*pack]struct{}
}

// locationTable is immutable. Each of its sorted rows is a file ID's prefix above an index into packs.
type locationTable struct {
	packs []*pack
	rows  []uint64
}

// getRowPrefix needs no hash function, because a file ID is a keyed digest.
func getRowPrefix(fileID crypt.FileID) uint64 {
	return uint64(binary.LittleEndian.Uint32(fileID[:])) << 32
}

func buildLocationTable(packs []*pack) locationTable {
	var copyCount int64
	for _, p := range packs {
		p.mu.Lock()
		copyCount += p.copyCount
		p.mu.Unlock()
	}
	rows := make([]uint64, 0, copyCount)
	for packIndex, p := range packs {
		p.mu.Lock()
		for i := range p.entries {
			if hasExtent(p.entries[i]) {
				rows = append(rows, getRowPrefix(p.entries[i].fileID)|uint64(packIndex))
			}
		}
		p.mu.Unlock()
	}
	slices.Sort(rows)
	return locationTable{packs, rows}
}

// appendCandidates appends the packs that had a file with the prefix of fileID.
func (t locationTable) appendCandidates(packs []*pack, fileID crypt.FileID) []*pack {
	prefix := getRowPrefix(fileID)
	for i, _ := slices.BinarySearch(t.rows, prefix); i < len(t.rows) && t.rows[i]>>32 == prefix>>32; i++ {
		packs = append(packs, t.packs[uint32(t.rows[i])])
	}
	return packs
}

// noteNewCopy follows the addition of a copy to the index. It requires mu.
func (p *pack) noteNewCopy() {
	l := &p.store.locator
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.changedPacks != nil && !p.isStaged {
		l.changedPacks[p] = struct{}{}
	}
}

// getLocationTable returns a table, and the packs that may have further copies.
func (s *Store) getLocationTable() (locationTable, []*pack) {
	l := &s.locator
	l.tableMu.Lock()
	defer l.tableMu.Unlock()
	l.mu.Lock()
	changedPacks, hasTable := slices.Collect(maps.Keys(l.changedPacks)), l.changedPacks != nil
	l.mu.Unlock()
	if hasTable && len(changedPacks) <= maxSearchedPacks {
		return l.table, changedPacks
	}
	if packs := s.listRegisteredPacks(); len(packs) <= maxSearchedPacks {
		return locationTable{}, packs
	}
	// Any copy that the table misses is added after this, so the packs are listed again.
	l.mu.Lock()
	l.changedPacks = map[*pack]struct{}{}
	l.mu.Unlock()
	l.table = buildLocationTable(s.listRegisteredPacks())
	return l.table, nil
}

// Locate returns the copies of the given files, in order of volume ID. It includes damaged ones, whose intact chunks are readable.
func (s *Store) Locate(encodedIDs [][]byte) (files []*wire.LocatedFile, err error) {
	// Gateways probe a peer with an empty request, which must not wait for the disk.
	if len(encodedIDs) == 0 {
		return nil, nil
	}
	fileIDs := make([]crypt.FileID, len(encodedIDs))
	for i, encoded := range encodedIDs {
		if fileIDs[i], err = parseFileID(encoded); err != nil {
			return nil, err
		}
	}
	if s.isLoading() {
		s.listPacks()
	}
	table, changedPacks := s.getLocationTable()
	var candidates []*pack
	for _, fileID := range fileIDs {
		candidates = table.appendCandidates(append(candidates[:0], changedPacks...), fileID)
		for i, p := range candidates {
			p.mu.Lock()
			if entry := p.findEntry(fileID); hasExtent(entry) && p.isListed() && !slices.Contains(candidates[:i], p) {
				files = append(files, &wire.LocatedFile{VolumeId: p.volumeID, File: makeFileEntry(entry)})
			}
			p.mu.Unlock()
		}
	}
	slices.SortStableFunc(files, func(left, right *wire.LocatedFile) int { return cmp.Compare(left.VolumeId, right.VolumeId) })
	return files, nil
}
