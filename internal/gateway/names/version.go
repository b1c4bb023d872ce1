package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// errWrittenInSilence means that a key was changed after its change's client may have left.
var errWrittenInSilence = errors.New("the key was changed after the request arrived")

// CheckVersion is changeguard.CheckVersion for the name's current object, if it has one. Every unconditional change
// calls it before its commit. An earlier call only saves the work of a change that would be refused.
func (s *Store) CheckVersion(ctx context.Context, name Name) error {
	if !changeguard.NeedsVersion(ctx) {
		return nil
	}
	reference, err := s.readReference(ctx, name)
	if reference == nil {
		return err
	}
	return changeguard.CheckVersion(ctx, reference)
}

// checkBucketVersion is changeguard.CheckVersion for what the delete of a bucket ends: its record, and its multipart uploads.
func (s *Store) checkBucketVersion(ctx context.Context, bucket string, record *wire.BucketRecord) error {
	if !changeguard.NeedsVersion(ctx) {
		return nil
	}
	uploads, err := s.ListUploads(ctx, bucket, ListOptions{Limit: MaxListEntries}, "")
	if err != nil {
		return err
	}
	fields := []any{record.Version}
	for _, entry := range uploads.Entries {
		fields = append(fields, entry.UploadID, entry.Upload.ModifiedMs)
	}
	return changeguard.CheckVersion(ctx, fields...)
}

// checkWaitingClient guards a change that cannot tell the age of the state that it destroys, which fields identify.
func checkWaitingClient(ctx context.Context, fields ...any) error {
	if changeguard.WaitForDisconnect(ctx); changeguard.NeedsVersion(ctx) {
		return changeguard.CheckVersion(ctx, fields...)
	}
	if err := changeguard.ProbeSilentClient(ctx); err != nil {
		return fmt.Errorf("%w: %w", gateway.ErrUnavailable, err)
	}
	return nil
}

func isWrittenInSilence(ctx context.Context, reference []byte) bool {
	start, end := changeguard.GetSilenceAfter(ctx, time.Time{})
	return start.Before(end) && time.UnixMilli(wire.GetReferenceTime(reference)).After(start)
}

// probeClient is the answer to errWrittenInSilence.
func probeClient(ctx context.Context, probedAt time.Time) error {
	if err := changeguard.ConfirmOvertakenClient(ctx, probedAt); err != nil {
		return fmt.Errorf("%w: %w, and %w; repeat the request", gateway.ErrUnavailable, errWrittenInSilence, err)
	}
	return nil
}

// checkMovedVersion fails if the version that a move would take from its source may have been written after its client left.
func checkMovedVersion(ctx context.Context, reference []byte) error {
	if !changeguard.NeedsVersion(ctx) && isWrittenInSilence(ctx, reference) {
		return probeClient(ctx, time.Time{})
	}
	return changeguard.CheckRecentVersion(ctx, reference)
}

// readReference returns nil if the name has no object, and with an error.
func (s *Store) readReference(ctx context.Context, name Name) ([]byte, error) {
	object, err := s.readObject(ctx, name)
	return object.GetReference(), err
}

// readObject bypasses the cache. It returns an empty object if the name has none. The actor may lack the
// permission to read the result.
func (s *Store) readObject(ctx context.Context, name Name) (*Object, error) {
	shard, err := s.findShard(ctx, name)
	if err = cmp.Or(err, checkAccess(ctx, auth.ActionDiscover, name)); err != nil {
		return nil, err
	}
	object := &Object{}
	if _, err := shard.readRecord(ctx, wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, name.Bucket, name.Key), object); err != nil {
		return nil, err
	}
	return object, nil
}
