package clusterclient

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// readReconciledDirectory returns the root group's current directory. If the root group has lost what own has, it first
// adopts own's revocations and exceeds own's version, so that every server follows it again. own must predate the call.
func (c *Client) readReconciledDirectory(own *wire.Directory) (*wire.Directory, error) {
	ctx, cancel := context.WithTimeout(c.ctx, quorumTimeout)
	defer cancel()
	leader := c.GetLeader(wire.RootGroup)
	current, err := UpdateDirectory(ctx, leader, &wire.UpdateDirectoryRequest{})
	if err != nil || current.Epoch != own.GetEpoch() || !current.HasCatalogVersion(wire.CatalogVersion3) {
		return current, err
	}
	if isForked := own.Version >= current.Version && !proto.Equal(own, current); !isForked && current.MergeRevocations(own) == current {
		return current, nil
	}
	c.options.Logger.Warn("the root group went back in time; sending it this server's revocations", "version", current.Version, "own_version", own.Version)
	// A gateway registers itself only after it has invalidated its tombstones.
	lost := proto.CloneOf(own)
	lost.GatewayAddresses = slices.DeleteFunc(lost.GatewayAddresses, func(address string) bool { return address == c.options.GatewayAddress })
	return UpdateDirectory(ctx, leader, &wire.UpdateDirectoryRequest{MergeDirectory: lost})
}

// reconcileDirectory follows a coordinator's report of a directory other than the client's. That replica may merely lag.
func (c *Client) reconcileDirectory() {
	own := c.GetDirectory()
	current, err := c.readReconciledDirectory(own)
	if err != nil {
		syncutil.Sleep(c.ctx, confirmRetryInterval)
		syncutil.Notify(c.mismatchHints)
		return
	}
	c.watchMutex.Lock()
	defer c.watchMutex.Unlock()
	// Before catalog version 3 the root group merges nothing, so the client adds the root group's revocations to its own.
	if !current.HasCatalogVersion(wire.CatalogVersion3) && c.ctx.Err() == nil && current.Epoch == own.Epoch && current.Version <= own.Version {
		if latest := c.GetDirectory(); latest.Epoch == own.Epoch && latest.Version == own.Version {
			c.adoptDirectory(mergeRevokedIDs(latest, current))
		}
	}
}
