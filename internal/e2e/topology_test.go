//go:build unix

package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/localcluster"
)

// sumGatewayCounter adds up an unlabelled metric of every gateway.
func (c *testCluster) sumGatewayCounter(name string) (total float64) {
	for _, gatewayURL := range c.Manifest().Gateways {
		request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, gatewayURL+"/metrics", nil)
		c.require(err)
		request.Header.Set("Authorization", "Bearer "+c.Manifest().Token)
		response, err := http.DefaultClient.Do(request)
		c.require(err)
		body, err := io.ReadAll(response.Body)
		c.require(errors.Join(err, response.Body.Close()))
		_, rest, _ := strings.Cut(string(body), "\n"+name+" ")
		var value float64
		_, err = fmt.Sscan(rest, &value)
		c.require(err)
		total += value
	}
	return total
}

// A loaded machine can delay a dial or a gateway, and the bytes then take another route, so a file may exceed the bound.
// Wrong routing would let a file pass only by the luck of its owners, and so not several in a row.
func TestFileIsWrittenAndReadWithFewBytesBetweenGateways(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.GatewayCount, options.GatewayCacheBytes = 5, 64<<20 })
	countBytes := func() float64 {
		return c.sumGatewayCounter("holdfast_gateway_relayed_bytes_total") + c.sumGatewayCounter("holdfast_gateway_server_payload_bytes_total")
	}
	const size, expectedPassCount = owner.BlockBytes * 3 / 2, 3
	c.waitUntil(func() error {
		for range expectedPassCount {
			before := countBytes()
			c.require(c.checkRead(c.upload(makeContent(size))))
			share := (countBytes() - before) / size
			if t.Logf("gateways exchanged %.2f times the file's size", share); share > 0.15 {
				return fmt.Errorf("the share is %.2f; expected at most 0.15 for %d files in a row", share, expectedPassCount)
			}
		}
		return nil
	})
}
