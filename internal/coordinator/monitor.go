package coordinator

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/background"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/coordinator/shardleader"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The dashboard aggregates on gateways. A coordinator only copies pages, whose size bounds how long it holds a lock.
const (
	peerTablePageRows    = 4096
	peerTableRowsPerLock = 256
	historyPageBytes     = 1 << 20
)

var peerStateNames = map[policy.State]string{
	policy.StateOnline: "online", policy.StateDeparted: "departed", policy.StateExpired: "expired", policy.StateUnknown: "unknown",
}

func (c *coordinator) registerMonitorMethods(mux *link.Mux) {
	wire.ReadPeerTablePage.Handle(mux, c.readPeerTablePage)
	wire.ReadHistoryPage.Handle(mux, c.readHistoryPage)
	handleOnLeader(c, mux, wire.GetShardUsage, c.getShardUsage)
	handleOnLeader(c, mux, wire.GetPeerUsage, c.getPeerUsage)
	handleOnLeader(c, mux, wire.FindNames, (*shardleader.Leader).FindNames)
}

//nolint:revive // The order is that of a method expression.
func (c *coordinator) getShardUsage(leader *shardleader.Leader, ctx context.Context, request *wire.ShardUsageRequest) (*wire.ShardUsage, error) {
	usage, err := leader.GetUsage(ctx, request)
	if err == nil {
		usage.CoordinatorAddress = c.config.AdvertiseAddress
	}
	return usage, err
}

// getPeerUsage answers for several shards, because each has copies on nearly every peer.
//
//nolint:revive // The order is that of a method expression.
func (c *coordinator) getPeerUsage(first *shardleader.Leader, ctx context.Context, request *wire.PeerUsageRequest) (*wire.PeerUsage, error) {
	sum := shardleader.NewPeerUsageSum(first.PeerTable)
	var missingShards []uint32
	for _, shard := range request.SummedShards {
		if leader := c.getLeader(shard); leader == nil || sum.AddShard(ctx, leader) != nil {
			missingShards = append(missingShards, shard)
		}
	}
	usage := sum.Encode()
	usage.MissingShards = missingShards
	return usage, nil
}

func (c *coordinator) readPeerTablePage(_ context.Context, request *wire.PeerTablePageRequest) (*wire.PeerTablePage, error) {
	if _, root := c.getConfirmedRoot(); root.Directory == nil {
		return nil, c.newUnconfirmedError()
	}
	current := c.getPeerTable()
	if current == nil {
		return nil, link.Errorf(link.CodeUnavailable, "coordinator %s has not loaded its peer table yet", c.config.AdvertiseAddress)
	}
	page := &wire.PeerTablePage{HasMore: true}
	c.background.Run(background.Monitoring, func(turn *background.Turn) {
		for ; page.HasMore && len(page.Rows) < peerTablePageRows; turn.Yield() {
			current.Read(func(table *peertable.Table) {
				peers := table.Peers[min(int64(request.StartIndex)+int64(len(page.Rows)), int64(len(table.Peers))):]
				page.HasMore, page.PolicyMs = len(peers) > peerTableRowsPerLock, table.Now.Milliseconds()
				for _, peer := range peers[:min(len(peers), peerTableRowsPerLock)] {
					page.Rows = append(page.Rows, &wire.PeerTableRow{
						PeerId: peer.ID, Spec: peer.Spec, State: peerStateNames[peer.State],
						ChurnGroup: table.Population.GetGroupName(peer.Index), Availability: float32(table.Population.GetAvailability(peer.Index)),
					})
				}
			})
		}
	})
	return page, nil
}

func (c *coordinator) readHistoryPage(_ context.Context, request *wire.HistoryPageRequest) (page *wire.HistoryPage, err error) {
	// The state is read first, so that the observations are at least as new as its last observation time.
	group, root := c.getConfirmedRoot()
	if root.Directory == nil {
		return nil, c.newUnconfirmedError()
	}
	err = catalog.BackgroundViewer{Database: group, Class: c.background, Kind: background.Monitoring}.View(func(reader pebble.Reader) (err error) {
		page, err = catalog.ReadHistoryPage(reader, request.Cursor, historyPageBytes)
		return err
	})
	if err != nil {
		return nil, err
	}
	page.Epoch, page.HistoryVersion, page.LastObservationMs = root.Directory.Epoch, root.Meta.HistoryVersion, root.Meta.LastObservationMs
	return page, nil
}
