package names

import (
	"context"
	"fmt"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// errMayLackNames replaces the error of an absent name while its shard may have lost the name.
var errMayLackNames = fmt.Errorf("%w: the catalog may have gone back in time, and cannot confirm that a name is absent; holdfast fsck shows what it awaits",
	gateway.ErrUnavailable)

// confirmAbsence returns absence unless the shard that reported it may lack names.
func confirmAbsence(absence error, mayLackNames bool) error {
	if mayLackNames {
		return errMayLackNames
	}
	return absence
}

type incompleteKey struct{}

// AllowIncompleteListings returns a context whose listings succeed while a shard may have lost names.
func AllowIncompleteListings(ctx context.Context) context.Context {
	return context.WithValue(ctx, incompleteKey{}, true)
}

// needsCompleteListing reports whether a listing must fail instead of omitting names that a shard may have lost.
func needsCompleteListing(ctx context.Context) bool { return ctx.Value(incompleteKey{}) == nil }

// pinFilesOfLostNames gives a hash reference to the files of those aborted references that are older than a rollback of
// nameShard, because their names may have been acknowledged.
func (s *Store) pinFilesOfLostNames(ctx context.Context, nameShard, fileShard *shard, aborted []*wire.FileReference) error {
	directory, err := s.config.Cluster.WaitForDirectory(ctx)
	if err != nil || len(aborted) == 0 || !directory.HasCatalogVersion(wire.CatalogVersion2) {
		return err
	}
	status, err := callShard(ctx, nameShard, wire.GetRecoveryStatus, &wire.ShardRequest{Shard: nameShard.index})
	request := &wire.PinFilesRequest{Shard: fileShard.index}
	for _, entry := range aborted {
		if wire.GetReferenceTime(entry.Reference) <= status.GetHistory().GetRollbackTimeMs() {
			request.FileIds = append(request.FileIds, entry.FileId)
		}
	}
	if err == nil && len(request.FileIds) > 0 {
		_, err = callShard(ctx, fileShard, wire.PinFiles, request)
	}
	return err
}
