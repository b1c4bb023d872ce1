package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/client/owner"
)

const (
	// The gateways are asked for their IDs once reads have requested discoveryBytes for each, so that a single small
	// read does not open a connection to every gateway.
	discoveryBytes = 8 << 10
	// Reads wait for the IDs for twice the fastest probe's duration plus discoveryMargin, and at most maxDiscoveryWait.
	discoveryMargin  = 25 * time.Millisecond
	maxDiscoveryWait = time.Second

	// popularityTime is how long the reads of a block go to any gateway after its owner has refused one.
	popularityTime    = 2 * time.Second
	popularBlockSlots = 256
)

// popularBlocks is a direct-mapped table of the blocks whose owners have refused a read.
type popularBlocks [popularBlockSlots]atomic.Pointer[popularBlock]

type popularBlock struct {
	key       uint64
	refusedAt time.Time
}

func (b *popularBlocks) hasKey(key uint64) bool {
	block := b[key%popularBlockSlots].Load()
	return block != nil && block.key == key && time.Since(block.refusedAt) < popularityTime
}

func (b *popularBlocks) addKey(key uint64) {
	b[key%popularBlockSlots].Store(&popularBlock{key: key, refusedAt: time.Now()})
}

// retryBlockRead is retryRead for up to length bytes of one block. It starts at the block's owner.
func (c *Client) retryBlockRead(ctx context.Context, key uint64, length int64, operation func(*attempt) error) error {
	if len(c.gateways) > 1 && !c.popularBlocks.hasKey(key) {
		c.discoverIDs(ctx, length)
		err := c.retryInOrder(ctx, c.rankGateways(key), operationRoutedRead, operation)
		if response, ok := errors.AsType[*Error](err); !ok || response.Code != owner.CodePopular {
			return err
		}
		c.popularBlocks.addKey(key)
	}
	return c.retryRead(ctx, operation)
}

// discoverIDs probes every gateway once. An ID that arrives after it returns applies to later reads.
func (c *Client) discoverIDs(ctx context.Context, length int64) {
	if c.hasDiscoveredIDs.Load() || c.requestedBytes.Add(length) < discoveryBytes*int64(len(c.gateways)) {
		return
	}
	defer c.hasDiscoveredIDs.Store(true)
	ctx, cancel := context.WithTimeout(ctx, maxDiscoveryWait)
	defer cancel()
	probes := c.startProbes(c.gateways)
	if fastest := waitForAnyResponse(ctx, probes); fastest != nil {
		deadline := time.Now().Add(fastest.duration + discoveryMargin)
		for _, pending := range probes {
			waitForProbe(ctx, pending, time.Until(deadline))
		}
	}
}

// rankGateways orders the gateways as they themselves do for key. One without an ID gets a random score, so it keeps
// its share of the reads during an upgrade.
func (c *Client) rankGateways(key uint64) []*gateway {
	type scoredGateway struct {
		gateway *gateway
		score   uint64
	}
	scored, hasID := make([]scoredGateway, len(c.gateways)), false
	for index, g := range c.gateways {
		if id := g.id.Load(); id == 0 {
			scored[index] = scoredGateway{g, rand.Uint64()}
		} else {
			scored[index], hasID = scoredGateway{g, owner.ComputeScore(key, owner.GatewayID(id))}, true
		}
	}
	if !hasID {
		return c.rotateGateways()
	}
	slices.SortFunc(scored, func(a, b scoredGateway) int { return cmp.Compare(b.score, a.score) })
	ranked := make([]*gateway, len(scored))
	for index := range scored {
		ranked[index] = scored[index].gateway
	}
	usable, avoided := c.partitionGateways(ranked)
	return append(usable, avoided...)
}

// rotateGateways starts at another usable gateway in each call.
func (c *Client) rotateGateways() []*gateway {
	usable, avoided := c.partitionGateways(c.gateways)
	if len(usable) == 0 {
		usable, avoided = avoided, nil
	}
	firstIndex := c.nextIndex.Add(1) % uint64(len(usable))
	return slices.Concat(usable[firstIndex:], usable[:firstIndex], avoided)
}

// partitionGateways keeps the order of gateways, and starts the probes of avoided ones that are due.
func (c *Client) partitionGateways(gateways []*gateway) (usable, avoided []*gateway) {
	usable = make([]*gateway, 0, len(gateways))
	for _, g := range gateways {
		avoidedAt := g.avoidedAt.Load()
		if avoidedAt == nil {
			usable = append(usable, g)
			continue
		}
		avoided = append(avoided, g)
		if len(gateways) > 1 && time.Since(*avoidedAt) >= recheckInterval {
			c.getOrStartProbe(g)
		}
	}
	return usable, avoided
}
