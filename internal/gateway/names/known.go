package names

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/selwyn-commons/holdfast/internal/gateway"
)

// PutUnlessDifferent is Put, but fails with ErrOtherContent if the name has other content. An object with equal content
// keeps its whole description, and the body replaces its lost copies.
func (s *Store) PutUnlessDifferent(ctx context.Context, name Name, upload *gateway.Upload, attributes Attributes) (*Object, error) {
	object, _, err := s.writeObject(ctx, objectWrite{
		change: newPutChange(name, attributes.newObject(), nil), upload: upload, checkExisting: refuseOtherContent(name, upload.SHA256[:]),
	})
	return object, err
}

// refuseOtherContent returns a value of objectWrite.checkExisting.
func refuseOtherContent(name Name, sha256 []byte) func(*Object) error {
	return func(existing *Object) error {
		if existing != nil && !bytes.Equal(existing.Sha256, sha256) {
			return fmt.Errorf("%v %w", name, ErrOtherContent)
		}
		return nil
	}
}

// Confirm returns nil if the name has the content, with the guarantees of a put. If only an upload can give those, it
// fails with gateway.ErrRefused, gateway.ErrNotFound or ErrConditionFailed.
func (s *Store) Confirm(ctx context.Context, name Name, sha256 [32]byte) error {
	if err := s.config.Files.Confirm(ctx, sha256); err != nil {
		return err
	}
	_, err := s.renewReference(ctx, name, sha256[:], nil, nil)
	return err
}

// renewReference gives an object a new reference, and keeps its description. It fails with ErrConditionFailed unless the
// name has the content. upload is that content, or nil. requestKey is that of objectWrite.
func (s *Store) renewReference(ctx context.Context, name Name, sha256 []byte, upload *gateway.Upload, requestKey []byte) (*Object, error) {
	object, _, err := s.writeObject(ctx, newRenewal(name, sha256, upload, requestKey))
	return object, err
}

// newRenewal returns the write of renewReference.
func newRenewal(name Name, sha256 []byte, upload *gateway.Upload, requestKey []byte) objectWrite {
	return objectWrite{
		change: newPutChange(name, &Object{}, nil), upload: upload, requestKey: requestKey,
		checkExisting: func(existing *Object) error {
			if !bytes.Equal(existing.GetSha256(), sha256) {
				return fmt.Errorf("%w: %v does not have SHA-256 %x", ErrConditionFailed, name, sha256)
			}
			return nil
		},
	}
}

// receiveUnlessConfirmed returns nil if the copies of object's file meet the acknowledgement rule. Otherwise it
// returns the content, which the caller must store before it acknowledges, and close.
func (s *Store) receiveUnlessConfirmed(ctx context.Context, object *Object) (*gateway.Upload, error) {
	if err := s.config.Files.Confirm(ctx, [32]byte(object.Sha256)); !errors.Is(err, gateway.ErrRefused) {
		return nil, err
	}
	return s.receiveObjects(ctx, nil, object.Size, object)
}
