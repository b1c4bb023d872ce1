package operator

// A MAC covers only its own volume, because a history that knew of no rollback starts a new volume's generations at 1.
// A delete's number therefore cannot prove that it followed an upload in another volume, and recovery only reports the file.

import (
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

func (r *recovery) recordRecoveredGenerations(volumeID uint64, generations []uint64) {
	if len(generations) > 0 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.recoveredGenerations[volumeID] = r.recoveredGenerations[volumeID].Union(seqset.Of(generations...))
	}
}

// reportDeletesInOtherVolumes reports as kept each file that this run recovered under a generation up to a delete's number.
// It precedes the merges, whose MACs are of no client's delete.
func (r *recovery) reportDeletesInOtherVolumes(ctx context.Context, volumeIDs []uint64) {
	if len(r.recoveredGenerations) == 0 {
		return
	}
	deleteNumbers := map[crypt.FileID]uint64{}
	// This includes the purged volumes, which recoverVolume does not list.
	r.visitListings(ctx, volumeIDs, func(_ uint64, listed *evidence) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for fileID, generations := range listed.deletes {
			for _, generation := range generations {
				if number := listed.marks[generation].GetDeleted(); number > deleteNumbers[fileID] {
					deleteNumbers[fileID] = number
				}
			}
		}
	})
	if len(deleteNumbers) == 0 {
		return
	}
	r.visitListings(ctx, slices.Sorted(maps.Keys(r.recoveredGenerations)), func(volumeID uint64, listed *evidence) {
		for c := range listed.witnesses {
			if c.sealedSize > 0 && r.recoveredGenerations[volumeID].Contains(c.generation) && c.generation <= deleteNumbers[c.fileID] {
				r.recordKeptFiles(ctx, volumeID, makeEntries(r.verifyClaims(ctx, volumeID, listed, []claim{c})), listed)
			}
		}
	})
}

// visitListings calls visit concurrently with each volume's evidence. Unlike collectEvidence it records no failure, because
// nothing in the catalog depends on these listings. A peer is skipped after its first failure.
func (r *recovery) visitListings(ctx context.Context, volumeIDs []uint64, visit func(volumeID uint64, listed *evidence)) {
	var failedPeerIDs sync.Map
	var volumes errgroup.Group
	volumes.SetLimit(volumeConcurrency)
	for _, volumeID := range volumeIDs {
		volumes.Go(func() error {
			listed := newEvidence()
			for _, peerID := range r.peersByVolume[volumeID] {
				if _, hasFailed := failedPeerIDs.Load(peerID); hasFailed || r.hasPeerFailed(peerID) {
					continue
				}
				if claims, _, err := listClaims(ctx, r.getPeer(peerID), &r.ClusterFile.Key, volumeID); err == nil {
					listed.addListing(peerID, claims)
				} else {
					failedPeerIDs.Store(peerID, true)
				}
			}
			listed.verifyMACs(&r.ClusterFile.Key, volumeID)
			visit(volumeID, listed)
			return nil
		})
	}
	_ = volumes.Wait() // The tasks return no error.
}
