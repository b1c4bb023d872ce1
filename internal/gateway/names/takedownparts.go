package names

// This file ends the unfinished uploads whose parts together are content that was taken down. No shard knows their hash.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// completionWait is how long a request awaits the reading of parts, which continues after it.
	completionWait = 8 * time.Second
	// completionTimeout allows for the largest file from slow peers.
	completionTimeout = 24 * time.Hour
)

// errUploadKept means that an inherited takedown, which removes nothing, has found an upload of its content.
var errUploadKept = errors.New("an unfinished upload has the content, so the takedown from before an accepted loss awaits its repetition or lift")

// candidateUpload is an unfinished upload whose parts may be a takedown's content.
type candidateUpload struct {
	shard *shard
	// abort fails if the upload has got another part.
	abort *wire.ChangeName
	parts []*Object
}

// hasSameParts reports whether both describe one upload, which has got no part between them.
func (c candidateUpload) hasSameParts(other candidateUpload) bool {
	return c.abort.UploadId == other.abort.UploadId && slices.EqualFunc(c.parts, other.parts, func(a, b *Object) bool { return proto.Equal(a, b) })
}

// getStoredSize returns zero if the size is unknown. A takedown must not fail for that, and then reads uploads of every size.
func (s *Store) getStoredSize(ctx context.Context, hash [32]byte) int64 {
	if !s.hasCatalogVersion5() {
		return 0
	}
	size, err := s.config.Files.Stat(ctx, hash)
	if err != nil {
		return 0
	}
	return size
}

// completeTakedown takes the last step of a takedown whose names are gone, and reports whether that has ended. It can fail with errUploadKept.
func (r *takedownRun) completeTakedown(ctx context.Context, takedown *wire.Takedown) (isFinished bool, err error) {
	candidates, err := r.listCandidateUploads(ctx, takedown.Size)
	if err != nil {
		return false, err
	} else if len(candidates) == 0 {
		return true, r.commitCompletion(ctx, takedown)
	}
	s := r.store
	if kept, isFound := s.keptUploads.Load(r.fileID); isFound {
		if takedown.IsInherited && slices.ContainsFunc(candidates, kept.(candidateUpload).hasSameParts) {
			return false, errUploadKept
		}
		s.keptUploads.Delete(r.fileID)
	}
	results := s.takedownCompletions.DoChan(fmt.Sprintf("%x/%d", takedown.FileId, takedown.Number), func() (any, error) {
		err := s.abortUploadsAndComplete(takedown, candidates)
		if err != nil {
			s.config.Logger.Warn("a takedown stays pending", "sha256", fmt.Sprintf("%x", takedown.Sha256), "error", err)
		}
		return nil, err
	})
	select {
	case result := <-results:
		if result.Err == nil {
			return true, r.syncShards(ctx)
		} else if errors.Is(result.Err, errUploadKept) {
			return false, result.Err
		}
	case <-time.After(completionWait):
	case <-ctx.Done():
	}
	return false, ctx.Err()
}

func (r *takedownRun) commitCompletion(ctx context.Context, takedown *wire.Takedown) error {
	completed := proto.CloneOf(takedown)
	completed.Stage, completed.CompletedMs = wire.Takedown_STAGE_COMPLETE, cmp.Or(takedown.CompletedMs, time.Now().UnixMilli())
	return r.replicateState(ctx, completed)
}

// listCandidateUploads returns the uploads whose parts have size bytes. If size is zero, which means unknown, it returns all that have
// several parts. An upload's only part is found by its hash.
func (r *takedownRun) listCandidateUploads(ctx context.Context, size int64) (candidates []candidateUpload, err error) {
	if !r.store.hasCatalogVersion5() {
		return nil, nil
	}
	var mutex sync.Mutex
	err = visitShards(ctx, r.shards, func(ctx context.Context, shard *shard) error {
		return shard.scanUploadsWithParts(ctx, func(upload candidateUpload) {
			remainingBytes := size
			for _, part := range upload.parts {
				remainingBytes -= part.Size
			}
			if len(upload.parts) > 1 && (size == 0 || remainingBytes == 0) {
				mutex.Lock()
				defer mutex.Unlock()
				candidates = append(candidates, upload)
			}
		})
	})
	return candidates, err
}

// scanUploadsWithParts visits the unfinished uploads that have a part. It scans both tables once, so it makes one call for each page.
func (s *shard) scanUploadsWithParts(ctx context.Context, visit func(candidateUpload)) error {
	aborts := map[string]*wire.ChangeName{}
	err := scanRecords(ctx, s, wire.MakeNameKey(wire.NameTable_NAME_TABLE_UPLOADS), func(key []byte, upload *Upload) error {
		abort := newIdleUploadAbort(key, upload.ModifiedMs+1)
		aborts[abort.UploadId] = abort
		return nil
	})
	if err != nil || len(aborts) == 0 {
		return err
	}
	var current candidateUpload
	err = scanRecords(ctx, s, wire.MakeNameKey(wire.NameTable_NAME_TABLE_PARTS), func(key []byte, part *Object) error {
		// A key is the table, the upload ID and the part number, so an upload's parts are adjacent.
		// abort is nil for an upload that began after the first scan.
		if abort := aborts[string(key[1:len(key)-2])]; abort != current.abort {
			if current.abort != nil {
				visit(current)
			}
			current = candidateUpload{shard: s, abort: abort}
		}
		current.parts = append(current.parts, part)
		return nil
	})
	if err == nil && current.abort != nil {
		visit(current)
	}
	return err
}

// abortUploadsAndComplete outlasts the request that has started it.
func (s *Store) abortUploadsAndComplete(takedown *wire.Takedown, candidates []candidateUpload) error {
	ctx, cancel := context.WithTimeout(s.ctx, completionTimeout)
	defer cancel()
	var blocked []candidateUpload
	for _, candidate := range candidates {
		digest := sha256.New()
		if err := s.Stream(ctx, digest, candidate.parts...); errors.Is(err, gateway.ErrNotFound) {
			// The upload lacks a part, and so the content. An accepted loss restores uploads whose parts were removed in the lost time.
			continue
		} else if err != nil {
			// Other clients keep completing and aborting their uploads, which removes the parts.
			key := wire.MakeNameKey(wire.NameTable_NAME_TABLE_UPLOADS, candidate.abort.Bucket, candidate.abort.Key, candidate.abort.UploadId)
			if isFound, readErr := candidate.shard.readRecord(ctx, key, &Upload{}); readErr == nil && !isFound {
				continue
			}
			return fmt.Errorf("read the parts of upload %s: %w", candidate.abort.UploadId, err)
		} else if bytes.Equal(digest.Sum(nil), takedown.Sha256) {
			blocked = append(blocked, candidate)
		}
	}
	// The takedown may have been lifted during the reads.
	r, err := s.readTakedown(ctx, crypt.FileID(takedown.FileId))
	if err != nil || r.getLatest().Follows(takedown) {
		return err
	}
	if len(blocked) > 0 && r.isInherited(takedown) {
		s.keptUploads.Store(r.fileID, blocked[0])
		return fmt.Errorf("upload %s: %w", blocked[0].abort.UploadId, errUploadKept)
	}
	for _, candidate := range blocked {
		candidate.abort.BlockedFileId = takedown.FileId
		if _, err := s.changeName(ctx, candidate.shard, candidate.abort, nil); err != nil && !errors.Is(err, ErrNoUpload) {
			return fmt.Errorf("abort upload %s: %w", candidate.abort.UploadId, err)
		}
		s.config.Logger.Info("aborted an upload of content that was taken down", "sha256", fmt.Sprintf("%x", takedown.Sha256), "upload_id", candidate.abort.UploadId)
	}
	return r.commitCompletion(ctx, takedown)
}

// abortRefusedUpload ends an upload whose parts together are the blocked file fileID, unless the takedown is inherited.
// After a failure, the parts expire.
func (s *Store) abortRefusedUpload(ctx context.Context, name Name, uploadID string, fileID []byte) {
	record, err := s.readFileTakedown(ctx, fileID)
	if err == nil && record.Takedown.IsBlocking() && !record.Takedown.IsInherited && !record.PrecedesLoss {
		_ = s.AbortUpload(ctx, name, uploadID)
	}
}
