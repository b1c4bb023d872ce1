package localcluster

import (
	"context"
	"fmt"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
)

// StartPeers runs options.Peers against the gateways of a cluster whose servers run elsewhere, and does not wait for
// them to connect. Of the other options, only Directory, Executable, PeerDelay, EditNode and Logger apply.
// The manifest's nodes are the peers, in order; it has no gateways, and Client returns nil. The caller must call Stop.
func StartPeers(ctx context.Context, options Options, authority *identity.Authority, gatewayAddresses []string) (*Cluster, error) {
	if len(gatewayAddresses) == 0 {
		return nil, fmt.Errorf("%w: the cluster has no gateway; start one first", ErrInvalidOptions)
	}
	if err := completeOptions(&options); err != nil {
		return nil, err
	}
	if err := createSubdirectories(options.Directory); err != nil {
		return nil, err
	}
	unlock, err := fsutil.LockDirectory(options.Directory)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrConflict, err)
	}
	c := &Cluster{options: options, layout: &layout{}, authority: authority, unlock: unlock, nodesByName: map[string]*node{}, failStartup: func(error) {}}
	for _, peer := range options.Peers {
		c.layout.Peers = append(c.layout.Peers, peer.Spec)
	}
	for _, step := range []func() error{
		c.defineNodes,
		func() error { return c.writeInvitations(gatewayAddresses) },
		func() error { return c.startRole(ctx, RolePeer) },
		c.WriteManifest,
	} {
		if err := step(); err != nil {
			c.Stop()
			return nil, err
		}
	}
	return c, nil
}
