package names

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Attributes are what a client stores with an object's content.
type Attributes struct {
	// EntityTag has no quotation marks. S3 clients expect the content's MD5 in hexadecimal.
	EntityTag string
	Headers   []*wire.ObjectHeader
	Checksum  *wire.ObjectChecksum
	Tags      []*wire.Tag
	// IsNewVersion gives the object a version ID of its own even if it is equivalent to the current one.
	IsNewVersion bool
}

// Condition restricts a change to a state of the current object. nil allows any state.
type Condition = wire.NameCondition

// Stat returns an object's current description, or ErrNoObject.
func (s *Store) Stat(ctx context.Context, name Name) (*Object, error) {
	if err := checkAccess(ctx, auth.ActionRead, name); err != nil {
		return nil, err
	}
	if cached := s.cache.Load().getObject(name); cached != nil {
		return cached, nil
	}
	shard, err := s.findShard(ctx, name)
	if err != nil {
		return nil, err
	}
	cache, key := s.cache.Load(), string(wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, name.Bucket, name.Key))
	if object := s.lookUpUnderLease(ctx, shard, name, key); object != nil {
		return object, nil
	}
	object, result := &Object{}, shard.loadValue(ctx, readRequest{key: key, isCached: cache != nil})
	found, err := result.decodeInto(object)
	if err == nil && !found {
		err = s.explainAbsence(ctx, shard, name.Bucket, fmt.Errorf("%w: %v", ErrNoObject, name))
	}
	if err != nil {
		return nil, err
	}
	cache.putObject(shard.index, name, object, result.cursor)
	return object, nil
}

// Visit calls use with an object's current description, typically to read its file. An overwrite or delete can remove
// that file first, so Visit starts again whenever use fails with gateway.ErrNotFound.
func (s *Store) Visit(ctx context.Context, name Name, use func(*Object) error) error {
	return s.VisitVersion(ctx, name, nil, use)
}

// errObjectChanged makes Visit start again.
var errObjectChanged = errors.New("the object has changed since it was read")

// VisitVersion is Visit for the result of StatVersion.
func (s *Store) VisitVersion(ctx context.Context, name Name, versionID *uint64, use func(*Object) error) error {
	var previous *Object
	for range maxAttempts {
		object, err := s.StatVersion(ctx, name, versionID)
		if err != nil {
			return err
		}
		if bytes.Equal(object.Reference, previous.GetReference()) {
			if err := s.checkNotTakenDown(ctx, object); err != nil {
				return err
			}
			s.config.Logger.Error("a name refers to a file that the catalog lacks", "name", name, "file_id", fmt.Sprintf("%x", object.FileId))
			return fmt.Errorf("%w: the catalog lacks the file of %v", gateway.ErrUnavailable, name)
		}
		switch err := use(object); {
		case errors.Is(err, errObjectChanged):
			previous = nil // The removal of a later version can bring the same reference back.
		case errors.Is(err, gateway.ErrNotFound):
			previous = object
		default:
			return err
		}
	}
	return newContentionError(name)
}

// Put stores a received body under a name. The caller closes upload.
func (s *Store) Put(ctx context.Context, name Name, upload *gateway.Upload, attributes Attributes, condition *Condition) (*Object, error) {
	change := newPutChange(name, attributes.newObject(), condition)
	change.IsNewVersion = attributes.IsNewVersion
	object, _, err := s.writeObject(ctx, objectWrite{change: change, upload: upload})
	return object, err
}

func (a Attributes) newObject() *Object {
	return &Object{EntityTag: a.EntityTag, Headers: a.Headers, Checksum: a.Checksum, Tags: a.Tags}
}

// Delete removes a name, and retains its object for the bucket's retention. It succeeds if the name does not exist.
func (s *Store) Delete(ctx context.Context, name Name, condition *Condition) error {
	_, err := s.AddDeleteMarker(ctx, name, condition)
	return err
}

// AddDeleteMarker is Delete, and returns the ID of its delete marker. That is zero if the name had no object, or has no version left.
func (s *Store) AddDeleteMarker(ctx context.Context, name Name, condition *Condition) (markerID uint64, err error) {
	result, err := s.deleteName(ctx, newDeleteChange(name, condition), nil)
	return result.GetVersionId(), err
}

func newDeleteChange(name Name, condition *Condition) *wire.ChangeName {
	return &wire.ChangeName{Kind: wire.ChangeName_KIND_DELETE, Bucket: name.Bucket, Key: name.Key, Condition: condition}
}

// deleteName commits a delete with the precondition of sendUntilFinal.
func (s *Store) deleteName(ctx context.Context, change *wire.ChangeName, precondition func() error) (*wire.NameResult, error) {
	shard, err := s.findShard(ctx, Name{change.Bucket, change.Key})
	if err != nil {
		return nil, err
	}
	result, err := s.changeName(ctx, shard, change, precondition)
	_ = s.removeReferences(ctx, result.GetReferences()) // After a failure, they are released in the background.
	return result, err
}
