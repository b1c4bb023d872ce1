package operator

// How the operator's commands list and read the peers' packs.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxListedFiles bounds one peer's copies in a volume, at several times a full volume.
	maxListedFiles = 1 << 17
	// maxListedPages also bounds its tombstones, which earlier releases wrote for each delete and acknowledgement.
	maxListedPages = 1024
	maxVerifyFiles = 256
	maxVerifyBytes = 4 << 20
	// minVerifyRate, in bytes per second, sets the timeout of a verification. Gateways detect stalled peers sooner.
	minVerifyRate = 8 << 10
	// peerSettleTime is how long the number of online peers must be constant before they are listed.
	peerSettleTime = 500 * time.Millisecond
)

// claim is a peer's statement that it has a file under a generation.
type claim struct {
	generation uint64
	fileID     crypt.FileID
	sealedSize int64
}

// waitForPeers returns the online peers of the gateways once their number is steady.
func (s *Session) waitForPeers(ctx context.Context, view *presence.View, timeout time.Duration, getDirectory func() *wire.Directory) (peerIDs []uint64, err error) {
	changeTime := time.Now()
	err = s.waitUntil(ctx, timeout+peerSettleTime, func() error {
		directory, previousCount := getDirectory(), len(peerIDs)
		view.SetGateways(directory.GatewayAddresses, directory.Settings.GetHeartbeatInterval())
		// Steady churn changes the count of a large cluster by less than 1%.
		if peerIDs = view.ListOnlinePeers(); 100*len(peerIDs) > 101*previousCount {
			changeTime = time.Now()
		}
		switch {
		case len(peerIDs) == 0:
			return fmt.Errorf("no peer is online at the gateways %v", directory.GatewayAddresses)
		case time.Since(changeTime) < peerSettleTime:
			return errors.New("peers are connecting")
		}
		return nil
	})
	return peerIDs, err
}

// listClaims returns one claim for each file that a peer has in a volume. It includes damaged copies, because a read error can pass.
// It passes the tombstones of deletes, which any peer can forge, to visitTombstone unless that is nil.
func listClaims(ctx context.Context, peer link.Caller, volumeID uint64, visitTombstone func(*wire.FileEntry)) (claims map[crypt.FileID]claim, isIncomplete bool, err error) {
	request, claims := &wire.ListFilesRequest{VolumeId: volumeID, IncludesDamaged: true}, map[crypt.FileID]claim{}
	for range maxListedPages {
		page, err := wire.ListFiles.Call(ctx, peer, request)
		if err != nil {
			return nil, false, err
		}
		for _, entry := range page.Files {
			fileID, idErr := crypt.ParseFileID(entry.FileId)
			if _, sizeErr := crypt.ComputePlainSize(entry.SealedSize); idErr != nil || sizeErr != nil {
				return nil, false, errors.Join(idErr, sizeErr)
			}
			if entry.Generation == 0 || entry.Generation >= seqset.MaxValue {
				return nil, false, fmt.Errorf("generation is %d; expected 1 to %d", entry.Generation, uint64(seqset.MaxValue-1))
			}
			claims[fileID] = claim{entry.Generation, fileID, entry.SealedSize}
		}
		for index := 0; index < len(page.RemovedFiles) && visitTombstone != nil; index++ {
			visitTombstone(page.RemovedFiles[index])
		}
		if len(claims) > maxListedFiles {
			break
		}
		if isIncomplete = isIncomplete || page.IsIncomplete; !page.More {
			return claims, isIncomplete, nil
		}
		for _, entry := range slices.Concat(page.Files, page.RemovedFiles) {
			request.AfterGeneration = max(request.AfterGeneration, entry.Generation)
		}
	}
	return nil, false, fmt.Errorf("the listing exceeds %d files or %d pages", maxListedFiles, maxListedPages)
}

// sortClaims returns the claims in the order in which conflicting ones take precedence: by their number of peers, and then
// the latest generation first.
func sortClaims(peersByClaim map[claim][]uint64) (files []*wire.FoundFile) {
	for _, c := range slices.SortedFunc(maps.Keys(peersByClaim), func(left, right claim) int {
		return cmp.Or(cmp.Compare(len(peersByClaim[right]), len(peersByClaim[left])), cmp.Compare(right.generation, left.generation),
			slices.Compare(left.fileID[:], right.fileID[:]), cmp.Compare(left.sealedSize, right.sealedSize))
	}) {
		entry := &wire.FileEntry{FileId: c.fileID[:], Generation: c.generation, SealedSize: c.sealedSize}
		files = append(files, &wire.FoundFile{Entry: entry, PeerIds: peersByClaim[c]})
	}
	return files
}

func listEntries(files []*wire.FoundFile) []*wire.FileEntry {
	entries := make([]*wire.FileEntry, len(files))
	for index, file := range files {
		entries[index] = file.Entry
	}
	return entries
}

// splitBatches divides files into requests of bounded size. A response names generations, so those of a request are distinct.
func splitBatches(files []*wire.FoundFile) (batches [][]*wire.FoundFile) {
	for len(files) > 0 {
		count, batchBytes, isUsed := 0, int64(0), map[uint64]bool{}
		for ; count < min(len(files), maxVerifyFiles) && batchBytes < maxVerifyBytes && !isUsed[files[count].Entry.Generation]; count++ {
			isUsed[files[count].Entry.Generation] = true
			batchBytes += files[count].Entry.SealedSize
		}
		batches, files = append(batches, files[:count]), files[count:]
	}
	return batches
}

// verifyCopies sets the hashes of files, and removes the peers that do not return their copies. A gateway decrypts one whole copy of
// each file and a random chunk of each further one. A file's key depends on its ID and size, so this proves both.
func (r *recovery) verifyCopies(ctx context.Context, volumeID uint64, files []*wire.FoundFile) {
	filesByPeer := map[uint64][]*wire.FoundFile{}
	for _, file := range files {
		for _, peerID := range file.PeerIds {
			filesByPeer[peerID] = append(filesByPeer[peerID], file)
		}
		file.PeerIds = nil
	}
	// The map's random order spreads the whole reads over the peers.
	for peerID, listed := range filesByPeer {
		for _, batch := range splitBatches(listed) {
			needsHash := slices.ContainsFunc(batch, func(file *wire.FoundFile) bool { return file.Sha256 == nil })
			request := &wire.CopyFilesRequest{VolumeId: volumeID, Files: listEntries(batch), ComputesSha256: needsHash, SamplesChunk: !needsHash}
			response := r.readCopies(ctx, peerID, request)
			for _, file := range batch {
				switch generation := file.Entry.Generation; {
				case seqset.Set(response.GetGenerations()).Contains(generation):
					if file.PeerIds = append(file.PeerIds, peerID); needsHash {
						file.Sha256 = response.Sha256[generation]
					}
				default:
					r.recordPeerFailure(peerID, fmt.Errorf("file %x was not verified: %s", file.Entry.FileId, response.GetFailure()))
				}
			}
		}
	}
}

// readCopies returns the result of a gateway's verification of one peer's copies. It has no generation if the call failed.
func (r *recovery) readCopies(ctx context.Context, peerID uint64, request *wire.CopyFilesRequest) *wire.CopyFilesResponse {
	request.SourcePeerIds = []uint64{peerID}
	response, err := wire.CopyFiles.Call(ctx, r.getGateway(peerID, request.Files...), request)
	if err != nil {
		return &wire.CopyFilesResponse{Failure: err.Error()}
	}
	return response
}

// getGateway returns a gateway of a peer, with a timeout that suffices to read files from it.
func (r *recovery) getGateway(peerID uint64, files ...*wire.FileEntry) link.Caller {
	address, isOnline := r.view.GetGateway(peerID)
	if !isOnline {
		return link.CallerFunc(func(context.Context, link.Request) (link.Response, error) {
			return link.Response{}, link.Errorf(link.CodeUnavailable, "peer %016x is offline", peerID)
		})
	}
	timeout := r.timeout
	for _, file := range files {
		timeout += time.Duration(min(file.SealedSize/minVerifyRate, 1<<24)) * time.Second
	}
	return timeoutCaller{r.pool.Get(address), timeout}
}
