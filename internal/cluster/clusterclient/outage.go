package clusterclient

import (
	"math/rand/v2"
	"slices"
	"time"
)

// While most coordinators are unreachable, a confirmed client asks maxAskedGateways others for their directories
// every outageInterval. Some may have received a revocation that it missed.
const (
	outageInterval   = time.Second
	maxAskedGateways = 3
)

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
	if newest := c.findNewestDirectory(own, addresses[:min(len(addresses), maxAskedGateways)]); newest.Version > own.Version {
		c.confirmDirectory(newest)
	}
}
