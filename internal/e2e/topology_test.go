//go:build unix

package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// sumGatewayCounter adds up a series of every gateway.
func (c *testCluster) sumGatewayCounter(name string) (total float64) {
	for _, gatewayURL := range c.Manifest().Gateways {
		request, err := http.NewRequestWithContext(c.T.Context(), http.MethodGet, gatewayURL+"/metrics", nil)
		c.Require(err)
		request.Header.Set("Authorization", "Bearer "+c.Manifest().Token)
		response, err := http.DefaultClient.Do(request)
		c.Require(err)
		body, err := io.ReadAll(response.Body)
		c.Require(errors.Join(err, response.Body.Close()))
		_, rest, _ := strings.Cut(string(body), "\n"+name+" ")
		var value float64
		_, err = fmt.Sscan(rest, &value)
		c.Require(err)
		total += value
	}
	return total
}

// A loaded machine can delay a dial or a gateway, and the bytes then take another route. So the test has a fixed number of
// files, and most must meet the bound. With wrong routing a file meets it only by the luck of its owners.
func TestFileIsWrittenAndReadWithFewBytesBetweenGateways(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.GatewayCount, options.GatewayCacheBytes = 5, 64<<20 })
	countBytes := func() float64 {
		return c.sumGatewayCounter("holdfast_gateway_relayed_bytes_total") + c.sumGatewayCounter("holdfast_gateway_server_payload_bytes_total")
	}
	const size, fileCount, minPassCount, maxShare = owner.BlockBytes * 3 / 2, 12, 8, 0.15
	var shares []float64
	for range fileCount {
		before := countBytes()
		c.Require(c.CheckRead(c.UploadOnce(clustertest.MakeContent(size))))
		shares = append(shares, (countBytes()-before)/size)
	}
	t.Logf("gateways exchanged %.2f times the files' sizes", shares)
	if slices.Sort(shares); shares[minPassCount-1] > maxShare {
		t.Errorf("expected a share of at most %v for %d of %d files", maxShare, minPassCount, fileCount)
	}
}
