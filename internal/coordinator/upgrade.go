package coordinator

import (
	"cmp"
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/coordinator/upgrade"
	"github.com/selwyn-commons/holdfast/internal/protocol/compat"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const versionTimeout = 5 * time.Second

func (c *coordinator) newUpgrader() *upgrade.Upgrader {
	return upgrade.New(upgrade.Config{GetServer: c.pool.Get, Logger: c.config.Logger, GetDirectory: func() *wire.Directory {
		_, root := c.getConfirmedRoot()
		return root.Directory
	}})
}

func (c *coordinator) registerUpgradeMethods(mux *link.Mux) {
	wire.HandleProgramVersion(mux)
	wire.ListReportedPositions.Handle(mux, c.positionReports.ListReports)
	wire.ListShardVersions.Handle(mux, func(context.Context, *wire.Empty) (*wire.ShardVersions, error) {
		return upgrade.ListShardVersions(c.host.ListGroups()), nil
	})
}

// refuseOutdatedCall answers every request of an outdated server or operator command.
func (c *coordinator) refuseOutdatedCall(_ context.Context, request link.Request) (link.Response, error) {
	c.positionReports.RecordRequest(request)
	// While outdated coordinators may have a quorum, a gateway should try them. A final error makes a read ask the peers at once.
	code := link.CodeNotLeader
	if _, root := c.getConfirmedRoot(); root.Directory != nil || request.Method == wire.Lookup.ID || request.Method == wire.LookupBatch.ID {
		code = link.CodeUnavailable
	}
	return link.Response{}, compat.NewRefusal(code, c.config.AdvertiseAddress)
}

// isUpgraded reports whether both the cluster and group have a catalog version that this program serves.
func (c *coordinator) isUpgraded(group *consensus.Group) bool {
	_, root := c.getRoot()
	return root.Directory.HasCatalogVersion(wire.MinCatalogVersion) && upgrade.GetCatalogVersion(group) >= wire.MinCatalogVersion
}

// getGroupStatus adds an upgrade that stops the group to the reasons for waiting.
func (c *coordinator) getGroupStatus(group *consensus.Group) consensus.Status {
	status := group.GetStatus()
	if !status.HasState || len(status.Stores) > 0 || c.isUpgraded(group) {
		return status
	}
	if status.WaitReason != "" {
		status.WaitReason += "; an upgrade needs this release on every coordinator, and every registered gateway to run " +
			"or, if its disk is lost, 'holdfast log-stores remove --confirm-destroyed ADDRESS'"
	}
	status.WaitReason = cmp.Or(status.WaitReason, c.upgrader.GetWaitReason(group.ID()), "the upgrade is unfinished")
	return status
}

func (c *coordinator) checkProgramVersion(ctx context.Context, address string, version uint32) error {
	ctx, cancel := context.WithTimeout(ctx, versionTimeout)
	defer cancel()
	return wire.CheckProgramVersion(ctx, c.pool.Get(address), address, max(version, wire.MinCatalogVersion))
}
