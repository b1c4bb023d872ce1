package clusterclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// While most coordinators are unreachable, a client with Options.AsksGateways asks maxAskedGateways gateways for their
// directories every outageInterval. They may have received a revocation that it missed, or the addresses of a restore.
const (
	outageInterval   = time.Second
	maxAskedGateways = 3
)

func (c *Client) askGatewaysDuringOutages() {
	for syncutil.Sleep(c.ctx, syncutil.GetTimeToTick(outageInterval)) {
		c.adoptFromGateways()
	}
}

func (c *Client) adoptFromGateways() {
	own := c.GetDirectory()
	if own == nil {
		return
	}
	c.watchMutex.Lock()
	reportCount, _ := countReports(own, c.watchers)
	c.watchMutex.Unlock()
	if 2*reportCount > len(own.CoordinatorAddresses) {
		return
	}
	addresses := slices.Clone(own.GatewayAddresses)
	rand.Shuffle(len(addresses), func(left, right int) { addresses[left], addresses[right] = addresses[right], addresses[left] })
	ctx, cancel := context.WithTimeout(c.ctx, outageInterval)
	defer cancel()
	var calls sync.WaitGroup
	for _, address := range addresses[:min(len(addresses), maxAskedGateways)] {
		calls.Go(func() {
			if directory, err := wire.GetConfirmedDirectory.Call(ctx, c.options.Pool.Get(address), &wire.Empty{}); err == nil {
				c.offerDirectory(directory, false)
			}
		})
	}
	calls.Wait()
}

// OfferCurrentDirectory passes the result of a linearizable call to a client whose watches may not have delivered it yet.
// It also replaces a cached directory of the same epoch that has a higher version.
func (c *Client) OfferCurrentDirectory(directory *wire.Directory) { c.offerDirectory(directory, true) }

func (c *Client) offerDirectory(directory *wire.Directory, isCurrent bool) {
	c.watchMutex.Lock()
	defer c.watchMutex.Unlock()
	switch own := c.GetDirectory(); {
	case c.ctx.Err() != nil || validateDirectory(directory) != nil:
		return
	case directory.Epoch == own.GetEpoch():
		if directory.Version > own.Version || isCurrent && own == c.cachedDirectory {
			c.adoptDirectory(directory)
		}
	case directory.EpochTimeMs > own.GetEpochTimeMs():
		c.announcedAddresses = directory.CoordinatorAddresses
	}
	c.updateWatchers()
}

// WatchCoordinators watches addresses in addition to the known coordinators, in place of those of an earlier call. Their
// directories are adopted by the same rules as any other's.
func (c *Client) WatchCoordinators(addresses []string) {
	c.watchMutex.Lock()
	defer c.watchMutex.Unlock()
	if c.ctx.Err() == nil {
		c.announcedAddresses = slices.Clone(addresses)
		c.updateWatchers()
	}
}
