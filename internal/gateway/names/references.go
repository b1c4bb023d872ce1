package names

import (
	"bytes"
	"context"
	"fmt"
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
	command := &wire.SettleReferences{Removed: []*wire.FileReference{entry}, ListsRemaining: s.hasCatalogVersion5()}
	result, _ := s.settleReferences(ctx, s.getFileShard(entry), command)
	s.removeLeadingUnnamed(ctx, result.GetReferences())
}

// removeLeadingUnnamed removes references of a file, or shares of a charge, up to the first that is in use. They belong to writes that are
// interrupted, or that start again. After a failure, the sweep removes them.
func (s *Store) removeLeadingUnnamed(ctx context.Context, entries []*wire.FileReference) {
	for _, entry := range entries {
		if isRemoved, _ := s.removeIfUnnamed(ctx, entry); !isRemoved {
			return
		}
	}
}

// removeIfUnnamed aborts and removes a reference or a share, unless it is in use. Either way, its write cannot take effect afterwards.
func (s *Store) removeIfUnnamed(ctx context.Context, entry *wire.FileReference) (isRemoved bool, err error) {
	if len(entry.Reference) != wire.ReferenceSize {
		return false, nil
	}
	fileShard, command := s.getFileShard(entry), &wire.AbortReferences{References: []*wire.FileReference{entry}, IncludesRecent: true}
	aborted, err := s.abortReferences(ctx, fileShard, wire.GetReferenceShard(entry.Reference), command)
	if len(aborted) == 0 {
		return false, err
	}
	_, err = s.settleReferences(ctx, fileShard, &wire.SettleReferences{Removed: aborted})
	return err == nil, err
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
