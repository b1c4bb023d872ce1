package names

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// FileName is an object, a retained version or a part that has, or had, some content.
type FileName struct {
	*wire.FileName
	// Cursor continues its listing after this name.
	Cursor []byte
}

// iterateRows merges the shards' records whose keys are prefix and a suffix above after. It ends after an error.
func (s *Store) iterateRows(ctx context.Context, prefix, after []byte) iter.Seq2[row, error] {
	return func(yield func(row, error) bool) {
		shards, err := s.listShards(ctx)
		request := &wire.ScanNamesRequest{Prefix: prefix, Start: slices.Concat(prefix, after, []byte{0})}
		for hasMore := true; hasMore && err == nil; {
			var rows []row
			rows, hasMore, err = scanShards(ctx, shards, request, computeShardLimit(MaxListEntries, shards))
			for _, entry := range rows {
				if request.Start = entry.computeNextKey(); !yield(entry, nil) {
					return
				}
			}
		}
		if err != nil {
			yield(row{}, err)
		}
	}
}

// checkNameIndex fails until every shard has indexed the names that an earlier release stored.
func (s *Store) checkNameIndex(ctx context.Context) error {
	shards, err := s.listShards(ctx)
	if err != nil {
		return err
	}
	return visitShards(ctx, shards, func(ctx context.Context, shard *shard) error { return shard.checkNameIndex(ctx) })
}

func (s *shard) checkNameIndex(ctx context.Context) error {
	return s.checkIndexState(s.readValue(ctx, wire.MakeNameKey(wire.NameTable_NAME_TABLE_INDEX_STATE)))
}

func (s *shard) checkIndexState(result readResult) error {
	state := &wire.NameIndexState{}
	_, err := result.decodeInto(state)
	if err == nil && !state.IsComplete {
		err = s.newIndexingError()
	}
	return err
}

func (s *shard) newIndexingError() error {
	return fmt.Errorf("%w: shard %d is still indexing the names that an earlier release stored", gateway.ErrUnavailable, s.index)
}

// ListFileNames iterates over the objects and parts that have a file's content, by name, and then over the retained
// versions. after is empty, or a FileName.Cursor. It ends after an error.
func (s *Store) ListFileNames(ctx context.Context, sha256 [32]byte, after []byte) iter.Seq2[FileName, error] {
	return func(yield func(FileName, error) bool) {
		if err := s.checkNameIndex(ctx); err != nil {
			yield(FileName{}, err)
			return
		}
		fileID := s.config.Key.ComputeFileID(sha256)
		// Objects come first, because a concurrent delete turns one into a version. A cursor is a key without its file ID.
		for _, table := range []wire.NameTable{wire.NameTable_NAME_TABLE_FILE_NAMES, wire.NameTable_NAME_TABLE_FILE_VERSIONS} {
			prefix, suffix := wire.MakeFileKey(table, fileID[:]), []byte(nil)
			if len(after) > 0 && after[0] > byte(table) {
				continue
			} else if len(after) > 0 && after[0] == byte(table) {
				suffix = after[1:]
			}
			for entry, err := range s.iterateRows(ctx, prefix, suffix) {
				var name FileName
				if err == nil {
					name.Cursor = slices.Concat([]byte{byte(table)}, entry.key[len(prefix):])
					name.FileName, err = decodeFileName(entry)
				}
				if !yield(name, err) || err != nil {
					return
				}
			}
		}
	}
}

func decodeFileName(entry row) (*wire.FileName, error) {
	if wire.NameTable(entry.key[0]) == wire.NameTable_NAME_TABLE_FILE_VERSIONS {
		version := &wire.VersionName{}
		err := decodeRecord(entry.value, version)
		return version.MakeFileName(), err
	}
	name := &wire.FileName{}
	return name, decodeRecord(entry.value, name)
}

// ListRemovedNames is ListFileNames for the names that the file's takedowns have removed.
func (s *Store) ListRemovedNames(ctx context.Context, sha256 [32]byte, after []byte) iter.Seq2[FileName, error] {
	return func(yield func(FileName, error) bool) {
		fileID := s.config.Key.ComputeFileID(sha256)
		prefix := wire.MakeFileKey(wire.NameTable_NAME_TABLE_REMOVED_NAMES, fileID[:])
		for entry, err := range s.iterateRows(ctx, prefix, after) {
			var name FileName
			if err == nil {
				name.Cursor = entry.key[len(prefix):]
				name.FileName, err = decodeFileName(entry)
			}
			if !yield(name, err) || err != nil {
				return
			}
		}
	}
}
