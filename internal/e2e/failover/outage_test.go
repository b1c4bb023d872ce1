//go:build unix

package failover

import (
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// sumMetric adds a metric, without its prefix, over the gateways.
func sumMetric(c *clustertest.Cluster, name string) (sum float64) {
	for index := range c.Manifest().Gateways {
		match := regexp.MustCompile(`(?m)^holdfast_gateway_` + name + ` (\S+)$`).FindSubmatch(c.WaitForAnswer(index, "GET", "/metrics", nil).Body)
		if match == nil {
			c.T.Fatalf("gateway %d has no metric %s", index, name)
		}
		value, err := strconv.ParseFloat(string(match[1]), 64)
		c.Require(err)
		sum += value
	}
	return sum
}

func waitForMetric(c *clustertest.Cluster, name string, expected int) {
	c.T.Helper()
	c.WaitUntil(func() error {
		if actual := sumMetric(c, name); actual != float64(expected) {
			return fmt.Errorf("the gateways' sum of %s is %v; expected %d", name, actual, expected)
		}
		return nil
	})
}

func TestReadsWithoutCoordinatorsAskOnlyHolders(t *testing.T) {
	const gatewayCount, indexReplicaCount = 4, 3
	c := clustertest.Start(t, func(options *localcluster.Options) { options.GatewayCount = gatewayCount })
	deleted := c.Upload(clustertest.MakeContent(1000))
	// This holder misses the delete, and returns during the outage.
	staleHolder := c.WaitForHolders(deleted, "online", int(c.Options.Settings.Target))[0]
	var files []clustertest.File
	for range 12 {
		files = append(files, c.Upload(clustertest.MakeContent(100_000)))
	}
	waitForMetric(c, "indexed_files", (len(files)+1)*indexReplicaCount)
	c.Require(c.KillNode(staleHolder))
	c.WaitUntil(func() error { return c.API.Delete(t.Context(), deleted.Hash) })
	c.Require(c.KillNode("coordinator-0"))
	c.Require(c.StartNode(staleHolder))

	searchCallCount := sumMetric(c, "locate_calls_total")
	for _, state := range []string{"with leases", "without leases"} {
		for index := range gatewayCount {
			for _, file := range files {
				if response, err := c.SendRequest(index, "GET", "/v1/files/"+file.Hash, nil); err != nil || string(response.Body) != string(file.Content) {
					t.Fatalf("%s, gateway %d answered %d with %d bytes and error %v; expected the file", state, index, response.StatusCode, len(response.Body), err)
				}
			}
		}
		waitForMetric(c, "leased_shards", 0)
	}
	if callCount := sumMetric(c, "locate_calls_total") - searchCallCount; callCount > 0 {
		t.Errorf("the reads searched with %v calls to peers; expected none", callCount)
	}
	for index := range gatewayCount {
		if response, err := c.SendRequest(index, "HEAD", "/v1/files/"+deleted.Hash, nil); err != nil || response.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("gateway %d answered %d for the deleted file, with error %v; expected 503", index, response.StatusCode, err)
		}
		c.Require(checkHealth(c, fmt.Sprint("gateway-", index)))
	}
}
