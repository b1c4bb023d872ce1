package localcluster

import (
	"context"
	"fmt"
	"slices"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstatus"
)

// waitForLogStores waits until the catalog tolerates as many failures as its gateways allow.
func (c *Cluster) waitForLogStores(ctx context.Context) error {
	expectedCount := min(c.layout.GatewayCount, logstore.MaxStoreCount)
	return c.waitUntil(ctx, "every catalog group has its log stores", func(ctx context.Context) error {
		log := logstatus.CollectViews(ctx, c.pool.Get, c.layout.listCoordinatorAddresses()).Summarize()
		if log.State == client.LogWaiting {
			return fmt.Errorf("the catalog is waiting: %v", log.Problems)
		}
		for _, group := range log.Groups {
			if len(group.Copies) < expectedCount || group.IsChanging {
				return fmt.Errorf("group %d does not have %d log stores yet", group.ID, expectedCount)
			}
		}
		return nil
	})
}

// waitForSites waits until the status shows every server of a cluster with sites as ready. Gateways announce that every 2 s.
func (c *Cluster) waitForSites(ctx context.Context) error {
	if c.layout.SiteCount == 0 {
		return nil
	}
	return c.waitUntil(ctx, "the servers of every site are ready", func(ctx context.Context) error {
		tolerance := logstatus.CollectViews(ctx, c.pool.Get, c.layout.listCoordinatorAddresses()).SummarizeWithTolerance().FaultTolerance
		// An operator may have added servers that this launcher does not start.
		ownAddresses := slices.Concat(c.layout.listCoordinatorAddresses(), c.layout.listGatewayAddresses())
		if slices.ContainsFunc(tolerance.UnreadyServers, func(address string) bool { return slices.Contains(ownAddresses, address) }) {
			return fmt.Errorf("the servers %v are not ready", tolerance.UnreadyServers)
		}
		return nil
	})
}
