package coordinator

import (
	"context"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/coordinator/rollout"
	"github.com/selwyn-commons/holdfast/internal/coordinator/shardleader"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (c *coordinator) newRolloutController() rollout.Controller {
	return rollout.Controller{Cluster: rolloutCluster{c}, Logger: c.config.Logger}
}

func (c *coordinator) registerUpdateMethods(mux *link.Mux) {
	controller := c.newRolloutController()
	wire.ChangeRollout.Handle(mux, controller.ChangeRollout)
	wire.GetRolloutStatus.Handle(mux, controller.GetStatus)
	wire.ListDistrustedPeers.Handle(mux, c.listDistrustedPeers)
	handleOnLeader(c, mux, wire.SelectKeptPeers, (*shardleader.Leader).SelectKeptPeers)
	handleOnLeader(c, mux, wire.AuditPeers, (*shardleader.Leader).AuditPeers)
}

func (c *coordinator) listDistrustedPeers(context.Context, *wire.Empty) (*wire.DistrustedPeers, error) {
	peers, err := rolloutCluster{c}.ListPeers()
	response := &wire.DistrustedPeers{}
	for _, peer := range peers {
		if peer.IsDistrusted {
			response.PeerIds = append(response.PeerIds, peer.ID)
		}
	}
	return response, err
}

// rolloutCluster implements rollout.Cluster.
type rolloutCluster struct{ *coordinator }

func (c rolloutCluster) ReadRollout(ctx context.Context) (record *wire.RolloutRecord, progress map[uint64]*wire.PeerUpdate, err error) {
	err = c.viewCurrentRoot(ctx, func(reader pebble.Reader) (err error) {
		record, progress, err = catalog.ReadRollout(reader)
		return err
	})
	return record, progress, err
}

func (c rolloutCluster) RecordRollout(ctx context.Context, command *wire.RecordRollout) error {
	return c.proposeAtCurrentVersion(ctx, &catalogpb.RootCommand{Command: &catalogpb.RootCommand_RecordRollout{RecordRollout: command}})
}

func (c rolloutCluster) ListPeers() (peers []rollout.Peer, err error) {
	current := c.getPeerTable()
	if current == nil {
		return nil, link.Errorf(link.CodeNotLeader, "coordinator %s has not loaded the peers yet", c.config.AdvertiseAddress)
	}
	// The peer table is locked for a few rows at a time, as for the dashboard.
	for hasMore := true; hasMore; {
		current.Read(func(table *peertable.Table) {
			rows := table.Peers[len(peers):]
			hasMore = len(rows) > peerTableRowsPerLock
			for _, row := range rows[:min(len(rows), peerTableRowsPerLock)] {
				peers = append(peers, rollout.Peer{
					ID: row.ID, BootID: row.BootID, Spec: row.Spec, ChurnGroup: table.Population.GetGroupName(row.Index),
					IsOnline: row.IsOnline(), IsExpired: row.State == policy.StateExpired, IsDistrusted: row.Distrusted,
				})
			}
		})
	}
	return peers, nil
}

// ListDistrustedPeers omits the coordinators that do not answer, because their shards get other leaders.
func (c rolloutCluster) ListDistrustedPeers(ctx context.Context) map[uint64]bool {
	_, root := c.getRoot()
	isDistrusted := map[uint64]bool{}
	for _, address := range root.Directory.GetCoordinatorAddresses() {
		ctx, cancel := context.WithTimeout(ctx, shardStatusTimeout)
		response, _ := wire.ListDistrustedPeers.Call(ctx, c.pool.Get(address), &wire.Empty{})
		cancel()
		for _, peerID := range response.GetPeerIds() {
			isDistrusted[peerID] = true
		}
	}
	return isDistrusted
}

// visitShards calls visit with each shard's leader in turn, until it fails.
func (c rolloutCluster) visitShards(ctx context.Context, visit func(ctx context.Context, shard uint32, leader link.Caller) error) error {
	_, root := c.getRoot()
	client := clusterclient.New(clusterclient.Options{Pool: c.pool, CoordinatorAddresses: root.Directory.GetCoordinatorAddresses(), Logger: c.config.Logger})
	defer client.Close()
	for shard := range root.Directory.GetSettings().GetShardCount() {
		ctx, cancel := context.WithTimeout(ctx, shardStatusTimeout)
		err := visit(ctx, shard, client.GetLeader(wire.GetShardGroup(shard)))
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}

func (c rolloutCluster) SelectKeptPeers(ctx context.Context, candidateIDs, unprovenIDs []uint64) (isKept, isHolder map[uint64]bool, err error) {
	isKept, isHolder = map[uint64]bool{}, map[uint64]bool{}
	return isKept, isHolder, c.visitShards(ctx, func(ctx context.Context, shard uint32, leader link.Caller) error {
		response, err := wire.SelectKeptPeers.Call(ctx, leader, &wire.KeptPeersRequest{Shard: shard, CandidatePeerIds: candidateIDs, UnprovenPeerIds: unprovenIDs})
		for _, peerID := range response.GetPeerIds() {
			isKept[peerID] = true
		}
		for _, peerID := range response.GetHolderPeerIds() {
			isHolder[peerID] = true
		}
		return err
	})
}

func (c rolloutCluster) AuditPeers(ctx context.Context, peerIDs []uint64) (map[uint64]wire.AuditResult, error) {
	results := map[uint64]wire.AuditResult{}
	return results, c.visitShards(ctx, func(ctx context.Context, shard uint32, leader link.Caller) error {
		pendingIDs := slices.DeleteFunc(slices.Clone(peerIDs), func(peerID uint64) bool { _, isAudited := results[peerID]; return isAudited })
		if len(pendingIDs) == 0 {
			return nil
		}
		response, err := wire.AuditPeers.Call(ctx, leader, &wire.AuditPeersRequest{Shard: shard, PeerIds: pendingIDs})
		maps.Copy(results, response.GetResults())
		return err
	})
}

func (c rolloutCluster) RoutePeer(peerID uint64) link.Caller { return c.view.Route(peerID) }
