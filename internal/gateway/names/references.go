package names

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// This file adds the reference that a write needs. release.go removes references.

// errReferenceAborted means that a write must start again, with a new reference.
var errReferenceAborted = fmt.Errorf("%w: a concurrent change has aborted the write", gateway.ErrUnavailable)

// deferralPollInterval is the time between the attempts to add a reference while a delete by hash defers that.
const deferralPollInterval = 20 * time.Millisecond

// addReference gives object a new reference, and commits that to its file. It first stores upload, unless that is nil.
// object may have its source's reference. uploadKey comes from deriveUploadKey. Without an upload, it returns wire.NameResult.ReferencedGeneration.
func (s *Store) addReference(ctx context.Context, nameShard *shard, object *Object, upload *gateway.Upload, uploadKey []byte) (*wire.FileGeneration, error) {
	sourceReference := object.Reference
	object.Reference = wire.NewReference(nameShard.index, time.Now())
	if upload == nil || upload.IsOfStoredFile {
		result, err := s.commitReference(ctx, &wire.FileReference{FileId: object.FileId, Reference: object.Reference}, sourceReference, upload != nil)
		isUnrecorded := false // The gateway has then found the content by a search of the peers, and the upload records it.
		if upload != nil && result.GetStatus() == wire.NameResult_STATUS_NO_FILE {
			isUnrecorded, err = s.mayBeUnrecorded(ctx, object.FileId)
		}
		if err != nil {
			s.cancelChange(nameShard, object.FileId, object.Reference)
		} else if result.Status == wire.NameResult_STATUS_EXPIRED {
			err = fmt.Errorf("%w: the sweep has removed reference %x; the gateway was paused, or its clock is wrong", gateway.ErrUnavailable, object.Reference)
		} else if result.Status != wire.NameResult_STATUS_OK && !isUnrecorded {
			err = fmt.Errorf("%w: SHA-256 %x", gateway.ErrNotFound, object.Sha256)
		}
		if upload == nil || err != nil {
			return result.GetReferencedGeneration(), err
		}
	}
	_, err := s.config.Files.StoreOnce(ctx, upload, object.Reference, uploadKey)
	if errors.Is(err, gateway.ErrRefused) || errors.Is(err, gateway.ErrOutcomeUnknown) || err != nil && upload.IsOfStoredFile {
		s.cancelChange(nameShard, object.FileId, object.Reference) // The commit may have taken effect.
	}
	if err != nil {
		return nil, err
	}
	return nil, s.replaceOldReference(ctx, nameShard, object)
}

// replaceOldReference gives object a new reference and releases its present one, if the sweep may soon abort that.
func (s *Store) replaceOldReference(ctx context.Context, nameShard *shard, object *Object) error {
	if time.Since(time.UnixMilli(wire.GetReferenceTime(object.Reference))) <= wire.ReferenceTimeout/2 {
		return nil
	}
	defer s.cancelChange(nameShard, object.FileId, object.Reference)
	_, err := s.addReference(ctx, nameShard, object, nil, nil)
	if errors.Is(err, gateway.ErrNotFound) {
		err = fmt.Errorf("%w: the file was removed before its name was committed", gateway.ErrRefused)
	}
	return err
}

// commitReference adds a reference to a stored file, once no delete by hash defers that. It returns the shard's last result.
// sourceReference is that of the object or version that the write derives from, or nil.
func (s *Store) commitReference(ctx context.Context, entry *wire.FileReference, sourceReference []byte, isAttachment bool) (*wire.NameResult, error) {
	command := &wire.NameCommand{Command: &wire.NameCommand_AddReference{AddReference: entry}, IsNewReference: true, IsAttachment: isAttachment}
	if len(sourceReference) == wire.ReferenceSize {
		command.SourceReferenceMs = wire.GetReferenceTime(sourceReference)
	}
	for startedAt := time.Now(); ; {
		result, err := s.getFileShard(entry).applyCommand(ctx, command)
		if result.GetStatus() != wire.NameResult_STATUS_FILE_DELETING {
			return result, err
		}
		if time.Since(startedAt) > callTimeout || !syncutil.Sleep(ctx, deferralPollInterval) {
			return result, fmt.Errorf("%w: a delete by hash of the content is in progress", gateway.ErrUnavailable)
		}
	}
}

// mayBeUnrecorded reports whether the record of a file that its shard lacks may be part of an accepted loss.
func (s *Store) mayBeUnrecorded(ctx context.Context, fileID []byte) (bool, error) {
	shard := s.getFileShard(&wire.FileReference{FileId: fileID})
	file, err := callShard(ctx, shard, wire.InspectDelete, &wire.InspectDeleteRequest{Shard: shard.index, FileId: fileID})
	return file.GetHasLoss() && !file.GetIsDeletedSinceLoss(), err
}

// errVersionNotHeld means that the removal of a version must start again, with another hold.
var errVersionNotHeld = fmt.Errorf("%w: the key's latest retained version has changed", gateway.ErrUnavailable)

// holdLatestVersion gives the file of a name's latest retained version a further reference until releaseHold, if the entry with removedID
// covers it. So no delete by hash is decided while it becomes the object, which its file's shard would not notice. It returns wire.ChangeName.Held.
func (s *Store) holdLatestVersion(ctx context.Context, shard *shard, name Name, removedID uint64) (*wire.FileReference, error) {
	selected, err := shard.findRecord(ctx, shard.newVersionScan(name, 2), func(version *Object) bool { return version.Retention != nil })
	if selected == nil || selected.VersionId >= removedID {
		return &wire.FileReference{}, err
	}
	held := &Object{FileId: selected.FileId, Sha256: selected.Sha256, Reference: selected.Reference}
	if _, err := s.addReference(ctx, shard, held, nil, nil); err != nil && !errors.Is(err, gateway.ErrNotFound) {
		return nil, err
	}
	return &wire.FileReference{FileId: held.FileId, Reference: held.Reference}, nil
}

// releaseHold removes the result of holdLatestVersion. While its change may still be on its way, only the name's shard may release it.
func (s *Store) releaseHold(ctx context.Context, shard *shard, held *wire.FileReference, isChangeFinal bool) {
	if len(held.Reference) > 0 && (!isChangeFinal || s.removeReferences(context.WithoutCancel(ctx), []*wire.FileReference{held}) != nil) {
		s.cancelChange(shard, held.FileId, held.Reference)
	}
}
