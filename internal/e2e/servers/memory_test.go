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
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var memoryPattern = regexp.MustCompile(`(?m)^holdfast_memory_(?:budget|required)_bytes (\S+)`)

func TestOnlyServersThatLackMemorySaySo(t *testing.T) {
	flags := map[string][]string{
		"coordinator-0": {"--memory-bytes=2GiB"},
		"gateway-0":     {"--memory-bytes=2GiB", "--location-index-bytes=1"},
		"gateway-1":     {"--memory-bytes=2GiB"},
	}
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.GatewayCount, options.Peers, options.Settings.Target = 2, localcluster.GeneratePeers(3), 3
		options.EditNode = func(node *localcluster.Node) { node.Command = append(node.Command, flags[node.Name]...) }
	})
	c.UploadOnce(clustertest.MakeContent(100))
	c.WaitUntil(func() error {
		log, err := c.API.GetCatalogLog(t.Context())
		for name := range flags {
			line := "server " + c.GetNodeFlag(name, "--link-address") + " lacks memory"
			if slices.ContainsFunc(log.Problems, func(problem string) bool { return strings.HasPrefix(problem, line) }) != (name == "gateway-0") {
				return fmt.Errorf("the problems are %q, %w; expected a lack of memory only at gateway-0", log.Problems, err)
			}
		}
		return nil
	})
	status, err := logstore.StatusMethod.Call(t.Context(), c.Client().GetLeader(wire.RootGroup), &logstorepb.StatusRequest{})
	if use := status.GetMemory(); use.GetBudgetBytes() != 2<<30 || use.GetRequiredBytes() < 64<<20 {
		t.Errorf("the coordinator reports {%v}, %v; expected a budget of 2 GiB, and a need of at least its ballast", use, err)
	}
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
