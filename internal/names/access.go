package names

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// checkBucketAccess returns auth.ErrForbidden if ctx has an actor whose credential lacks bucket.
func checkBucketAccess(ctx context.Context, bucket string) error {
	if actor := auth.GetActor(ctx); actor != nil {
		return actor.CheckBucket(bucket)
	}
	return nil
}

// changeName is the only caller of commitChange. It enforces the limits of the context's actor, and logs the objects
// that the actor deletes or replaces. If it keeps an equal object instead of change.Object, it stores that in change.
func (s *Store) changeName(ctx context.Context, shard *shard, change *wire.ChangeName) (*wire.NameResult, error) {
	actor := auth.GetActor(ctx)
	if actor == nil {
		return s.commitChange(ctx, shard, change)
	}
	if err := cmp.Or(actor.CheckBucket(change.Bucket), actor.CheckWrite()); err != nil {
		return nil, err
	}
	switch refusal := actor.CheckDelete(); {
	case !change.IsObjectChange():
		return s.commitChange(ctx, shard, change)
	case refusal == nil:
		return s.commitAndLog(ctx, shard, change, actor)
	case change.Kind == wire.ChangeName_KIND_DELETE || change.Condition.GetEntityTag() != "":
		return nil, refusal
	case change.Condition.GetIsAbsent():
		return s.commitChange(ctx, shard, change)
	default:
		return s.commitIfAbsent(ctx, shard, change, refusal)
	}
}

// commitIfAbsent fails with refusal if the name has other content or headers. The shard checks the absence, so no
// concurrent put is replaced. An equal object counts as success, because clients repeat a request whose response was lost.
func (s *Store) commitIfAbsent(ctx context.Context, shard *shard, change *wire.ChangeName, refusal error) (*wire.NameResult, error) {
	change.Condition = &Condition{IsAbsent: true, Reference: change.Condition.GetReference()}
	result, err := s.commitChange(ctx, shard, change)
	if !errors.Is(err, ErrConditionFailed) {
		return result, err
	}
	existing, statErr := s.Stat(ctx, Name{change.Bucket, change.Key})
	switch {
	case errors.Is(statErr, ErrNoObject):
		return nil, err
	case statErr != nil:
		return nil, statErr
	case change.UploadId != "" || !haveEqualContentAndHeaders(existing, change.Object):
		return nil, refusal
	}
	change.Object = existing
	return &wire.NameResult{}, nil
}

func haveEqualContentAndHeaders(first, second *Object) bool {
	return bytes.Equal(first.Sha256, second.Sha256) && first.EntityTag == second.EntityTag && len(first.Headers) == len(second.Headers) &&
		!slices.ContainsFunc(first.Headers, func(header *wire.ObjectHeader) bool { return GetHeader(second, header.Name) != string(header.Value) })
}

// commitAndLog commits a put or a delete, and logs it if it removed an object or may have done so.
func (s *Store) commitAndLog(ctx context.Context, shard *shard, change *wire.ChangeName, actor *auth.Actor) (result *wire.NameResult, err error) {
	action, mayRemove := "delete", true
	if change.Kind == wire.ChangeName_KIND_PUT {
		// A put that names the version it follows keeps that version's content.
		action, mayRemove = "overwrite", !change.Condition.GetIsAbsent() && len(change.Condition.GetReference()) == 0
	}
	if mayRemove && change.UploadId != "" {
		// A completion always releases its parts, so its result does not tell whether it replaced an object.
		if mayRemove, err = shard.readRecord(ctx, wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, change.Bucket, change.Key), &Object{}); err != nil {
			return nil, err
		}
	}
	result, err = s.commitChange(ctx, shard, change)
	if mayRemove && (result.GetHasReleased() || errors.Is(err, gateway.ErrUnavailable)) {
		actor.LogChange(s.config.Logger, action, err, "bucket", change.Bucket, "key", change.Key)
	}
	return result, err
}
