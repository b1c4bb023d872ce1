package catalog

import (
	"maps"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Peer 1 is offline when the second run of recover verifies the copy of peer 2.
func TestSecondRecoveryKeepsHoldersOfUnconfirmedFile(t *testing.T) {
	for name, testCase := range map[string]struct {
		secondVolumeID, secondGeneration, expectedAcknowledgement uint64
		expectedHolderIDs                                         []uint64
	}{
		"same generation":  {lostVolumeID, 1, 7, []uint64{1, 2}},
		"other generation": {lostVolumeID, 2, 0, []uint64{2}},
		"other volume":     {lostVolumeID + 1, 1, 0, []uint64{2}},
	} {
		t.Run(name, func(t *testing.T) {
			shard := openHistoryShard(t)
			defer shard.close()
			shard.restore(shard.advanceClock())
			shard.beginTerm()
			recordCopy := func(peerID, volumeID, generation, acknowledgement uint64) {
				requireSuccess(t, shard.execute(&wire.RecoverVolumeRequest{
					VolumeId: volumeID, UnconfirmedFiles: []*wire.FileEntry{{FileId: makeFileID(1), Generation: generation, SealedSize: 100}},
					Copies: []*wire.PeerCopies{{PeerId: peerID, Generations: []byte(seqset.Of(generation))}},
					Marks:  map[uint64]*wire.MarkSummary{generation: {Acknowledged: acknowledgement}},
				}).Err)
			}
			recordCopy(1, lostVolumeID, 1, 7)
			for range 2 {
				recordCopy(2, testCase.secondVolumeID, testCase.secondGeneration, 0)
				if counts, err := CountUnconfirmedCopies(shard.db); err != nil || !maps.Equal(counts, map[uint64]int64{1: 1, 2: 1}) {
					t.Fatalf("CountUnconfirmedCopies returned %v and %v; expected one copy each on peers 1 and 2", counts, err)
				}
			}
			// An upload records the file, with only the holders of the recorded generation.
			shard.execute(&catalogpb.BeginUpload{FileId: makeFileID(1), SealedSize: 100, VolumeId: otherVolumeID, PeerIds: []uint64{4, 5, 6}})
			var holderIDs []uint64
			for _, holder := range shard.GetVolume(testCase.secondVolumeID).Holders {
				if holder.HasFile(testCase.secondGeneration) {
					holderIDs = append(holderIDs, holder.PeerID)
				}
			}
			if slices.Sort(holderIDs); !slices.Equal(holderIDs, testCase.expectedHolderIDs) {
				t.Errorf("the holders are %v; expected %v", holderIDs, testCase.expectedHolderIDs)
			}
			if file, err := ReadFile(shard.db, makeFileID(1)); err != nil || file.Acknowledgement != testCase.expectedAcknowledgement {
				t.Errorf("ReadFile returned %v and %v; expected acknowledgement %d", file, err, testCase.expectedAcknowledgement)
			}
		})
	}
}

// Peers 1, 2 and 3 each have one generation of a file.
func TestTombstoneKeepsUnconfirmedCopiesThatItDoesNotCover(t *testing.T) {
	shard := openHistoryShard(t)
	defer shard.close()
	shard.restore(shard.advanceClock())
	shard.beginTerm()
	copies := []struct{ peerID, volumeID, generation uint64 }{{1, lostVolumeID + 1, 1}, {2, lostVolumeID, 5}, {3, lostVolumeID, 3}}
	makeEntries := func(generation uint64) []*wire.FileEntry {
		return []*wire.FileEntry{{FileId: makeFileID(1), Generation: generation, SealedSize: 100}}
	}
	for _, held := range copies {
		requireSuccess(t, shard.execute(&wire.RecoverVolumeRequest{
			VolumeId: held.volumeID, UnconfirmedFiles: makeEntries(held.generation),
			Copies: []*wire.PeerCopies{{PeerId: held.peerID, Generations: []byte(seqset.Of(held.generation))}},
		}).Err)
	}
	for _, step := range []struct {
		volumeID, generation uint64
		expectedPeerIDs      []uint64
	}{{lostVolumeID, 2, []uint64{1, 2, 3}}, {lostVolumeID, 4, []uint64{1, 2}}, {lostVolumeID, 5, []uint64{1}}, {lostVolumeID + 1, 1, nil}} {
		requireSuccess(t, shard.execute(&wire.RecoverVolumeRequest{VolumeId: step.volumeID, RemovedFiles: makeEntries(step.generation)}).Err)
		counts, err := CountUnconfirmedCopies(shard.db)
		if requireSuccess(t, err); !slices.Equal(slices.Sorted(maps.Keys(counts)), step.expectedPeerIDs) {
			t.Fatalf("after the tombstone of %+v, the unconfirmed copies are %v", step, counts)
		}
		if hasCopy, err := HasUnconfirmedCopy(shard.db, makeFileID(1)); err != nil || hasCopy != (len(counts) > 0) {
			t.Fatalf("HasUnconfirmedCopy returned %v and %v with the copies %v", hasCopy, err, counts)
		}
	}
}

func TestRecoveredFileKeepsHolderOfEarlierRun(t *testing.T) {
	shard := openHistoryShard(t)
	defer shard.close()
	shard.restore(shard.advanceClock())
	shard.beginTerm()
	entries, generations := []*wire.FileEntry{{FileId: makeFileID(1), Generation: 1, SealedSize: 100}}, []byte(seqset.Of(1))
	requireSuccess(t, shard.execute(&wire.RecoverVolumeRequest{
		VolumeId: lostVolumeID, UnconfirmedFiles: entries, Copies: []*wire.PeerCopies{{PeerId: 1, Generations: generations}},
	}).Err)
	requireSuccess(t, shard.execute(&wire.RecoverVolumeRequest{
		VolumeId: lostVolumeID, Files: entries, Copies: []*wire.PeerCopies{{PeerId: 2, Generations: generations}, {PeerId: 3, Generations: generations}},
	}).Err)
	if holder := shard.GetVolume(lostVolumeID).FindPeer(1); holder == nil || !holder.HasFile(1) {
		t.Errorf("peer 1 is the holder %+v; expected one with generation 1", holder)
	}
}

// One run of recover verifies a second upload's copy, and a later one finds the tombstones of the restored generation.
func TestTombstoneOfCommittedFileKeepsCopyOfEarlierRun(t *testing.T) {
	for name, volumeID := range map[string]uint64{"own shard": wire.MakeVolumeID(0, 1, 99), "other shard": wire.MakeVolumeID(1, 1, 1)} {
		t.Run(name, func(t *testing.T) {
			shard := openHistoryShard(t)
			defer shard.close()
			file := shard.uploadTo(1, 0)
			shard.restore(shard.advanceClock())
			shard.beginTerm()
			requireSuccess(t, shard.execute(&wire.RecoverVolumeRequest{
				VolumeId: volumeID, UnconfirmedFiles: []*wire.FileEntry{{FileId: makeFileID(1), Generation: 1, SealedSize: file.SealedSize}},
				Copies: []*wire.PeerCopies{{PeerId: 9, Generations: []byte(seqset.Of(1))}},
			}).Err)
			if shard.applyTombstones(file, &wire.MarkSummary{}); shard.isCommitted(1) {
				t.Fatal("the tombstones have not deleted the restored generation")
			}
			if hasCopy, err := HasUnconfirmedCopy(shard.db, makeFileID(1)); err != nil || !hasCopy {
				t.Errorf("HasUnconfirmedCopy returned %v and %v; expected true", hasCopy, err)
			}
		})
	}
}

func makeUnconfirmedRequest(peerID, volumeID, generation, mark uint64) *wire.RecoverVolumeRequest {
	return &wire.RecoverVolumeRequest{
		VolumeId: volumeID, UnconfirmedFiles: []*wire.FileEntry{{FileId: makeFileID(1), Generation: generation, SealedSize: 100}},
		Copies: []*wire.PeerCopies{{PeerId: peerID, Generations: []byte(seqset.Of(generation))}},
		Marks:  map[uint64]*wire.MarkSummary{generation: {Acknowledged: mark}},
	}
}

// makeTombstoneRequest returns what recover sends to shard 0 for a MAC whose delete followed mark.
func makeTombstoneRequest(volumeID, generation, mark uint64) *wire.RecoverVolumeRequest {
	request := &wire.RecoverVolumeRequest{VolumeId: volumeID, Marks: map[uint64]*wire.MarkSummary{generation: {Acknowledged: mark, Deleted: mark}}}
	if entries := []*wire.FileEntry{{FileId: makeFileID(1), Generation: generation}}; wire.GetVolumeShard(volumeID) == 0 {
		request.RemovedFiles = entries
	} else {
		request.CoveredFiles = entries
	}
	return request
}

func TestWrongShardCopyIsRecordedBesideOwnShardCopy(t *testing.T) {
	for name, isUploaded := range map[string]bool{"tombstone": false, "upload": true} {
		t.Run(name, func(t *testing.T) {
			shard := openHistoryShard(t)
			defer shard.close()
			shard.restore(shard.advanceClock())
			shard.beginTerm()
			requireSuccess(t, shard.execute(makeUnconfirmedRequest(1, lostVolumeID, 1, 0)).Err)
			requireSuccess(t, shard.execute(makeUnconfirmedRequest(2, wire.MakeVolumeID(1, 1, 1), 1, 0)).Err)
			requireWrongShardCopy := func() {
				t.Helper()
				counts := map[uint64]int64{}
				if err := CountWrongShardCopies(shard.db, 0, counts); err != nil || !maps.Equal(counts, map[uint64]int64{2: 1}) {
					t.Fatalf("CountWrongShardCopies returned %v and %v; expected one copy on peer 2", counts, err)
				}
			}
			if requireWrongShardCopy(); !isUploaded {
				requireSuccess(t, shard.execute(makeTombstoneRequest(lostVolumeID, 1, 0)).Err)
				requireWrongShardCopy()
				return
			}
			shard.execute(&catalogpb.BeginUpload{FileId: makeFileID(1), SealedSize: 100, VolumeId: otherVolumeID, PeerIds: []uint64{4, 5, 6}})
			if file, err := ReadFile(shard.db, makeFileID(1)); err != nil || file.VolumeId != lostVolumeID {
				t.Errorf("ReadFile returned %v and %v; expected the copy of peer 1", file, err)
			}
		})
	}
}

func TestUploadCommitsNoDisputedGeneration(t *testing.T) {
	shard := openHistoryShard(t)
	defer shard.close()
	shard.restore(shard.advanceClock())
	shard.beginTerm()
	request := makeUnconfirmedRequest(1, lostVolumeID, 2, 0)
	request.IsDisputed = true
	requireSuccess(t, shard.execute(request).Err)
	shard.execute(&catalogpb.BeginUpload{FileId: makeFileID(1), SealedSize: 100, VolumeId: otherVolumeID, PeerIds: []uint64{4, 5, 6}})
	if shard.isCommitted(1) {
		t.Error("BeginUpload committed the disputed generation")
	}
}

// Generation 1 has mark 7, and its holder is offline when a later run of recover finds the MAC.
func TestTombstoneKeepsUnconfirmedCopyWithLaterMark(t *testing.T) {
	for volumeName, volumeID := range map[string]uint64{"own shard": lostVolumeID, "other shard": wire.MakeVolumeID(1, 1, 1)} {
		for name, test := range map[string]struct {
			generation, mark uint64
			isKept           bool
		}{
			"delete before the mark": {1, 6, true}, "delete after the mark": {1, 7, false},
			"second delete before the mark": {2, 0, true}, "second delete after the mark": {2, 7, false}, "second upload after the mark": {8, 0, false},
		} {
			t.Run(volumeName+"/"+name, func(t *testing.T) {
				shard := openHistoryShard(t)
				defer shard.close()
				shard.restore(shard.advanceClock())
				shard.beginTerm()
				requireCopyAfter := func(request *wire.RecoverVolumeRequest, expected bool) {
					t.Helper()
					requireSuccess(t, shard.execute(request).Err)
					if hasCopy, err := HasUnconfirmedCopy(shard.db, makeFileID(1)); err != nil || hasCopy != expected {
						t.Fatalf("HasUnconfirmedCopy returned %v and %v; expected %v", hasCopy, err, expected)
					}
				}
				requireCopyAfter(makeUnconfirmedRequest(1, volumeID, 1, 7), true)
				requireCopyAfter(makeTombstoneRequest(volumeID, test.generation, test.mark), test.isKept)
				requireCopyAfter(makeTombstoneRequest(volumeID, 1, 7), false)
			})
		}
	}
}

func TestClientDeleteCoversOnlyEarlierUnconfirmedCopies(t *testing.T) {
	shard := openHistoryShard(t)
	defer shard.close()
	shard.restore(shard.advanceClock())
	shard.beginTerm()
	shard.uploadAndDelete(1, 0)
	bound := shard.GetMeta().GenerationBase
	shard.beginTerm()
	shard.detectRollbackFromPeers()
	for _, volumeID := range []uint64{lostVolumeID, wire.MakeVolumeID(1, 1, 1)} {
		for generation, isDeleted := range map[uint64]bool{1: true, bound + 1: false} {
			result := shard.execute(makeUnconfirmedRequest(1, volumeID, generation, 0))
			if requireSuccess(t, result.Err); (len(result.Recovery.DeletedUnconfirmedFiles) > 0) != isDeleted {
				t.Errorf("generation %d of volume %016x has the result %v; expected a delete: %t", generation, volumeID, result.Recovery, isDeleted)
			}
		}
	}
	if unknown, _ := shard.GetRecoveryState(lostVolumeID); !unknown.Contains(1) {
		t.Error("one peer's claim decided generation 1; expected it to stay unknown")
	}
}
