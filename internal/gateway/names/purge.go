package names

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// purgeBatchSize is the most versions that one command names.
const purgeBatchSize = 256

func newPurgeChange(name Name) *wire.ChangeName {
	change := newDeleteChange(name, nil)
	change.IsPurge = true
	return change
}

// Purge deletes a name's object and retained versions for good. It succeeds if there are none, or the bucket does not exist.
func (s *Store) Purge(ctx context.Context, name Name) error {
	shard, err := s.findShard(ctx, name)
	if err = cmp.Or(err, checkChangeAccess(ctx, newPurgeChange(name))); err != nil {
		return err
	}
	if err := s.finishMovesBeforePurge(ctx, shard, name); err != nil {
		return err
	}
	result, err := s.deleteName(ctx, newPurgeChange(name), nil)
	if err != nil || result.UnpurgedVersionId == nil {
		return err
	}
	purge := versionPurge{store: s, shard: shard}
	err = scanRecords(ctx, shard, wire.MakeVersionPrefix(name.Bucket, name.Key), func(_ []byte, version *Object) error {
		if version.VersionId > *result.UnpurgedVersionId {
			return nil
		}
		return purge.addVersion(ctx, &wire.VersionName{Bucket: name.Bucket, Key: name.Key, VersionId: version.VersionId})
	})
	return cmp.Or(err, purge.commitBatch(ctx))
}

// checkPurgedVersion is CheckVersion for a purge, which also destroys something if the name has only retained versions or history records.
func (s *Store) checkPurgedVersion(ctx context.Context, shard *shard, name Name) error {
	if !changeguard.NeedsVersion(ctx) {
		return nil
	}
	latest, err := shard.readVersion(ctx, name, math.MaxUint64)
	if latest != nil || err != nil {
		return cmp.Or(err, changeguard.CheckVersion(ctx, latest.GetReference()))
	}
	record, err := s.findHistory(ctx, shard, name, func(*Object) bool { return true })
	if record == nil {
		return err
	}
	return changeguard.CheckVersion(ctx, record.Retention.HistoryId)
}

// PurgeVersion deletes one retained version for good. It succeeds if there is no such version, but fails with
// ErrConditionFailed if that is the current object.
func (s *Store) PurgeVersion(ctx context.Context, name Name, versionID uint64) error {
	shard, err := s.findShard(ctx, name)
	if err = cmp.Or(err, checkChangeAccess(ctx, newPurgeChange(name))); err != nil {
		return err
	}
	if err := s.finishMovesBeforePurge(ctx, shard, name); err != nil {
		return err
	}
	// The version can become the object before the command, which then leaves it.
	for range maxAttempts {
		switch version, err := shard.readVersion(ctx, name, versionID); {
		case err != nil:
			return err
		case version == nil || version.VersionId != versionID:
			if record, err := s.findHistory(ctx, shard, name, func(record *Object) bool { return record.VersionId == versionID }); record == nil {
				return err
			}
		case version.Retention == nil:
			return fmt.Errorf("%w: version %s of %v is its current object, not a retained version", ErrConditionFailed, wire.FormatVersionID(versionID), name)
		}
		purge := versionPurge{s, shard, []*wire.VersionName{{Bucket: name.Bucket, Key: name.Key, VersionId: versionID}}}
		if err := purge.commitBatch(ctx); err != nil {
			return err
		}
	}
	return newContentionError(name)
}

// versionPurge purges listed versions of one shard in batches. IDs are never reused, so a late command destroys nothing else.
type versionPurge struct {
	store *Store
	shard *shard
	batch []*wire.VersionName
}

func (p *versionPurge) addVersion(ctx context.Context, version *wire.VersionName) error {
	if p.batch = append(p.batch, version); len(p.batch) < purgeBatchSize {
		return nil
	}
	return p.commitBatch(ctx)
}

func (p *versionPurge) commitBatch(ctx context.Context) error {
	versions, actor, logger := p.batch, auth.GetActor(ctx), p.store.config.Logger
	if p.batch = nil; len(versions) == 0 {
		return nil
	}
	// The client must still wait, and its credential be valid, after the versions were listed.
	if _, err := p.store.prepareAttempt(ctx, p.shard, changeGuard{}); err != nil {
		return err
	}
	describeSubject := func(version *wire.VersionName) []any {
		return []any{"bucket", version.Bucket, "key", version.Key, "version", wire.FormatVersionID(version.VersionId)}
	}
	for _, version := range versions {
		actor.LogIntent(logger, "purge", describeSubject(version)...)
	}
	result, err := p.shard.applyCommand(ctx, &wire.NameCommand{Command: &wire.NameCommand_PurgeVersions{PurgeVersions: &wire.PurgeVersions{Versions: versions}}})
	for _, version := range versions {
		actor.LogChange(logger, "purge", err, describeSubject(version)...)
	}
	defer syncutil.Notify(p.shard.released)
	p.store.removeShares(ctx, result)
	return cmp.Or(err, p.store.removeReferences(ctx, result.GetReferences()))
}

// visitShards calls visit for all shards concurrently.
func visitShards(ctx context.Context, shards []*shard, visit func(context.Context, *shard) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	for _, shard := range shards {
		calls.Go(func() error { return visit(ctx, shard) })
	}
	return calls.Wait()
}
