package names

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// Reupload stores a body that is the content of existing again, which replaces lost copies, and keeps the object's whole
// description. It fails with ErrConditionFailed unless existing is still the name's version. The caller closes upload.
func (s *Store) Reupload(ctx context.Context, name Name, upload *gateway.Upload, existing *Object) (*Object, error) {
	return s.storeAndChange(ctx, upload, proto.CloneOf(existing), &wire.ChangeName{
		Kind: wire.ChangeName_KIND_PUT, Bucket: name.Bucket, Key: name.Key, Condition: &Condition{Reference: existing.Reference},
	})
}

// receiveUnlessConfirmed returns nil if the copies of object's file meet the acknowledgement rule. Otherwise it
// returns the content, which the caller must store before it acknowledges, and close.
func (s *Store) receiveUnlessConfirmed(ctx context.Context, object *Object) (*gateway.Upload, error) {
	if err := s.config.Files.Confirm(ctx, [32]byte(object.Sha256)); !errors.Is(err, gateway.ErrRefused) {
		return nil, err
	}
	return s.receiveObjects(ctx, nil, object.Size, object)
}
