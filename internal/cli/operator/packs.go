package operator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxListedFiles bounds one peer's listing of a volume, at several times a full volume. Each valid MAC adds to it.
	maxListedFiles = 1 << 18
	// minPageFiles is what a page that is not the last counts for at least.
	minPageFiles = 2048

	maxVerifyFiles = 256
	maxVerifyBytes = 4 << 20
	// minVerifyRate, in bytes per second, sets the timeout of a verification. Gateways detect stalled peers sooner.
	minVerifyRate = 8 << 10
)

func makeEntries(claims []claim) []*wire.FileEntry {
	entries := make([]*wire.FileEntry, len(claims))
	for index, c := range claims {
		entries[index] = c.makeEntry()
	}
	return entries
}

// collectEvidence lists a volume on each peer that has it.
func (r *recovery) collectEvidence(ctx context.Context, volumeID uint64) *evidence {
	result := newEvidence()
	for _, peerID := range r.peersByVolume[volumeID] {
		if r.hasPeerFailed(peerID) {
			continue
		}
		start := time.Now()
		claims, isIncomplete, err := listClaims(ctx, r.getPeer(peerID), &r.ClusterFile.Key, volumeID)
		switch {
		case err == nil:
			if result.addListing(peerID, claims); isIncomplete {
				r.keepPeerAwaited(peerID, "volume", fmt.Sprintf("%016x", volumeID))
			}
		case link.GetCode(err) == link.CodeUnavailable && time.Since(start) < r.timeout/2:
			// One unavailable pack says nothing about the peer's others, and this failure has cost no timeout.
			r.recordVolumeFailure(peerID, fmt.Errorf("list volume %016x: %w", volumeID, err))
		default:
			r.recordPeerFailure(peerID, fmt.Errorf("list volume %016x: %w", volumeID, err))
		}
	}
	result.verifyMACs(&r.ClusterFile.Key, volumeID)
	return result
}

// listClaims bounds a listing, except for the MACs of the peer's own files and a mark for each. Content that is deleted
// and uploaded again can leave any number of those in one volume, and a peer cannot invent them.
func listClaims(ctx context.Context, peer link.Caller, key *crypt.Key, volumeID uint64) (claims []claim, isIncomplete bool, err error) {
	request, fileIDs := &wire.ListFilesRequest{VolumeId: volumeID}, map[[8]byte]crypt.FileID{}
	for remainingCount := maxListedFiles; remainingCount >= 0; {
		page, err := wire.ListFiles.Call(ctx, peer, request)
		if err != nil {
			return nil, false, err
		}
		isIncomplete = isIncomplete || page.IsIncomplete
		for index, entry := range slices.Concat(page.Files, page.RemovedFiles) {
			c := claim{generation: entry.Generation}
			if c.fileID, err = crypt.ParseFileID(entry.FileId); err == nil && index < len(page.Files) {
				c.sealedSize = entry.SealedSize
				_, err = crypt.ComputePlainSize(c.sealedSize)
			}
			if err != nil {
				return nil, false, err
			}
			// MACs follow the files, in ascending order, so a repeated one adds nothing.
			if mac, isMAC := wire.DecodeTombstoneMAC(c.fileID, c.generation); !isMAC {
				fileIDs[wire.GetFileIDPrefix(c.fileID)] = c.fileID
			} else if c.generation > request.AfterGeneration && mac.IsValid(key, volumeID, fileIDs[mac.FileIDPrefix]) {
				remainingCount += 2
			}
			claims, request.AfterGeneration = append(claims, c), max(request.AfterGeneration, c.generation)
		}
		entryCount := len(page.Files) + len(page.RemovedFiles)
		if !page.More && entryCount <= remainingCount {
			return claims, isIncomplete, nil
		}
		remainingCount -= max(entryCount, minPageFiles)
	}
	return nil, false, fmt.Errorf("the listing exceeds %d entries besides those of valid MACs", maxListedFiles)
}

// verifyClaims returns, in their order, the candidates that a gateway reads and decrypts in full. The key of a file
// depends on its ID and size, so this proves both. Of a generation's claims, only the first that passes is returned.
func (r *recovery) verifyClaims(ctx context.Context, volumeID uint64, listed *evidence, candidates []claim) (verified []claim) {
	for len(candidates) > 0 && ctx.Err() == nil {
		// A batch has one list of sources and distinct generations.
		sourcePeerIDs, count, batchBytes := listed.witnesses[candidates[0]], 1, candidates[0].sealedSize
		for ; count < min(len(candidates), maxVerifyFiles) && batchBytes < maxVerifyBytes; count++ {
			next := candidates[count]
			if next.generation == candidates[count-1].generation || !slices.Equal(listed.witnesses[next], sourcePeerIDs) {
				break
			}
			batchBytes += next.sealedSize
		}
		request := &wire.CopyFilesRequest{VolumeId: volumeID, Files: makeEntries(candidates[:count]), SourcePeerIds: sourcePeerIDs, ComputesSha256: true}
		response := r.readFiles(ctx, request, batchBytes)
		passed := seqset.Set(response.GetGenerations())
		for _, c := range candidates[:count] {
			if passed.Contains(c.generation) && (len(verified) == 0 || verified[len(verified)-1].generation != c.generation) {
				verified, listed.digests[c.generation] = append(verified, c), response.Sha256[c.generation]
			}
		}
		candidates = candidates[count:]
	}
	return verified
}

// readFiles returns the result of a gateway's verification, or nil.
func (r *recovery) readFiles(ctx context.Context, request *wire.CopyFilesRequest, batchBytes int64) *wire.CopyFilesResponse {
	// Starting at another source in each volume spreads the reads over the peers.
	start := int(request.VolumeId % uint64(len(request.SourcePeerIds)))
	request.SourcePeerIds = slices.Concat(request.SourcePeerIds[start:], request.SourcePeerIds[:start])
	timeout := r.timeout + time.Duration(min(batchBytes/minVerifyRate, 1<<24))*time.Second
	for _, peerID := range request.SourcePeerIds {
		address, ok := r.view.GetGateway(peerID)
		if !ok {
			continue
		}
		response, err := wire.CopyFiles.Call(ctx, timeoutCaller{r.pool.Get(address), timeout}, request)
		if err != nil {
			r.logger.Warn("gateway did not verify files", "gateway", address, "error", err)
			continue
		}
		if response.Failure != "" {
			r.logger.Warn("file not verified", "volume", fmt.Sprintf("%016x", request.VolumeId), "error", response.Failure)
		}
		return response
	}
	return nil
}
