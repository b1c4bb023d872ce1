package names

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// newCopyChange returns the change that gives the content and attributes of original a new version at destination.
func newCopyChange(destination Name, original *Object, condition *Condition) *wire.ChangeName {
	next := proto.CloneOf(original)
	next.UploadId, next.CompletionDigest, next.ModifiedMs, next.EarlierModifiedMs, next.CommittedMs = "", nil, 0, 0, 0
	next.VersionId, next.CurrentSinceMs, next.Retention = 0, 0, nil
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
	if err := s.CheckName(ctx, destination); err != nil {
		return nil, err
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
		copied, _, err = s.writeObject(ctx, objectWrite{change: change, source: source})
		if isInPlace && errors.Is(err, ErrConditionFailed) {
			if current, statErr := s.readObject(ctx, source); statErr != nil {
				return statErr
			} else if !bytes.Equal(current.Reference, object.Reference) {
				return errObjectChanged
			}
		}
		return err
	})
	return copied, err
}

// SetTags replaces the tags of the current object, which keeps its version ID and its date. versionID is that of StatVersion.
// The object gets a new reference, so that a concurrent move or copy in place does not discard the tags.
func (s *Store) SetTags(ctx context.Context, name Name, versionID *uint64, tags []*wire.Tag) (tagged *Object, err error) {
	err = s.VisitVersion(ctx, name, versionID, func(object *Object) (err error) {
		if object.Retention != nil {
			return fmt.Errorf("%w: version %s of %v is not its current object", ErrRetainedVersion, wire.FormatVersionID(object.VersionId), name)
		}
		change := newCopyChange(name, object, &Condition{Reference: object.Reference})
		change.Object.Tags, change.SetsOnlyTags = tags, true
		tagged, _, err = s.writeObject(ctx, objectWrite{change: change, requestKey: changeguard.ComputeRequestKey(ctx, "set_tags", name.Bucket, name.Key)})
		if errors.Is(err, ErrConditionFailed) {
			return errObjectChanged
		}
		return err
	})
	return tagged, err
}

// TransferOptions are the options of Transfer.
type TransferOptions struct {
	// IsMove deletes the source afterwards.
	IsMove bool
	// MayOverwrite allows replacing the destination. Without it, the destination is treated as in PutUnlessDifferent.
	MayOverwrite bool
	// CheckSource receives each version of the source that may be copied, and must not modify it.
	CheckSource func(*Object) error
}

// Transfer copies or moves an object unchanged. It always commits a new reference for the destination, and deletes
// only the version that it copied, so concurrent moves cannot delete every name of the content.
func (s *Store) Transfer(ctx context.Context, source, destination Name, options TransferOptions) (copied *Object, err error) {
	if options.IsMove {
		// Delete would refuse too, but leave the copy.
		if err := checkAccess(ctx, auth.ActionDelete, source); err != nil {
			return nil, err
		}
	}
	var sourceReference []byte
	err = s.Visit(ctx, source, func(object *Object) (err error) {
		if err := options.CheckSource(object); err != nil {
			return err
		}
		if source == destination {
			if copied, err = s.renewReference(ctx, source, object.Sha256, nil, nil); errors.Is(err, ErrConditionFailed) {
				return errObjectChanged
			}
			return err
		}
		write := objectWrite{change: newCopyChange(destination, object, nil), source: source}
		if !options.MayOverwrite {
			write.checkExisting = func(existing *Object) error {
				err := refuseOtherContent(destination, object.Sha256)(existing)
				if err == nil && options.IsMove && existing != nil {
					return checkMovedHeaders(destination, existing, object)
				}
				return err
			}
		}
		if options.IsMove {
			if err := checkMovedVersion(ctx, object.Reference); err != nil {
				return err
			}
			write.change.SourceReference = object.Reference
		}
		var result *wire.NameResult
		copied, result, err = s.writeObject(ctx, write)
		if sourceReference = write.change.SourceReference; result.GetIsRepeated() {
			sourceReference = result.SourceReference
		}
		return err
	})
	if err != nil || len(sourceReference) == 0 {
		return copied, err
	}
	deletion := newDeleteChange(source, &Condition{Reference: sourceReference})
	// A move to a shorter retention must retain its source, or it would let any credential shorten an object's retention.
	if directory := s.getDirectory(); directory.GetRetention(destination.Bucket) >= directory.GetRetention(source.Bucket) {
		deletion.RetentionMs = new(int64(0))
	}
	_, err = s.deleteName(ctx, deletion, func() error {
		// The user of a client that gave up may rely on the source, and remove the destination.
		return cmp.Or(s.checkMoveDestination(ctx, source, destination, sourceReference), changeguard.CheckRecentVersion(ctx, sourceReference))
	})
	// A source that was written meanwhile stays, as if that write had followed the move.
	if errors.Is(err, ErrConditionFailed) && !errors.Is(err, errDestinationChanged) {
		err = nil
	}
	return copied, err
}

// checkMovedHeaders refuses a move that would discard a header or a tag of source, because an existing destination keeps its own.
func checkMovedHeaders(destination Name, existing, source *Object) error {
	if len(source.Tags) > 0 && !existing.HasEqualTags(source) {
		return fmt.Errorf("%v %w: its tags differ from the source's", destination, ErrOtherMetadata)
	}
	for _, header := range source.Headers {
		if !slices.ContainsFunc(existing.Headers, func(kept *wire.ObjectHeader) bool { return proto.Equal(kept, header) }) {
			return fmt.Errorf("%v %w: its %s differs from the source's", destination, ErrOtherMetadata, header.Name)
		}
	}
	return nil
}

var errDestinationChanged = fmt.Errorf("%w: the destination was deleted or replaced during the move", ErrConditionFailed)

// checkMoveDestination returns errDestinationChanged if source still has sourceReference, and destination lacks that
// content. Any time can pass between a move's copy and its delete: the gateway may pause, or another attempt may send the delete.
func (s *Store) checkMoveDestination(ctx context.Context, source, destination Name, sourceReference []byte) error {
	copied, err := s.readObject(ctx, destination)
	if err != nil {
		return err
	}
	original, err := s.readObject(ctx, source)
	if err == nil && bytes.Equal(original.Reference, sourceReference) && !haveEqualContent(original, copied) {
		return fmt.Errorf("%w, so %v is kept", errDestinationChanged, source)
	}
	return err
}
