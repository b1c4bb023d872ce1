package names

// A move has three steps, because its names are in different shards. It copies the source, deletes it as a client would, and replaces the
// retained version by a history record once it has seen the copy again. So the content has a name or a version after each step, even
// if the destination is purged meanwhile. The delete records the third step as a wire.PendingMove, which any gateway can finish.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// minMoveRetention is the retention of a move's source between its last two steps, in a bucket without one.
const minMoveRetention = time.Hour

// TransferOptions are the options of Transfer.
type TransferOptions struct {
	// IsMove deletes the source afterwards.
	IsMove bool
	// MayOverwrite allows replacing the destination. Without it, the destination is treated as in PutUnlessDifferent.
	MayOverwrite bool
	// CheckSource receives each version of the source that may be copied, and must not modify it.
	CheckSource func(*Object) error
	// MovedSHA256, if not empty, makes a move without a source succeed if its destination has that content.
	MovedSHA256 []byte
}

// transfer is one attempt of a copy or a move.
type transfer struct {
	*Store
	TransferOptions
	source, destination Name
	requestKey          []byte
	// movedGeneration is wire.ConsumeVersion.MovedGeneration if this attempt has copied the source, and otherwise nil.
	movedGeneration *wire.FileGeneration
}

// Transfer copies or moves an object unchanged. It always commits a new reference for the destination, and deletes
// only the version that it copied, so concurrent moves cannot delete every name of the content.
func (s *Store) Transfer(ctx context.Context, source, destination Name, options TransferOptions) (*Object, error) {
	t, change := &transfer{Store: s, TransferOptions: options, source: source, destination: destination}, newPutChange(destination, nil, nil)
	if options.IsMove {
		// Delete would refuse too, but leave the copy.
		if err := checkAccess(ctx, auth.ActionDelete, source); err != nil {
			return nil, err
		}
		change.SourceReference = make([]byte, wire.ReferenceSize)
	}
	if _, err := s.listShards(ctx); err != nil {
		return nil, err
	}
	t.requestKey = computeChangeKey(ctx, change, source)
	result, err := t.copySource(ctx)
	if err != nil {
		result, err = s.resolveRefusal(ctx, destination, t.requestKey, err)
	}
	if len(result.GetSourceReference()) > 0 {
		err = t.endSource(ctx, result.Object, result.SourceReference)
		// A *changeguard.VersionError promises that the attempt changed nothing. A repetition changes nothing, so it gets the new version.
		if changeguard.IsVersionError(err) && !result.IsRepeated {
			err = fmt.Errorf("%w: the version of %v expired after the copy to %v, so the source is kept; repeat the request", gateway.ErrUnavailable, source, destination)
		}
	}
	return result.GetObject(), err
}

// copySource returns a result with Object, and with SourceReference if a source remains to be deleted.
func (t *transfer) copySource(ctx context.Context) (result *wire.NameResult, err error) {
	err = t.Visit(ctx, t.source, func(object *Object) (err error) {
		if err := t.CheckSource(object); err != nil {
			return err
		}
		if t.source == t.destination {
			if result, err = t.confirmDestination(ctx, object.Sha256); errors.Is(err, ErrConditionFailed) {
				return errObjectChanged
			}
			return err
		}
		isMoveInBucket := t.IsMove && t.source.Bucket == t.destination.Bucket
		write := objectWrite{change: newCopyChange(t.destination, object, nil), requestKey: t.requestKey, needsNoSpace: isMoveInBucket}
		if !t.MayOverwrite {
			write.checkExisting = func(existing *Object) error {
				err := refuseOtherContent(t.destination, object.Sha256)(existing)
				if err == nil && t.IsMove && existing != nil {
					return checkMovedHeaders(t.destination, existing, object)
				}
				return err
			}
		}
		if t.IsMove {
			if err := checkMovedVersion(ctx, object.Reference); err != nil {
				return err
			}
			write.change.SourceReference = object.Reference
		}
		if isMoveInBucket && t.needsShare(t.source.Bucket, object) {
			if write.change.Share, err = t.addMovedShare(ctx, object); err != nil {
				return err
			}
		}
		_, result, err = t.writeObject(ctx, write)
		t.movedGeneration = result.GetReferencedGeneration()
		return err
	})
	if errors.Is(err, ErrNoObject) && len(t.MovedSHA256) > 0 && checkAccess(ctx, auth.ActionRead, t.destination) == nil {
		if result, confirmErr := t.confirmDestination(ctx, t.MovedSHA256); !errors.Is(confirmErr, ErrConditionFailed) {
			return result, confirmErr
		}
	}
	return result, err
}

// addMovedShare returns the share for the destination of object.
func (t *transfer) addMovedShare(ctx context.Context, object *Object) (*wire.ChargeShare, error) {
	shard, err := t.findShard(ctx, t.destination)
	if err != nil {
		return nil, err
	}
	share, err := t.addShare(ctx, shard, t.source, object)
	if share == nil && err == nil {
		err = errObjectChanged
	}
	return share, err
}

// confirmDestination records the request of a transfer that has nothing to do. It fails with ErrConditionFailed unless the destination has the content.
func (t *transfer) confirmDestination(ctx context.Context, sha256 []byte) (*wire.NameResult, error) {
	_, result, err := t.writeObject(ctx, newRenewal(t.destination, sha256, nil, t.requestKey))
	return result, err
}

// endSource takes the last two steps of a move.
func (t *transfer) endSource(ctx context.Context, copied *Object, reference []byte) error {
	deletion, directory := newDeleteChange(t.source, &Condition{Reference: reference}), t.getDirectory()
	// A move to a shorter retention must retain its source, or it would let any credential shorten an object's retention.
	retention := directory.GetRetention(t.source.Bucket)
	keepsVersion := directory.GetRetention(t.destination.Bucket) < retention
	switch {
	case !keepsVersion && !t.hasCatalogVersion5():
		deletion.RetentionMs = new(int64(0))
	case retention == 0:
		deletion.RetentionMs = new(minMoveRetention.Milliseconds())
	}
	successor := &wire.VersionName{Bucket: t.destination.Bucket, Key: t.destination.Key, VersionId: copied.VersionId}
	command := &wire.ConsumeVersion{FileId: copied.FileId, Reference: reference, Successor: successor, MovedGeneration: t.movedGeneration}
	if !keepsVersion && t.hasCatalogVersion5() {
		deletion.PendingMove = &wire.PendingMove{Destination: successor, Consumption: proto.CloneOf(command)}
	}
	deleted, err := t.deleteName(context.WithValue(ctx, moveDestinationKey{}, t.destination), deletion, func() error {
		// The user of a client that gave up may rely on the source, and remove the destination.
		return cmp.Or(t.checkMoveDestination(ctx, t.source, t.destination, reference), changeguard.CheckRecentVersion(ctx, reference))
	})
	// A source that was written meanwhile stays, as if that write had followed the move.
	if errors.Is(err, ErrConditionFailed) && !errors.Is(err, errDestinationChanged) {
		return nil
	}
	if err != nil || keepsVersion || !t.hasCatalogVersion5() {
		return err
	}
	// Without a retention the destination may have ended regularly. Only a client that has given up can have relied on the source.
	silenceStart, now := changeguard.GetSilence(ctx)
	needsHolder := retention > 0 || silenceStart.Before(now) || changeguard.CheckClient(ctx) != nil
	ctx = context.WithoutCancel(ctx) // The client's departure must not leave the version retained.
	command.RequestKey = changeguard.ComputeRequestKey(ctx, "consume", t.source, t.destination)
	command.ObservedId = deleted.GetVersionId()
	if needsHolder {
		if _, holder, err := t.findContentHolder(ctx, successor); err != nil {
			return err
		} else if holder == nil {
			command.FileId, command.Reference = nil, nil
		}
	}
	return t.consumeVersion(ctx, t.source, command)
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
