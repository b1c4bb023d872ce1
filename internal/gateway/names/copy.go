package names

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// newCopyChange returns the change that gives the content and attributes of original a new version at destination.
func newCopyChange(destination Name, original *Object, condition *Condition) *wire.ChangeName {
	next := proto.CloneOf(original)
	next.UploadId, next.CompletionDigest, next.ModifiedMs, next.EarlierModifiedMs, next.CommittedMs = "", nil, 0, 0, 0
	next.VersionId, next.CurrentSinceMs, next.Retention, next.RestorationId, next.Share = 0, 0, nil, 0, nil
	return newPutChange(destination, next, condition)
}

// CopyOptions are the options of Copy.
type CopyOptions struct {
	// VersionID selects the source's version, as in StatVersion.
	VersionID *uint64
	Condition *Condition
	// Edit, if not nil, receives each candidate for the source, and may change its Headers, Checksum and Tags, or fail.
	Edit func(*Object) error
	// IsNewVersion is that of Attributes.
	IsNewVersion bool
	// SuggestedVersionID is that of Completion.
	SuggestedVersionID uint64
}

// FindChecksum returns the checksum of algorithm for the whole of content, if name's object has that content and that checksum.
func (s *Store) FindChecksum(ctx context.Context, name Name, content *Object, algorithm string) (*wire.ObjectChecksum, error) {
	object, err := s.readObject(ctx, name)
	if err != nil || !haveEqualContent(object, content) || object.Checksum.GetAlgorithm() != algorithm || object.Checksum.GetIsComposite() {
		return nil, err
	}
	return object.Checksum, nil
}

// Copy gives source's content a second name without moving bytes. A copy of the current object onto its own name is
// atomic, and ignores options.Condition.Reference.
func (s *Store) Copy(ctx context.Context, source, destination Name, options CopyOptions) (copied *Object, err error) {
	requestKey := computeChangeKey(ctx, newPutChange(destination, nil, options.Condition), source)
	if err := s.CheckName(ctx, destination); err != nil {
		return s.resolveWrite(ctx, destination, requestKey, nil, err)
	}
	err = s.VisitVersion(ctx, source, options.VersionID, func(object *Object) (err error) {
		next := proto.CloneOf(object)
		if options.Edit != nil {
			if err := options.Edit(next); err != nil {
				return err
			}
		}
		change, isInPlace := newCopyChange(destination, next, options.Condition), source == destination && object.Retention == nil
		if change.IsNewVersion, change.SuggestedVersionId = options.IsNewVersion, options.SuggestedVersionID; isInPlace {
			change.Condition = &Condition{Reference: object.Reference, EntityTag: options.Condition.GetEntityTag(), IsAbsent: options.Condition.GetIsAbsent()}
		}
		write := objectWrite{change: change, requestKey: requestKey}
		if object.Retention != nil {
			// A delete by hash may have purged the version, and an upload that will be refused have stored its file again.
			write.checkSource = func() error {
				_, err := s.StatVersion(ctx, source, options.VersionID)
				return err
			}
		}
		copied, _, err = s.writeObject(ctx, write)
		if isInPlace && errors.Is(err, ErrConditionFailed) {
			if current, statErr := s.readObject(ctx, source); statErr != nil {
				return statErr
			} else if !bytes.Equal(current.Reference, object.Reference) {
				return errObjectChanged
			}
		}
		return err
	})
	return s.resolveWrite(ctx, destination, requestKey, copied, err)
}

// SetTags replaces the tags of the current object, which keeps its version ID and its date. versionID is that of StatVersion.
// The object gets a new reference, so that a concurrent move or copy in place does not discard the tags.
func (s *Store) SetTags(ctx context.Context, name Name, versionID *uint64, tags []*wire.Tag) (tagged *Object, err error) {
	requestKey := changeguard.ComputeRequestKey(ctx, "set_tags", name.Bucket, name.Key)
	err = s.VisitVersion(ctx, name, versionID, func(object *Object) (err error) {
		if object.Retention != nil {
			return fmt.Errorf("%w: version %s of %v is not its current object", ErrRetainedVersion, wire.FormatVersionID(object.VersionId), name)
		}
		change := newCopyChange(name, object, &Condition{Reference: object.Reference})
		change.Object.Tags, change.SetsOnlyTags = tags, true
		tagged, _, err = s.writeObject(ctx, objectWrite{change: change, requestKey: requestKey})
		if errors.Is(err, ErrConditionFailed) {
			return errObjectChanged
		}
		return err
	})
	return s.resolveWrite(ctx, name, requestKey, tagged, err)
}
