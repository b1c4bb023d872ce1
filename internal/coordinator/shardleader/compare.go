package shardleader

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// minComparedBytes is the size from which an eviction tries to avoid the read-back of the remaining copies.
const minComparedBytes = wire.PartSize

// compareCopies reports whether the evictions of a plan were examined before the call. If not, it finds those that lose
// no information, and so need no read over a volunteer's uplink: the slot is empty, or its copy equals the remaining one.
func (j *trimJob) compareCopies(ctx context.Context, volume *catalog.Volume, plan evictionPlan) bool {
	var comparisons sync.WaitGroup
	var mutex sync.Mutex
	wasCompared := true
	for key, files := range plan {
		files = files.Intersect(volume.Live).Subtract(j.compared[key]).Subtract(j.verified[key.remainingPeerID])
		if key.remainingPeerID == 0 || files.IsEmpty() {
			continue
		}
		entries, _, err := j.readManifest(volume.ID, files, maxVolumeFiles, unlimitedBytes)
		if err != nil || sumSealedSizes(entries) < minComparedBytes {
			continue
		}
		j.compared[key], wasCompared = j.compared[key].Union(files), false
		comparisons.Go(func() {
			holder := volume.FindPeer(key.peerID)
			identical := j.listIdenticalCopies(ctx, volume.ID, key, entries, volume.ListCopies(holder))
			var empty seqset.Set
			if unrecorded := files.Intersect(holder.Missing).Subtract(holder.Corrupt); !unrecorded.IsEmpty() {
				if intact, damaged, err := j.listStoredFiles(ctx, makeHolderKey(volume, holder)); err == nil {
					empty = unrecorded.Subtract(intact).Subtract(damaged)
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			j.identical[key], j.empty[key] = j.identical[key].Union(identical), j.empty[key].Union(empty)
		})
	}
	comparisons.Wait()
	return wasCompared
}

// listIdenticalCopies returns those of entries that are in copies, and for each part of which the two peers of key give the
// same proof under a fresh nonce. It stops at the first part that differs or fails.
func (l *Leader) listIdenticalCopies(ctx context.Context, volumeID uint64, key evictionKey, entries []*wire.FileEntry, copies seqset.Set) seqset.Set {
	parts, ctx := errgroup.WithContext(ctx)
	parts.SetLimit(probeWindow)
	nonce, equalBytes := wire.NewProofNonce(), make([]atomic.Int64, len(entries))
	for index, file := range entries {
		for offset := int64(0); offset < file.SealedSize && copies.Contains(file.Generation) && ctx.Err() == nil; offset += wire.PartSize {
			request := &wire.ProveRequest{VolumeId: volumeID, File: file, Offset: offset, Length: min(wire.PartSize, file.SealedSize-offset), Nonce: nonce}
			parts.Go(func() error {
				err := l.compareProofs(ctx, key, request)
				if err == nil {
					equalBytes[index].Add(request.Length)
				}
				return err
			})
		}
	}
	if err := parts.Wait(); err != nil {
		l.Logger.Debug("two copies were not shown to be equal", "error", err)
	}
	var identical []uint64
	for index, file := range entries {
		if equalBytes[index].Load() == file.SealedSize {
			identical = append(identical, file.Generation)
		}
	}
	return seqset.Of(identical...)
}

func (l *Leader) compareProofs(ctx context.Context, key evictionKey, request *wire.ProveRequest) error {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	var calls errgroup.Group
	var digests [2][]byte
	for index, peerID := range [...]uint64{key.peerID, key.remainingPeerID} {
		calls.Go(func() error {
			response, err := wire.Prove.Call(ctx, l.Network.Route(peerID), request)
			digests[index] = response.GetDigest()
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	if len(digests[0]) == 0 || !bytes.Equal(digests[0], digests[1]) {
		return fmt.Errorf("peers %016x and %016x differ at offset %d of generation %d", key.peerID, key.remainingPeerID, request.Offset, request.File.Generation)
	}
	return nil
}
