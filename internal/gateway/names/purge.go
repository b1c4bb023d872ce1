package names

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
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
	result, err := s.deleteName(ctx, newPurgeChange(name), nil)
	if err != nil || result.UnpurgedVersionId == nil {
		return err
	}
	shard, err := s.findShard(ctx, name)
	if err != nil {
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

// checkPurgedVersion is CheckVersion for a purge, which also destroys something if the name has only retained versions.
func (s *Store) checkPurgedVersion(ctx context.Context, shard *shard, name Name) error {
	if !changeguard.NeedsVersion(ctx) {
		return nil
	}
	latest, err := shard.readVersion(ctx, name, math.MaxUint64)
	if latest == nil {
		return err
	}
	return changeguard.CheckVersion(ctx, latest.Reference)
}

// PurgeVersion deletes one retained version for good. It succeeds if there is no such version, but fails with
// ErrConditionFailed if that is the current object.
func (s *Store) PurgeVersion(ctx context.Context, name Name, versionID uint64) error {
	shard, err := s.findShard(ctx, name)
	if err = cmp.Or(err, checkChangeAccess(ctx, newPurgeChange(name))); err != nil {
		return err
	}
	// The version can become the object before the command, which then leaves it.
	for range maxAttempts {
		switch version, err := shard.readVersion(ctx, name, versionID); {
		case err != nil || version == nil || version.VersionId != versionID:
			return err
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
	return cmp.Or(err, p.store.removeReferences(ctx, result.GetReferences()))
}

// fileVersions summarizes the retained versions of one file in one shard.
type fileVersions struct {
	count    int64
	latestID uint64
}

func makeFileVersionPrefix(fileID []byte) []byte {
	return slices.Concat(wire.MakeNameKey(wire.NameTable_NAME_TABLE_FILE_VERSIONS), fileID)
}

// visitShards calls visit for all shards concurrently.
func visitShards(ctx context.Context, shards []*shard, visit func(context.Context, *shard) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	for _, shard := range shards {
		calls.Go(func() error { return visit(ctx, shard) })
	}
	return calls.Wait()
}

func summarizeFileVersions(ctx context.Context, shards []*shard, fileID []byte) (summaries []fileVersions, totalCount int64, err error) {
	summaries = make([]fileVersions, len(shards))
	err = visitShards(ctx, shards, func(ctx context.Context, shard *shard) error {
		summary := &summaries[shard.index]
		return scanRecords(ctx, shard, makeFileVersionPrefix(fileID), func(_ []byte, version *wire.VersionName) error {
			summary.count, summary.latestID = summary.count+1, max(summary.latestID, version.VersionId)
			return nil
		})
	})
	for _, summary := range summaries {
		totalCount += summary.count
	}
	return summaries, totalCount, err
}

// CountFileVersions returns the number of retained versions that have a file's content.
func (s *Store) CountFileVersions(ctx context.Context, sha256 [32]byte) (int64, error) {
	shards, err := s.listShards(ctx)
	if err != nil {
		return 0, err
	}
	fileID := s.config.Key.ComputeFileID(sha256)
	_, count, err := summarizeFileVersions(ctx, shards, fileID[:])
	return count, err
}

// PurgeFile prepares a delete by hash. Unless an object or a part refers to the file, it purges the file's retained
// versions, which needs the permission for that. It also removes the references that shards have released already.
func (s *Store) PurgeFile(ctx context.Context, sha256 [32]byte) error {
	shards, err := s.listShards(ctx)
	if err != nil {
		return err
	}
	id := s.config.Key.ComputeFileID(sha256)
	fileID := id[:]
	referenceCount, err := s.countUsedReferences(ctx, shards, fileID)
	if err != nil || referenceCount == 0 {
		return err
	}
	summaries, versionCount, err := summarizeFileVersions(ctx, shards, fileID)
	if err != nil || versionCount < referenceCount {
		return err
	}
	if err := checkFilePurge(ctx, summaries); err != nil {
		return err
	}
	return visitShards(ctx, shards, func(ctx context.Context, shard *shard) error {
		purge := versionPurge{store: s, shard: shard}
		err := scanRecords(ctx, shard, makeFileVersionPrefix(fileID), func(_ []byte, version *wire.VersionName) error { return purge.addVersion(ctx, version) })
		return cmp.Or(err, purge.commitBatch(ctx))
	})
}

// countUsedReferences removes a file's released references, and returns the number of its others. It returns zero if
// another attempt of the delete has its result, because the references may be later ones.
func (s *Store) countUsedReferences(ctx context.Context, shards []*shard, fileID []byte) (int64, error) {
	fileShard := s.getFileShard(&wire.FileReference{FileId: fileID})
	request := &wire.InspectDeleteRequest{Shard: fileShard.index, FileId: fileID, RequestKey: changeguard.ComputeFileDeleteKey(ctx, fileID)}
	countReferences := func() (int64, error) {
		response, err := callShard(ctx, fileShard, wire.InspectDelete, request)
		if err != nil || response.IsRepeated {
			return 0, err
		}
		return int64(response.ReferenceCount), nil
	}
	if count, err := countReferences(); count == 0 {
		return 0, err
	}
	err := visitShards(ctx, shards, func(ctx context.Context, shard *shard) error {
		return scanRecords(ctx, shard, wire.MakeNameKey(wire.NameTable_NAME_TABLE_RELEASED), func(_ []byte, entry *wire.FileReference) error {
			// An empty reference would be a delete by hash.
			if !bytes.Equal(entry.FileId, fileID) || len(entry.Reference) != wire.ReferenceSize {
				return nil
			}
			return s.removeReferences(ctx, []*wire.FileReference{entry})
		})
	})
	if err != nil {
		return 0, err
	}
	return countReferences()
}

// checkFilePurge checks the permission, and gives the purge of a file's versions the guards of the delete that follows it.
func checkFilePurge(ctx context.Context, summaries []fileVersions) error {
	if err := auth.AuthorizeActor(ctx, auth.ActionPurge, auth.Cluster()); err != nil {
		return fmt.Errorf("%w, and retained versions refer to the file", err)
	}
	changeguard.WaitForDisconnect(ctx)
	if changeguard.NeedsVersion(ctx) {
		return changeguard.CheckVersion(ctx, summaries)
	}
	if err := changeguard.ProbeSilentClient(ctx); err != nil {
		return fmt.Errorf("%w: %w", gateway.ErrUnavailable, err)
	}
	return nil
}
