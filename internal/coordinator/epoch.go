package coordinator

import (
	"context"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxElectionCount is how far elections may raise the root group's term above the epoch's time before that is updated.
const maxElectionCount = 60_000

// recordEpochTime gives a time to an epoch that an earlier release restored. The first Raft term of a restored group is
// the restore's Unix time in ms. It runs on the root group's leader, until the directory has a time or ctx ends.
func (c *coordinator) recordEpochTime(ctx context.Context, group *consensus.Group) {
	for {
		_, root := c.getRoot()
		term := int64(group.GetStatus().Term)
		if term <= root.Directory.GetEpochTimeMs()+maxElectionCount {
			return
		}
		if root.Directory.HasCatalogVersion(wire.CatalogVersion3) {
			request := &wire.UpdateDirectoryRequest{RaiseEpochTimeMs: term}
			if c.proposeToRoot(ctx, &catalogpb.RootCommand{Command: &catalogpb.RootCommand_UpdateDirectory{UpdateDirectory: request}}) == nil {
				return
			}
		}
		if !syncutil.Sleep(ctx, versionPollInterval) {
			return
		}
	}
}
