package coordinator

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// shardStatusTimeout is how long checkNoFiles waits for the shards' leaders.
const shardStatusTimeout = 20 * time.Second

// readCurrentDirectory returns the directory on the root group's leader, and CodeNotLeader elsewhere.
func (c *coordinator) readCurrentDirectory(ctx context.Context) (*wire.Directory, error) {
	group, err := c.findGroup(wire.RootGroup)
	if err != nil {
		return nil, err
	}
	if err := group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	return group.StateMachine().(*catalog.Root).GetState().Directory, nil
}

// checkDirectoryUpdate checks the conditions that depend on other servers, which the state machine cannot.
func (c *coordinator) checkDirectoryUpdate(ctx context.Context, request *wire.UpdateDirectoryRequest) error {
	if err := c.checkRootHasStore(ctx, request); err != nil {
		return err
	}
	if request.Clock == nil && request.AddCoordinator == "" {
		return nil
	}
	directory, err := c.readCurrentDirectory(ctx)
	if err != nil {
		return err
	}
	if address := request.AddCoordinator; address != "" && !slices.Contains(directory.CoordinatorAddresses, address) {
		if err := c.checkProgramVersion(ctx, address, directory.CatalogVersion); err != nil {
			return link.Errorf(link.CodeConflict, "%v", err)
		}
	}
	if request.Clock != nil && directory.Clock == nil {
		return c.checkNoFiles(ctx, directory)
	}
	return nil
}

func (c *coordinator) isShardUnused(ctx context.Context, request *wire.ShardRequest) (*wrapperspb.BoolValue, error) {
	group := c.getShardGroup(request.Shard)
	if group == nil {
		return nil, c.makeRedirect(request.Shard)
	}
	if err := group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	return wrapperspb.Bool(group.StateMachine().(*catalog.Shard).GetMeta().NextVolumeCounter == 1), nil
}

// checkNoFiles guards the start of a replay, which erases the uptime history and stops policy time.
func (c *coordinator) checkNoFiles(ctx context.Context, directory *wire.Directory) error {
	client := clusterclient.New(clusterclient.Options{Pool: c.pool, CoordinatorAddresses: directory.CoordinatorAddresses, Logger: c.config.Logger})
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, shardStatusTimeout)
	defer cancel()
	for shard := range directory.Settings.ShardCount {
		leader, request := client.GetLeader(wire.GetShardGroup(shard)), &wire.ShardRequest{Shard: shard}
		// A replay may start before the first gateway, when no shard has a status.
		if isUnused, _ := wire.IsShardUnused.Call(ctx, leader, request); isUnused.GetValue() {
			continue
		}
		status, err := wire.GetShardStatus.Call(ctx, leader, request)
		if err != nil {
			return link.Errorf(link.CodeUnavailable, "shard %d did not confirm that it has no files: %v", shard, err)
		}
		if status.FileCount > 0 {
			return link.Errorf(link.CodeConflict,
				"shard %d has %d files; a replay replaces the uptime history and the policy clock, so it needs a new cluster", shard, status.FileCount)
		}
	}
	return nil
}
