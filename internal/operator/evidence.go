package operator

import (
	"cmp"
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

// evidence is what the peers list for one volume. Their claims are not verified.
type evidence struct {
	// witnesses maps each claim to the peers that make it.
	witnesses map[claim][]uint64
	// tombstones has, for each file, the generation of each peer's tombstone.
	tombstones map[crypt.FileID][]uint64
	// digests has the SHA-256 of each generation that passed verification.
	digests map[uint64][]byte
}

func newEvidence() *evidence {
	return &evidence{witnesses: map[claim][]uint64{}, tombstones: map[crypt.FileID][]uint64{}, digests: map[uint64][]byte{}}
}

// addListing adds one peer's claims. A pack has one entry for each file, so any further ones are ignored.
func (e *evidence) addListing(peerID uint64, claims []claim) {
	isListed := make(map[crypt.FileID]bool, len(claims))
	for _, c := range claims {
		if isListed[c.fileID] {
			continue
		}
		isListed[c.fileID] = true
		e.witnesses[c] = append(e.witnesses[c], peerID)
		if c.sealedSize == 0 {
			e.tombstones[c.fileID] = append(e.tombstones[c.fileID], c.generation)
		}
	}
}

// countTombstones returns the number of peers that have removed a claim's generation.
func (e *evidence) countTombstones(c claim) (count int) {
	for _, generation := range e.tombstones[c.fileID] {
		if generation >= c.generation {
			count++
		}
	}
	return count
}

// classification classifies a volume's claims.
type classification struct {
	// candidates are the files to verify. Each generation's claims are in descending order of witnesses.
	candidates []claim
	removed    []claim
	// unconfirmed are the files that too few peers list.
	unconfirmed []claim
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
		case e.countTombstones(c) >= wire.MinWitnesses:
			// One peer must not attach a deleted file to the generation of another.
			tombstone := claim{generation: c.generation, fileID: c.fileID}
			if c != tombstone {
				witnessCount += len(e.witnesses[tombstone])
			}
			if witnessCount >= wire.MinWitnesses || !isUnknown {
				result.removed = append(result.removed, c)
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
