package clusterclient

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/cluster/liveness"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// member is a coordinator. Groups share it, so one probe serves them all.
type member struct {
	*liveness.Monitor
	address string
}

func (c *Client) getMember(address string) *member {
	c.memberMutex.Lock()
	defer c.memberMutex.Unlock()
	m := c.members[address]
	if m == nil {
		m = &member{Monitor: liveness.NewMonitor(c.options.Pool.Get(address)), address: address}
		if c.ctx.Err() != nil {
			m.Close()
		}
		c.members[address] = m
	}
	return m
}

// pruneMembers stops monitoring the coordinators that are neither in directory nor a group's presumed leader.
func (c *Client) pruneMembers(directory *wire.Directory) {
	retained := slices.Concat(directory.ListCoordinators(), c.options.CoordinatorAddresses)
	for _, value := range c.groups.Range {
		if leader := value.(*group).leader.Load(); leader != nil {
			retained = append(retained, leader.address)
		}
	}
	c.memberMutex.Lock()
	defer c.memberMutex.Unlock()
	for address, m := range c.members {
		if !slices.Contains(retained, address) {
			m.Close()
			delete(c.members, address)
		}
	}
}
