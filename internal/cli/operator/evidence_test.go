package operator

import (
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const testVolumeID = 77

var tombstoneKey = crypt.Key{1}

// makeRemovalOrder returns what a peer lists after the order to remove a dead generation.
func makeRemovalOrder(key *crypt.Key, volumeID uint64, dead claim, acknowledgement uint64) (claims []claim) {
	entry := &wire.FileEntry{FileId: dead.fileID[:], Generation: dead.generation, Acknowledgement: acknowledgement}
	for _, entry := range wire.AppendTombstoneMACs(key, volumeID, []*wire.FileEntry{entry}) {
		claims = append(claims, claim{generation: entry.Generation, fileID: crypt.FileID(entry.FileId)})
	}
	return claims
}

func TestOnlyValidMACAfterLastAcknowledgementRemovesFile(t *testing.T) {
	const acknowledgement = 1 << 40
	stored, earlier := claim{5, crypt.FileID{1}, 100}, claim{4, crypt.FileID{1}, 0}
	tombstone, mark := claim{5, stored.fileID, 0}, wire.Mark{Generation: 5, Acknowledgement: acknowledgement}.Encode()
	marked := []claim{stored, {generation: mark.Generation, fileID: crypt.FileID(mark.FileId)}}
	replay := func(key *crypt.Key, volumeID uint64, dead claim) []claim {
		return append([]claim{tombstone}, makeRemovalOrder(key, volumeID, dead, 0)[1])
	}
	for name, test := range map[string]struct {
		holder, other []claim
		isRemoved     bool
	}{
		"valid MAC":                     {[]claim{stored}, replay(&tombstoneKey, testVolumeID, tombstone), true},
		"no MAC":                        {[]claim{stored}, []claim{tombstone}, false},
		"other key":                     {[]claim{stored}, replay(&crypt.Key{2}, testVolumeID, tombstone), false},
		"other volume":                  {[]claim{stored}, replay(&tombstoneKey, testVolumeID+1, tombstone), false},
		"other file with equal prefix":  {[]claim{stored}, replay(&tombstoneKey, testVolumeID, claim{5, crypt.FileID{0: 1, 31: 1}, 0}), false},
		"earlier generation":            {[]claim{stored}, replay(&tombstoneKey, testVolumeID, earlier), false},
		"delete before acknowledgement": {marked, makeRemovalOrder(&tombstoneKey, testVolumeID, tombstone, acknowledgement-1), false},
		"delete after acknowledgement":  {marked, makeRemovalOrder(&tombstoneKey, testVolumeID, tombstone, acknowledgement), true},
	} {
		t.Run(name, func(t *testing.T) {
			listed, otherCount := newEvidence(), uint64(9)
			if test.isRemoved {
				otherCount = 1
			}
			listed.addListing(1, test.holder)
			listed.addListing(2, test.holder)
			for index := range otherCount {
				listed.addListing(3+index, test.other)
			}
			listed.verifyMACs(&tombstoneKey, testVolumeID)
			result := listed.classifyClaims(seqset.Range(1, 8), "", wire.MinWitnesses)
			if slices.Contains(result.candidates, stored) == test.isRemoved || (len(result.removed) > 0) != test.isRemoved {
				t.Fatalf("classification is %+v; expected removal: %t", result, test.isRemoved)
			}
		})
	}
}

func TestForgersRemoveNoOtherGeneration(t *testing.T) {
	live, deleted := claim{4, crypt.FileID{1}, 100}, claim{5, crypt.FileID{3}, 0}
	order := makeRemovalOrder(&tombstoneKey, testVolumeID, deleted, 0)
	claims := rapid.OneOf(rapid.SampledFrom(order), drawClaim())
	rapid.Check(t, func(t *rapid.T) {
		listed := newEvidence()
		listed.addListing(1, []claim{live})
		listed.addListing(2, []claim{live})
		listed.addListing(3, order)
		for index := range uint64(4) {
			listed.addListing(4+index, rapid.SliceOf(claims).Draw(t, "forged"))
		}
		listed.verifyMACs(&tombstoneKey, testVolumeID)
		result := listed.classifyClaims(seqset.Range(1, 8), "", wire.MinWitnesses)
		isOther := func(c claim) bool { return c.fileID != deleted.fileID || c.generation != deleted.generation }
		if !slices.Contains(result.candidates, live) || !slices.Contains(result.removed, deleted) || slices.ContainsFunc(result.removed, isOther) {
			t.Fatalf("classification is %+v; expected to recover %v and remove only %v", result, live, deleted)
		}
	})
}

func drawClaim() *rapid.Generator[claim] {
	return rapid.Custom(func(t *rapid.T) claim {
		return claim{
			rapid.Uint64Range(1, 7).Draw(t, "generation"), crypt.FileID{rapid.ByteRange(1, 4).Draw(t, "file")},
			rapid.SampledFrom([]int64{0, 100, 200}).Draw(t, "size"),
		}
	})
}

func TestOnePeerChangesNoClassification(t *testing.T) {
	live, inherited := claim{4, crypt.FileID{1}, 100}, claim{1, crypt.FileID{2}, 100}
	stale, tombstone := claim{5, crypt.FileID{3}, 100}, claim{5, crypt.FileID{3}, 0}
	rapid.Check(t, func(t *rapid.T) {
		listed := newEvidence()
		for peerID := range uint64(2) {
			listed.addListing(peerID, []claim{live, inherited, stale})
			listed.addListing(peerID+2, makeRemovalOrder(&tombstoneKey, testVolumeID, tombstone, 0))
		}
		listed.addListing(9, rapid.SliceOf(drawClaim()).Draw(t, "forged"))
		listed.verifyMACs(&tombstoneKey, testVolumeID)
		result := listed.classifyClaims(seqset.Range(2, 8), seqset.Of(1), wire.MinWitnesses)
		if !slices.Equal(result.candidates, []claim{live}) || !slices.Contains(result.removed, stale) {
			t.Fatalf("classification is %+v, expected to recover %v and remove %v", result, live, stale)
		}
		for _, removed := range result.removed {
			// The catalog looks an inherited generation up by file ID, so only the ID matters there.
			if removed.fileID != stale.fileID || removed.generation != stale.generation && removed.generation != inherited.generation {
				t.Fatalf("%v is removed", removed)
			}
		}
	})
}

// The delete of a wrong shard's file leaves a MAC above the holders' tombstones, whose generation may be another file's.
func TestMACWithoutTombstoneKillsNoGeneration(t *testing.T) {
	live, missed, tombstone := claim{5, crypt.FileID{1}, 100}, claim{5, crypt.FileID{3}, 100}, claim{5, crypt.FileID{3}, 0}
	order := []claim{tombstone, makeRemovalOrder(&tombstoneKey, testVolumeID, claim{7, missed.fileID, 0}, 0)[1]}
	listed := newEvidence()
	for index, claims := range [][]claim{{live}, {live}, {missed}, order, order} {
		listed.addListing(uint64(index), claims)
	}
	listed.verifyMACs(&tombstoneKey, testVolumeID)
	result := listed.classifyClaims(seqset.Range(2, 8), seqset.Of(1), wire.MinWitnesses)
	expected := classification{candidates: []claim{live}, superseded: []claim{missed}, unauthenticated: []claim{tombstone}}
	if !reflect.DeepEqual(result, expected) {
		t.Fatalf("classification is %+v; expected %+v", result, expected)
	}
}
