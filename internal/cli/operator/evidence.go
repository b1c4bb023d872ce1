package operator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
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

// evidence is what the peers list for one volume. Only its deletes are verified.
type evidence struct {
	// witnesses maps each claim to the peers that make it.
	witnesses map[claim][]uint64
	// tombstones and copies have, for each file, each peer's entry.
	tombstones, copies map[crypt.FileID][]peerEntry
	// marks has, for each generation, the latest acknowledgement of any peer, since that only keeps a file.
	marks map[uint64]*wire.MarkSummary
	// macs are the listed MACs, and macFileIDs the listed file IDs that they may belong to.
	macs       map[wire.TombstoneMAC]bool
	macFileIDs map[[8]byte][]crypt.FileID
	// deletes has, for each file, the generations that have a valid MAC.
	deletes map[crypt.FileID][]uint64
	// digests has the SHA-256 of each generation that passed verification.
	digests map[uint64][]byte
}

func newEvidence() *evidence {
	return &evidence{
		witnesses: map[claim][]uint64{}, tombstones: map[crypt.FileID][]peerEntry{}, copies: map[crypt.FileID][]peerEntry{},
		marks: map[uint64]*wire.MarkSummary{}, digests: map[uint64][]byte{},
		macs: map[wire.TombstoneMAC]bool{}, macFileIDs: map[[8]byte][]crypt.FileID{}, deletes: map[crypt.FileID][]uint64{},
	}
}

// addListing adds one peer's claims. A pack has one entry for each file, so any further ones are ignored.
func (e *evidence) addListing(peerID uint64, claims []claim) {
	isListed := make(map[crypt.FileID]bool, len(claims))
	// One file ID for each prefix and peer bounds the work of verifyMACs.
	hasPrefix := make(map[[8]byte]bool, len(claims))
	for _, c := range claims {
		if isListed[c.fileID] {
			continue
		}
		isListed[c.fileID] = true
		if mark, isMark := wire.DecodeMark(c.fileID[:], c.generation); isMark {
			e.addMark(mark.Generation, mark.Acknowledgement, 0)
			continue
		}
		if mac, isMAC := wire.DecodeTombstoneMAC(c.fileID, c.generation); isMAC {
			e.macs[mac] = true
			continue
		}
		if prefix := wire.GetFileIDPrefix(c.fileID); !hasPrefix[prefix] && !slices.Contains(e.macFileIDs[prefix], c.fileID) {
			hasPrefix[prefix], e.macFileIDs[prefix] = true, append(e.macFileIDs[prefix], c.fileID)
		}
		e.witnesses[c] = append(e.witnesses[c], peerID)
		if c.sealedSize == 0 {
			e.tombstones[c.fileID] = append(e.tombstones[c.fileID], peerEntry{peerID, c.generation})
		} else {
			e.copies[c.fileID] = append(e.copies[c.fileID], peerEntry{peerID, c.generation})
		}
	}
}

func (e *evidence) addMark(generation, acknowledged, deleted uint64) {
	previous := e.marks[generation]
	e.marks[generation] = &wire.MarkSummary{Acknowledged: max(previous.GetAcknowledged(), acknowledged), Deleted: max(previous.GetDeleted(), deleted)}
}

// verifyMACs follows the last listing.
func (e *evidence) verifyMACs(key *crypt.Key, volumeID uint64) {
	for mac := range e.macs {
		for _, fileID := range e.macFileIDs[mac.FileIDPrefix] {
			if !mac.IsValid(key, volumeID, fileID) {
				continue
			}
			if e.deletes[fileID] = append(e.deletes[fileID], mac.Generation); mac.Acknowledgement != 0 {
				e.addMark(mac.Generation, mac.Acknowledgement, mac.Acknowledgement)
			}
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

// removalGroup is claims for which the same peers list a tombstone, and the same peers a covered copy.
type removalGroup struct {
	claims                        []claim
	tombstonePeerIDs, copyPeerIDs []uint64
}

func (e *evidence) groupRemovals(tombstones []claim) (groups []*removalGroup) {
	groupsByPeers := map[string]*removalGroup{}
	for _, c := range tombstones {
		group := &removalGroup{tombstonePeerIDs: e.listTombstonePeers(c)}
		for _, entry := range e.copies[c.fileID] {
			if entry.generation <= c.generation {
				group.copyPeerIDs = append(group.copyPeerIDs, entry.peerID)
			}
		}
		key := fmt.Sprint(group.tombstonePeerIDs, group.copyPeerIDs)
		if groupsByPeers[key] == nil {
			groupsByPeers[key], groups = group, append(groups, group)
		}
		groupsByPeers[key].claims = append(groupsByPeers[key].claims, c)
	}
	return groups
}

// listMarks returns the summaries of the marked generations that are inherited or in batch. It adds the deleted generations
// of batch's files, because an earlier run may have derived a mark from one of them.
func (e *evidence) listMarks(inherited seqset.Set, batch []claim) map[uint64]*wire.MarkSummary {
	summaries := map[uint64]*wire.MarkSummary{}
	for generation, summary := range e.marks {
		if inherited.Contains(generation) {
			summaries[generation] = summary
		}
	}
	for _, c := range batch {
		for _, generation := range append([]uint64{c.generation}, e.deletes[c.fileID]...) {
			if summary := e.marks[generation]; summary != nil {
				summaries[generation] = summary
			}
		}
	}
	return summaries
}

// mayBeAcknowledgedAfterDelete reports whether no delete is known to follow a generation's latest acknowledgement.
func (e *evidence) mayBeAcknowledgedAfterDelete(generation uint64) bool {
	return e.marks[generation].GetAcknowledged() > e.marks[generation].GetDeleted()
}

// listEarlierCopyPeers returns the peers that list c's file under an earlier generation, which is in undecided and has no MAC.
func (e *evidence) listEarlierCopyPeers(c claim, undecided seqset.Set) (peerIDs []uint64) {
	for _, other := range e.copies[c.fileID] {
		if other.generation < c.generation && undecided.Contains(other.generation) && !e.isDeleted(c.fileID, other.generation) {
			peerIDs = append(peerIDs, other.peerID)
		}
	}
	return peerIDs
}

// isDeleted reports whether a valid MAC covers a generation of a file.
func (e *evidence) isDeleted(fileID crypt.FileID, generation uint64) bool {
	return slices.ContainsFunc(e.deletes[fileID], func(deleted uint64) bool { return deleted >= generation })
}

// hasAuthenticatedTombstone reports whether a peer lists a tombstone that covers c, and whose own generation has a valid MAC.
func (e *evidence) hasAuthenticatedTombstone(c claim) bool {
	return slices.ContainsFunc(e.tombstones[c.fileID], func(tombstone peerEntry) bool {
		return tombstone.generation >= c.generation && slices.Contains(e.deletes[c.fileID], tombstone.generation)
	})
}

// classification classifies a volume's claims.
type classification struct {
	// candidates are the files to verify. Each generation's claims are in descending order of witnesses.
	candidates []claim
	// removed are the generations that have a valid MAC.
	removed []claim
	// unauthenticated are the tombstones that wire.MinWitnesses peers list, and that no valid MAC covers.
	unauthenticated []claim
	// unconfirmed are the files that too few peers list.
	unconfirmed []claim
	// superseded are copies of deleted files, under generations that have no MAC of their own.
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
		isCovered := e.isDeleted(c.fileID, c.generation)
		switch {
		case !isUnknown && !inherited.Contains(c.generation):
		// The catalog compares the marks of an inherited generation with its own record.
		case isCovered && (!isUnknown || !e.mayBeAcknowledgedAfterDelete(c.generation)):
			// Peers must not attach a deleted file to the generation of another. The catalog finds an inherited one by file ID.
			switch {
			case !isUnknown || slices.Contains(e.deletes[c.fileID], c.generation):
				result.removed = append(result.removed, c)
			case c.sealedSize > 0:
				result.superseded = append(result.superseded, c)
			case len(e.listTombstonePeers(c)) >= wire.MinWitnesses && !e.hasAuthenticatedTombstone(c):
				// The MAC of a wrong shard's delete has no tombstone, so only c can delete the record of an earlier generation.
				result.unauthenticated = append(result.unauthenticated, c)
			}
		case c.sealedSize == 0 && !isCovered && len(e.listTombstonePeers(c)) >= wire.MinWitnesses:
			result.unauthenticated = append(result.unauthenticated, c)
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
