package names

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/internal/changeguard"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// CheckVersion fails if the name's current object may have been written after the request's client left: the client
// names another version, or names none and has been silent since before that write. Every unconditional change calls it
// before its commit. An earlier call only saves the work of a change that would be refused.
func (s *Store) CheckVersion(ctx context.Context, name Name) error {
	if start, end := changeguard.GetSilence(ctx); !changeguard.NeedsVersion(ctx) && start.After(end) {
		return nil
	}
	shard, err := s.findShard(ctx, name)
	if err = cmp.Or(err, checkBucketAccess(ctx, name.Bucket)); err != nil {
		return err
	}
	object := &Object{}
	if isFound, err := shard.readRecord(ctx, wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, name.Bucket, name.Key), object); !isFound || err != nil {
		return err
	}
	if changeguard.NeedsVersion(ctx) {
		return changeguard.CheckVersion(ctx, object.Reference)
	}
	start, end := changeguard.GetSilence(ctx)
	if writtenAt := time.UnixMilli(wire.GetReferenceTime(object.Reference)); writtenAt.After(start) && writtenAt.Before(end) {
		return fmt.Errorf("%w: %v was written after this request arrived, and is unchanged; repeat the request to replace it", gateway.ErrUnavailable, name)
	}
	return nil
}
