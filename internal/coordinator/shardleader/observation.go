package shardleader

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// probeWindow is the number of concurrent small requests to one peer.
const probeWindow = 32

// observation is the result of one check of a holder's copies. A file in neither set has an unknown verdict, as after a timeout.
// Only beginObservation sets the connection, and nothing changes the time of a finished observation.
type observation struct {
	peerID, connectionID uint64
	// time precedes the reads. For a pass of proofs, it precedes the last one.
	time            time.Time
	intact, damaged seqset.Set
	predecessors    predecessors
}

// beginObservation precedes the first request of a check.
func (a *shardAccess) beginObservation(peerID uint64) observation {
	return observation{peerID: peerID, connectionID: a.PeerTable.GetPeer(peerID).ConnectionID, time: time.Now()}
}

func (o observation) isExpired(maxAge time.Duration) bool { return syncutil.GetAge(o.time) > maxAge }

// isConnected reports whether an observation's peer has stayed online since it began.
func (a *shardAccess) isConnected(result observation) bool {
	peer := a.PeerTable.GetPeer(result.peerID)
	return peer.IsOnline() && peer.ConnectionID == result.connectionID
}

// addObservation returns observations with added, which supersedes the verdicts of its peer's earlier ones.
func addObservation(observations []observation, added observation) []observation {
	observations = slices.Clone(observations)
	for index := range observations {
		if earlier := &observations[index]; earlier.peerID == added.peerID && !earlier.time.After(added.time) {
			earlier.intact = earlier.intact.Subtract(added.intact).Subtract(added.damaged)
		}
	}
	return slices.DeleteFunc(append(observations, added), func(result observation) bool { return result.intact.IsEmpty() })
}

// listIntactFiles returns the files that one of observations found intact.
func listIntactFiles(observations []observation) (files seqset.Set) {
	for _, result := range observations {
		files = files.Union(result.intact)
	}
	return files
}

// observeCopies reads the files of a job back from its one source.
func (c *copier) observeCopies(ctx context.Context, job *copyJob) (observation, error) {
	result := c.beginObservation(job.sourcePeerIDs[0])
	err := c.verifyStoredCopies(ctx, job)
	result.intact, result.damaged, result.predecessors = job.copied, job.damaged, job.predecessors
	return result, err
}

// proveParts passes a request for each part of entries to prove, and returns the files of which all parts passed, and the time
// of the last request. A pass ends at a gap of evidenceLifetime, so it lasts only as long as the peers' disks need.
func (c *peerClient) proveParts(ctx context.Context, volumeID uint64, entries []*wire.FileEntry, prove func(context.Context, *wire.ProveRequest) error) (seqset.Set, time.Time) {
	var parts errgroup.Group
	parts.SetLimit(probeWindow)
	nonce, provenBytes, lastTime := c.drawProofNonce(), make([]atomic.Int64, len(entries)), time.Now()
	for index, file := range entries {
		for offset := int64(0); offset < file.SealedSize && ctx.Err() == nil && syncutil.GetAge(lastTime) <= evidenceLifetime; offset += wire.PartSize {
			request := &wire.ProveRequest{VolumeId: volumeID, File: file, Offset: offset, Length: min(wire.PartSize, file.SealedSize-offset), Nonce: nonce}
			lastTime = time.Now()
			parts.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
				defer cancel()
				if prove(ctx, request) == nil {
					provenBytes[index].Add(request.Length)
				}
				return nil
			})
		}
	}
	_ = parts.Wait() // provenBytes has the results.
	var proven []uint64
	for index, file := range entries {
		if provenBytes[index].Load() == file.SealedSize {
			proven = append(proven, file.Generation)
		}
	}
	return seqset.Of(proven...), lastTime
}

// proveChecksums has a peer verify the checksums of the chunks in the range of request. A proof verifies each chunk that it
// touches, so a peer that refuses the range proves one byte of each.
func (c *peerClient) proveChecksums(ctx context.Context, peerID uint64, request *wire.ProveRequest) error {
	prove := func(offset, length int64) error {
		response, err := wire.Prove.Call(ctx, c.Network.Route(peerID),
			&wire.ProveRequest{VolumeId: request.VolumeId, File: request.File, Offset: offset, Length: length, Nonce: request.Nonce})
		if err == nil && len(response.Digest) == 0 {
			return errors.New("the proof has no digest")
		}
		return err
	}
	if err := prove(request.Offset, request.Length); link.GetCode(err) != link.CodeInvalid {
		return err
	}
	for offset := request.Offset; offset < request.Offset+request.Length; offset += crypt.SealedChunkSize {
		if err := prove(offset, 1); err != nil {
			return err
		}
	}
	return nil
}

// renewObservations checks the intact copies of earlier, which share no file, in one pass of proofs. A peer verifies the checksums
// of each part that it proves, so this finds what has happened to a copy since its read-back, without using the peer's uplink.
func (c *peerClient) renewObservations(ctx context.Context, volumeID uint64, earlier []observation) (renewed []observation, provenBytes int64) {
	entries, _, err := c.readManifest(volumeID, listIntactFiles(earlier), maxVolumeFiles, unlimitedBytes)
	if err != nil {
		c.Logger.Debug("the manifest was not read", "error", err)
		return nil, 0
	}
	for _, result := range earlier {
		renewal := c.beginObservation(result.peerID)
		renewal.predecessors = result.predecessors
		renewed = append(renewed, renewal)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	// failures is keyed by peer ID. A peer that fails without a verdict gets no further request.
	failures := map[uint64]error{}
	proven, lastTime := c.proveParts(ctx, volumeID, entries, func(ctx context.Context, request *wire.ProveRequest) error {
		generation := request.File.Generation
		result := &renewed[slices.IndexFunc(earlier, func(result observation) bool { return result.intact.Contains(generation) })]
		request.File = result.predecessors.getStoredEntry(request.File)
		mutex.Lock()
		err := failures[result.peerID]
		if mutex.Unlock(); err != nil {
			return err
		}
		err = c.proveChecksums(ctx, result.peerID, request)
		mutex.Lock()
		defer mutex.Unlock()
		if code := link.GetCode(err); code == link.CodeNotFound || code == link.CodeCorrupt {
			result.damaged = result.damaged.Union(seqset.Of(generation))
		} else if err != nil {
			if failures[result.peerID] = err; !slices.ContainsFunc(earlier, func(other observation) bool { return failures[other.peerID] == nil }) {
				cancel()
			}
		}
		return err
	})
	for index := range renewed {
		renewed[index].time, renewed[index].intact = lastTime, earlier[index].intact.Intersect(proven)
	}
	return renewed, sumSealedSizes(entries)
}
