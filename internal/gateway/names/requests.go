package names

// The shard of a change looks its request key up before anything else, and records it with every success. A gateway can refuse a
// change before that, for a state that an earlier attempt has caused. So it asks resolveRefusal before it returns any refusal.

import (
	"cmp"
	"context"
	"errors"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// hasCatalogVersion5 is false during a rolling upgrade. It requires that listShards has succeeded.
func (s *Store) hasCatalogVersion5() bool {
	return s.getDirectory().GetCatalogVersion() >= wire.CatalogVersion5
}

// computeChangeKey derives the request key of a change only from its request, so that it is equal for all attempts. origin is
// what the request gives as the content, or nil.
func computeChangeKey(ctx context.Context, change *wire.ChangeName, origin any) []byte {
	return changeguard.ComputeRequestKey(ctx, change.Kind, change.Bucket, change.Key, change.UploadId, change.PartNumber,
		change.Condition.GetEntityTag(), len(change.SourceReference), origin)
}

// findRequest returns nil unless an attempt with requestKey has succeeded in shard.
func (s *Store) findRequest(ctx context.Context, shard *shard, requestKey []byte) (*wire.NameResult, error) {
	if len(requestKey) == 0 || !s.hasCatalogVersion5() {
		return nil, nil
	}
	result, err := callShard(ctx, shard, wire.FindRequest, &wire.FindRequestRequest{Shard: shard.index, RequestKey: requestKey})
	if !result.GetIsRepeated() || result.Status != wire.NameResult_STATUS_OK {
		return nil, err
	}
	return result, nil
}

// mayRepeatChange is false if no earlier attempt of the request is recorded for the object or part at recordKey, whatever its content.
func (s *Store) mayRepeatChange(ctx context.Context, shard *shard, recordKey []byte) (bool, error) {
	if actor := auth.GetActor(ctx); actor == nil || !actor.MayBeRetry || !s.hasCatalogVersion5() {
		return false, nil
	}
	result, err := callShard(ctx, shard, wire.FindRequest, &wire.FindRequestRequest{Shard: shard.index, RecordKey: recordKey})
	return result.GetIsRecentlyChanged(), err
}

// resolveRefusal returns the result of an attempt that has changed name under requestKey, or else failure, which may be nil.
func (s *Store) resolveRefusal(ctx context.Context, name Name, requestKey []byte, failure error) (*wire.NameResult, error) {
	// The client repeats its request after the second and third, and the fourth ends its access.
	if failure == nil || errors.Is(failure, gateway.ErrUnavailable) || changeguard.IsVersionError(failure) || errors.Is(failure, auth.ErrInvalidCredential) {
		return nil, failure
	}
	shard, err := s.findShard(ctx, name)
	if err != nil {
		return nil, failure
	}
	result, err := s.findRequest(ctx, shard, requestKey)
	if result != nil {
		return result, nil
	}
	return nil, cmp.Or(err, failure)
}

// resolveWrite is resolveRefusal for the results of a write.
func (s *Store) resolveWrite(ctx context.Context, name Name, requestKey []byte, object *Object, failure error) (*Object, error) {
	result, err := s.resolveRefusal(ctx, name, requestKey, failure)
	if err != nil {
		return nil, err
	}
	return cmp.Or(result.GetObject(), object), nil
}

// ResolvePut returns the object that an earlier attempt of the request's unconditional Put or PutUnlessDifferent has committed with the
// content sha256, or else failure.
func (s *Store) ResolvePut(ctx context.Context, name Name, sha256 [32]byte, failure error) (*Object, error) {
	return s.resolveWrite(ctx, name, computeChangeKey(ctx, newPutChange(name, nil, nil), sha256), nil, failure)
}

// ResolveSlice returns the part that an earlier attempt of the request's PutSlice has committed, or else failure.
func (s *Store) ResolveSlice(ctx context.Context, name Name, uploadID string, partNumber int, failure error) (*Object, error) {
	change, err := newPartChange(name, uploadID, partNumber, nil)
	if err != nil {
		return nil, failure
	}
	return s.resolveWrite(ctx, name, computeChangeKey(ctx, change, Name{}), nil, failure)
}
