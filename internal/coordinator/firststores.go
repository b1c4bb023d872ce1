package coordinator

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A group has no log store after init, an upgrade or an accepted loss. Only the coordinators would have its changes, and their
// disks may be old. So until its log names a store, a shard has no leader, and the root group registers no gateway.

const (
	storePollInterval = 20 * time.Millisecond
	firstStoreTimeout = 5 * time.Second
)

// waitForLogStore reports whether a group's log names a store before ctx ends.
func waitForLogStore(ctx context.Context, group *consensus.Group) bool {
	for len(group.GetStatus().Stores) == 0 {
		if !syncutil.Sleep(ctx, storePollInterval) {
			return false
		}
	}
	return true
}

// mayLackStores implements consensus.Config.MayLackStores. A shard takes its first stores only after the root group has some. The
// root group relies on its registered gateways, whose directories show a later history. Without one, its disk may be from
// before the first gateway.
func (c *coordinator) mayLackStores(groupID uint32) bool {
	select {
	case <-c.opened:
	default:
		return false
	}
	group, root := c.getRoot()
	if groupID == wire.RootGroup {
		return len(root.Directory.GetGatewayAddresses()) > 0
	}
	return group != nil && group.IsConfirmed() && len(group.GetStatus().Stores) == 0
}

// mayChooseFirstStores is false until every check for old disks has passed, because a store would keep their history.
func (c *coordinator) mayChooseFirstStores(ctx context.Context, group *consensus.Group) bool {
	root, _ := c.getRoot()
	switch {
	case root == nil || !c.isUpgraded(group):
		return false
	case group != root:
		return len(root.GetStatus().Stores) > 0
	}
	var gateways []string
	for _, announcement := range c.logStores.ListAnnouncements(time.Now()) {
		gateways = append(gateways, announcement.Address)
	}
	// Once the root group has a store, a shard's cold start without one needs an operator.
	return len(gateways) > 0 && (root.GetStatus().TrustedBallot != 0 || c.upgrader.CheckDirectories(ctx, root, gateways) == nil) &&
		c.upgrader.CheckShardLeaders(ctx) == nil
}

// checkRootHasStore permits any change before the first gateway, which no client can have relied on. It also permits changes
// of the sets of servers, because an upgrade may wait for one that is lost.
func (c *coordinator) checkRootHasStore(ctx context.Context, request *wire.UpdateDirectoryRequest) error {
	serverChange := &wire.UpdateDirectoryRequest{
		OperationId: request.OperationId, ExpectedVersion: request.ExpectedVersion, RemoveGateway: request.RemoveGateway,
		AddCoordinator: request.AddCoordinator, RemoveCoordinator: request.RemoveCoordinator, ReleaseCoordinator: request.ReleaseCoordinator,
		SetSites: request.SetSites, RemoveFurtherCoordinators: request.RemoveFurtherCoordinators,
	}
	root, _ := c.getRoot()
	if root == nil || len(root.GetStatus().Stores) > 0 || proto.Equal(request, serverChange) {
		return nil
	}
	directory, err := c.readCurrentDirectory(ctx)
	if err != nil || len(directory.GatewayAddresses) == 0 && request.RegisterGateway == nil && c.isUpgraded(root) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, firstStoreTimeout)
	defer cancel()
	if waitForLogStore(ctx, root) {
		return nil
	}
	return link.Errorf(link.CodeUnavailable, "%s", cmp.Or(c.getGroupStatus(root).WaitReason, "the catalog has no log store yet; start a gateway"))
}
