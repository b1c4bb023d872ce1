package gateway

import (
	"context"
	"fmt"

	"github.com/selwyn-commons/holdfast/internal/gateway/locate"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Locations take one part in locationShare of Config.CacheBytes.
const locationShare = 8

var errNotRegistered = fmt.Errorf("%w: this gateway has not registered since its start, because %w", ErrUnavailable, locate.ErrNoCatalogAnswer)

func (g *Gateway) newResolverConfig(cacheBytes, indexBytes int64) locate.Config {
	return locate.Config{
		Key: g.key, Peers: g.peers, Cluster: g.cluster, Address: g.address, GetGateway: g.getGateway,
		Fetch: g.reader.Fetcher.Fetch, CountFetches: g.reader.CountFlights, OnDelete: g.dropSegments,
		IsOverloaded: g.IsRefusingReads,
		CacheBytes:   cacheBytes, IndexBytes: indexBytes, StartGoroutine: g.startGoroutine, Metrics: g.metrics.lookups, Logger: g.logger,
	}
}

// SetRegistration discards all that the gateway knows about files, unless registration is its current one. With the zero value,
// which is the initial one, every read fails with ErrUnavailable. Calls must not be concurrent with each other or with Close.
func (g *Gateway) SetRegistration(registration locate.Registration) {
	previous := g.resolver.Load()
	if previous != nil && previous.GetRegistration() == registration {
		return
	}
	var next *locate.Resolver
	if registration != (locate.Registration{}) {
		next = locate.Start(g.ctx, g.resolverConfig, registration)
	}
	if g.resolver.Store(next); previous != nil {
		previous.Close()
	}
}

// IsConfirmed reports whether the gateway serves the files of every shard.
func (g *Gateway) IsConfirmed() bool {
	resolver := g.resolver.Load()
	return resolver != nil && resolver.IsConfirmed()
}

// CountReachableShards returns the number of shards whose leaders renew this gateway's lease.
func (g *Gateway) CountReachableShards() int64 {
	return g.newShardGauge((*locate.Resolver).CountReachableShards)()
}

// ComputeMinLookupBatchSize is locate.Resolver.ComputeMinBatchSize, or 1 without a registration.
func (g *Gateway) ComputeMinLookupBatchSize() int {
	if resolver := g.resolver.Load(); resolver != nil {
		return resolver.ComputeMinBatchSize()
	}
	return 1
}

// newShardGauge returns a function that applies count to the current resolver.
func (g *Gateway) newShardGauge(count func(*locate.Resolver) int64) func() int64 {
	return func() int64 {
		if resolver := g.resolver.Load(); resolver != nil {
			return count(resolver)
		}
		return 0
	}
}

func (g *Gateway) resolveFile(ctx context.Context, sha256 [32]byte) (*locate.Location, error) {
	resolver := g.resolver.Load()
	if resolver == nil {
		return nil, errNotRegistered
	}
	return resolver.Resolve(ctx, sha256)
}

// confirmDelete succeeds at once without a resolver, because the loads of a later one follow the delete.
func (g *Gateway) confirmDelete(ctx context.Context, request *wire.ConfirmDeleteRequest) (*wire.Empty, error) {
	if request.Resources != nil && !g.resources.Overlaps(request.Resources) {
		return nil, link.Errorf(link.CodeConflict, "%w", errReplacedGateway)
	}
	if resolver := g.resolver.Load(); resolver != nil {
		return &wire.Empty{}, resolver.ConfirmDelete(ctx, request)
	}
	return &wire.Empty{}, nil
}

func (g *Gateway) findTombstones(_ context.Context, request *wire.FindTombstonesRequest) (*wire.FindTombstonesResponse, error) {
	if resolver := g.resolver.Load(); resolver != nil {
		return resolver.FindTombstones(request)
	}
	return nil, link.Errorf(link.CodeUnavailable, "%w", errNotRegistered)
}

func (g *Gateway) findLocations(_ context.Context, request *wire.FindLocationsRequest) (*wire.FindLocationsResponse, error) {
	if resolver := g.resolver.Load(); resolver != nil {
		return resolver.FindLocations(request)
	}
	return nil, link.Errorf(link.CodeUnavailable, "%w", errNotRegistered)
}

func (g *Gateway) dropSegments(id crypt.FileID, cached *locate.Location) {
	if g.reader.Disk.DropFile(id); cached != nil {
		g.reader.Memory.DropFile(id, cached.Size)
	}
}
