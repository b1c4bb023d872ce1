package coordinator

import (
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// getConfirmedRoot is getRoot for answers and decisions. The state's Directory is nil while the replica's disk may be old.
func (c *coordinator) getConfirmedRoot() (*consensus.Group, catalog.RootState) {
	if group := c.host.GetGroup(wire.RootGroup); group == nil || !group.IsConfirmed() {
		return group, catalog.RootState{}
	}
	return c.getRoot()
}

func (c *coordinator) newUnconfirmedError() error {
	return link.Errorf(link.CodeUnavailable, "coordinator %s has not confirmed that its disk is current", c.config.AdvertiseAddress)
}
