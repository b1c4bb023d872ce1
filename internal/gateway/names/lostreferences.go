package names

// After an accepted loss, a file can lack the reference of a name, and would end with its last other reference.

import (
	"context"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// historyLeaseTime is shorter than an accepted loss and an upload after it. A file from before the loss is pinned.
const historyLeaseTime = 250 * time.Millisecond

// readRecoveringHistory returns nil unless the shard has accepted a loss whose recovery has not ended.
func (s *shard) readRecoveringHistory(ctx context.Context) (*wire.ShardHistory, error) {
	if s.completeHistory.IsValid() {
		return nil, nil
	}
	startTime := time.Now()
	status, err := callShard(ctx, s, wire.GetRecoveryStatus, &wire.ShardRequest{Shard: s.index})
	if err != nil || status.History.GetMayLackFiles() {
		return status.GetHistory(), err
	}
	s.completeHistory.Renew(startTime.Add(historyLeaseTime))
	return nil, nil
}

// addLostReferences precedes the removal of references from files of fileShard. During a recovery, it gives each file the reference
// of one remaining name of each shard. The removal of that reference finds the next name.
func (s *Store) addLostReferences(ctx context.Context, fileShard *shard, removed []*wire.FileReference) error {
	if len(removed) == 0 || !s.hasCatalogVersion5() {
		return nil
	}
	history, err := fileShard.readRecoveringHistory(ctx)
	if history == nil {
		return err
	}
	fileIDs := make([][]byte, len(removed))
	for index, entry := range removed {
		fileIDs[index] = entry.FileId
	}
	return visitShards(ctx, *s.shards.Load(), func(ctx context.Context, nameShard *shard) error {
		found, err := callShard(ctx, nameShard, wire.FindNames, &wire.FindNamesRequest{Shard: nameShard.index, FileIds: fileIDs, ListsReferences: true})
		if err != nil {
			return err
		}
		if found.IsTruncated {
			return nameShard.newIndexingError()
		}
		// The file has the reference of a later name, unless a concurrent change has just removed both.
		return fileShard.addMissingReferences(ctx, slices.DeleteFunc(found.References, func(entry *wire.FileReference) bool {
			return wire.GetReferenceTime(entry.Reference) > history.RollbackTimeMs
		}))
	})
}

func (s *shard) addMissingReferences(ctx context.Context, entries []*wire.FileReference) error {
	if len(entries) == 0 {
		return nil
	}
	response, err := callShard(ctx, s, wire.CheckReferences, &wire.CheckReferencesRequest{Shard: s.index, References: entries})
	for _, missing := range response.GetMissing() {
		if missing.HasFile && err == nil {
			_, err = s.applyCommand(ctx, &wire.NameCommand{Command: &wire.NameCommand_AddReference{AddReference: entries[missing.Index]}})
		}
	}
	return err
}
