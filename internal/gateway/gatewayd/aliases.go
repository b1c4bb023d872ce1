package gatewayd

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/cluster/liveness"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// aliasCheckInterval is the time between two checks of a registered address that has not answered, and each one's timeout.
const aliasCheckInterval = 2 * time.Second

func (d *daemon) getIdentity(context.Context, *wire.Empty) (*wire.GatewayIdentity, error) {
	return &wire.GatewayIdentity{AdvertisedAddress: d.config.AdvertiseAddress, InstanceId: d.instanceID}, nil
}

// identifyGateway reports whether this gateway or another is server. Both are false without an answer.
func (d *daemon) identifyGateway(ctx context.Context, server link.Caller) (isSelf, isForeign bool) {
	ctx, cancel := context.WithTimeout(ctx, aliasCheckInterval)
	defer cancel()
	answer, err := wire.GetGatewayIdentity.Call(ctx, server, &wire.Empty{})
	if answer.GetInstanceId() == d.instanceID {
		return true, false
	}
	return false, err == nil || liveness.IsResponse(err) && link.GetCode(err) == link.CodeInvalid
}

// verifyAdvertisedAddress waits until a server answers at the advertised address or ctx ends. It fails if that is
// another server, because deletes and revocations would then not wait for this gateway.
func (d *daemon) verifyAdvertisedAddress(ctx context.Context) error {
	// Nothing else calls this address, so its connection is not kept.
	pool := link.NewPool(identity.NewAuthority(d.config.Cluster.Key).NewClientTLS())
	defer pool.Close()
	for ; ctx.Err() == nil; syncutil.Sleep(ctx, aliasCheckInterval) {
		isSelf, isForeign := d.identifyGateway(ctx, pool.Get(d.config.AdvertiseAddress))
		if isForeign {
			return fmt.Errorf("another server answers at the advertised address %s; pass an --advertise-address that leads only to this gateway", d.config.AdvertiseAddress)
		}
		if isSelf {
			break
		}
	}
	return nil
}

// removeAliases removes every other registered address that leads to this gateway, as its former one may after a change
// of the advertised address. A peer would link to both, and each link would replace the other. It runs until ctx ends,
// and requires that the advertised address has been verified.
func (d *daemon) removeAliases(ctx context.Context) {
	// foreignAddresses has the addresses at which another gateway has answered.
	var foreignAddresses sync.Map
	for ; ctx.Err() == nil; syncutil.Sleep(ctx, aliasCheckInterval) {
		addresses := d.cluster.GetDirectory().GetGatewayAddresses()
		// The alias may be the only address under which deletes wait for this gateway.
		if !slices.Contains(addresses, d.config.AdvertiseAddress) {
			continue
		}
		var checks sync.WaitGroup
		for _, address := range addresses {
			if _, isForeign := foreignAddresses.Load(address); isForeign || address == d.config.AdvertiseAddress {
				continue
			}
			checks.Go(func() {
				if d.removeIfAlias(ctx, address) {
					foreignAddresses.Store(address, true)
				}
			})
		}
		checks.Wait()
	}
}

// removeIfAlias reports whether another gateway answered at address.
func (d *daemon) removeIfAlias(ctx context.Context, address string) (isForeign bool) {
	isSelf, isForeign := d.identifyGateway(ctx, d.pool.Get(address))
	if !isSelf {
		return isForeign
	}
	ctx, cancel := context.WithTimeout(ctx, aliasCheckInterval)
	defer cancel()
	_, err := clusterclient.UpdateDirectory(ctx, d.cluster.GetLeader(wire.RootGroup), &wire.UpdateDirectoryRequest{RemoveGateway: address})
	if err == nil {
		d.config.Logger.Info("removed a registered address that leads to this gateway", "address", address)
	}
	return false
}
