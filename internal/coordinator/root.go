package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/coordinator/shardleader"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	directoryPollTimeout = 10 * time.Second
	recordRetryDelay     = time.Second
)

func (c *coordinator) registerRootMethods(mux *link.Mux) {
	handleOnLeader(c, mux, wire.CountDependentFiles, (*shardleader.Leader).CountDependentFiles)
	wire.IsShardUnused.Handle(mux, c.isShardUnused)
	c.registerInvitationMethods(mux)
	c.registerUpdateMethods(mux)
	wire.Bootstrap.Handle(mux, c.bootstrap)
	wire.WatchDirectory.Handle(mux, c.watchDirectory)
	wire.ReadDirectory.Handle(mux, func(ctx context.Context, _ *wire.Empty) (*wire.Directory, error) { return c.readCurrentDirectory(ctx) })
	wire.UpdateDirectory.Handle(mux, func(ctx context.Context, request *wire.UpdateDirectoryRequest) (*wire.Directory, error) {
		if err := c.checkDirectoryUpdate(ctx, request); err != nil {
			return nil, err
		}
		err := c.proposeToRoot(ctx, &catalogpb.RootCommand{Command: &catalogpb.RootCommand_UpdateDirectory{UpdateDirectory: request}})
		_, root := c.getRoot()
		return root.Directory, err
	})
	wire.ImportHistory.Handle(mux, func(ctx context.Context, request *wire.ImportHistoryRequest) (*wire.Empty, error) {
		directory, err := c.readCurrentDirectory(ctx)
		if err == nil {
			err = c.checkNoFiles(ctx, directory)
		}
		if err != nil {
			return nil, err
		}
		return &wire.Empty{}, c.proposeToRoot(ctx, &catalogpb.RootCommand{Command: &catalogpb.RootCommand_ImportHistory{ImportHistory: request}})
	})
}

func (c *coordinator) proposeToRoot(ctx context.Context, command *catalogpb.RootCommand) error {
	group, err := c.findGroup(wire.RootGroup)
	if err == nil {
		_, err = catalog.Propose(ctx, group, command)
	}
	return err
}

func (c *coordinator) watchDirectory(ctx context.Context, request *wire.WatchDirectoryRequest) (*wire.Directory, error) {
	for timeout := time.After(directoryPollTimeout); ; {
		_, root := c.getRoot()
		if root.Directory == nil {
			return nil, link.Errorf(link.CodeUnavailable, "coordinator %s has no directory yet; a new cluster needs holdfast init", c.config.AdvertiseAddress)
		}
		if root.Directory.Epoch != request.Epoch || root.Directory.Version != request.Version {
			return root.Directory, nil
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timeout:
			return root.Directory, nil
		case <-root.Changed:
		}
	}
}

// bootstrap creates this coordinator's replicas of a new cluster.
func (c *coordinator) bootstrap(_ context.Context, request *wire.BootstrapRequest) (*wire.Empty, error) {
	c.bootstrapMutex.Lock()
	defer c.bootstrapMutex.Unlock()
	directory, address := request.Directory, c.config.AdvertiseAddress
	if err := directory.GetSettings().Validate(); err != nil {
		return nil, link.Errorf(link.CodeInvalid, "%v", err)
	}
	if err := peertable.ConvertSettings(directory.Settings).Validate(); err != nil {
		return nil, link.Errorf(link.CodeInvalid, "%v", err)
	}
	if dialed := request.DialedAddress; dialed != "" && dialed != address {
		return nil, link.Errorf(link.CodeInvalid, "the coordinator at %s advertises %s; name it by that address, or correct its --advertise-address "+
			"while its data directory is empty", dialed, address)
	}
	if !slices.Contains(directory.CoordinatorAddresses, address) {
		return nil, link.Errorf(link.CodeInvalid, "this coordinator advertises %s, which is not among %v", address, directory.CoordinatorAddresses)
	}
	for _, group := range c.host.ListGroups() {
		if epoch := getEpoch(group); epoch != 0 && epoch != directory.Epoch {
			return nil, link.Errorf(link.CodeConflict, "coordinator %s already has the data of an initialized cluster", address)
		}
	}
	if err := c.checkRemoval(directory); err != nil || request.DryRun {
		return &wire.Empty{}, err
	}
	// The root group comes first: its directory is how an interrupted init finds the epoch again.
	for index, members := range directory.Groups {
		groupID := uint32(index)
		if c.host.GetGroup(groupID) != nil || !slices.Contains(members.ListAddresses(), address) {
			continue
		}
		c.isBootstrapped.Store(true)
		err := c.host.Bootstrap(groupID, members.Voters, members.Learners, func(batch *pebble.Batch) error {
			if groupID == wire.RootGroup {
				return catalog.SeedRoot(batch, directory)
			}
			return catalog.SeedShard(batch, wire.GetGroupShard(groupID), directory)
		})
		if err != nil {
			return nil, err
		}
	}
	return &wire.Empty{}, nil
}

// getEpoch returns the epoch of a replica's state, or zero if it has none.
func getEpoch(group *consensus.Group) uint32 {
	if root, ok := group.StateMachine().(*catalog.Root); ok {
		return root.GetState().Directory.GetEpoch()
	}
	return group.StateMachine().(*catalog.Shard).GetMeta().GetEpoch()
}

// recordHistory commits the peer table's observations to the root group until ctx ends.
func (c *coordinator) recordHistory(ctx context.Context, group *consensus.Group, current *loadedPeerTable) {
	for {
		_, root := c.getRoot()
		lastObservation := time.Duration(root.Meta.GetLastObservationMs()) * time.Millisecond
		err := current.Record(ctx, lastObservation, func(observation *wire.Observation) error {
			_, err := catalog.Propose(ctx, group, &catalogpb.RootCommand{Command: &catalogpb.RootCommand_RecordHistory{
				RecordHistory: &catalogpb.RecordHistory{HistoryVersion: current.historyVersion, Observations: []*wire.Observation{observation}},
			}})
			return err
		})
		if !syncutil.Sleep(ctx, recordRetryDelay) {
			return
		}
		c.config.Logger.Warn("uptime history was not recorded", "error", err)
	}
}
