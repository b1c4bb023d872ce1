//go:build unix

package servers

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

var memoryPattern = regexp.MustCompile(`(?m)^holdfast_memory_(?:budget|required)_bytes (\S+)`)

func TestOnlyServersThatLackMemorySaySo(t *testing.T) {
	flags := map[string][]string{
		// The memory tables of its 33 replicas exceed this budget.
		"coordinator-0": {"--memory-bytes=128MiB", "--cache-bytes=1GiB"},
		"gateway-0":     {"--memory-bytes=2GiB", "--location-index-bytes=1"},
		"gateway-1":     {"--memory-bytes=2GiB"},
	}
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.GatewayCount, options.Peers, options.Settings.Target, options.Settings.ShardCount = 2, localcluster.GeneratePeers(3), 3, 32
		options.EditNode = func(node *localcluster.Node) { node.Command = append(node.Command, flags[node.Name]...) }
	})
	c.UploadOnce(clustertest.MakeContent(100))
	c.WaitUntil(func() error {
		log, err := c.API.GetCatalogLog(t.Context())
		for name := range flags {
			line := "server " + c.GetNodeFlag(name, "--link-address") + " lacks memory"
			if slices.ContainsFunc(log.Problems, func(problem string) bool { return strings.HasPrefix(problem, line) }) != (name != "gateway-1") {
				return fmt.Errorf("the problems are %q, %w; expected a lack of memory at coordinator-0 and gateway-0", log.Problems, err)
			}
		}
		return nil
	})
	for index, isShort := range []bool{true, false} {
		var values []float64
		for _, match := range memoryPattern.FindAllSubmatch(c.WaitForAnswer(index, http.MethodGet, "/metrics", nil).Body, -1) {
			value, err := strconv.ParseFloat(string(match[1]), 64)
			c.Require(err)
			values = append(values, value)
		}
		if len(values) != 2 || values[0] != 2<<30 || values[1] > values[0] != isShort {
			t.Errorf("gateway %d exports the budget and required bytes %v; expected 2 GiB, and a shortage: %t", index, values, isShort)
		}
	}
}
