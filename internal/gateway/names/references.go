package names

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// errReferenceAborted means that a write must start again, with a new reference.
var errReferenceAborted = fmt.Errorf("%w: a concurrent change has aborted the write", gateway.ErrUnavailable)

// removeReferences removes released references from their files. Once it has succeeded, a file that has lost its last
// name is gone by its hash too.
func (s *Store) removeReferences(ctx context.Context, entries []*wire.FileReference) error {
	const maxConcurrentCalls = 32
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxConcurrentCalls)
	for _, entry := range entries {
		calls.Go(func() error { return s.removeUnnamedReferences(ctx, entry, entries) })
	}
	return calls.Wait()
}

// removeUnnamedReferences removes released, and then its file's other references up to the first that has a name. Those belong
// to writes that are interrupted, or that start again. It stops at a reference in batch, whose own removal continues the work.
func (s *Store) removeUnnamedReferences(ctx context.Context, released *wire.FileReference, batch []*wire.FileReference) error {
	fileShard := s.getFileShard(released)
	removeReference := func(reference []byte) (*wire.DeleteFileResponse, error) {
		if err := s.addLostReferences(ctx, fileShard, []*wire.FileReference{released}); err != nil {
			return nil, err
		}
		return callShard(ctx, fileShard, wire.DeleteFile, &wire.DeleteFileRequest{Shard: fileShard.index, FileId: released.FileId, Reference: reference})
	}
	response, err := removeReference(released.Reference)
	// The count excludes the writes that begin later, which could prolong the loop without end.
	for range response.GetReferenceCount() {
		oldest := &wire.FileReference{FileId: released.FileId, Reference: response.GetOldestReference()}
		if len(oldest.Reference) != wire.ReferenceSize || !s.hasCatalogVersion5() ||
			slices.ContainsFunc(batch, func(entry *wire.FileReference) bool { return bytes.Equal(entry.Reference, oldest.Reference) }) {
			break
		}
		command := &wire.AbortReferences{References: []*wire.FileReference{oldest}, IncludesRecent: true}
		if aborted, err := s.abortReferences(ctx, fileShard, wire.GetReferenceShard(oldest.Reference), command); len(aborted) == 0 {
			return err
		}
		response, err = removeReference(oldest.Reference)
	}
	return err
}

// removeOverwrittenReference is removeReplacedReferences for an object that other content has replaced. Like removeReferences it
// ends a file that has no other name, but it does not wait for the gateways.
func (s *Store) removeOverwrittenReference(ctx context.Context, entry *wire.FileReference) {
	ctx, cancel := context.WithTimeout(ctx, replacedReferenceTimeout)
	defer cancel()
	_ = s.removeEndedReferences(ctx, s.getFileShard(entry), []*wire.FileReference{entry}) // The background release repeats the removal.
}

// removeEndedReferences removes references whose names have ended from their files in fileShard, and ends each file that has no other name.
func (s *Store) removeEndedReferences(ctx context.Context, fileShard *shard, entries []*wire.FileReference) error {
	command := &wire.SettleReferences{Removed: entries, ListsRemaining: s.hasCatalogVersion5()}
	result, err := s.settleReferences(ctx, fileShard, command)
	s.removeLeadingUnnamed(ctx, result.GetReferences())
	return err
}

// removeReleasedReferences takes entries of wire.NameTable_NAME_TABLE_RELEASED. Only the expired ones abort other writes of their content:
// the reference of a cancelled write would abort its client's retry.
func (s *Store) removeReleasedReferences(ctx context.Context, fileShard *shard, entries []*wire.FileReference) error {
	var expired, others []*wire.FileReference
	for _, entry := range entries {
		if entry.IsExpired {
			expired = append(expired, entry)
		} else {
			others = append(others, entry)
		}
	}
	if len(others) > 0 {
		if _, err := s.settleReferences(ctx, fileShard, &wire.SettleReferences{Removed: others}); err != nil {
			return err
		}
	}
	if len(expired) == 0 {
		return nil
	}
	return s.removeEndedReferences(ctx, fileShard, expired)
}

// removeLeadingUnnamed removes the references of each file, or the shares of each charge, up to the first that is in use. They belong to
// writes that are interrupted, or that start again. All are in one shard, and each file's are adjacent. After a failure, the sweep removes them.
func (s *Store) removeLeadingUnnamed(ctx context.Context, entries []*wire.FileReference) {
	for len(entries) > 0 {
		groups := map[uint32][]*wire.FileReference{}
		var rest []*wire.FileReference
		for index, entry := range entries {
			if index > 0 && bytes.Equal(entry.FileId, entries[index-1].FileId) {
				rest = append(rest, entry)
			} else if len(entry.Reference) == wire.ReferenceSize {
				nameShardIndex := wire.GetReferenceShard(entry.Reference)
				groups[nameShardIndex] = append(groups[nameShardIndex], entry)
			}
		}
		isRemoved := map[string]bool{}
		for _, nameShardIndex := range slices.Sorted(maps.Keys(groups)) {
			removed, _ := s.removeUnnamed(ctx, groups[nameShardIndex])
			for _, entry := range removed {
				isRemoved[string(entry.FileId)] = true
			}
		}
		entries = slices.DeleteFunc(rest, func(entry *wire.FileReference) bool { return !isRemoved[string(entry.FileId)] })
	}
}

// removeIfUnnamed aborts and removes a reference or a share, unless it is in use. Either way, its write cannot take effect afterwards.
func (s *Store) removeIfUnnamed(ctx context.Context, entry *wire.FileReference) (isRemoved bool, err error) {
	if len(entry.Reference) != wire.ReferenceSize {
		return false, nil
	}
	removed, err := s.removeUnnamed(ctx, []*wire.FileReference{entry})
	return len(removed) > 0, err
}

// removeUnnamed is removeIfUnnamed for entries that all have one file shard and one name shard.
func (s *Store) removeUnnamed(ctx context.Context, entries []*wire.FileReference) (removed []*wire.FileReference, err error) {
	fileShard, command := s.getFileShard(entries[0]), &wire.AbortReferences{References: entries, IncludesRecent: true}
	aborted, err := s.abortReferences(ctx, fileShard, wire.GetReferenceShard(entries[0].Reference), command)
	if len(aborted) == 0 {
		return nil, err
	}
	if _, err := s.settleReferences(ctx, fileShard, &wire.SettleReferences{Removed: aborted}); err != nil {
		return nil, err
	}
	return aborted, nil
}

// abortReferences returns those references of command that may be removed from their files, because they have no name and
// never get one. All are of files in fileShard, and of names in the shard with nameShardIndex.
func (s *Store) abortReferences(ctx context.Context, fileShard *shard, nameShardIndex uint32, command *wire.AbortReferences) ([]*wire.FileReference, error) {
	shards := *s.shards.Load()
	if int(nameShardIndex) >= len(shards) {
		return nil, fmt.Errorf("reference %x names shard %d of %d", command.References[0].Reference, nameShardIndex, len(shards))
	}
	result, err := shards[nameShardIndex].applyCommand(ctx, &wire.NameCommand{Command: &wire.NameCommand_AbortReferences{AbortReferences: command}})
	if err == nil && len(result.References) > 0 {
		err = pinFilesOfLostNames(ctx, shards[nameShardIndex], fileShard, result.References)
	}
	if err != nil {
		return nil, err
	}
	return result.References, nil
}
