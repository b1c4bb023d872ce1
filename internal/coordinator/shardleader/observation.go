package shardleader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/copyproof"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// probeWindow is the number of concurrent small requests to one peer.
const probeWindow = copyproof.Window

// observation is the result of one check of a holder's copies. A file in neither set has an unknown verdict, as after a timeout.
// Only beginObservation sets the connection, and nothing changes the time of a finished observation.
type observation struct {
	peerID, connectionID uint64
	// time precedes the reads. For a pass of proofs, it precedes the last one.
	time            time.Time
	intact, damaged seqset.Set
	predecessors    predecessors
}

// beginObservation precedes the first request of a check, and excludeUnlistedCopies is its last.
func (a *shardAccess) beginObservation(peerID uint64) observation {
	return observation{peerID: peerID, connectionID: a.PeerTable.GetPeer(peerID).ConnectionID, time: time.Now()}
}

// excludeUnlistedCopies keeps those of result's intact copies that its peer still lists after a fence. The holder may have
// been expired, with a drop in flight that relies on the very copies whose removal result is to justify.
func (c *peerClient) excludeUnlistedCopies(ctx context.Context, volumeID uint64, result *observation) error {
	if result.intact.IsEmpty() {
		return nil
	}
	listed, err := c.listFencedCopies(ctx, holderKey{volumeID, result.peerID})
	unlisted := result.intact.Subtract(result.predecessors.listStoredFiles(listed)).Intersect(c.getVolume(volumeID).Live)
	if result.intact = result.intact.Subtract(unlisted); err == nil && !unlisted.IsEmpty() {
		err = fmt.Errorf("peer %016x passed a check of %d files of volume %016x that it no longer lists", result.peerID, unlisted.Count(), volumeID)
	}
	return err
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

// observeCopies reads the files of a job back from its one source, so that they can justify a removal. A peer can still read
// a pack whose file was deleted, and checks that only for a proof.
func (c *copier) observeCopies(ctx context.Context, job *copyJob) (observation, error) {
	result := c.beginObservation(job.sourcePeerIDs[0])
	// The first proof spares the read-back of copies that would fail the second. Only a read reports a missing or damaged file.
	err := c.peerClient.proveStorage(ctx, job, job.files)
	if code := link.GetCode(err); err != nil && code != link.CodeNotFound && code != link.CodeCorrupt {
		return result, err
	}
	readErr := c.runCopyJob(ctx, job)
	result.damaged, result.predecessors = job.damaged, job.predecessors
	// The listing follows the proof, which covers one file, and may make the source load a pack that has replaced the one that was read.
	if err = c.peerClient.proveStorage(ctx, job, job.copied); err == nil {
		result.intact = job.copied
		err = c.peerClient.excludeUnlistedCopies(ctx, job.volumeID, &result)
		job.hasPeerFailed = job.hasPeerFailed || isPeerFailure(err)
	}
	job.copied = result.intact
	return result, cmp.Or(err, readErr)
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
	passContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	// failures is keyed by peer ID. A peer that fails without a verdict gets no further request.
	failures := map[uint64]error{}
	pass := copyproof.Pass{VolumeID: volumeID, Files: entries, Nonce: c.drawProofNonce()}
	proven, lastTime := pass.ProveParts(passContext, func(ctx context.Context, request *wire.ProveRequest) error {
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
		if err := c.excludeUnlistedCopies(ctx, volumeID, &renewed[index]); err != nil {
			c.Logger.Debug("proven copies were not listed", "error", err)
		}
	}
	return renewed, sumSealedSizes(entries)
}
