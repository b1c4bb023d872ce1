package names

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// fileDelete is one attempt of a delete by hash.
type fileDelete struct {
	store              *Store
	shards             []*shard
	fileShard          *shard
	fileID, requestKey []byte
	// versions has the references of the retained versions that the delete purges.
	versions map[string]bool
}

// DeleteFile is gateway.Gateway.Delete, and also purges the file's retained versions. It has changed nothing if it fails with
// another error than gateway.ErrUnavailable or gateway.ErrDeletePending.
func (s *Store) DeleteFile(ctx context.Context, sha256 [32]byte) error {
	shards, err := s.listShards(ctx)
	if err != nil {
		return err
	}
	id := s.config.Key.ComputeFileID(sha256)
	d := &fileDelete{
		store: s, shards: shards, fileShard: s.getFileShard(&wire.FileReference{FileId: id[:]}),
		fileID: id[:], requestKey: changeguard.ComputeFileDeleteKey(ctx, id[:]),
	}
	isBegun, err := d.beginDelete(ctx)
	if err != nil {
		return err
	}
	if !isBegun {
		_, err = s.config.Files.Delete(ctx, sha256)
		return err
	}
	if err = d.purgeVersions(ctx); err == nil {
		err = s.config.Files.EndDelete(ctx, sha256)
	}
	if err != nil && !errors.Is(err, gateway.ErrDeletePending) && !errors.Is(err, gateway.ErrUnavailable) {
		return fmt.Errorf("%w: the delete has begun, but %s", gateway.ErrUnavailable, err.Error())
	}
	return err
}

// beginDelete reports whether the file's shard has decided the delete. That needs a file whose references are all retained versions.
func (d *fileDelete) beginDelete(ctx context.Context) (isBegun bool, err error) {
	for attempt := range maxAttempts {
		file, err := d.inspectUsedReferences(ctx)
		if err == nil && attempt == 0 && file.HasLoss && !file.IsRepeated {
			if err = d.correctReferences(ctx, file); err == nil {
				file, err = d.inspectUsedReferences(ctx)
			}
		}
		if err != nil || file.IsRepeated || file.ReferenceCount == 0 && file.FollowedDecisionMs == 0 {
			return false, err
		}
		versionCount, _, err := d.listVersions(ctx)
		if err != nil {
			return false, err
		}
		if file.FollowedDecisionMs != 0 {
			// The earlier attempt may have purged versions, so this one finishes its work. A second decision would delete the later upload.
			maps.DeleteFunc(d.versions, func(reference string, _ bool) bool {
				return wire.GetReferenceTime([]byte(reference)) > file.FollowedDecisionMs
			})
			return true, nil
		}
		if versionCount >= file.ReferenceCount {
			if result, err := d.commitDecision(ctx, file); err != nil || result.IsRepeated || result.Status == wire.NameResult_STATUS_OK {
				return err == nil && !result.IsRepeated, err
			}
		} else if isNamed, err := d.isNamed(ctx, file); isNamed || err != nil {
			return false, err
		}
	}
	return false, newContentionError("the file")
}

// isNamed reports whether a file with more references than versions has an object or a part. Otherwise its references have
// changed since file was read.
func (d *fileDelete) isNamed(ctx context.Context, file *wire.InspectDeleteResponse) (bool, error) {
	if hasName, err := d.hasIndexedName(ctx); hasName || err != nil {
		return true, err
	}
	if err := d.abortWrites(ctx); err != nil {
		return false, err
	}
	current, err := d.inspectUsedReferences(ctx)
	return current.GetReferenceVersion() == file.ReferenceVersion, err
}

// abortWrites removes the file's references that have no name. They belong to writes that are interrupted, or that start again.
func (d *fileDelete) abortWrites(ctx context.Context) error {
	if !d.store.hasCatalogVersion5() {
		return nil
	}
	file, err := callShard(ctx, d.fileShard, wire.InspectDelete, &wire.InspectDeleteRequest{Shard: d.fileShard.index, FileId: d.fileID, ListsReferences: true})
	if err != nil {
		return err
	}
	return visitShards(ctx, d.shards, func(ctx context.Context, shard *shard) error {
		var entries []*wire.FileReference
		for _, reference := range file.References {
			if wire.GetReferenceShard(reference) == shard.index && !d.versions[string(reference)] {
				entries = append(entries, &wire.FileReference{FileId: d.fileID, Reference: reference})
			}
		}
		for page := range slices.Chunk(entries, MaxListEntries) {
			if _, err := d.store.removeUnnamed(ctx, page); err != nil {
				return err
			}
		}
		return nil
	})
}

// hasIndexedName reports whether the name index has an object or a part with the file's content.
func (d *fileDelete) hasIndexedName(ctx context.Context) (bool, error) {
	rows, _, err := scanShards(ctx, d.shards, &wire.ScanNamesRequest{Prefix: wire.MakeFileKey(wire.NameTable_NAME_TABLE_FILE_NAMES, d.fileID)}, 1)
	return len(rows) > 0, err
}

// correctReferences makes the references of a file agree with the name index, after an accepted loss has taken them from different
// times. It fails with gateway.ErrReferenced if the file has an object or a part, even if its shard does not know the file.
func (d *fileDelete) correctReferences(ctx context.Context, file *wire.InspectDeleteResponse) error {
	if err := d.store.checkNameIndex(ctx); err != nil {
		return err
	}
	// The versions come first, because one that becomes the object again keeps its reference.
	_, missing, err := d.listVersions(ctx)
	if err != nil {
		return err
	}
	if hasName, err := d.hasIndexedName(ctx); hasName || err != nil {
		return cmp.Or(err, fmt.Errorf("%w: a name refers to the file; delete it first", gateway.ErrReferenced))
	}
	if !d.store.hasCatalogVersion5() || file.Generation == 0 {
		return nil
	}
	for _, entry := range missing {
		if _, err := d.fileShard.applyCommand(ctx, &wire.NameCommand{Command: &wire.NameCommand_AddReference{AddReference: entry}}); err != nil {
			return err
		}
	}
	return visitShards(ctx, d.shards, func(ctx context.Context, shard *shard) error {
		unused := slices.DeleteFunc(slices.Clone(file.ReferencesBeforeLoss), func(reference []byte) bool {
			return wire.GetReferenceShard(reference) != shard.index || d.versions[string(reference)]
		})
		for page := range slices.Chunk(unused, MaxListEntries) {
			release := &wire.ReleaseLostReferences{FileId: d.fileID, References: page}
			if _, err := shard.applyCommand(ctx, &wire.NameCommand{Command: &wire.NameCommand_ReleaseLostReferences{ReleaseLostReferences: release}}); err != nil {
				return err
			}
		}
		return nil
	})
}

// inspectUsedReferences first removes the references that shards have released already.
func (d *fileDelete) inspectUsedReferences(ctx context.Context) (*wire.InspectDeleteResponse, error) {
	request := &wire.InspectDeleteRequest{Shard: d.fileShard.index, FileId: d.fileID, RequestKey: d.requestKey}
	if file, err := callShard(ctx, d.fileShard, wire.InspectDelete, request); err != nil || file.IsRepeated || file.ReferenceCount == 0 {
		return file, err
	}
	err := visitShards(ctx, d.shards, func(ctx context.Context, shard *shard) error {
		return scanRecords(ctx, shard, wire.MakeNameKey(wire.NameTable_NAME_TABLE_RELEASED), func(_ []byte, entry *wire.FileReference) error {
			// An empty reference would be a delete by hash.
			if !bytes.Equal(entry.FileId, d.fileID) || len(entry.Reference) != wire.ReferenceSize {
				return nil
			}
			return d.store.removeReferences(ctx, []*wire.FileReference{entry})
		})
	})
	if err != nil {
		return nil, err
	}
	return callShard(ctx, d.fileShard, wire.InspectDelete, request)
}

// scanFileVersions visits the retained versions of a file in one shard.
func (s *shard) scanFileVersions(ctx context.Context, fileID []byte, visit func(reference []byte, version *wire.VersionName) error) error {
	prefix := wire.MakeFileKey(wire.NameTable_NAME_TABLE_FILE_VERSIONS, fileID)
	return scanRecords(ctx, s, prefix, func(key []byte, version *wire.VersionName) error { return visit(key[len(prefix):], version) })
}

func listVersionReferences(ctx context.Context, shards []*shard, fileID []byte) ([]*wire.FileReference, error) {
	entries := make([][]*wire.FileReference, len(shards))
	err := visitShards(ctx, shards, func(ctx context.Context, shard *shard) error {
		return shard.scanFileVersions(ctx, fileID, func(reference []byte, _ *wire.VersionName) error {
			entries[shard.index] = append(entries[shard.index], &wire.FileReference{FileId: fileID, Reference: reference})
			return nil
		})
	})
	return slices.Concat(entries...), err
}

// listVersions sets d.versions, and counts those whose references the file has. After an accepted loss it can lack some, which are missing.
func (d *fileDelete) listVersions(ctx context.Context) (count uint64, missing []*wire.FileReference, err error) {
	entries, err := listVersionReferences(ctx, d.shards, d.fileID)
	if err != nil {
		return 0, nil, err
	}
	d.versions = make(map[string]bool, len(entries))
	for _, entry := range entries {
		d.versions[string(entry.Reference)] = true
	}
	for page := range slices.Chunk(entries, MaxListEntries) {
		response, err := callShard(ctx, d.fileShard, wire.CheckReferences, &wire.CheckReferencesRequest{Shard: d.fileShard.index, References: page})
		if err != nil {
			return 0, nil, err
		}
		count += uint64(len(page) - len(response.Missing))
		for _, absent := range response.Missing {
			missing = append(missing, page[absent.Index])
		}
	}
	return count, missing, nil
}

// commitDecision has the guards of gateway.Gateway.Delete.
func (d *fileDelete) commitDecision(ctx context.Context, file *wire.InspectDeleteResponse) (*wire.NameResult, error) {
	if !d.store.hasCatalogVersion5() {
		return nil, fmt.Errorf("%w: the delete of a file with retained versions needs all coordinators to be upgraded", gateway.ErrUnavailable)
	}
	if err := checkWaitingClient(ctx, file.VolumeId, file.Generation, file.ReferenceVersion); err != nil {
		return nil, err
	}
	return d.store.sendFenced(ctx, d.fileShard, changeGuard{}, func(_ uint64, deadline *wire.LeaderTime) (*wire.NameResult, error) {
		return d.fileShard.applyCommand(ctx, &wire.NameCommand{Command: &wire.NameCommand_BeginFileDelete{BeginFileDelete: &wire.BeginFileDelete{
			FileId: d.fileID, VolumeId: file.VolumeId, Generation: file.Generation, ReferenceVersion: file.ReferenceVersion,
			OperationMs: time.Now().UnixMilli(), RequestKey: d.requestKey, Deadline: deadline,
		}}})
	})
}

// purgeVersions leaves the versions of an upload that has followed the decision.
func (d *fileDelete) purgeVersions(ctx context.Context) error {
	err := visitShards(ctx, d.shards, func(ctx context.Context, shard *shard) error {
		purge := versionPurge{store: d.store, shard: shard}
		err := shard.scanFileVersions(ctx, d.fileID, func(reference []byte, version *wire.VersionName) error {
			if !d.versions[string(reference)] {
				return nil
			}
			return purge.addVersion(ctx, version)
		})
		return cmp.Or(err, purge.commitBatch(ctx))
	})
	if err == nil {
		_, err = d.inspectUsedReferences(ctx) // Another command may have ended a version first.
	}
	if err == nil {
		err = d.abortWrites(ctx) // An upload without a name may yet be refused, so it must not keep the file.
	}
	return err
}

// CountFileVersions returns the number of retained versions that have a file's content.
func (s *Store) CountFileVersions(ctx context.Context, sha256 [32]byte) (int64, error) {
	shards, err := s.listShards(ctx)
	if err != nil {
		return 0, err
	}
	fileID := s.config.Key.ComputeFileID(sha256)
	entries, err := listVersionReferences(ctx, shards, fileID[:])
	return int64(len(entries)), err
}
