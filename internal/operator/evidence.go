package operator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// claim is a peer's statement that a generation of a volume is, or was, a file.
type claim struct {
	generation uint64
	fileID     crypt.FileID
	// sealedSize is zero for a tombstone.
	sealedSize int64
}

func (c claim) makeEntry() *wire.FileEntry {
	return &wire.FileEntry{FileId: c.fileID[:], Generation: c.generation, SealedSize: c.sealedSize}
}

type peerEntry struct{ peerID, generation uint64 }

// evidence is what the peers list for one volume. Their claims are not verified.
type evidence struct {
	// witnesses maps each claim to the peers that make it.
	witnesses map[claim][]uint64
	// tombstones and copies have, for each file, each peer's entry.
	tombstones, copies map[crypt.FileID][]peerEntry
	// marks has, for each generation, each peer's mark.
	marks map[uint64][]wire.Mark
	// digests has the SHA-256 of each generation that passed verification.
	digests map[uint64][]byte
}

func newEvidence() *evidence {
	return &evidence{
		witnesses: map[claim][]uint64{}, tombstones: map[crypt.FileID][]peerEntry{}, copies: map[crypt.FileID][]peerEntry{},
		marks: map[uint64][]wire.Mark{}, digests: map[uint64][]byte{},
	}
}

// addListing adds one peer's claims. A pack has one entry for each file, so any further ones are ignored.
func (e *evidence) addListing(peerID uint64, claims []claim) {
	isListed := make(map[crypt.FileID]bool, len(claims))
	for _, c := range claims {
		if isListed[c.fileID] {
			continue
		}
		isListed[c.fileID] = true
		if mark, isMark := wire.DecodeMark(c.fileID[:], c.generation); isMark {
			e.marks[mark.Generation] = append(e.marks[mark.Generation], mark)
			continue
		}
		e.witnesses[c] = append(e.witnesses[c], peerID)
		if c.sealedSize == 0 {
			e.tombstones[c.fileID] = append(e.tombstones[c.fileID], peerEntry{peerID, c.generation})
		} else {
			e.copies[c.fileID] = append(e.copies[c.fileID], peerEntry{peerID, c.generation})
		}
	}
}

// listTombstonePeers returns the peers that have removed a claim's generation.
func (e *evidence) listTombstonePeers(c claim) (peerIDs []uint64) {
	for _, tombstone := range e.tombstones[c.fileID] {
		if tombstone.generation >= c.generation {
			peerIDs = append(peerIDs, tombstone.peerID)
		}
	}
	return peerIDs
}

// removalGroup is removed claims for which the same peers list a tombstone, and the same peers a covered copy.
type removalGroup struct {
	claims                        []claim
	tombstonePeerIDs, copyPeerIDs []uint64
}

// groupRemovals puts the strongest evidence first, so that no file is reported as kept and then deleted.
// Only a copy of an inherited generation disputes its delete, since only deleted content gets a later one.
func (e *evidence) groupRemovals(removed []claim, inherited seqset.Set) (groups []*removalGroup) {
	groupsByPeers := map[string]*removalGroup{}
	for _, c := range removed {
		group := &removalGroup{tombstonePeerIDs: e.listTombstonePeers(c)}
		for _, entry := range e.copies[c.fileID] {
			if entry.generation <= c.generation && inherited.Contains(entry.generation) {
				group.copyPeerIDs = append(group.copyPeerIDs, entry.peerID)
			}
		}
		key := fmt.Sprint(group.tombstonePeerIDs, group.copyPeerIDs)
		if groupsByPeers[key] == nil {
			groupsByPeers[key], groups = group, append(groups, group)
		}
		groupsByPeers[key].claims = append(groupsByPeers[key].claims, c)
	}
	slices.SortStableFunc(groups, func(left, right *removalGroup) int {
		return cmp.Or(cmp.Compare(len(right.tombstonePeerIDs), len(left.tombstonePeerIDs)), cmp.Compare(len(left.copyPeerIDs), len(right.copyPeerIDs)))
	})
	return groups
}

// summarizeMarks believes one peer about an acknowledgement, which only keeps a file, but not about a delete.
func (e *evidence) summarizeMarks(generation uint64) *wire.MarkSummary {
	summary := &wire.MarkSummary{}
	var deleted []uint64
	for _, mark := range e.marks[generation] {
		if summary.Acknowledged = max(summary.Acknowledged, mark.Acknowledgement); mark.IsDeleted {
			deleted = append(deleted, mark.Acknowledgement)
		}
	}
	if slices.Sort(deleted); len(deleted) >= wire.MinWitnesses {
		summary.Deleted = deleted[len(deleted)-wire.MinWitnesses]
	}
	return summary
}

// listMarks returns the summaries of the marked generations that are inherited or in batch.
func (e *evidence) listMarks(inherited seqset.Set, batch []claim) map[uint64]*wire.MarkSummary {
	summaries := map[uint64]*wire.MarkSummary{}
	for generation := range e.marks {
		if inherited.Contains(generation) {
			summaries[generation] = e.summarizeMarks(generation)
		}
	}
	for _, c := range batch {
		if len(e.marks[c.generation]) > 0 {
			summaries[c.generation] = e.summarizeMarks(c.generation)
		}
	}
	return summaries
}

// mayBeAcknowledgedAfterDelete reports whether no delete is known to follow a generation's latest acknowledgement.
func (e *evidence) mayBeAcknowledgedAfterDelete(generation uint64) bool {
	summary := e.summarizeMarks(generation)
	return summary.Acknowledged > summary.Deleted
}

// classification classifies a volume's claims.
type classification struct {
	// candidates are the files to verify. Each generation's claims are in descending order of witnesses.
	candidates []claim
	removed    []claim
	// unconfirmed are the files that too few peers list.
	unconfirmed []claim
	// superseded are copies of deleted files, under generations that too few peers list to record them.
	superseded []claim
}

// classifyClaims covers the claims about unknown generations, and the tombstones of inherited ones.
func (e *evidence) classifyClaims(unknown, inherited seqset.Set, minCopies int) (result classification) {
	claims := slices.SortedFunc(maps.Keys(e.witnesses), func(left, right claim) int {
		return cmp.Or(cmp.Compare(right.generation, left.generation), cmp.Compare(len(e.witnesses[right]), len(e.witnesses[left])),
			slices.Compare(left.fileID[:], right.fileID[:]), cmp.Compare(left.sealedSize, right.sealedSize))
	})
	for _, c := range claims {
		isUnknown, witnessCount := unknown.Contains(c.generation), len(e.witnesses[c])
		switch {
		case !isUnknown && !inherited.Contains(c.generation):
		// The catalog compares the marks of an inherited generation with its own record.
		case len(e.listTombstonePeers(c)) >= wire.MinWitnesses && (!isUnknown || !e.mayBeAcknowledgedAfterDelete(c.generation)):
			// One peer must not attach a deleted file to the generation of another.
			tombstone := claim{generation: c.generation, fileID: c.fileID}
			if c != tombstone {
				witnessCount += len(e.witnesses[tombstone])
			}
			if witnessCount >= wire.MinWitnesses || !isUnknown {
				result.removed = append(result.removed, c)
			} else if c != tombstone {
				result.superseded = append(result.superseded, c)
			}
		case !isUnknown || c.sealedSize == 0:
		case witnessCount >= minCopies:
			result.candidates = append(result.candidates, c)
		default:
			result.unconfirmed = append(result.unconfirmed, c)
		}
	}
	return result
}

// listCopies returns the generations, among the accepted claims, of which each peer has a copy.
func (e *evidence) listCopies(accepted []claim) (copies []*wire.PeerCopies) {
	generations := map[uint64][]uint64{}
	for _, c := range accepted {
		if c.sealedSize > 0 {
			for _, peerID := range e.witnesses[c] {
				generations[peerID] = append(generations[peerID], c.generation)
			}
		}
	}
	for _, peerID := range slices.Sorted(maps.Keys(generations)) {
		copies = append(copies, &wire.PeerCopies{PeerId: peerID, Generations: []byte(seqset.Of(generations[peerID]...))})
	}
	return copies
}
