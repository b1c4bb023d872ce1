package localcluster

import (
	"context"
	"fmt"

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
