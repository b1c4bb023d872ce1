//go:build unix

package namechanges

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// overwriteConn sends overwrites of the key photo on one connection to gateway 0.
type overwriteConn struct {
	testCluster
	conn   net.Conn
	reader *bufio.Reader
}

func (c testCluster) dialGateway() overwriteConn {
	conn, err := new(net.Dialer).DialContext(c.T.Context(), "tcp", strings.TrimPrefix(c.Manifest().Gateways[0], "http://"))
	c.Require(err)
	c.T.Cleanup(func() { c.Require(conn.Close()) })
	return overwriteConn{c, conn, bufio.NewReader(conn)}
}

// sendHeader appends fields, each of which ends with CRLF.
func (o overwriteConn) sendHeader(version string, size int, fields string) {
	o.T.Helper()
	_, err := fmt.Fprintf(o.conn, "PUT %s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n%s: %s\r\nContent-Length: %d\r\n%s\r\n",
		makeObjectPath("photo"), o.Manifest().Token, client.ReplacesHeader, version, size, fields)
	o.Require(err)
}

func (o overwriteConn) sendBody(body []byte) {
	o.T.Helper()
	_, err := o.conn.Write(body)
	o.Require(err)
}

// receiveResponse requires the expected status on a connection that stays open, and returns the version that a refusal names.
func (o overwriteConn) receiveResponse(expected int) string {
	o.T.Helper()
	response, err := http.ReadResponse(o.reader, nil)
	o.Require(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if o.Require(err); response.StatusCode != expected || response.Close {
		o.T.Fatalf("the status is %d, and Close is %v: %s; expected %d and false", response.StatusCode, response.Close, body, expected)
	}
	var refusal client.Error
	if len(body) > 0 {
		o.Require(json.Unmarshal(body, &refusal))
	}
	return refusal.Version
}

func TestOverwriteKeepsUploadThatOvertookItsBody(t *testing.T) {
	// net/http itself discards no body of this size, and closes the connection instead.
	c, body, later := startCluster(t), clustertest.MakeContent(900<<10), makeContent()
	c.putObject("photo", makeContent())
	conn := c.dialGateway()
	conn.sendHeader("none", len(body), "")
	conn.sendBody(body)
	version := conn.receiveResponse(http.StatusPreconditionRequired)

	// The interim response shows that the version has passed the check before the body.
	conn.sendHeader(version, len(body), "Expect: 100-continue\r\n")
	conn.receiveResponse(http.StatusContinue)
	c.putObject("photo", later)
	conn.sendBody(body)
	conn.receiveResponse(http.StatusPreconditionRequired)
	c.requireContent(makeObjectPath("photo"), later)
}
