package gateway

import "slices"

// HasAllLeases reports whether the gateway holds the lease of every shard.
func (g *Gateway) HasAllLeases() bool {
	shards := g.shards.Load()
	return shards != nil && !slices.ContainsFunc(*shards, func(s *shard) bool { return !s.hasLease() })
}
