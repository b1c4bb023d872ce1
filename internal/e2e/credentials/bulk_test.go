//go:build unix

package credentials

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestDeclaredBulkBodiesExcludeNoOtherRequest(t *testing.T) {
	c := startCluster(t, 1)
	donor := c.createCredential("--write-only", "--bucket", "gifts")
	for range 8 {
		conn, err := (&net.Dialer{}).DialContext(t.Context(), "tcp", strings.TrimPrefix(c.Manifest().Gateways[0], "http://"))
		c.Require(err)
		t.Cleanup(func() { _ = conn.Close() })
		c.Require(conn.SetDeadline(time.Now().Add(clustertest.WaitTimeout)))
		_, err = fmt.Fprintf(conn, "POST /v1/buckets/gifts/bulk HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", donor.Token, 16<<20)
		c.Require(err)
		// The gateway sends this line once it reads the body.
		if line, err := bufio.NewReader(conn).ReadString('\n'); !strings.Contains(line, " 100 ") {
			t.Fatalf("the first line of the answer is %q, %v; expected status 100", line, err)
		}
	}
	c.RequireStatus(http.StatusOK, http.MethodPost, "/v1/buckets/gifts/bulk", []byte(`{"changes":[{"action":"delete","key":"photo"}]}`))
}
