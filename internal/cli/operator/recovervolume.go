package operator

// What a recovery does with the unrecorded copies of one volume.

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// classifyFiles groups files by class, and keeps the order of those that belong to one shard. It omits the recorded ones.
func (r *recovery) classifyFiles(ctx context.Context, volumeID uint64, files []*wire.FoundFile) (map[wire.CopyClass][]*wire.FoundFile, error) {
	filesByShard, filesByClass := map[uint32][]*wire.FoundFile{}, map[wire.CopyClass][]*wire.FoundFile{}
	for _, file := range files {
		shard := wire.GetFileShard(crypt.FileID(file.Entry.FileId), r.shardCount)
		filesByShard[shard] = append(filesByShard[shard], file)
	}
	for shard, shardFiles := range filesByShard {
		for batch := range slices.Chunk(shardFiles, maxCommandFiles) {
			request := &wire.ClassifyCopiesRequest{Shard: shard, VolumeId: volumeID, Files: listEntries(batch), PostponesRemovals: !r.isFinishing}
			response, err := wire.ClassifyCopies.Call(ctx, r.getShardLeader(shard), request)
			if err != nil {
				return nil, err
			}
			for index, class := range response.Classes {
				filesByClass[class] = append(filesByClass[class], batch[index])
			}
		}
	}
	delete(filesByClass, wire.CopyClass_COPY_CLASS_RECORDED)
	return filesByClass, nil
}

// adoptCommonFiles adopts the files that have as many verified copies as an acknowledgement needs. It reports whether the
// volume had no other unrecorded copy.
func (r *recovery) adoptCommonFiles(ctx context.Context, volumeID uint64) (isComplete bool, err error) {
	filesByClass, err := r.classifyFiles(ctx, volumeID, r.listFiles(ctx, volumeID))
	if err != nil || len(filesByClass) == 0 {
		return true, err
	}
	isRare := func(file *wire.FoundFile) bool {
		return len(file.PeerIds) < max(r.MinCopies, wire.AcknowledgementGroups)
	}
	adoptable := filesByClass[wire.CopyClass_COPY_CLASS_ADOPTABLE]
	common := slices.DeleteFunc(slices.Clone(adoptable), isRare)
	r.verifyCopies(ctx, volumeID, common)
	adoptedCount, err := r.adoptFiles(ctx, volumeID, slices.DeleteFunc(common, isRare))
	return len(filesByClass) == 1 && adoptedCount > 0 && adoptedCount == len(adoptable), err
}

// resolveVolume records or removes each unrecorded copy, or else counts its file in the report.
func (r *recovery) resolveVolume(ctx context.Context, volumeID uint64) error {
	listed, err := r.classifyFiles(ctx, volumeID, r.listFiles(ctx, volumeID))
	if err != nil {
		return err
	}
	adoptable := r.selectVerifiedFiles(ctx, volumeID, listed[wire.CopyClass_COPY_CLASS_ADOPTABLE])
	if _, err := r.adoptFiles(ctx, volumeID, adoptable); err != nil {
		return err
	}
	// Another generation of the content, or another file of the generation, may have been recorded first.
	refused, err := r.classifyFiles(ctx, volumeID, adoptable)
	if err != nil {
		return err
	}
	for _, file := range slices.Concat(listed[wire.CopyClass_COPY_CLASS_DELETED], refused[wire.CopyClass_COPY_CLASS_DELETED]) {
		r.removeCopies(ctx, volumeID, file)
	}
	for _, file := range slices.Concat(r.selectVerifiedFiles(ctx, volumeID, listed[wire.CopyClass_COPY_CLASS_BLOCKED]), refused[wire.CopyClass_COPY_CLASS_BLOCKED]) {
		r.logger.Warn("the copies of a blocked file are kept; lift or repeat its takedown", "sha256", hex.EncodeToString(file.Sha256))
		r.countKeptFile(file, &r.report.BlockedFiles)
	}
	for _, file := range refused[wire.CopyClass_COPY_CLASS_ADOPTABLE] {
		r.countKeptFile(file, &r.report.DuplicateFiles)
	}
	for _, class := range []wire.CopyClass{wire.CopyClass_COPY_CLASS_MISPLACED, wire.CopyClass_COPY_CLASS_DISPUTED} {
		for _, file := range slices.Concat(r.selectVerifiedFiles(ctx, volumeID, listed[class]), refused[class]) {
			minCopyCount := wire.AcknowledgementGroups
			// A few peers may have decided an adopted generation, and must not make many copies its duplicates.
			if class == wire.CopyClass_COPY_CLASS_DISPUTED {
				minCopyCount = min(r.floor, len(file.PeerIds))
			}
			if err := r.moveFile(ctx, volumeID, file, minCopyCount); err != nil {
				return err
			}
		}
	}
	return nil
}

// selectVerifiedFiles returns the files that have MinCopies verified copies, and counts the others.
func (r *recovery) selectVerifiedFiles(ctx context.Context, volumeID uint64, files []*wire.FoundFile) (verified []*wire.FoundFile) {
	r.verifyCopies(ctx, volumeID, files)
	for _, file := range files {
		switch {
		case len(file.PeerIds) == 0:
			r.countKeptFile(file, &r.report.UnverifiedFiles)
		case len(file.PeerIds) < r.MinCopies:
			r.countKeptFile(file, &r.report.UnconfirmedFiles)
		default:
			verified = append(verified, file)
		}
	}
	return verified
}

func (r *recovery) countKeptFile(file *wire.FoundFile, count *int64) {
	r.updateState(func() { *count++ })
	for _, peerID := range file.PeerIds {
		r.raiseOutcome(peerID, peerUnfinished)
	}
}

// adoptFiles proposes only the first of the files that have one generation.
func (r *recovery) adoptFiles(ctx context.Context, volumeID uint64, files []*wire.FoundFile) (adoptedCount int, err error) {
	shard, filesByGeneration := wire.GetVolumeShard(volumeID), map[uint64]*wire.FoundFile{}
	var distinct []*wire.FoundFile
	for _, file := range files {
		if filesByGeneration[file.Entry.Generation] == nil {
			filesByGeneration[file.Entry.Generation], distinct = file, append(distinct, file)
		}
	}
	for batch := range slices.Chunk(distinct, maxCommandFiles) {
		adopted, err := wire.AdoptFiles.Call(ctx, r.getShardLeader(shard), &wire.AdoptFilesRequest{Shard: shard, VolumeId: volumeID, Files: batch})
		if err != nil {
			return 0, err
		}
		for _, generation := range adopted.Generations {
			if err := r.reportFile(filesByGeneration[generation]); err != nil {
				return 0, err
			}
		}
		adoptedCount += len(adopted.Generations)
	}
	return adoptedCount, nil
}

// moveFile uploads a misplaced file's content, which gives its recorded generation copies in three churn groups, and then
// removes the unrecorded copies.
func (r *recovery) moveFile(ctx context.Context, volumeID uint64, file *wire.FoundFile, minCopyCount int) error {
	response, err := wire.UploadFoundFile.Call(ctx, r.getGateway(file.PeerIds[0], file.Entry), &wire.UploadFoundFileRequest{VolumeId: volumeID, File: file})
	if err == nil {
		err = r.verifyRecordedCopies(ctx, volumeID, file, minCopyCount)
	}
	if err == nil {
		r.removeCopies(ctx, volumeID, file)
	} else {
		r.logger.Warn("unrecorded copies are kept", "sha256", hex.EncodeToString(file.Sha256), "error", err)
		r.countKeptFile(file, &r.report.DuplicateFiles)
	}
	if response.GetCreated() {
		return r.reportFile(file)
	}
	return ctx.Err()
}

// verifyRecordedCopies reads back the recorded generation of a misplaced file in wire.AcknowledgementGroups churn groups.
// It also requires minCopyCount copies on record.
func (r *recovery) verifyRecordedCopies(ctx context.Context, volumeID uint64, file *wire.FoundFile, minCopyCount int) error {
	shard := wire.GetFileShard(crypt.FileID(file.Entry.FileId), r.shardCount)
	lookup := &wire.LookupRequest{Shard: shard, FileId: file.Entry.FileId, Linearizable: true}
	recorded, err := wire.Lookup.Call(ctx, r.getShardLeader(shard), lookup)
	if err != nil {
		return err
	}
	isSameVolume := recorded.VolumeId == volumeID
	if !recorded.Found || isSameVolume && recorded.File.Generation == file.Entry.Generation {
		return fmt.Errorf("the record of file %x changed during the run", file.Entry.FileId)
	}
	copies, err := wire.ListCopies.Call(ctx, r.getShardLeader(shard), lookup)
	if err != nil {
		return err
	}
	if len(copies.Copies) < minCopyCount {
		return fmt.Errorf("the recorded generation has %d copies; expected %d once it is repaired", len(copies.Copies), minCopyCount)
	}
	isVerified := map[string]bool{}
	for _, holder := range copies.Copies {
		// A read names no generation, so in the same volume it would verify the copy that is to be removed.
		if isVerified[holder.ChurnGroup] || isSameVolume && slices.Contains(file.PeerIds, holder.PeerId) {
			continue
		}
		request := &wire.CopyFilesRequest{VolumeId: recorded.VolumeId, Files: []*wire.FileEntry{recorded.File}}
		if len(r.readCopies(ctx, holder.PeerId, request).Generations) > 0 {
			isVerified[holder.ChurnGroup] = true
		}
		if len(isVerified) == wire.AcknowledgementGroups {
			return nil
		}
	}
	return fmt.Errorf("the recorded generation has verified copies in %d churn groups; expected %d", len(isVerified), wire.AcknowledgementGroups)
}

// removeCopies orders the peers of an unrecorded file to remove it. The catalog records nothing, so a peer that lies
// about the generation affects only its own disk.
func (r *recovery) removeCopies(ctx context.Context, volumeID uint64, file *wire.FoundFile) {
	for _, peerID := range file.PeerIds {
		if r.isPeerSkipped(peerID) {
			continue
		}
		if _, err := wire.Remove.Call(ctx, r.getPeer(peerID), &wire.RemoveRequest{VolumeId: volumeID, Files: []*wire.FileEntry{file.Entry}}); err != nil {
			r.recordPeerFailure(peerID, fmt.Errorf("remove a copy from volume %016x: %w", volumeID, err))
			r.raiseOutcome(peerID, peerSkipped)
			continue
		}
		r.updateState(func() { r.report.RemovedCopies++ })
	}
}

func describeFile(fileID, sha256 []byte, sealedSize int64) (RecoveredFile, error) {
	size, err := crypt.ComputePlainSize(sealedSize)
	return RecoveredFile{SHA256: hex.EncodeToString(sha256), Size: size, FileID: hex.EncodeToString(fileID)}, err
}

func (r *recovery) reportFile(found *wire.FoundFile) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	file, err := describeFile(found.Entry.FileId, found.Sha256, found.Entry.SealedSize)
	if err == nil && r.OnFile != nil {
		err = r.OnFile(file)
	}
	if r.report.RecoveredFiles++; len(r.report.FirstRecoveredFiles) < maxReportedFiles {
		r.report.FirstRecoveredFiles = append(r.report.FirstRecoveredFiles, file)
	}
	return err
}
