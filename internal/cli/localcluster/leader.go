package localcluster

import (
	"context"
	"fmt"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/base/httpfetch"
)

// FindLeader returns the name of the coordinator whose metrics say that it leads a Raft group.
func (c *Cluster) FindLeader(ctx context.Context, groupID uint32) (string, error) {
	coordinators, series := c.listNodes(RoleCoordinator), fmt.Sprintf("holdfast_raft_is_leader{group=\"%d\"} 1", groupID)
	for index, address := range c.layout.listMetricsAddresses() {
		if metrics, err := httpfetch.FetchBody(ctx, "http://"+address+"/metrics"); err == nil && strings.Contains(string(metrics), series) {
			return coordinators[index].Name, nil
		}
	}
	return "", fmt.Errorf("no coordinator reports that it leads group %d", groupID)
}
