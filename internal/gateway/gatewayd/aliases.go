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
	return &wire.GatewayIdentity{
		AdvertisedAddress: d.config.AdvertiseAddress, InstanceId: d.instanceID, IsConfirmed: d.files.IsConfirmed(),
		AllowsPublicRead: d.config.PublicRead, ServesS3: d.config.S3Address != "", EpochTimeMs: d.registrar.getConfirmedDirectory().GetEpochTimeMs(),
	}, nil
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

// claimAdvertisedAddress keeps the gateway registered until ctx ends. It fails if another server answers at the advertised address,
// because deletes and revocations would then not wait for this gateway. The registration awaits only the first check, because a
// network may not route a host's public address back to it.
func (d *daemon) claimAdvertisedAddress(ctx context.Context) error {
	var registration sync.WaitGroup
	defer registration.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err := d.checkAdvertisedAddress(ctx)
	if err == nil {
		registration.Go(func() { d.registrar.keepRegistered(ctx, d.cluster, d.resources) })
	}
	for err == nil && !d.isAddressVerified.Load() && syncutil.Sleep(ctx, aliasCheckInterval) {
		err = d.checkAdvertisedAddress(ctx)
	}
	if err == nil {
		d.removeAliases(ctx)
	}
	return err
}

func (d *daemon) checkAdvertisedAddress(ctx context.Context) error {
	// Nothing else calls this address, so its connection is not kept.
	pool := link.NewPool(identity.NewAuthority(d.config.Cluster.Key).NewClientTLS())
	defer pool.Close()
	isSelf, isForeign := d.identifyGateway(ctx, pool.Get(d.config.AdvertiseAddress))
	if isForeign {
		return fmt.Errorf("another server answers at the advertised address %s; pass an --advertise-address that leads only to this gateway", d.config.AdvertiseAddress)
	}
	d.isAddressVerified.Store(isSelf)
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
