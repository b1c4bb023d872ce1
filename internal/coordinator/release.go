package coordinator

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	releaseTimeout     = 3 * time.Second
	maxReleaseAttempts = 3
)

// requestRelease has one gateway remove a shard's released references from their files, which are in other shards. If
// none does, the gateways' periodic sweep removes them.
func (c *coordinator) requestRelease(ctx context.Context, shard uint32) {
	_, root := c.getRoot()
	addresses := root.Directory.GetGatewayAddresses()
	for _, index := range rand.Perm(len(addresses))[:min(len(addresses), maxReleaseAttempts)] {
		callContext, cancel := context.WithTimeout(ctx, releaseTimeout)
		_, err := wire.ReleaseReferences.Call(callContext, c.pool.Get(addresses[index]), &wire.ShardRequest{Shard: shard})
		if cancel(); err == nil {
			return
		}
	}
}
