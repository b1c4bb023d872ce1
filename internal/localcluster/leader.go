package localcluster

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// FindLeader returns the name of the coordinator whose metrics say that it leads a Raft group.
func (c *Cluster) FindLeader(ctx context.Context, groupID uint32) (string, error) {
	coordinators, series := c.listNodes(RoleCoordinator), fmt.Sprintf("holdfast_raft_is_leader{group=\"%d\"} 1", groupID)
	for index, address := range c.layout.listMetricsAddresses() {
		if strings.Contains(fetchMetrics(ctx, address), series) {
			return coordinators[index].Name, nil
		}
	}
	return "", fmt.Errorf("no coordinator reports that it leads group %d", groupID)
}

// fetchMetrics returns an empty text for a coordinator that does not answer.
func fetchMetrics(ctx context.Context, address string) string {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return ""
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}
