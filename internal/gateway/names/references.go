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
var errReferenceAborted = fmt.Errorf("%w: the content's last name was deleted during the write", gateway.ErrUnavailable)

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
