package clusterclient

import (
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// AdoptRevocations adds other's revocations to the client's directory, and then to the root group's.
func (c *Client) AdoptRevocations(other *wire.Directory) {
	c.watchMutex.Lock()
	defer c.watchMutex.Unlock()
	own := c.GetDirectory()
	if merged := own.MergeRevocations(other); merged != own && c.ctx.Err() == nil {
		c.adoptDirectory(merged)
	}
}

func (c *Client) awaitsPeers() bool { return c.options.AwaitsPeers != nil && c.options.AwaitsPeers() }
