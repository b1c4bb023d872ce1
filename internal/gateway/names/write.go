package names

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxKeyedUploads bounds the failed attempts of one request that a write steps over. Its later uploads have no key.
const maxKeyedUploads = maxAttempts / 2

// objectWrite gives a key, or a part of an upload, its content. Every operation that reports such content as stored
// ends with writeObject, so each has committed a reference of its own, even to a name that was there already: after a
// restore, that name's reference may be on no file.
type objectWrite struct {
	// change has the new object, without its reference.
	change *wire.ChangeName
	// upload has the content to store. It is nil if the object names a stored file.
	upload *gateway.Upload
	// needsNoSpace exempts a write that keeps the existing version, or a move within a bucket, which has no share below catalog version 5.
	needsNoSpace bool
	// requestKey, if not nil, replaces the request key that is derived from change.
	requestKey []byte
	// checkExisting, if not nil, replaces the change's condition, and keeps the write from replacing anything. It gets
	// the current object or nil, and must refuse one with other content. An object that it accepts keeps its description.
	checkExisting func(existing *Object) error
	// checkSource, if not nil, can refuse the write once its file has the reference.
	checkSource func() error
}

func newPutChange(name Name, object *Object, condition *Condition) *wire.ChangeName {
	return &wire.ChangeName{Kind: wire.ChangeName_KIND_PUT, Bucket: name.Bucket, Key: name.Key, Object: object, Condition: condition}
}

// writeObject returns the object that was committed. It fails with gateway.ErrNotFound if there is no upload, and the
// file was deleted.
func (s *Store) writeObject(ctx context.Context, write objectWrite) (*Object, *wire.NameResult, error) {
	name := Name{write.change.Bucket, write.change.Key}
	shard, err := s.findShard(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	if object, upload := write.change.Object, write.upload; upload != nil {
		fileID := s.config.Key.ComputeFileID(upload.SHA256)
		object.Sha256, object.FileId, object.Size, object.FileSize = bytes.Clone(upload.SHA256[:]), fileID[:], upload.Size, upload.Size
	}
	switch {
	case write.requestKey != nil:
		write.change.RequestKey = write.requestKey
	// Whether a completion has an upload depends on the file's copies, and its upload ID identifies the content.
	case write.upload != nil && write.change.Object.UploadId == "":
		write.change.RequestKey = computeChangeKey(ctx, write.change, write.upload.SHA256)
	default:
		write.change.RequestKey = computeChangeKey(ctx, write.change, Name{})
	}
	result, err := s.commitWrite(ctx, shard, write)
	if err != nil {
		if share := write.change.Share; share != nil {
			s.cancelChange(shard, share.ChargeId, share.Reference)
		}
		result, err = s.resolveRefusal(ctx, name, write.change.RequestKey, err)
	}
	return result.GetObject(), result, err
}

// commitWrite returns a result with the object that was committed.
func (s *Store) commitWrite(ctx context.Context, shard *shard, write objectWrite) (*wire.NameResult, error) {
	if err := write.applyLimits(ctx); err != nil {
		return nil, err
	}
	// CheckName lets a possible retry pass, whose content must not be stored for a deleted bucket.
	if write.upload != nil && write.change.UploadId == "" {
		if err := s.checkBucketExists(ctx, Name{write.change.Bucket, write.change.Key}); err != nil {
			return nil, err
		}
	}
	// This only saves the upload of a write that commitWithinQuota would refuse.
	if s.findCreditRound(write.change.Bucket, shard, write.change.Object.Size) == nil {
		if err := s.checkFit(ctx, shard, write); err != nil {
			return nil, err
		}
	}
	// The upload to the peers fills the wait.
	uploadKey, disconnectEnd := deriveUploadKey(write.change.RequestKey), changeguard.BeginDisconnectWait(ctx)
	for attempt := range maxAttempts {
		if attempt == maxKeyedUploads {
			uploadKey = nil
		}
		var generation *wire.FileGeneration
		change, err := s.planChange(ctx, shard, write)
		if err == nil {
			generation, err = s.addReference(ctx, shard, change.Object, write.upload, uploadKey)
		}
		if errors.Is(err, gateway.ErrStoredByEarlierAttempt) {
			// That attempt has either committed the name, or failed and released its file.
			if result, err := s.findRequest(ctx, shard, change.RequestKey); result != nil || err != nil {
				return result, err
			}
			uploadKey = deriveUploadKey(uploadKey)
			continue
		}
		if err == nil && write.checkSource != nil {
			if err = write.checkSource(); err != nil {
				s.cancelChange(shard, change.Object.FileId, change.Object.Reference)
			}
		}
		if err != nil {
			return nil, err
		}
		result, err := s.commitWithinQuota(ctx, shard, write, change, disconnectEnd)
		if err == nil {
			var unused []*wire.FileReference
			for _, entry := range result.References {
				// Concurrent writes of one content would otherwise abort each other.
				if bytes.Equal(entry.FileId, change.Object.FileId) {
					unused = append(unused, entry)
				} else {
					s.removeOverwrittenReference(ctx, entry)
				}
			}
			if result.IsRepeated && result.HasReleased {
				unused = append(unused, &wire.FileReference{FileId: change.Object.FileId, Reference: change.Object.Reference})
			}
			s.removeReplacedReferences(ctx, unused)
			if result.Object = cmp.Or(result.Object, change.Object); !result.IsRepeated {
				result.ReferencedGeneration = generation
			}
			return result, nil
		}
		if errors.Is(err, errReferenceAborted) && write.upload != nil && write.upload.IsOfStoredFile {
			// The upload may have stored the file again after the abort had removed its reference.
			s.removeReplacedReferences(ctx, []*wire.FileReference{{FileId: change.Object.FileId, Reference: change.Object.Reference}})
		}
		if !errors.Is(err, errReferenceAborted) && (write.checkExisting == nil || !errors.Is(err, ErrConditionFailed)) {
			return nil, err
		}
	}
	return nil, newContentionError(Name{write.change.Bucket, write.change.Key})
}

// commitWithinQuota is commitChange for the change of write, whose reference is on its file.
func (s *Store) commitWithinQuota(ctx context.Context, shard *shard, write objectWrite, change *wire.ChangeName, disconnectEnd time.Time) (*wire.NameResult, error) {
	retentionMs, attempt, release := change.RetentionMs, 0, func() {}
	defer func() { release() }()
	// reserveAfter holds no reservation during wait, because the bucket's later writes may wait for that.
	reserveAfter := func(wait func() error) error {
		release()
		release = func() {}
		if err := wait(); err != nil {
			return err
		}
		terms, releaseTerms, err := s.reserveQuota(ctx, shard, write, attempt > 0)
		if release = releaseTerms; err == nil {
			terms.applyTo(change)
			change.LastShareReference, err = s.lockCharge(ctx, terms.lastShare, change.Object)
		}
		return err
	}
	for ; ; attempt++ {
		err := reserveAfter(func() error { return nil })
		if err == nil && attempt == maxAttempts {
			err = newQuotaContentionError(change.Bucket)
		}
		if err != nil {
			s.cancelChange(shard, change.Object.FileId, change.Object.Reference)
			return nil, err
		}
		result, err := s.commitChange(ctx, shard, change, commitOptions{disconnectEnd: disconnectEnd, wrapProbe: reserveAfter})
		if !errors.Is(err, errCreditChanged) {
			return result, err
		}
		change.Attempt, change.RetentionMs = change.Attempt+1, retentionMs
	}
}

// deriveUploadKey returns the request key under which the file's shard records a write's upload. key is that of the
// change, that of an upload which got no name, or nil.
func deriveUploadKey(key []byte) []byte {
	if key == nil {
		return nil
	}
	digest := sha256.Sum256(key)
	return digest[:]
}

// planChange returns the change that executes write on the key's current state.
func (s *Store) planChange(ctx context.Context, shard *shard, write objectWrite) (*wire.ChangeName, error) {
	change, existing := proto.CloneOf(write.change), &Object{}
	if write.checkExisting == nil {
		return change, nil
	}
	key := wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, change.Bucket, change.Key)
	if !change.IsObjectChange() {
		key = wire.MakePartKey(change.UploadId, change.PartNumber)
	}
	if isFound, err := shard.readRecord(ctx, key, existing); err != nil {
		return nil, err
	} else if !isFound {
		change.Condition = &Condition{IsAbsent: true}
		return change, write.checkExisting(nil)
	}
	if err := write.checkExisting(existing); err != nil {
		return nil, err
	}
	// Concurrent equal writes change only the reference, so the first condition holds for all of them.
	change.Condition = &Condition{IsEqual: true}
	if completed := change.Object; completed.UploadId != "" {
		existing.UploadId, existing.CompletionDigest = completed.UploadId, completed.CompletionDigest
	}
	change.Object = existing
	return change, nil
}

// getFileShard requires that listShards has succeeded.
func (s *Store) getFileShard(entry *wire.FileReference) *shard {
	shards := *s.shards.Load()
	return shards[wire.GetFileShard(crypt.FileID(entry.FileId), uint32(len(shards)))]
}
