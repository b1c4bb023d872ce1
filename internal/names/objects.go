package names

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// Attributes are what a client stores with an object's content.
type Attributes struct {
	// EntityTag has no quotation marks. S3 clients expect the content's MD5 in hexadecimal.
	EntityTag string
	Headers   []*wire.ObjectHeader
	Checksum  *wire.ObjectChecksum
}

// Condition restricts a change to a state of the current object. nil allows any state.
type Condition = wire.NameCondition

// Stat returns an object's current description, or ErrNoObject.
func (s *Store) Stat(ctx context.Context, name Name) (*Object, error) {
	if err := checkBucketAccess(ctx, name.Bucket); err != nil {
		return nil, err
	}
	if cached := s.getCachedObject(name); cached != nil {
		return cached, nil
	}
	shard, err := s.findShard(ctx, name)
	if err != nil {
		return nil, err
	}
	object, result := &Object{}, shard.readValue(ctx, wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, name.Bucket, name.Key))
	found, err := result.decodeInto(object)
	if err == nil && !found {
		err = s.explainAbsence(ctx, shard, name.Bucket, confirmAbsence(fmt.Errorf("%w: %v", ErrNoObject, name), result.mayLackNames))
	}
	if err != nil {
		return nil, err
	}
	s.cacheObject(shard, name, object, result.cursor)
	return object, nil
}

// Visit calls use with an object's current description, typically to read its file. An overwrite or delete can remove
// that file first, so Visit starts again whenever use fails with gateway.ErrNotFound.
func (s *Store) Visit(ctx context.Context, name Name, use func(*Object) error) error {
	var previous *Object
	for range maxAttempts {
		object, err := s.Stat(ctx, name)
		if err != nil {
			return err
		}
		if bytes.Equal(object.Reference, previous.GetReference()) {
			s.config.Logger.Error("a name refers to a file that the catalog lacks", "name", name, "file_id", fmt.Sprintf("%x", object.FileId))
			return fmt.Errorf("%w: the catalog lacks the file of %v", gateway.ErrUnavailable, name)
		}
		if err := use(object); !errors.Is(err, gateway.ErrNotFound) {
			return err
		}
		previous = object
	}
	return newContentionError(name)
}

// Put stores a received body under a name. The caller closes upload.
func (s *Store) Put(ctx context.Context, name Name, upload *gateway.Upload, attributes Attributes, condition *Condition) (*Object, error) {
	return s.storeAndChange(ctx, upload, attributes.newObject(),
		&wire.ChangeName{Kind: wire.ChangeName_KIND_PUT, Bucket: name.Bucket, Key: name.Key, Condition: condition})
}

func (a Attributes) newObject() *Object {
	return &Object{EntityTag: a.EntityTag, Headers: a.Headers, Checksum: a.Checksum}
}

// storeAndChange stores upload with a new reference, completes object with it, and commits change with object.
func (s *Store) storeAndChange(ctx context.Context, upload *gateway.Upload, object *Object, change *wire.ChangeName) (*Object, error) {
	shard, err := s.findShard(ctx, Name{change.Bucket, change.Key})
	if err != nil {
		return nil, err
	}
	startedAt, fileID := time.Now(), s.config.Key.ComputeFileID(upload.SHA256)
	object.Sha256, object.FileId, object.Reference = bytes.Clone(upload.SHA256[:]), fileID[:], wire.NewReference(shard.index, startedAt)
	object.Size, object.FileSize = upload.Size, upload.Size
	if _, err := s.config.Files.Store(ctx, upload, object.Reference); err != nil {
		return nil, err
	}
	if time.Since(startedAt) > referenceTimeout/2 {
		// The sweep may abort a reference this old, so the name gets a new one.
		if object, err = s.referAndChange(ctx, object, change); errors.Is(err, gateway.ErrNotFound) {
			err = fmt.Errorf("%w: the file was removed before its name was committed", gateway.ErrRefused)
		}
		return object, err
	}
	return s.commitObject(ctx, shard, object, change)
}

// referAndChange adds a new reference to object's file, and commits change with object. It fails with
// gateway.ErrNotFound if the file was deleted.
func (s *Store) referAndChange(ctx context.Context, object *Object, change *wire.ChangeName) (*Object, error) {
	shard, err := s.findShard(ctx, Name{change.Bucket, change.Key})
	if err != nil {
		return nil, err
	}
	object.Reference = wire.NewReference(shard.index, time.Now())
	entry := &wire.FileReference{FileId: object.FileId, Reference: object.Reference}
	result, err := s.getFileShard(entry).applyCommand(ctx, &wire.NameCommand{Command: &wire.NameCommand_AddReference{AddReference: entry}})
	if err != nil {
		return nil, err
	}
	if result.Status != wire.NameResult_STATUS_OK {
		return nil, fmt.Errorf("%w: SHA-256 %x", gateway.ErrNotFound, object.Sha256)
	}
	return s.commitObject(ctx, shard, object, change)
}

func (s *Store) commitObject(ctx context.Context, shard *shard, object *Object, change *wire.ChangeName) (*Object, error) {
	object.ModifiedMs, change.Object = cmp.Or(object.ModifiedMs, time.Now().UnixMilli()), object
	// The reference exists, so a client that disconnects now would only leave it for the sweep.
	if _, err := s.changeName(context.WithoutCancel(ctx), shard, change); err != nil {
		return nil, err
	}
	return change.Object, nil
}

// getFileShard requires that listShards has succeeded.
func (s *Store) getFileShard(entry *wire.FileReference) *shard {
	shards := *s.shards.Load()
	return shards[wire.GetFileShard(crypt.FileID(entry.FileId), uint32(len(shards)))]
}

// Copy gives source's content a second name without moving bytes. edit, if not nil, receives each candidate for the new
// object and may change its Headers and Checksum, or fail. A copy onto its source is atomic, and
// ignores condition.Reference.
func (s *Store) Copy(ctx context.Context, source, destination Name, condition *Condition, edit func(*Object) error) (copied *Object, err error) {
	if err := s.CheckName(ctx, destination); err != nil {
		return nil, err
	}
	err = s.Visit(ctx, source, func(object *Object) (err error) {
		next := proto.CloneOf(object)
		if edit != nil {
			if err := edit(next); err != nil {
				return err
			}
		}
		next.UploadId, next.CompletionDigest, next.ModifiedMs, next.EarlierModifiedMs = "", nil, 0, 0
		change := &wire.ChangeName{Kind: wire.ChangeName_KIND_PUT, Bucket: destination.Bucket, Key: destination.Key, Condition: condition}
		if source == destination {
			change.Condition = &Condition{Reference: object.Reference, EntityTag: condition.GetEntityTag(), IsAbsent: condition.GetIsAbsent()}
		}
		copied, err = s.referAndChange(ctx, next, change)
		if source == destination && errors.Is(err, ErrConditionFailed) {
			if current, statErr := s.Stat(ctx, source); statErr != nil {
				return statErr
			} else if !bytes.Equal(current.Reference, object.Reference) {
				return gateway.ErrNotFound // Visit starts again with the newer version.
			}
		}
		return err
	})
	return copied, err
}

// Delete removes a name, and its file unless that has another reference. It succeeds if the name does not exist.
func (s *Store) Delete(ctx context.Context, name Name, condition *Condition) error {
	shard, err := s.findShard(ctx, name)
	if err != nil {
		return err
	}
	result, err := s.changeName(ctx, shard, &wire.ChangeName{Kind: wire.ChangeName_KIND_DELETE, Bucket: name.Bucket, Key: name.Key, Condition: condition})
	for _, entry := range result.GetReferences() {
		// This wait lets the caller find the file gone by its hash too. After a failure, the sweep releases the reference.
		fileShard := s.getFileShard(entry)
		_, _ = callShard(ctx, fileShard, wire.DeleteFile, &wire.DeleteFileRequest{Shard: fileShard.index, FileId: entry.FileId, Reference: entry.Reference})
	}
	return err
}
