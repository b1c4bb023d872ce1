package operator

// What a recovery does about tombstones besides deleting files.

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// recordKeptFiles adds files to the report. It reads the first ones back, because only their content gives their hashes.
func (r *recovery) recordKeptFiles(ctx context.Context, volumeID uint64, files []*wire.FileEntry, listed *evidence) {
	for _, entry := range files {
		id, err := crypt.ParseFileID(entry.FileId)
		r.mutex.Lock()
		_, isRecorded := r.keptFiles[id]
		isListed := len(r.keptFiles) < maxReportedFiles
		r.mutex.Unlock()
		if err != nil || isRecorded {
			continue
		}
		if c := (claim{entry.Generation, id, entry.SealedSize}); isListed && len(listed.witnesses[c]) > 0 {
			r.verifyClaims(ctx, volumeID, listed, []claim{c})
		}
		size, _ := crypt.ComputePlainSize(entry.SealedSize) // The catalog has only valid sizes.
		r.mutex.Lock()
		r.keptFiles[id] = RecoveredFile{SHA256: hex.EncodeToString(listed.digests[entry.Generation]), Size: size, FileID: id.String()}
		r.mutex.Unlock()
	}
}

// listKeptFiles prefers the files that have a hash.
func (r *recovery) listKeptFiles() []RecoveredFile {
	files := slices.SortedFunc(maps.Values(r.keptFiles), func(left, right RecoveredFile) int {
		return cmp.Or(cmp.Compare(len(right.SHA256), len(left.SHA256)), cmp.Compare(left.FileID, right.FileID))
	})
	return files[:min(len(files), maxReportedFiles)]
}

// removeSupersededCopies orders each claim's peer to remove its copy. The catalog records nothing, so a peer that lies
// about the generation affects only its own disk.
func (r *recovery) removeSupersededCopies(ctx context.Context, volumeID uint64, superseded []claim, listed *evidence) {
	byPeer := map[uint64][]claim{}
	for _, c := range superseded {
		for _, peerID := range listed.witnesses[c] {
			byPeer[peerID] = append(byPeer[peerID], c)
		}
	}
	for peerID, claims := range byPeer {
		for batch := range slices.Chunk(claims, maxVerifyFiles) {
			if _, err := wire.Remove.Call(ctx, r.getPeer(peerID), &wire.RemoveRequest{VolumeId: volumeID, Files: makeEntries(batch)}); err != nil {
				r.recordPeerFailure(peerID, fmt.Errorf("remove deleted files of volume %016x: %w", volumeID, err))
				break
			}
		}
	}
}

// removeDeletedCopies orders the removal of the claims of batch that response lists as deleted by a client, and returns them.
func (r *recovery) removeDeletedCopies(ctx context.Context, volumeID uint64, batch []claim, response *wire.RecoverVolumeResponse, listed *evidence) []claim {
	isDeleted := map[claim]bool{}
	for _, entry := range response.DeletedUnconfirmedFiles {
		if fileID, err := crypt.ParseFileID(entry.FileId); err == nil {
			isDeleted[claim{entry.Generation, fileID, entry.SealedSize}] = true
		}
	}
	deleted := slices.DeleteFunc(slices.Clone(batch), func(c claim) bool { return !isDeleted[c] })
	r.removeSupersededCopies(ctx, volumeID, deleted, listed)
	return deleted
}
