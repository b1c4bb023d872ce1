package coordinator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peerposition"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/coordinator/shardleader"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const reopenRetryInterval = 100 * time.Millisecond

// divergedHistoryError ends a shard's leader, because a peer's position has an origin for which catalog.MayLackDeletes holds.
type divergedHistoryError struct{ origin *wire.LossOrigin }

func (e divergedHistoryError) Error() string {
	return fmt.Sprintf("the history of the accepted loss at %v may lack deletes of the restored one", time.UnixMilli(e.origin.TimeMs).UTC())
}

// newPositionMonitor returns the monitor of a group that this replica leads. stopLeader is nil for the root group.
func (c *coordinator) newPositionMonitor(group *consensus.Group, current *loadedPeerTable, stopLeader context.CancelCauseFunc) *peerposition.Monitor {
	getShardMeta := func() *catalogpb.ShardMeta {
		if shard, isShard := group.StateMachine().(*catalog.Shard); isShard {
			return shard.GetMeta()
		}
		return &catalogpb.ShardMeta{}
	}
	return peerposition.NewMonitor(peerposition.Config{
		GroupID: group.ID(), ShardCount: current.settings.ShardCount, Key: &c.config.Cluster.Key, Route: c.view.Route,
		ReadPeers: func(visit func([]peertable.Peer)) { current.Read(func(table *peertable.Table) { visit(table.Peers) }) },
		GetPosition: func() *wire.LogPosition {
			position := group.GetPosition()
			return &wire.LogPosition{Term: position.Term, Index: position.Index, Hash: position.Hash, LossOrigin: catalog.GetLossOrigin(getShardMeta())}
		},
		CheckPosition: func(ctx context.Context, position *wire.LogPosition) error {
			err := group.CheckPosition(ctx, consensus.Position{Term: position.Term, Index: position.Index, Hash: position.Hash})
			if errors.Is(err, consensus.ErrOutsideHistory) {
				group.Halt(fmt.Sprintf("a peer has the position of entry %d of term %d, which the history lacks", position.Index, position.Term))
			}
			if err == nil && catalog.MayLackDeletes(position.LossOrigin, getShardMeta()) {
				err = divergedHistoryError{position.LossOrigin}
				stopLeader(err)
			}
			return err
		},
		CheckEarlierPosition: func(position *wire.HistoryPosition) error {
			if !catalog.FollowsUpgradedState(getShardMeta(), position) {
				return nil
			}
			group.Halt("a peer has seen changes that the coordinators' disks lacked at the upgrade")
			return consensus.ErrOutsideHistory
		},
	})
}

// reopenDeadGenerations returns once the shard has applied the command, or ctx has ended.
func (c *coordinator) reopenDeadGenerations(ctx context.Context, group *consensus.Group, diverged divergedHistoryError) {
	c.config.Logger.Warn("the copies of earlier deletes are kept, and holdfast recover records them", "shard", wire.GetGroupShard(group.ID()), "cause", diverged)
	history := &wire.HistoryCommand{TimeMs: time.Now().UnixMilli(), Command: &wire.HistoryCommand_ReopenDeadGenerations{ReopenDeadGenerations: diverged.origin}}
	for {
		_, err := catalog.Propose(ctx, group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_History{History: history}})
		if err == nil || !syncutil.Sleep(ctx, reopenRetryInterval) {
			return
		}
	}
}

// waitForPeerPositions delays a shard leader's first answer until the peers could have revealed a loss. It waits only in
// the first ReconnectTimeout after confirmationTime, so an ordinary election does not.
func (r *loadedPeerTable) waitForPeerPositions(ctx context.Context, monitor *peerposition.Monitor) {
	select {
	case <-monitor.Answered():
	case <-time.After(r.getPositionWait()):
	case <-ctx.Done():
	}
}

// getPositionWait returns the longest that waitForPeerPositions would wait now. It is negative once that has ended.
func (r *loadedPeerTable) getPositionWait() time.Duration {
	if confirmationTime := r.confirmationTime.Load(); confirmationTime != nil {
		return peerposition.ReconnectTimeout - time.Since(*confirmationTime)
	}
	return peerposition.ReconnectTimeout
}

// mayAwaitPositions reports whether a shard that is handed to this coordinator might stop answering for some seconds.
func (c *coordinator) mayAwaitPositions() bool {
	current := c.getPeerTable()
	return current != nil && !c.isBootstrapped.Load() && current.getPositionWait() > 0
}

// checkedNetwork delays every request that removes bytes until checked is closed, unless that is nil, and waitForRecheck has succeeded.
type checkedNetwork struct {
	shardleader.Network
	checked        <-chan struct{}
	waitForRecheck func(context.Context) error
}

func (n checkedNetwork) Route(peerID uint64) link.Caller {
	route := n.Network.Route(peerID)
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if request.Method == wire.Remove.ID || request.Method == wire.DropVolume.ID {
			if n.checked != nil {
				select {
				case <-n.checked:
				case <-ctx.Done():
				}
			}
			// A halt ends the leader's contexts.
			if err := n.waitForRecheck(ctx); err != nil {
				return link.Response{}, err
			}
		}
		return route.Call(ctx, request)
	})
}

// newShardNetwork omits the first delay for a shard without volumes, which can remove only what its current term writes.
func (c *coordinator) newShardNetwork(group *consensus.Group, monitor *peerposition.Monitor) shardleader.Network {
	var volumeIDs []uint64
	err := group.View(func(reader pebble.Reader) (err error) {
		volumeIDs, err = catalog.ListVolumeIDs(reader, 0, 1)
		return err
	})
	if err == nil && len(volumeIDs) == 0 {
		return checkedNetwork{network{c}, nil, monitor.WaitForRecheck}
	}
	return checkedNetwork{network{c}, monitor.Checked(), monitor.WaitForRecheck}
}
